package custody.core.offsite;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The storage has answered, and a file is missing or is not what was written. */
final class BadFile extends IOException {
  private static final long serialVersionUID = 1;

  BadFile(String name, String what, @Nullable IOException cause) {
    super("its file " + name + " " + what, cause);
  }

  BadFile(String name, String what) {
    this(name, what, null);
  }

  static BadFile missing(String name) {
    return new BadFile(name, "is missing");
  }
}
