package custody.client.worker;

import com.google.protobuf.ByteString;

/** What came of a {@link Task}. */
public sealed interface Computed {
  Task task();

  /** Replay reached {@code state}, after {@code step} steps, and {@code next} is the new step. */
  record Stepped(Task task, ByteString state, long step, Step next) implements Computed {}

  /** Replay reached {@code state}, after {@code step} steps, and has further to go. */
  record Replayed(Task task, ByteString state, long step) implements Computed {}

  /** The sink already has the job's final step. */
  record Finished(Task task) implements Computed {}

  record Failed(Task task, String problem) implements Computed {}
}
