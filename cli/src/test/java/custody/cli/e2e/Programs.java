package custody.cli.e2e;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Runs programs other than `custody`. */
final class Programs {
  private Programs() {}

  static Result run(Path directory, Object... command) throws IOException {
    try (Custody.Running running = start(directory, command)) {
      return running.await();
    }
  }

  /** Its output goes to files in the directory. */
  static Custody.Running start(Path directory, Object... command) throws IOException {
    Path out = Files.createTempFile(directory, "stdout", ".txt");
    Path err = Files.createTempFile(directory, "stderr", ".txt");
    var builder = new ProcessBuilder(Stream.of(command).map(Object::toString).toList());
    builder.directory(directory.toFile()).redirectOutput(out.toFile()).redirectError(err.toFile());
    Process process = builder.start();
    process.getOutputStream().close();
    return new Custody.Running(String.join(" ", builder.command()), process, out, err);
  }
}
