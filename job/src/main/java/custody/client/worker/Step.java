package custody.client.worker;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/** What one step of a {@link Job} pays, and what comes after it. */
@NullMarked
public sealed interface Step {
  /** The sink takes these all together, exactly once. */
  List<Effect> effects();

  /** A step after which the job goes on. */
  sealed interface Ongoing extends Step {
    /** What the next step starts from. */
    ByteString state();
  }

  /**
   * The job goes on after a delay.
   *
   * @param delay from when this step fell due until the next does, wherever the job is by then
   */
  record Continue(List<Effect> effects, ByteString state, Duration delay) implements Ongoing {
    public Continue {
      effects = List.copyOf(effects);
      if (delay.isNegative()) {
        throw new IllegalArgumentException("the delay is negative: use Duration.ZERO or more");
      }
    }
  }

  /** A {@link LiveJob} goes on at this instant. Instructions wait in its inbox until then. */
  record SleepUntil(List<Effect> effects, ByteString state, Instant instant) implements Ongoing {
    public SleepUntil {
      effects = List.copyOf(effects);
    }
  }

  /**
   * A {@link LiveJob} goes on as soon as it has an instruction, or else at the deadline.
   *
   * @param deadline {@link Instant#MAX} for none
   */
  record Await(List<Effect> effects, ByteString state, Instant deadline) implements Ongoing {
    public Await {
      effects = List.copyOf(effects);
    }
  }

  /** The job's last step. Its zone then retires it. */
  record Finish(List<Effect> effects) implements Step {
    public Finish {
      effects = List.copyOf(effects);
    }
  }
}
