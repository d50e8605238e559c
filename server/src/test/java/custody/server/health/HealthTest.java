package custody.server.health;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Alarm;
import custody.api.DrainInfo;
import custody.api.ExpiringCertificate;
import custody.api.Fitness;
import custody.api.LinkInfo;
import custody.api.Member;
import custody.api.Protection;
import custody.api.ReplicaInfo;
import custody.api.ReplicaInfo.Role;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.StandbyInfo;
import custody.api.WorkerInfo;
import custody.api.ZoneInfo;
import custody.core.Format;
import custody.keys.SigningKeys;
import custody.keys.SiteKeys;
import custody.server.health.Problem.Kind;
import custody.transport.Protocol;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HealthTest {
  private final Map<Integer, ReplicaInfo.Builder> up = new HashMap<>();
  private final ZoneInfo.Builder zone = ZoneInfo.newBuilder();
  private Site site;

  @BeforeEach
  void beWell(@TempDir Path home) throws IOException {
    site = SiteKeys.create(home.resolve("z01"), "z01", List.of("a:1", "b:1", "c:1"));
    for (int number = 1; number <= 3; number++) {
      up.put(
          number,
          ReplicaInfo.newBuilder()
              .setNumber(number)
              .setRole(number == 1 ? Role.LEADER : Role.FOLLOWER)
              .setLeader("a:1")
              .setProtocol(Protocol.VERSION)
              .setNewestFormat(Format.NEWEST.number())
              .setDataBytes(1 << 20)
              .setDiskFreeBytes(2L << 30)
              .addAllSigningKeys(SigningKeys.list(home.resolve("z01/replica-" + number))));
    }
    zone.setSite(site)
        .setRoster(Files.readString(home.resolve("z01/replica-1").resolve(SiteKeys.ROSTER)))
        .setSinkReachable(true)
        .setHeld(5)
        .addWorkers(WorkerInfo.newBuilder().setRunning(5));
    assertThat(problems()).isEmpty();
  }

  @Test
  void oneReplicaDownWarnsThatAnotherWouldStopTheSite() {
    up.remove(3);
    replica(1).addSuspended(3);
    assertKinds(Kind.REPLICA_DOWN, Kind.NO_SPARE);
    assertThat(problems().getFirst().text()).contains("replica 3 is down", "suspended");

    up.remove(2);
    assertThat(judge(SiteReport.unanswered(site, replicas(), "")))
        .extracting(Problem::kind)
        .containsExactly(Kind.NO_LEADER, Kind.REPLICA_DOWN, Kind.REPLICA_DOWN);
  }

  @Test
  void aFollowerThatIsCatchingUpIsNoSpare() {
    replica(1).addStragglers(2);
    assertKinds(Kind.REPLICA_WAITING, Kind.NO_SPARE);
  }

  @Test
  void aFollowerThatHearsThatItIsBehindIsNotReady() {
    replica(2).setLeader("a:1").addStragglers(2);

    assertThat(Fitness.keepsUp(replica(2).build(), replica(2).build())).isFalse();
  }

  @Test
  void noReplicaMayStopIfThoseThatRemainCannotReachEachOther() {
    replica(2).addUnheard(3);

    assertThat(obstaclesToStopping(1)).singleElement().asString().contains("in touch with enough");
    assertThat(obstaclesToStopping(2)).isEmpty();
    assertThat(obstaclesToStopping(3)).isEmpty();
    assertKinds(Kind.NO_SPARE);
  }

  @Test
  void aZoneThatIsStillAtWorkAfterARestartOrATakeoverSaysSo() {
    zone.setWithoutWorker(5).setReassigning(true).setLettingGo(true).addWorkersBuilder();

    assertThat(problems()).map(Problem::text).hasSize(2).allMatch(it -> it.contains("Ask again"));
  }

  @Test
  void aFollowerIsUnreadyIfItIsCutOffFromAnotherButNotIfThatIsDown() {
    replica(2).addUnheard(3);
    Site members = zone.getSite();
    assertThat(Fitness.isCutOff(replica(2).build(), replica(1).build(), members)).isTrue();

    replica(1).addUnheard(3);

    assertThat(Fitness.isCutOff(replica(2).build(), replica(1).build(), members)).isFalse();
  }

  @Test
  void aFollowerWhoseStartIsNotLoggedIsNeitherReadyNorASpare() {
    replica(2).setLeader("a:1");
    assertThat(Fitness.keepsUp(replica(2).build(), replica(2).build())).isTrue();

    replica(2).setUnnoted(true);

    assertThat(Fitness.keepsUp(replica(2).build(), replica(2).build())).isFalse();
    assertKinds(Kind.REPLICA_WAITING, Kind.NO_SPARE);
  }

  @Test
  void withNoLeaderASuspensionIsNamed() {
    up.remove(1);
    replica(2).addSuspended(3);
    assertThat(judge(SiteReport.unanswered(site, replicas(), "no leader")))
        .anyMatch(problem -> problem.text().contains("replica 3 runs, but is suspended"));
  }

  @Test
  void anOldDescriptionOfTheSinkMayHideAReplica() {
    site = site.toBuilder().setName("sink").build();
    var sink = SinkInfo.getDefaultInstance();
    assertThat(judge(new SiteReport(site, replicas(), null, sink, ""))).isEmpty();

    replica(1).putSiteVersions("sink", site.getVersion() + 1);
    assertThat(judge(new SiteReport(site, replicas(), null, sink, "")))
        .extracting(Problem::kind)
        .containsExactly(Kind.CHANGE_UNFINISHED);
  }

  @Test
  void aSiteWhoseListedReplicasAreAllGoneIsKnownToHaveMovedByAnother() {
    up.values().forEach(it -> it.putSiteVersions("z09", site.getVersion() + 1));
    var witness = new SiteReport(site, replicas(), zone.build(), null, "");
    up.clear();
    var moved = SiteReport.unanswered(site.toBuilder().setName("z09").build(), replicas(), "");

    assertThat(new Health(List.of(witness, moved)).of(moved))
        .anyMatch(problem -> problem.text().contains("the federation file has an old description"));
  }

  @Test
  void aRestoredZoneIsBlamedForTheAlarmAndTheDisputeThatItCausedInASoundOne() {
    zone.setDisputed(1).addAlarms(Alarm.newBuilder().setZone("z09"));
    zone.clearLinks().addLinksBuilder().setZone("z09").setDisputed(1);
    var sound = new SiteReport(site, replicas(), zone.build(), null, "");
    ZoneInfo.Builder z09 =
        zone.clone().clearDisputed().clearLinks().clearAlarms().setRestored("it lacks X");
    z09.getSiteBuilder().setName("z09");
    var restored = new SiteReport(site, replicas(), z09.build(), null, "");
    var health = new Health(List.of(sound, restored));

    assertThat(health.of(sound)).isEmpty();
    assertThat(health.of(restored))
        .filteredOn(it -> it.kind() == Kind.ZONE_RESTORED)
        .singleElement()
        .satisfies(it ->
            assertThat(it.text())
                .contains("it lacks X", "1 job in dispute", "custody zone recover"));
    assertKinds(Kind.ALARM, Kind.JOBS_DISPUTED);
    assertThat(problems().getLast().text()).contains("a false record of z09");
  }

  @Test
  void aRestoredZoneSaysThatSealedJobsWaitAndNamesWhatEndsThat() {
    zone.setRestored("it lacks X");

    assertThat(problems())
        .singleElement()
        .satisfies(it ->
            assertThat(it.text())
                .contains(
                    "sealed to it wait",
                    "original disks",
                    "`custody zone recover " + site.getName(),
                    "`custody takeover " + site.getName(),
                    "write it off"));
  }

  @Test
  void aFollowerThatIsCutOffIsNoSpare() {
    replica(2).clearLeader();
    assertKinds(Kind.REPLICA_WAITING, Kind.NO_SPARE);
  }

  @Test
  void aReplicaMayNotStopIfTheZoneWouldThenLackSigners() {
    assertThat(obstaclesToStopping(1)).isEmpty();

    replica(3).clearSigningKeys();
    assertThat(obstaclesToStopping(1)).extracting(Problem::kind).containsExactly(Kind.NO_SPARE);
    assertThat(obstaclesToStopping(3)).isEmpty();

    // A restart may be the cure.
    replica(2).clearSigningKeys();
    assertThat(obstaclesToStopping(2)).isEmpty();
  }

  private List<Problem> obstaclesToStopping(int number) {
    return ReplicaProblems.ofOthersThan(
        number, new SiteReport(site, replicas(), zone.build(), null, ""));
  }

  @Test
  void aLostSignerWarnsAndTwoFailEvenInAQuietZone() {
    replica(2).clearSigningKeys().setSigningProblem("no token");
    assertKinds(Kind.SIGNER_LOST, Kind.NO_SPARE);
    replica(3).clearSigningKeys();
    assertKinds(Kind.CANNOT_SIGN, Kind.SIGNER_LOST, Kind.SIGNER_LOST);
  }

  @Test
  void slowTokensAreNamedAndNotCountedAsLost() {
    for (int number = 1; number <= 3; number++) {
      String key = replica(number).getSigningKeys(0);
      replica(number).clearSigningKeys().addKeysOnTrial(key).setSigningProblem("no answer yet");
    }
    assertKinds(Kind.SIGNER_LOST, Kind.SIGNER_LOST, Kind.SIGNER_LOST);
  }

  @Test
  void signaturesThatDoNotComeFailWhateverTheReplicasSay() {
    zone.setUncertifiedMs(6000);
    assertKinds(Kind.CANNOT_SIGN);
  }

  @Test
  void soDoRecordsThatASinkWithinReachDoesNotTake() {
    zone.setUnconfirmedMs(31_000);
    assertKinds(Kind.RECORDS_UNCONFIRMED);
  }

  @Test
  void whateverStopsJobsOrMovesFails() {
    zone.setSinkReachable(false)
        .setWithoutWorker(1)
        .setFailed(1)
        .setDisputed(1)
        .setOldestUnsettledMs(31_000)
        .addAlarmsBuilder();
    assertThat(problems()).hasSize(6).allMatch(it -> it.severity() == Problem.Severity.FAILING);
  }

  @Test
  void jobsThatHaveLostTheirCopiesWarnAtOnceAndNewJobsDoNot() {
    zone.getProtectionBuilder().setWaitingJobs(2).addStandbysBuilder().setZone("z02");
    StandbyInfo.Builder down =
        zone.getProtectionBuilder().addStandbysBuilder().setZone("z03").setProblem("is silent");
    assertKinds();
    down.setCopies(2);
    assertKinds(Kind.JOBS_UNPROTECTED);
    down.setCopies(0).setProblem("is absent");
    zone.getProtectionBuilder().setRemaking(true);
    assertKinds(Kind.JOBS_UNPROTECTED);
  }

  @Test
  void aZoneThatGetsProtectedJobsMustChooseWhetherToHaveStandbys() {
    ZoneInfo.Builder source = zone.clone();
    source.getProtectionBuilder().addStandbysBuilder().setZone("z03");
    source.addLinksBuilder().setZone("z01").setAdmitted(1);
    var sender =
        new SiteReport(
            site.toBuilder().setName("z02").build(), List.of(), source.build(), null, "");
    var undecided = new SiteReport(site, replicas(), zone.build(), null, "");
    var cleared =
        new SiteReport(
            site,
            replicas(),
            zone.setProtection(Protection.getDefaultInstance()).build(),
            null,
            "");

    assertThat(new Health(List.of(sender, undecided)).of(undecided))
        .singleElement()
        .satisfies(it -> assertThat(it.text()).contains("from z02 has lost its protection"));
    assertThat(new Health(List.of(sender, cleared)).of(cleared)).isEmpty();
  }

  @Test
  void aFullZoneWarns() {
    zone.setFull(true);
    assertKinds(Kind.ZONE_FULL);
  }

  @Test
  void soDoesOneWithJobsThatItsStayRuleForbids() {
    zone.setOutOfPlace(2);
    assertKinds(Kind.JOBS_OUT_OF_PLACE);
  }

  @Test
  void soDoesOneWhoseJobsGetNoCopiesOrWhoseNoteTheSinkLacks() {
    zone.getProtectionBuilder().setForbiddenJobs(5).setWaitingJobs(2).setStalledMs(1000);
    assertKinds();
    zone.getProtectionBuilder().setStalledMs(31_000);
    assertKinds(Kind.JOBS_UNPROTECTED);
    zone.getProtectionBuilder().clear().addShardsWithoutNote("sink");
    assertKinds(Kind.JOBS_UNPROTECTED);
  }

  @Test
  void soDoesOneWhoseStandbyCouldNotRunItsJobs() {
    zone.getProtectionBuilder().addStandbysBuilder().setZone("z02").setShortfall("has no worker");
    assertKinds(Kind.STANDBY_UNFIT);
  }

  @Test
  void aLinkIsSilentUnlessItIsNewOrWrittenOff() {
    zone.addLinks(LinkInfo.newBuilder().setZone("z02").setSilent(true).setDialling(true));
    zone.addLinks(LinkInfo.newBuilder().setZone("z03").setSilent(true).setWrittenOff(true));
    assertKinds();
    zone.addLinks(LinkInfo.newBuilder().setZone("z04").setSilent(true));
    assertKinds(Kind.LINK_SILENT);
  }

  @Test
  void aFillingDiskAndACertificateThatSeveralReplicasSeeAreEachNamedOnce() {
    replica(3).setDataBytes(9L << 30);
    var worker = ExpiringCertificate.newBuilder().setHolder("z01/worker/w").build();
    up.values().forEach(replica -> replica.addExpiring(worker));
    assertKinds(Kind.DISK_LOW, Kind.CERTIFICATE_EXPIRING);
  }

  @Test
  void aJobThatWasStrandedLateIsNamedUntilItIsNoted() {
    var sink = SinkInfo.newBuilder();
    var grown = sink.addGrownListsBuilder().setZone("z02").setAdded(1).addJobs("loan-7");
    assertThat(judge(new SiteReport(site, replicas(), null, sink.build(), "")))
        .anyMatch(it -> it.kind() == Kind.JOBS_UNLISTED && it.text().contains("loan-7"));

    grown.setNoted(1);
    assertThat(judge(new SiteReport(site, replicas(), null, sink.build(), "")))
        .noneMatch(it -> it.kind() == Kind.JOBS_UNLISTED);
  }

  @Test
  void aWorkerIsNotBlamedForAHaltedSink() {
    zone.getWorkersBuilder(0).setOverdueMs(60_000);
    var paying = new SiteReport(site, replicas(), zone.build(), null, "");
    var halted = SinkInfo.newBuilder().setHalted("restored").build();
    var sink =
        new SiteReport(site.toBuilder().setName("sink").build(), List.of(), null, halted, "");

    assertThat(new Health(List.of(paying, sink)).of(paying).getFirst().text())
        .contains("sink, which takes no payment")
        .doesNotContain("Check its log");
  }

  @Test
  void norWhenOnlyItsZoneIsAsked() {
    zone.addShardsNotPaying("sink").getWorkersBuilder(0).setOverdueMs(60_000);

    assertThat(judge(new SiteReport(site, replicas(), zone.build(), null, "")))
        .map(Problem::kind)
        .containsExactly(Kind.SINK_UNREACHABLE);
  }

  @Test
  void aHaltedSinkFailsAndADatabaseThatLagsWarns() {
    var sink = SinkInfo.newBuilder().setHalted("restored").setPayments(200_000);
    sink.getDatabaseBuilder().setSequence(1);
    assertThat(judge(new SiteReport(site, replicas(), null, sink.build(), "")))
        .extracting(Problem::kind)
        .containsExactly(Kind.SINK_HALTED, Kind.DATABASE_BEHIND);
  }

  @Test
  void aRecoveryThatWaitsForAZoneSaysThatItMayNeedAnUpgrade() {
    SinkInfo.Builder sink = SinkInfo.newBuilder().setAwaiting("waits").addAwaitedZones("z01");
    sink.getRecoveryBuilder().setUnderWay(true);

    assertThat(judge(new SiteReport(site, replicas(), null, sink.build(), "")))
        .filteredOn(it -> it.kind() == Kind.SINK_WAITING)
        .singleElement()
        .asString()
        .contains("upgrade any that run a release before 0.5.0");
  }

  @Test
  void aSinkThatPaysNothingIsNotSaidToPay() {
    for (String problem : List.of("", "disk full")) {
      for (SinkInfo.Builder sink :
          List.of(
              SinkInfo.newBuilder().setHalted("restored"),
              SinkInfo.newBuilder().setAwaiting("waits for z01"),
              SinkInfo.newBuilder().setClockProblem("pays nothing"))) {
        sink.setPayments(200_000).getDatabaseBuilder().setSequence(1).setProblem(problem);
        assertThat(judge(new SiteReport(site, replicas(), null, sink.build(), "")))
            .filteredOn(it -> it.kind() == Kind.DATABASE_BEHIND)
            .singleElement()
            .asString()
            .doesNotContain("pays");
      }
    }
  }

  @Test
  void anUnreadableArchiveAndClocksThatDisagreePageSinceJobsWaitForThem() {
    var sink = SinkInfo.newBuilder().setArchiveProblem("gone").setClocksDisagree(true);
    assertThat(judge(new SiteReport(site, replicas(), null, sink.build(), "")))
        .extracting(Problem::kind)
        .allMatch(kind -> kind.severity() == Problem.Severity.FAILING)
        .containsExactlyInAnyOrder(Kind.ARCHIVE_UNREADABLE, Kind.CLOCKS_DISAGREE);
  }

  @Test
  void clocksThatHaveJumpedPageWithWhatTheShardSays() {
    var sink = SinkInfo.newBuilder().setClockProblem("pays nothing");
    assertThat(judge(new SiteReport(site, replicas(), null, sink.build(), "")))
        .containsExactly(
            new Problem(Kind.CLOCKS_JUMPED, Problem.Severity.FAILING, "it pays nothing"));
  }

  @Test
  void theRunbookHasEveryKind() throws IOException {
    String runbook = Files.readString(Path.of("../docs/runbook.md"));
    assertThat(Kind.values())
        .allSatisfy(
            it -> assertThat(runbook).contains("`" + it.name().toLowerCase(Locale.ROOT) + "`"));
  }

  @Test
  void aJobThatTheSinkCallsLateIsNamed() {
    zone.addWorkersBuilder().setId("w").setOverdueMs(12_000).setOverdueJob("loan-7");
    assertKinds(Kind.WORKER_NOT_PAYING);
    assertThat(problems().getFirst().text()).contains("a step of loan-7 unpaid for 12 s");
  }

  @Test
  void aJobThatIsCatchingUpIsOnlyAWarning() {
    zone.addWorkersBuilder().setOverdueMs(12_000).setOverdueJob("loan-7").setCatchingUp(true);
    assertKinds(Kind.JOBS_CATCHING_UP);
    assertThat(problems().getFirst().severity()).isEqualTo(Problem.Severity.WARNING);
    assertThat(problems().getFirst().text()).contains("loan-7", "12 s");
  }

  @Test
  void aWaitingSinkIsBlamedWithoutItsOwnReport() {
    zone.addShardsNotPaying("sink").addWorkersBuilder().setId("w").setOverdueMs(12_000);
    assertKinds(Kind.SINK_UNREACHABLE);
    assertThat(problems().getFirst().text()).contains("overdue because of sink");
  }

  @Test
  void aWorkerThatCannotRunAKindIsNamed() {
    zone.addWorkersBuilder().setId("w3").addAvoidedKinds("fee");
    assertKinds(Kind.WORKER_NOT_PAYING);
    assertThat(problems().getFirst().text()).contains("w3", "kind fee");
  }

  @Test
  void aKindWhoseQueriesHangIsNamed() {
    zone.addWorkersBuilder().setId("w3").addKindsWithHungQueries("fee");
    assertKinds(Kind.QUERIES_HANG);
    assertThat(problems().getFirst().text()).contains("w3", "kind fee");
  }

  @Test
  void aWorkerThatObeysNoOrderFails() {
    zone.addWorkersBuilder().setUnobeyedMs(10_000);
    assertKinds(Kind.WORKER_NOT_PAYING);
  }

  @Test
  void aZoneWithNoWorkerIsNamedOnceADrainWaitsForIt() {
    zone.clearLinks().addLinksBuilder().setZone("z09").setUnfit("has no worker");
    assertKinds();
    zone.addDrainsBuilder().setState(DrainInfo.State.RUNNING);
    assertKinds(Kind.MOVES_WAITING);
  }

  @Test
  void aShardThatServesWithNoOffsiteLogFails() {
    var sink = SinkInfo.newBuilder().setNoOffsiteLog("has no off-site log").build();
    assertThat(judge(new SiteReport(site, replicas(), null, sink, "")))
        .extracting(Problem::severity)
        .containsExactly(Problem.Severity.FAILING);
  }

  @Test
  void onlyASiteOfFormat7CanBeUpgradedWhileItRuns() {
    replica(1).setRelease("0.5.0").setNewestFormat(7);
    zone.setFormat(7);
    assertThat(problems()).isEmpty();

    replica(1).setRelease("0.4.1").setNewestFormat(6);
    zone.setFormat(6);
    assertKinds(Kind.UPGRADE_NEEDS_STOP);
  }

  @Test
  void aReplicaJoinsNoSiteInWhichOneOf041Serves() {
    replica(2).setRelease("0.5.0").setNewestFormat(7);
    replica(3).setRelease("0.4.1").setNewestFormat(6);
    assertThat(Releases.objectionToJoining(replicas()).orElseThrow())
        .contains("replica 3 runs 0.4.1", "Stop every site");

    replica(3).setRole(Role.WAITING);
    assertThat(Releases.objectionToJoining(replicas())).isEmpty();
  }

  private void assertKinds(Kind... kinds) {
    assertThat(problems()).extracting(Problem::kind).containsExactly(kinds);
  }

  private ReplicaInfo.Builder replica(int number) {
    return requireNonNull(up.get(number));
  }

  private List<Problem> problems() {
    return judge(new SiteReport(site, replicas(), zone.build(), null, ""));
  }

  private static List<Problem> judge(SiteReport report) {
    return new Health(List.of(report)).of(report);
  }

  private List<ReplicaReport> replicas() {
    return site.getReplicasList().stream().map(this::report).toList();
  }

  private ReplicaReport report(Member member) {
    return up.containsKey(member.getNumber())
        ? ReplicaReport.answered(member, replica(member.getNumber()).build())
        : ReplicaReport.failed(member, "connection refused", false);
  }
}
