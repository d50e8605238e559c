package custody.core;

import custody.api.Reply;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The way back to one request's caller.
 *
 * <p>A caller that has timed out may look at the state, and act on what it sees. So a change must
 * not begin after that, however long it has waited for the network, the sink or its turn.
 *
 * @param expiry says whether the caller has stopped waiting
 */
public record Answer(long id, Consumer<Reply> caller, BooleanSupplier expiry) {
  /** For a caller that waits for ever. */
  public Answer(long id, Consumer<Reply> caller) {
    this(id, caller, () -> false);
  }

  /** The same call, whose reply goes to {@code next} instead. */
  public Answer through(Consumer<Reply> next) {
    return new Answer(id, next, expiry);
  }

  public boolean hasExpired() {
    return expiry.getAsBoolean();
  }

  public void send(Reply.Builder reply) {
    caller.accept(reply.setId(id).build());
  }

  /**
   * Runs a step of the request, unless the call has expired. If it has, or the step is refused, it
   * answers so. Every step that follows a wait and may begin a change must run through here.
   */
  public void attempt(Runnable step) {
    if (hasExpired()) {
      send(Refused.expired().reply());
    } else {
      runOrRefuse(step);
    }
  }

  /** Finishes a change that has been made, even if the call has expired since. */
  public void sendResultOf(Supplier<Reply.Builder> result) {
    runOrRefuse(() -> send(result.get()));
  }

  private void runOrRefuse(Runnable step) {
    try {
      step.run();
    } catch (Refused refused) {
      send(refused.reply());
    }
  }
}
