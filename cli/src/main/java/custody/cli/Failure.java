package custody.cli;

import com.google.errorprone.annotations.FormatMethod;
import custody.transport.Changes;

/** Ends a command with an exit code, and a message that names the cause and the fix. */
public final class Failure extends RuntimeException {
  private final int exitCode;
  private final boolean isRefusal;

  public Failure(int exitCode, String message) {
    this(exitCode, message, /* isRefusal= */ exitCode == Exit.BAD_INPUT);
  }

  Failure(int exitCode, String message, boolean isRefusal) {
    super(message);
    this.exitCode = exitCode;
    this.isRefusal = isRefusal;
  }

  @FormatMethod
  public static Failure badInput(String format, Object... arguments) {
    return new Failure(Exit.BAD_INPUT, format.formatted(arguments));
  }

  @FormatMethod
  public static Failure failed(String format, Object... arguments) {
    return new Failure(Exit.FAILED, format.formatted(arguments));
  }

  /** The same failure, with a line of advice after it. */
  @FormatMethod
  public Failure advising(String format, Object... arguments) {
    return new Failure(exitCode, getMessage() + "\n" + format.formatted(arguments), isRefusal);
  }

  /** A refusal says that nothing changed, so it cannot end a command that has changed something. */
  Failure after(Changes changes) {
    return isRefusal && changes.mayHaveHappened()
        ? new Failure(
            Exit.NO_ANSWER,
            getMessage()
                + "\nPart of this command may have taken effect. Mend the cause, and run it again")
        : this;
  }

  public int exitCode() {
    return exitCode;
  }
}
