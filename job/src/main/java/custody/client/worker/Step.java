package custody.client.worker;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/** What one step of a {@link Job} pays, and what comes after it. */
@NullMarked
public sealed interface Step {
  /** The sink takes these all together, exactly once. */
  List<Effect> effects();

  /**
   * The job goes on.
   *
   * @param delay from when this step fell due until the next does, wherever the job is by then
   */
  record Continue(List<Effect> effects, ByteString state, Duration delay) implements Step {
    public Continue {
      effects = List.copyOf(effects);
      if (delay.isNegative()) {
        throw new IllegalArgumentException("the delay is negative: use Duration.ZERO or more");
      }
    }
  }

  /** The job's last step. Its zone then retires it. */
  record Finish(List<Effect> effects) implements Step {
    public Finish {
      effects = List.copyOf(effects);
    }
  }
}
