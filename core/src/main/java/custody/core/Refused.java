package custody.core;

import custody.api.Refusal;
import custody.api.Reply;
import java.util.Objects;

/** Ends a request or a command before it has changed anything. */
public final class Refused extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Refusal.Code code;

  private Refused(Refusal.Code code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public static Refused invalid(String message) {
    return new Refused(Refusal.Code.INVALID_ARGUMENT, message);
  }

  public static Refused notFound(String message) {
    return new Refused(Refusal.Code.NOT_FOUND, message);
  }

  public static Refused denied(String message) {
    return new Refused(Refusal.Code.PERMISSION_DENIED, message);
  }

  public static Refused notNow(String message) {
    return new Refused(Refusal.Code.FAILED_PRECONDITION, message);
  }

  public static Refused outOfRange(String message) {
    return new Refused(Refusal.Code.OUT_OF_RANGE, message);
  }

  public static Refused dataLoss(String message) {
    return new Refused(Refusal.Code.DATA_LOSS, message);
  }

  public static Refused overloaded(String what) {
    return new Refused(Refusal.Code.RESOURCE_EXHAUSTED, "too many " + what + "; try again shortly");
  }

  /** Like {@link #overloaded}, it tells the caller to try again. */
  public static Refused unavailable(String message) {
    return new Refused(Refusal.Code.RESOURCE_EXHAUSTED, message);
  }

  public static Refused expired() {
    return inDoubt(
        "the call's time was up, so the leader went no further with it; it is safe to repeat");
  }

  /** Alone among these, it leaves open what an earlier step or copy of the call has changed. */
  public static Refused inDoubt(String message) {
    return new Refused(Refusal.Code.DEADLINE_EXCEEDED, message);
  }

  public String reason() {
    return Objects.requireNonNull(getMessage());
  }

  public Reply.Builder reply() {
    return Reply.newBuilder().setRefusal(Refusal.newBuilder().setCode(code).setMessage(reason()));
  }
}
