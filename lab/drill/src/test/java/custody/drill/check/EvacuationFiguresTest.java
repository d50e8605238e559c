package custody.drill.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.DrainInfo;
import custody.api.DrainProgress.Limit;
import custody.api.Shards;
import custody.drill.job.Settlement;
import custody.drill.record.Call;
import custody.drill.record.Event;
import custody.drill.record.RecordFiles;
import custody.drill.record.Relayed;
import custody.drill.record.Sent;
import custody.drill.record.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The figures of a record whose answers can be worked out on paper. Its job has 1,000 bytes. Its
 * steps fall due at -700 ms, at 2,000 and then every 1,000, and three are paid: at -700, 2,100 and
 * 60,060. The drain lasts from 60,000 to 60,050, and the run ends at 61,000.
 */
class EvacuationFiguresTest {
  private static final String KILL =
      "{\"at_ms\":1500,\"op\":\"kill\",\"zone\":\"z02\",\"who\":\"leader\",\"for_ms\":1000}";
  private static final List<Notary> SITES = new ArrayList<>();

  @TempDir Path directory;

  private final Story story = new Story(Shards.ONE, new Settlement(1000, 1000, 2700, 0.5));
  private final List<String> edits = new ArrayList<>();

  @BeforeAll
  static void makeKeys(@TempDir Path keys) throws IOException {
    for (String site : List.of("z01", "z02", Caller.SINK)) {
      SITES.add(Notary.create(keys, site, 7000 + 100 * SITES.size()));
    }
  }

  @Test
  void stepsThatAreNeverPaidAreLateUntilTheRunEnds() throws IOException {
    Report report = check();

    // 100 and 57,060 ms for the two that were paid, and 57,000 down to 0 for the 58 others.
    assertThat(report.latenessMs()).isEqualTo(new Spread(60, 28_000, 57_060, 57_060, 57_060));
    assertThat(report.latenessByPrefix()).isEqualTo(Map.of("j", report.latenessMs()));
    assertThat(report.blackoutByPrefix()).isEqualTo(Map.of("j", report.blackoutMs()));
    // Not the step that was paid before the drain, nor the one that fell due after it.
    assertThat(report.drains().getFirst().latenessMs().count()).isEqualTo(58);
  }

  @Test
  void stepsThatFallDueInTheWarmUpAreLeftOut() throws IOException {
    edits.addAll(List.of("\"zones\":2", "\"zones\":2,\"warmup_ms\":3001"));

    assertThat(check().latenessMs()).isEqualTo(new Spread(58, 28_000, 57_000, 57_000, 57_000));
  }

  @Test
  void aSinkThatPutsOffADueTimeDoesNotHideIt() throws IOException {
    story.ledger.get(1).setNextDueMs(Story.ms(60_000));

    assertThat(check().latenessMs().max()).isEqualTo(57_060);
  }

  @Test
  void aCutOffCountsFromTheTimeOnItsLine() throws IOException {
    assertThat(check().cutOffs())
        .containsExactly(new Report.CutOff(1990, 1, 0, 110, 100, new Spread(1, 10, 10, 10, 10)));
  }

  @Test
  void aPaymentBeforeItsDueTimeIsAViolation() throws IOException {
    story.ledger.get(1).setTimeMs(Story.ms(1999));

    assertThat(judge().violations()).map(Report.Violation::check).contains(Check.PAID_WHEN_DUE);
  }

  @Test
  void aDrainIsMeasuredAgainstItsUplink() throws IOException {
    edits.addAll(List.of(KILL, site(1500, 0.8)));
    story.drain().setState(DrainInfo.State.CANCELLED);
    story.moreEvents.add(
        Event.newBuilder().setSent(Sent.newBuilder().setLine(7).setWireBytes(1300)));

    Report.Drain drain = check().drains().getFirst();

    assertThat(drain.cancelled()).isTrue();
    assertThat(drain.stateBytes()).isEqualTo(1000);
    assertThat(drain.wireBytes()).isEqualTo(1300);
    // The state needs 10 of the drain's 50 ms. Of its 39 ms stop, 20 more are the one-way trip.
    assertThat(drain.uplinkShare()).isEqualTo(0.2);
    assertThat(drain.blackoutOverFloorMs()).isEqualTo(Map.of(1000, new Spread(1, 9, 9, 9, 9)));
    assertThat(drain.otherMovesOverFloorMs().count()).isZero();
  }

