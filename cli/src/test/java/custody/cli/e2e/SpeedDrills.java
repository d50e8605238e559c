package custody.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import custody.drill.check.Report;
import custody.knownbug.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The open bugs that only more speed could mend, each shrunk to the few cores of a slot. They judge
 * speed, so they run only by name: {@code ./test 'SpeedDrills#movesSettle*'}.
 */
class SpeedDrills {
  @TempDir Path directory;

  @Test
  @KnownBug(value = "K20", failsWith = "the longest stall")
  void movesSettleInTimeOnAMachineThatIsShortOfCpu() {
    var isOver = new AtomicBoolean();
    for (int i = 0; i < 14 * Runtime.getRuntime().availableProcessors(); i++) {
      Thread.ofPlatform()
          .daemon()
          .start(() -> {
            while (!isOver.get()) {
              Thread.onSpinWait();
            }
          });
    }
    try {
      Report report = drill(Custody.ROOT.resolve("lab/scenarios/everything-killed.jsonl"));

      assertThat(report.longestStallMs()).as("the longest stall").isLessThan(30_000);
    } finally {
      isOver.set(true);
    }
  }

  /** The link is cut from the 12th second to the 42nd. Three states in ten are big. */
  @Test
  @KnownBug(value = "K21", failsWith = "p99 in the third second after the heal")
  void newMovesAreQuickSoonAfterAHeal() throws IOException {
    var random = new Random(1);
    var counts = new TreeMap<Integer, Integer>();
    var lines = new ArrayList<String>();
    lines.add("{'op':'link','a':['z01'],'b':['z02'],'rtt_ms':340,'loss':0.01}");
    for (int atMs = 0; atMs < 50_000; atMs += 4) {
      if (atMs == 12_000) {
        lines.add("{'at_ms':12000,'op':'cut','a':['z01'],'b':['z02'],'for_ms':30000}");
      }
      int draw = random.nextInt(100);
      int kib = draw < 70 ? 1 : draw < 90 ? 16 : draw < 98 ? 64 : 256;
      lines.add(
          "{'at_ms':%d,'op':'move','job':'j%d-%d','to':'z02'}"
              .formatted(atMs, kib, counts.merge(kib, 1, Integer::sum) - 1));
    }
    counts.forEach((kib, count) ->
        lines.addFirst(
            "{'op':'create','zone':'z01','prefix':'j%d-','count':%d,'state_bytes':%d}"
                .formatted(kib, count, kib << 10)));
    lines.addFirst("{'op':'cluster','zones':2}");

    Report report = drill(write(String.join("\n", lines).replace('\'', '"')));

    assertThat(report.bySecond().get(44).handoffMs().p99())
        .as("p99 in the third second after the heal")
        .isLessThan(500);
  }

  @Test
  @KnownBug(value = "K26", failsWith = "the slowest refusal")
  void aFloodIsRefusedAtOnce() throws IOException {
    Report report = drill(write(custody().ok("scenario", "overload").out()));

    assertThat(report.refusalMs().max()).as("the slowest refusal").isLessThan(500);
  }

  @Test
  @KnownBug(value = "drain-makes-payments-late", failsWith = "the latest payment")
  void paymentsStayOnTimeInADrainThroughANarrowUplink() throws IOException {
    Report report =
        drill(
            write(
                custody()
                    .ok("scenario", "sick-zone", "--jobs", 5000, "--zones", 3, "--per-minute", 3000)
                    .out()));

    assertThat(report.drains().getFirst().latenessMs().max())
        .as("the latest payment")
        .isLessThan(1500);
  }

  private Path write(String scenario) throws IOException {
    return Files.writeString(directory.resolve("scenario.jsonl"), scenario);
  }

  private Report drill(Path scenario) {
    return DrillIT.report(custody().run("drill", scenario, "--out", "out", "--json"));
  }

  private Custody custody() {
    return Custody.in(directory);
  }
}
