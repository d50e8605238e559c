package beside;

import baseline.Traffic;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.FormatMethod;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.IntFunction;

/** Custody, through scenarios that hold the baseline's jobs and moves. */
record Drills(String name, Path program, Path work) implements Contender {

  @Override
  public Drain drain(int jobs, int warmupSeconds, long seed, Path report) throws IOException {
    var script = new Script(warmupSeconds);
    script.create(0, "drained-", jobs);
    script.create(0, "spare-", Traffic.SPARE_JOBS);
    new Traffic(ZONES, Traffic.SPARE_JOBS, 0, seed)
        .warmUp(
            warmupSeconds,
            Traffic.SPARE_MOVES_PER_SECOND,
            script.mover(new int[Traffic.SPARE_JOBS], job -> "spare-" + job));
    // A second later the warm-up's moves have ended. The spare jobs in z01 leave too.
    script.add("{\"at_ms\":%d,\"op\":\"drain\",\"zone\":\"z01\"}", (warmupSeconds + 1) * 1000);

    JsonObject result = run(script, report);
    JsonObject drain = result.getAsJsonArray("drains").get(0).getAsJsonObject();
    if (drain.get("left").getAsLong() > 0 || drain.get("moved").getAsLong() < jobs) {
      throw new IOException("the drain left jobs behind; see " + report);
    }
    return new Drain(drain.get("seconds").getAsDouble(), cpuMsPerMove(result));
  }

  @Override
  public Steady steady(int jobs, int perSecond, int seconds, long seed, Path report)
      throws IOException {
    var script = new Script(WARMUP_SECONDS);
    for (int zone = 0; zone < ZONES; zone++) {
      script.create(zone, "job" + zone + "-", Math.ceilDiv(jobs - zone, ZONES));
    }
    int[] homes = new int[jobs];
    Arrays.setAll(homes, job -> job % ZONES);
    Traffic.Mover mover = script.mover(homes, job -> "job" + job % ZONES + "-" + job / ZONES);
    var traffic = new Traffic(ZONES, jobs, SKEW, seed);
    traffic.warmUp(WARMUP_SECONDS, perSecond, mover);
    traffic.offer(seconds, perSecond, mover);

    JsonObject result = run(script, report);
    return new Steady(
        perSecond,
        result.get("done_per_second").getAsDouble(),
        result.getAsJsonObject("handoff_ms").get("p99").getAsDouble(),
        cpuMsPerMove(result));
  }

  private JsonObject run(Script script, Path report) throws IOException {
    Path scenario = Files.writeString(work.resolve("scenario.jsonl"), script.lines);
    // Beside the report, where it stays if the drill fails.
    Path record = Path.of(report + ".record");
    JsonObject result = Programs.run(report, program, "drill", scenario, "--out", record, "--json");
    MoreFiles.deleteRecursively(record, RecursiveDeleteOption.ALLOW_INSECURE);
    return result;
  }

  private static double cpuMsPerMove(JsonObject result) {
    var cost = result.getAsJsonObject("cost").get("cpu_ms_per_move");
    return cost.isJsonNull() ? Double.NaN : cost.getAsDouble();
  }

  private static final class Script {
    final StringBuilder lines = new StringBuilder();

    Script(int warmupSeconds) {
      add("{\"op\":\"cluster\",\"zones\":%d,\"warmup_ms\":%d}", ZONES, warmupSeconds * 1000);
    }

    void create(int zone, String prefix, int count) {
      add(
          "{\"op\":\"create\",\"zone\":\"z%02d\",\"prefix\":\"%s\",\"count\":%d}",
          zone + 1, prefix, count);
    }

    Traffic.Mover mover(int[] zoneOfJob, IntFunction<String> names) {
      return (atSeconds, job, hops) -> {
        zoneOfJob[job] = (zoneOfJob[job] + hops) % ZONES;
        add(
            "{\"at_ms\":%.3f,\"op\":\"move\",\"job\":\"%s\",\"to\":\"z%02d\"}",
            atSeconds * 1000, names.apply(job), zoneOfJob[job] + 1);
      };
    }

    @FormatMethod
    void add(String format, Object... values) {
      lines.append(String.format(Locale.ROOT, format, values)).append('\n');
    }
  }
}
