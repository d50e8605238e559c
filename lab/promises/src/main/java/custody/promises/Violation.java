package custody.promises;

import org.jspecify.annotations.Nullable;

/** A broken promise. It ends the run. */
public final class Violation extends RuntimeException {
  private final Promise promise;

  public Violation(Promise promise, String detail, @Nullable Throwable cause) {
    super(promise + ": " + detail, cause);
    this.promise = promise;
  }

  public Promise promise() {
    return promise;
  }
}
