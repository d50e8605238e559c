package custody.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import custody.cli.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Notices when an answer could not be written, which {@code System.out} keeps to itself. */
public final class StandardOutput {
  /** What a shell reports for a program that SIGPIPE ended. */
  private static final int PIPE_CLOSED = 141;

  private static final int FILE_TYPE_BITS = 0170000;
  private static final int FIFO = 0010000;

  private StandardOutput() {}

  /** In UTF-8, since the locale's encoding would turn what it lacks into question marks. */
  static void printForPrograms(String text) {
    System.out.writeBytes(text.getBytes(UTF_8));
  }

  /** Ends the process if any of it was lost: quietly if its reader has had enough. */
  public static void exitIfBroken() {
    if (!System.out.checkError()) {
      return;
    } else if (isPipe()) {
      System.exit(PIPE_CLOSED);
    }
    System.err.println(
        "custody: the output is incomplete, as it could not be written. Is the disk full?");
    System.exit(Exit.FAILED);
  }

  private static boolean isPipe() {
    try {
      return ((int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE_BITS)
          == FIFO;
    } catch (IOException e) {
      return false;
    }
  }
}
