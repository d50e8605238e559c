package custody.cli.input;

import custody.cli.Failure;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a file that a user names, or standard input if that is "-". */
public final class InputFiles {
  private InputFiles() {}

  /** Stops at the limit, so that a wrong file cannot fill the memory. */
  public static byte[] read(Path file, int limitBytes, String what) {
    if (Files.isDirectory(file)) {
      throw Failure.badInput("%s is a directory. Name a file", file);
    }
    try (InputStream in = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      boolean isLarge = Files.isRegularFile(file) && Files.size(file) > limitBytes;
      byte[] bytes = in.readNBytes(isLarge ? 0 : limitBytes + 1);
      if (isLarge || bytes.length > limitBytes) {
        throw Failure.badInput(
            "%s is too large: %s may have up to %s. Make it smaller",
            file,
            what,
            limitBytes < 1 << 20 ? (limitBytes >> 10) + " KiB" : (limitBytes >> 20) + " MiB");
      }
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
