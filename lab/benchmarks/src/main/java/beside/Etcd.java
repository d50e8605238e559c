package beside;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The baseline, in one of its modes. */
record Etcd(Path program, String mode) implements Contender {
  @Override
  public String name() {
    return "etcd-" + mode;
  }

  @Override
  public Drain drain(int jobs, int warmupSeconds, long seed, Path report) throws IOException {
    JsonObject result = run(jobs, warmupSeconds, seed, report, "--drain");
    return new Drain(
        result.get("drain_s").getAsDouble(), result.get("cpu_s_per_1000").getAsDouble());
  }

  @Override
  public Steady steady(int jobs, int perSecond, int seconds, long seed, Path report)
      throws IOException {
    JsonObject result =
        run(
            jobs,
            WARMUP_SECONDS,
            seed,
            report,
            "--zipf",
            SKEW,
            "--rate",
            perSecond,
            "--seconds",
            seconds);
    return new Steady(
        perSecond,
        result.get("moves_per_s").getAsDouble(),
        result.get("p99_ms").getAsDouble(),
        result.get("cpu_s_per_1000").getAsDouble());
  }

  private JsonObject run(int jobs, int warmupSeconds, long seed, Path report, Object... experiment)
      throws IOException {
    Stream<Object> common =
        Stream.of(
            program,
            "--mode",
            mode,
            "--zones",
            ZONES,
            "--jobs",
            jobs,
            "--seed",
            seed,
            "--warmup",
            warmupSeconds);
    return Programs.run(report, Stream.concat(common, Stream.of(experiment)).toArray());
  }
}
