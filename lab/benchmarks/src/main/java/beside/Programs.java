package beside;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Runs the programs that print a report. */
final class Programs {
  private Programs() {}

  /** Fails unless the program's own checks pass, since a wrong run's speed means nothing. */
  static JsonObject run(Path report, Object... command) throws IOException {
    Path log = Path.of(report + ".log");
    Process process =
        new ProcessBuilder(Stream.of(command).map(Object::toString).toList())
            .redirectOutput(report.toFile())
            .redirectError(log.toFile())
            .start();
    var stopper =
        new Thread(() -> {
          process.destroy();
          process.onExit().join();
        });
    Runtime.getRuntime().addShutdownHook(stopper);
    int status = process.onExit().join().exitValue();
    Runtime.getRuntime().removeShutdownHook(stopper);
    if (status != 0) {
      throw new IOException(
          "%s exited with status %d; see %s and %s".formatted(command[0], status, report, log));
    }
    Files.delete(log);
    return JsonParser.parseString(Files.readString(report)).getAsJsonObject();
  }
}
