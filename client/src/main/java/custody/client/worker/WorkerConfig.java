package custody.client.worker;

import com.google.common.primitives.Ints;
import custody.transport.LeaderStream;
import custody.transport.Route;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeSet;

/**
 * How to run a {@link Worker}.
 *
 * @param directory holds the worker's certificate, which names its zone
 * @param settings any of {@code step_timeout_ms}, {@code heartbeat_ms} and {@code suspect_after_ms}
 */
public record WorkerConfig(
    Path directory, Path federationFile, Map<String, String> settings, Route route) {
  private static final Map<String, String> DEFAULTS =
      Map.of("step_timeout_ms", "10000", "heartbeat_ms", "250", "suspect_after_ms", "1000");

  public WorkerConfig {
    settings = Map.copyOf(settings);
    for (String name : settings.keySet()) {
      if (!DEFAULTS.containsKey(name)) {
        throw new IllegalArgumentException(
            "a worker has no setting \"%s\": use one of %s"
                .formatted(name, new TreeSet<>(DEFAULTS.keySet())));
      }
      millis(settings, name);
    }
    if (millis(settings, "heartbeat_ms").compareTo(millis(settings, "suspect_after_ms")) >= 0) {
      throw new IllegalArgumentException("set suspect_after_ms to more than heartbeat_ms");
    }
  }

  public WorkerConfig(Path directory, Path federationFile) {
    this(directory, federationFile, Map.of(), Route.DIRECT);
  }

  /** The rest of the heap is for steps, messages and the collector. */
  long roomBytes() {
    return Runtime.getRuntime().maxMemory() / 10 * 7;
  }

  Duration stepTimeout() {
    return millis(settings, "step_timeout_ms");
  }

  LeaderStream.Timing timing() {
    return new LeaderStream.Timing(
        millis(settings, "heartbeat_ms"), millis(settings, "suspect_after_ms"));
  }

  /** By default a zone takes a silent worker's jobs after 3 s, and this dials again within 2. */
  LeaderStream.Timing zoneTiming() {
    LeaderStream.Timing usual = timing();
    return new LeaderStream.Timing(usual.heartbeat(), usual.suspectAfter(), Duration.ofSeconds(1));
  }

  private static Duration millis(Map<String, String> settings, String name) {
    String text = settings.getOrDefault(name, DEFAULTS.getOrDefault(name, ""));
    Integer value = Ints.tryParse(text);
    if (value == null || value < 1) {
      throw new IllegalArgumentException(
          "%s cannot be \"%s\": give a whole number of milliseconds, 1 or more"
              .formatted(name, text));
    }
    return Duration.ofMillis(value);
  }
}
