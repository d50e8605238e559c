package custody.drill.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.MICROS;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import custody.client.worker.Starts;
import custody.drill.DrillException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads what {@link Starts} wrote in the logs of a drill's workers. */
public final class WorkerLogs {
  private static final Pattern START = Pattern.compile("\\t(\\d+) ([^\\t]+)");

  private WorkerLogs() {}

  /** The workers' logs in a directory, which need not exist. */
  public static List<Path> in(Path logs) throws IOException {
    if (!Files.isDirectory(logs)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(logs)) {
      return files.filter(file -> file.getFileName().toString().contains("worker")).toList();
    }
  }

  /** Passes on each start, with its job. */
  public static void forEachStart(Path log, BiConsumer<String, Started> action) {
    try (var lines = new BufferedReader(new InputStreamReader(Files.newInputStream(log), UTF_8))) {
      // The JVM writes here too, and not in JSON.
      lines
          .lines()
          .filter(line -> line.contains(Starts.class.getName()))
          .filter(line -> line.startsWith("{") && line.endsWith("}"))
          .forEach(line -> read(JsonParser.parseString(line).getAsJsonObject(), action));
    } catch (IOException e) {
      throw new DrillException("Cannot read " + log + ": " + e, e);
    }
  }

  private static void read(JsonObject entry, BiConsumer<String, Started> action) {
    Matcher start = START.matcher(entry.get("message").getAsString());
    while (start.find()) {
      long timeUs = MICROS.between(Instant.EPOCH, Instant.parse(entry.get("time").getAsString()));
      long epoch = Long.parseLong(start.group(1));
      action.accept(start.group(2), Started.newBuilder().setEpoch(epoch).setTimeUs(timeUs).build());
    }
  }
}