  @Test
  void aDrainedJobsTimesAreWrittenOut() throws IOException {
    var job = story.watch.getReplyBuilder().getWatchDrainBuilder().getDoneBuilder(0);
    job.getTimesBuilder().setStoppingMs(1).setSealingMs(2).setSigningMs(3);
    job.getTimesBuilder().setVerdictMs(42).setSinkMs(5);

    assertThat(check().begunMs()).isEqualTo(Story.ms(0));

    Path file = new RecordFiles(directory).drainedJobs();
    try (var rows = new GZIPInputStream(Files.newInputStream(file))) {
      assertThat(new String(rows.readAllBytes(), UTF_8).lines().skip(1))
          .containsExactly("7,\"j0\",3,z01,1000,20,60001,60020,60049,1,2,3,42,5");
    }
  }

  @Test
  void whatADrainWaitedForIsCounted() throws IOException {
    for (Limit limit : List.of(Limit.LINK, Limit.SENDER, Limit.LINK)) {
      Call.Builder asked = Story.call(7, "z02", 60_010, 60_011);
      var drain = asked.getReplyBuilder().getGetDrainBuilder().getDrainBuilder();
      drain.getProgressBuilder().setLimit(limit);
      story.moreCalls.add(asked);
    }

    assertThat(check().drains().getFirst().waitedFor()).isEqualTo(Map.of("link", 2L, "sender", 1L));
  }

  @Test
  void anUplinkThatChangesCountsForAsLongAsEachCapHeld() throws IOException {
    edits.addAll(
        List.of(
            KILL,
            site(1500, 0.8),
            "{\"at_ms\":70000,\"op\":\"audit\",\"job\":\"j0\"}",
            site(60_010, 1.8)));

    // 1,000 bytes in the first 10 ms, and 9,000 in the other 40.
    assertThat(check().drains().getFirst().uplinkShare()).isEqualTo(0.1);
  }

  @Test
  void anUncappedZoneHasNoShareAndNoProxiesCountNoBytes() throws IOException {
    Report report = check();

    assertThat(report.drains().getFirst().uplinkShare()).isNull();
    assertThat(report.drains().getFirst().wireBytes()).isNull();
    assertThat(report.proxies()).isNull();
  }

  @Test
  void aMoveDuringADrainIsMeasuredOverItsRoundTripAndItsCrossingTime() throws IOException {
    edits.addAll(List.of("\"rtt_ms\":40", "\"rtt_ms\":40,\"mbit_s\":0.8"));
    story.watch.setDueUs(Story.ms(900) * 1000);

    assertThat(check().drains().getFirst().otherMovesOverFloorMs())
        .isEqualTo(new Spread(1, 1000, 1000, 1000, 1000));
  }

  @Test
  void writesAreCountedAgainstTheStatesThatMovedAndTheProxiesAreReported() throws IOException {
    story.moreEvents.add(Event.newBuilder().setUsage(Usage.newBuilder().setWrittenBytes(36_000)));
    var relayed = Relayed.newBuilder().setPackets(9).setLost(2).setLate(1).setLagUsMax(12_500);
    story.moreEvents.add(Event.newBuilder().setRelayed(relayed));

    Report report = check();

    assertThat(report.cost().writtenBytesPerStateByte()).isEqualTo(18);
    assertThat(requireNonNull(report.proxies())).isEqualTo(new Report.Proxies(9, 2, 1, 12.5));
  }

  private static String site(int atMs, double mbitPerSecond) {
    return "{\"at_ms\":%d,\"op\":\"site\",\"zone\":\"z02\",\"uplink_mbit_s\":%s}"
        .formatted(atMs, mbitPerSecond);
  }

  private Report check() throws IOException {
    Report report = judge();
    assertThat(report.violations()).isEmpty();
    return report;
  }

  private Report judge() throws IOException {
    edits.addAll(
        List.of(
            "\"count\":1", "\"count\":1,\"state_bytes\":1000,\"due_at_ms\":1990,\"churn\":0.5"));
    story.rewrite =
        original -> {
          String text = original;
          for (int i = 0; i < edits.size(); i += 2) {
            assertThat(text).contains(edits.get(i));
            text = text.replace(edits.get(i), edits.get(i + 1));
          }
          return text;
        };
    Call.Builder lastCount = Story.call(0, Caller.SINK, 61_000, 61_001);
    lastCount.getReplyBuilder().getGetSinkBuilder().setPayments(3);
    story.moreCalls.add(lastCount);
    story.write(directory, SITES);
    return Checker.check(directory);
  }
}
