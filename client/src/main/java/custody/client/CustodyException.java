package custody.client;

import custody.api.Refusal;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;

/** A call that got no result. The message names the cause and the fix. */
public final class CustodyException extends StatusRuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean refused;

  private CustodyException(Status.Code code, String message, boolean refused) {
    super(code.toStatus().withDescription(message));
    this.refused = refused;
  }

  static CustodyException refused(Refusal refusal) {
    return refused(Status.fromCodeValue(refusal.getCodeValue()).getCode(), refusal.getMessage());
  }

  static CustodyException refused(Status.Code code, String message) {
    return new CustodyException(code, message, true);
  }

  static CustodyException unanswered(Status.Code code, String message) {
    return new CustodyException(code, message, false);
  }

  /** The same failure, with more sentences. */
  CustodyException adding(String sentences) {
    return new CustodyException(code(), getMessage() + ". " + sentences, refused);
  }

  public Status.Code code() {
    return getStatus().getCode();
  }

  /** True if the call changed nothing. Otherwise it may have, or still may: repeat it to learn. */
  public boolean isRefusal() {
    return refused;
  }

  @Override
  public String getMessage() {
    return String.valueOf(getStatus().getDescription());
  }
}
