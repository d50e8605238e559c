package beside;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;

/** The baseline, in one of its modes. */
record Etcd(Path program, String mode) implements Contender {
  @Override
  public String name() {
    return "etcd-" + mode;
  }

  @Override
  public Drain drain(int jobs, long seed, Path report) throws IOException {
    JsonObject result =
        Programs.run(
            report,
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
            WARMUP_SECONDS,
            "--drain");
    return new Drain(
        result.get("drain_s").getAsDouble(), result.get("cpu_s_per_1000").getAsDouble());
  }

  @Override
  public Steady steady(int jobs, int perSecond, int seconds, long seed, Path report)
      throws IOException {
    JsonObject result =
        Programs.run(
            report,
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
            WARMUP_SECONDS,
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
}
