package custody.drill.generate;

import com.google.common.collect.ObjectArrays;
import com.google.gson.Gson;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A scenario being written. Timed lines may be added in any order. */
final class Script {
  private static final Gson JSON = new Gson();

  private record Timed(double atMs, String line) {}

  private final Map<String, Object> settings = new TreeMap<>();
  private final List<String> setUp = new ArrayList<>();
  private final List<Timed> timed = new ArrayList<>();
  private int warmupMs = Draft.WARMUP_MS;

  /** Counts every request, from the first. */
  void skipWarmUp() {
    warmupMs = 0;
  }

  void set(String setting, Object value) {
    settings.put(setting, value);
  }

  /** Takes each field's name and then its value. */
  void setUp(String op, Object... fields) {
    setUp.add(line(new JsonObject(), op, fields));
  }

  void create(String zone, String prefix, int count, int bytes, int stepMs, Object... more) {
    Object[] fields = {
      "zone", zone, "prefix", prefix, "count", count, "state_bytes", bytes, "step_ms", stepMs
    };
    setUp("create", ObjectArrays.concat(fields, more, Object.class));
  }

  void at(double atMs, String op, Object... fields) {
    var line = new JsonObject();
    line.addProperty("at_ms", Math.round(atMs * 10) / 10.0);
    timed.add(new Timed(atMs, line(line, op, fields)));
  }

  void move(double atMs, String job, String to) {
    at(atMs, "move", "job", job, "to", to);
  }

  void harm(double atMs, String op, String site, String who, long forMs) {
    at(atMs, op, "zone", site, "who", who, "for_ms", forMs);
  }

  void cut(double atMs, List<String> a, List<String> b, long forMs, boolean oneWay) {
    at(atMs, "cut", "a", a, "b", b, "for_ms", forMs, "one_way", oneWay);
  }

  Stream<String> lines(Knobs knobs) {
    Object[] cluster = {
      "zones",
      knobs.zones(),
      "replicas",
      knobs.replicas(),
      "shards",
      knobs.shards(),
      "warmup_ms",
      warmupMs,
      "settings",
      settings
    };
    return Stream.of(
            Stream.of(line(new JsonObject(), "cluster", cluster)),
            setUp.stream(),
            timed.stream().sorted(Comparator.comparingDouble(Timed::atMs)).map(Timed::line))
        .flatMap(part -> part);
  }

  private static String line(JsonObject line, String op, Object[] fields) {
    line.addProperty("op", op);
    for (int i = 0; i < fields.length; i += 2) {
      line.add((String) fields[i], JSON.toJsonTree(fields[i + 1]));
    }
    return line.toString();
  }
}
