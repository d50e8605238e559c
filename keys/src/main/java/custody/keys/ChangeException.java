package custody.keys;

import com.google.errorprone.annotations.FormatMethod;

/** A change cannot go on yet. Its message says what to mend before running it again. */
public final class ChangeException extends RuntimeException {
  @FormatMethod
  ChangeException(String format, Object... arguments) {
    super(format.formatted(arguments));
  }
}
