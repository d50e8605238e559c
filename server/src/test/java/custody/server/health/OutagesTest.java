package custody.server.health;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import custody.api.JobCount;
import custody.api.ReplicaInfo;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.keys.Rotation;
import custody.keys.SiteKeys;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What `status` advises for a site with no leader. z01 is the standby of z02. */
class OutagesTest {
  private static final JobCount LATE = new JobCount(2001, 1500, 48_000);

  private final SinkInfo.Builder sink = SinkInfo.newBuilder().putZoneSilenceMs("z02", 48_000);
  private final ZoneInfo.Builder standby = ZoneInfo.newBuilder().putStoredCopies("z02", 2000);
  private Site z02;

  @BeforeEach
  void nameAStandby(@TempDir Path home) {
    z02 = SiteKeys.create(home.resolve("z02"), "z02", List.of("a:1", "b:1", "c:1"));
    sink.addStandbyNotes(
        Rotation.signStandbyNote(home.resolve("z02"), 1, List.of("z01"), 0).note());
    standby.getSiteBuilder().setName("z01");
  }

  @Test
  void aDeadZoneWithStandbysIsToBeTakenOverAndNothingElse() {
    assertThat(judgeZone(down(z02), LATE))
        .contains(
            "2,001 jobs, with 1,500 unpaid for up to 48 s",
            "(z01) have copies of up to 2,000 jobs",
            "run `custody takeover z02`")
        .doesNotContain("replace it", "replica vouch");
  }

  @Test
  void leftoverCopiesAreNotCountedBeyondItsJobs() {
    assertThat(judgeZone(down(z02), new JobCount(2, 0, 0)))
        .contains("copies of up to 2 jobs", "--dry-run");
  }

  @Test
  void itsEmptyReplicasAreVouchedForOnlyOnceNoJobIsLeft() {
    assertThat(judgeZone(empty(z02), LATE))
        .contains("run `custody takeover z02`")
        .doesNotContain("replica vouch");
    sink.addAbsencesBuilder().setZone("z02");
    assertThat(judgeZone(empty(z02), LATE))
        .contains("says why any job is left")
        .doesNotContain("replica vouch");
    assertThat(judgeZone(empty(z02), JobCount.NONE)).contains("`custody replica vouch z02");
  }

  @Test
  void aZoneThatTheSinkHearsOrThatHasNoStandbyIsNotToBeTakenOver() {
    sink.putZoneSilenceMs("z02", 500);
    assertThat(judgeZone(down(z02), LATE))
        .contains("this machine's link")
        .doesNotContain("takeover");
    sink.clearZoneSilenceMs().clearStandbyNotes();
    assertThat(judgeZone(down(z02), LATE)).contains("names no standby").doesNotContain("takeover");
  }

  @Test
  void aDeadSinkIsToBeRecoveredUnlessAZoneReachesIt() {
    Site shard = z02.toBuilder().setName("sink").build();
    standby.putShardSilenceMs("sink", 31_000);
    standby.setHeld(7).addWorkersBuilder().setOverdueMs(31_000);
    for (SiteReport lost : List.of(down(shard), empty(shard))) {
      assertThat(judge(lost, Map.of(), standby()))
          .contains(
              "7 jobs cannot pay",
              "up to 31 s",
              "restart no worker",
              "`custody ledger recover sink --from");
    }
    standby.clearShardSilenceMs().setSinkReachable(true);
    assertThat(judge(down(shard), Map.of(), standby()))
        .as("of 0.5.0")
        .doesNotContain("ledger recover");
    // It has only just begun to pay again.
    standby.setSinkReachable(false).putShardSilenceMs("sink", 500).addShardsNotPaying("sink");
    assertThat(judge(down(shard), Map.of(), standby())).doesNotContain("ledger recover");
  }

  @Test
  void aRecoveryIsToBeFollowedBeforeAnyClockIsAccepted() {
    sink.setAwaiting("is being recovered")
        .setClockProblem("needs `custody clocks accept`")
        .getRecoveryBuilder()
        .setUnderWay(true);
    assertThat(judge(sink(), Map.of()))
        .contains("`custody ledger recover sink`")
        .doesNotContain("clocks accept");
    sink.clearAwaiting().clearRecovery();
    assertThat(judge(sink(), Map.of())).contains("clocks accept");
  }

  @Test
  void aZoneIsNotStoppedOnItsPeersWordIfTheSinkCountsJobsInIt() {
    standby.addLinksBuilder().setZone("z02").setEmptied(true);

    assertThat(Health.zonesToCount(List.of(down(z02), standby(), sink()))).containsExactly("z02");
    assertThat(judgeZone(down(z02), JobCount.NONE)).isEmpty();
    assertThat(judgeZone(down(z02), LATE)).contains("2,001 jobs");
  }

  @Test
  void onlyAServingSinkIsAskedToCount() {
    assertThat(Health.zonesToCount(List.of(down(z02), standby(), sink()))).containsExactly("z02");
    sink.setAwaiting("waits");
    assertThat(Health.zonesToCount(List.of(down(z02), standby(), sink()))).isEmpty();
  }

  private String judgeZone(SiteReport zone, JobCount count) {
    return judge(zone, Map.of("z02", count), standby(), sink());
  }

  private static String judge(SiteReport site, Map<String, JobCount> counts, SiteReport... others) {
    return new Health(Lists.asList(site, others), counts)
        .of(site).stream().map(Problem::text).collect(joining("\n"));
  }

  private SiteReport standby() {
    return new SiteReport(standby.getSite(), List.of(), standby.build(), null, "");
  }

  private SiteReport sink() {
    return new SiteReport(
        Site.newBuilder().setName("sink").build(), List.of(), null, sink.build(), "");
  }

  private static SiteReport down(Site site) {
    return SiteReport.unanswered(
        site,
        site.getReplicasList().stream()
            .map(it -> ReplicaReport.failed(it, "refused", false))
            .toList(),
        "");
  }

  private static SiteReport empty(Site site) {
    var waiting = ReplicaInfo.newBuilder().setRole(ReplicaInfo.Role.WAITING).build();
    return SiteReport.unanswered(
        site,
        site.getReplicasList().stream().map(it -> ReplicaReport.answered(it, waiting)).toList(),
        "");
  }
}
