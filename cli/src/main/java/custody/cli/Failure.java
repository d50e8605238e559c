package custody.cli;

import com.google.errorprone.annotations.FormatMethod;

/** Ends a command with an exit code, and a message that names the cause and the fix. */
public final class Failure extends RuntimeException {
  private final int exitCode;

  public Failure(int exitCode, String message) {
    super(message);
    this.exitCode = exitCode;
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
    return new Failure(exitCode, getMessage() + "\n" + format.formatted(arguments));
  }

  public int exitCode() {
    return exitCode;
  }
}
