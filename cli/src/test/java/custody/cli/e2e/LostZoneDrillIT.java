package custody.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A zone is destroyed while jobs move to it and from it. */
class LostZoneDrillIT {
  @TempDir Path directory;

  @Test
  void itsStandbysTakeOverEveryJobAndEachPaysOnExactly() throws IOException {
    Custody.in(directory)
        .ok("drill", Custody.ROOT.resolve("lab/scenarios/zone-destroyed.jsonl"), "--out", "run")
        .says("The promises held in 1,000 jobs");

    JsonObject report =
        JsonParser.parseString(Files.readString(directory.resolve("run/report.json")))
            .getAsJsonObject();
    JsonObject takeover = report.getAsJsonArray("takeovers").get(0).getAsJsonObject();
    assertThat(takeover.get("jobs").getAsLong()).isPositive();
    assertThat(takeover.get("stranded").getAsLong()).isZero();
  }
}
