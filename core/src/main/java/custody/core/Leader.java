package custody.core;

import custody.api.Caller;
import custody.api.Reply;
import custody.api.Request;
import java.util.function.Consumer;

/** One term of a site's leadership. A deposed leader is simply dropped. */
public interface Leader {
  /** How often {@link #tick} should be called. */
  int TICK_MS = 10;

  /** Answers at most once, now or later. */
  void onRequest(Caller caller, Request request, Answer answer);

  /** The same, for a caller that waits for ever. */
  default void onRequest(Caller caller, Request request, Consumer<Reply> reply) {
    onRequest(caller, request, new Answer(request.getId(), reply));
  }

  /** Applies a committed entry to the state, and acts on what it changed. */
  void apply(Committed entry);

  void tick();

  /** Sends and proposes whatever is waiting. Call it after each batch of the other calls. */
  void flush();

  /** Does a move's work on the real log and links, but changes nothing. That warms their code. */
  default void exercise() {}

  /** Whether it starts work by the clock. If not, ticks may come 50 ms apart. */
  default boolean isPacing() {
    return false;
  }

  /**
   * Throws a {@link com.google.common.base.VerifyException} if the leader's counts and lists
   * contradict each other. The simulator calls it after {@link #flush}. A server does not, since it
   * visits every job. It changes nothing that the leader acts on, and reads no clock and no disk.
   */
  default void checkInvariants() {}

  /** Called once it is deposed, for a leader that holds more than memory. */
  default void close() {}
}
