package custody.client.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.Cosignature;
import custody.api.CustodyRecord;
import custody.api.Federation;
import custody.api.Head;
import custody.api.HeadsReply;
import custody.api.JobInfo;
import custody.api.RecordType;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.api.ZoneRecovery;
import custody.lineage.CertifiedRecord;
import custody.lineage.Ed25519;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import custody.lineage.NoteSigner;
import custody.lineage.OpenBundle;
import custody.lineage.Roster;
import custody.lineage.Rosters;
import custody.lineage.Succession;
import java.security.KeyPair;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sink with scripted heads, and a zone that fails when it is asked for records. */
class AuditorTest {
  private static final Federation FEDERATION =
      Federation.newBuilder()
          .setSink(Site.newBuilder().setName("sink"))
          .addZones(Site.newBuilder().setName("z01"))
          .build();

  private final Queue<Integer> jobsAskedFor = new ConcurrentLinkedQueue<>();

  private Auditor auditor(HeadsReply.Builder heads) {
    return new Auditor(
        (_, request) -> {
          if (request.hasGetRecords()) {
            jobsAskedFor.add(request.getGetRecords().getJobsCount());
            return failedFuture(new IllegalStateException("down"));
          }
          var reply = Reply.newBuilder();
          return completedFuture(
              (request.hasListHeads() ? reply.setListHeads(heads) : reply.setGetHeads(heads))
                  .build());
        },
        FEDERATION,
        Duration.ofMinutes(1));
  }

  private static HeadsReply.Builder heads(long position, String... jobs) {
    var head = Head.newBuilder().setZone("z01").setType(RecordType.RETIRE).setPosition(position);
    return HeadsReply.newBuilder()
        .addAllJobs(
            Stream.of(jobs)
                .map(job -> SinkJob.newBuilder().setJob(job).setHead(head.setJob(job)).build())
                .toList());
  }

  @Test
  void longLineagesAreNotFetchedTogether() {
    Auditor auditor = auditor(heads(100_000_000, "a", "b", "c"));
    assertThat(auditor.audit(null, (_, _) -> {}).jobs()).isEqualTo(3);
    auditor.lineages(List.of("a", "b", "c"), _ -> {});
    assertThat(jobsAskedFor).containsOnly(1);
  }

  @Test
  void aSearchByLabelIsIncompleteWithoutTheSink() {
    var auditor =
        new Auditor(
            (_, _) -> failedFuture(new IllegalStateException("down")),
            FEDERATION,
            Duration.ofMinutes(1));
    assertThatThrownBy(() -> auditor.lineagesWith(Map.of(), _ -> {}))
        .isInstanceOf(IncompleteException.class)
        .hasMessageContaining("sink cannot be reached");
  }

  /** The true record was only in a zone that is lost, so the sink's head must stand for it. */
  @Test
  void aRecordInThePlaceOfTheSinksHeadIsAFalseBranch() {
    var seal =
        CustodyRecord.newBuilder()
            .setFormat(1)
            .setType(RecordType.SEAL)
            .setJob("a")
            .setZone("z01")
            .setEpoch(1)
            .setPosition(1);
    CertifiedRecord found = certified(HashedRecord.of(seal.build()));
    Head retired =
        heads(1, "a").getJobs(0).getHead().toBuilder()
            .setHash(HashedRecord.of(seal.setType(RecordType.RETIRE).build()).hash())
            .build();

    var lineage = new Lineage("a", Lineage.Status.INCOMPLETE, "", retired, List.of(found), "");
    assertThat(lineage.falseRecords()).containsExactly(found);
  }

  private static Federation withoutZ01() {
    var lost = FEDERATION.toBuilder().addZones(Site.newBuilder().setName("z03"));
    lost.getZonesBuilder(0).setWrittenOff(true);
    return lost.build();
  }

  /** It needs none of the lost zone's records, whose keys may have been revoked. */
  @Test
  void aDisputeIsNoFaultOnceTheZoneThatBeganItIsWrittenOff() {
    assertThat(findingsOfDisputeBegunBy("z01")).isEmpty();
    assertThat(findingsOfDisputeBegunBy("z03")).hasSize(1);
  }

  private static List<Finding> findingsOfDisputeBegunBy(String zone) {
    HeadsReply heads = heads(1, "a").build();
    JobInfo disputed =
        JobInfo.newBuilder()
            .setJob("a")
            .setZone("z03")
            .setStatus(JobInfo.Status.DISPUTED)
            .setForkedBy(zone)
            .build();
    var inquiry =
        new Inquiry(
            (_, request) ->
                completedFuture(
                    request.hasGetJob()
                        ? Reply.newBuilder().setGetJob(disputed).build()
                        : Reply.newBuilder().setGetHeads(heads).build()),
            withoutZ01(),
            new Rosters(withoutZ01()),
            Duration.ofMinutes(1));
    return new HolderCheck(inquiry).run(new Census.Page(heads.getJobsList(), List.of(disputed)));
  }

  @ParameterizedTest
  @CsvSource({"true, false, 0, true", "false, true, 0, false", "false, false, 1, true"})
  void aZoneIsNotAccusedOfATakeoverThatItCannotKnowOf(
      boolean absent, boolean lettingGo, int faults, boolean complete) {
    var head = Head.newBuilder().setJob("a").setZone("z03").setType(RecordType.TAKEOVER);
    head.setEpoch(Succession.nextTakeoverEpoch(1));
    var job = SinkJob.newBuilder().setJob("a").setReservedBy("z01").setHead(head).build();
    var held = JobInfo.newBuilder().setJob("a").setStatus(JobInfo.Status.RUNNING);
    JobInfo stale = held.setZone("z01").setEpoch(1).build();
    JobInfo taken = held.setZone("z03").setEpoch(head.getEpoch()).build();
    var sink = SinkInfo.newBuilder();
    Federation both = FEDERATION.toBuilder().addZones(Site.newBuilder().setName("z03")).build();
    Auditor.Calls calls =
        (site, request) -> {
          var reply = Reply.newBuilder();
          switch (request.getCallCase()) {
            case GET_SINK -> reply.setGetSink(sink);
            case GET_ZONE -> reply.getGetZoneBuilder().setLettingGo(lettingGo);
            case GET_JOB -> reply.setGetJob(site.equals("z01") ? stale : taken);
            default -> reply.getGetHeadsBuilder().addJobs(job);
          }
          return completedFuture(reply.build());
        };
    var inquiry = new Inquiry(calls, both, new Rosters(both), Duration.ofMinutes(1));
    assertThat(inquiry.infoOf("sink").getAbsencesList()).isEmpty();
    if (absent) {
      sink.addAbsencesBuilder().setZone("z01");
    }

    var page = new Census.Page(List.of(job), List.of(stale, taken));

    assertThat(new HolderCheck(inquiry).run(page)).hasSize(faults);
    assertThat(inquiry.isComplete()).isEqualTo(complete);
  }

  /** z01 wrote one more record on the true branch, and none of its own can be had. */
  @Test
  void aForkIsTracedBackToTheZoneThatBeganIt() {
    HashedRecord falseAdmit = record("z03", RecordType.ADMIT, "z01", 2, hash("false seal"));
    HashedRecord onwards = record("z03", RecordType.SEAL, "z04", 3, falseAdmit.hash());
    HashedRecord trueAdmit = record("z02", RecordType.ADMIT, "z01", 3, hash("true seal"));
    var head = Head.newBuilder().setJob("a").setZone("z02").setPosition(3);

    // Which of a fork's records comes first depends on their hashes.
    for (int timeMs = 0; timeMs < 8; timeMs++) {
      HashedRecord admit =
          HashedRecord.of(trueAdmit.record().toBuilder().setTimeMs(timeMs).build());
      HashedRecord seal = HashedRecord.of(onwards.record().toBuilder().setTimeMs(timeMs).build());
      head.setHash(admit.hash());
      List<HashedRecord> found = List.of(falseAdmit, seal, admit);

      assertThat(judge(inquiry(withoutZ01()), head, found).problem())
          .startsWith("z01 gave it a second");
      assertThat(judge(inquiry(FEDERATION), head, found).status()).isEqualTo(Lineage.Status.BROKEN);
    }
  }

  @Test
  void aRecoveryExcusesOnlyTheForksFromBeforeIt() {
    var first = CustodyRecord.newBuilder().setFormat(1).setJob("a").setZone("z01").setEpoch(1);
    HashedRecord create = HashedRecord.of(first.setType(RecordType.CREATE).build());
    var next = record("z01", RecordType.REASSIGN, "", 1, create.hash()).record().toBuilder();
    HashedRecord taken = HashedRecord.of(next.setTimeMs(10).build());
    List<HashedRecord> found = List.of(create, taken, HashedRecord.of(next.setTimeMs(20).build()));
    var head = Succession.headAfter(Succession.headAfter(null, create), taken).toBuilder();

    assertThat(judge(withZ01RecoveredAt(5), head, found).problem()).startsWith("fork");
    assertThat(judge(withZ01RecoveredAt(15), head, found).isVerified()).isTrue();
  }

  private static Inquiry withZ01RecoveredAt(long timeMs) {
    var zone = ZoneInfo.newBuilder().setRecovery(ZoneRecovery.newBuilder().setTimeMs(timeMs));
    return new Inquiry(
        (_, _) -> completedFuture(Reply.newBuilder().setGetZone(zone).build()),
        FEDERATION,
        new Rosters(FEDERATION),
        Duration.ofMinutes(1));
  }

  private Lineage judge(Inquiry inquiry, Head.Builder head, List<HashedRecord> records) {
    var trail = new Trail(inquiry, SinkJob.newBuilder().setHead(head).build());
    records.forEach(found -> trail.add(certified(found), found.record().getZone()));
    return trail.judge();
  }

  private static ByteString hash(String text) {
    return Hashes.sha256(ByteString.copyFromUtf8(text));
  }

  private static HashedRecord record(
      String zone, RecordType type, String peer, long position, ByteString previous) {
    return HashedRecord.of(
        CustodyRecord.newBuilder()
            .setFormat(1)
            .setJob("a")
            .setZone(zone)
            .setType(type)
            .setPeer(peer)
            .setEpoch(2)
            .setPosition(position)
            .setPrevious(previous)
            .build());
  }

  private static Inquiry inquiry(Federation federation) {
    return new Inquiry(
        (_, _) -> failedFuture(new IllegalStateException("down")),
        federation,
        new Rosters(federation),
        Duration.ofMinutes(1));
  }

  private static CertifiedRecord certified(HashedRecord only) {
    String zone = only.record().getZone();
    KeyPair pair = Ed25519.generate();
    var key = new NoteSigner(zone, pair.getPrivate(), pair.getPublic());
    String roster = Roster.issue(zone, 1, List.of(key.verifierKey()), key);
    var certificate =
        Certificate.newBuilder()
            .setZone(zone)
            .setRosterVersion(1)
            .setSize(1)
            .setRoot(only.hash())
            .addSignatures(
                Cosignature.newBuilder().setSignature(key.signCheckpoint(zone, 1, only.hash())));
    var bundle =
        Bundle.newBuilder().setCertificate(certificate).addIndexes(0).addRecords(only.bytes());
    return CertifiedRecord.allOf(
            OpenBundle.open(bundle.build()), Roster.open(roster, zone, key.verifierKey()))
        .getFirst();
  }

  @Test
  void aHaltedSinkIsNoWitness() {
    Auditor.Calls calls =
        (_, _) -> completedFuture(refusal(Refusal.Code.DATA_LOSS, "the sink has halted"));
    Lineage lineage = new Auditor(calls, FEDERATION, Duration.ofMinutes(1)).lineage("a");
    assertThat(lineage.status()).isEqualTo(Lineage.Status.INCOMPLETE);
    assertThat(lineage.problem()).contains("sink has halted");
    assertThat(lineage.bySink()).isNull();
  }

  private static Reply refusal(Refusal.Code code, String message) {
    return Reply.newBuilder()
        .setRefusal(Refusal.newBuilder().setCode(code).setMessage(message))
        .build();
  }

  /** It knows of no job, and refuses so many reads while it awaits a zone. */
  private static Auditor atAWaitingSink(int answers, Duration patience) {
    var left = new AtomicInteger(answers);
    var heads = HeadsReply.newBuilder().addJobs(SinkJob.newBuilder().setJob("a"));
    Auditor.Calls calls =
        (_, request) ->
            completedFuture(
                (request.hasGetHeads() || request.hasListHeads()) && left.getAndDecrement() > 0
                    ? refusal(Refusal.Code.RESOURCE_EXHAUSTED, "the sink has restarted")
                    : Reply.newBuilder().setGetHeads(heads).build());
    return new Auditor(calls, FEDERATION, patience);
  }

  @Test
  void norIsOneUntilItHasHeardThatItLostNothing() {
    Lineage lineage = atAWaitingSink(Integer.MAX_VALUE, Duration.ofMillis(200)).lineage("a");
    assertThat(lineage.status()).isEqualTo(Lineage.Status.INCOMPLETE);
    assertThat(lineage.problem()).contains("has restarted");

    assertThat(atAWaitingSink(2, Duration.ofMinutes(1)).lineage("a").status())
        .isEqualTo(Lineage.Status.UNKNOWN_JOB);
  }

  /** Every zone has answered, but the database may have a later mark than theirs. */
  @Test
  void norDoesAnAuditPassUntilThen() {
    AuditReport report =
        atAWaitingSink(Integer.MAX_VALUE, Duration.ofMillis(200)).audit(null, (_, _) -> {});
    assertThat(report.verdict()).isEqualTo(AuditReport.Verdict.INCOMPLETE);
    assertThat(report.unreachable().get("sink")).contains("has restarted");

    assertThat(atAWaitingSink(5, Duration.ofMinutes(1)).audit(null, (_, _) -> {}).verdict())
        .isEqualTo(AuditReport.Verdict.PASSED);
  }

  @Test
  void aJobThatIsStillBeingCreatedIsNotUnknown() {
    var reserved = SinkJob.newBuilder().setJob("a").setReservedBy("z01");
    assertThat(auditor(HeadsReply.newBuilder().addJobs(reserved)).lineage("a").status())
        .isEqualTo(Lineage.Status.INCOMPLETE);
    assertThat(
            auditor(HeadsReply.newBuilder().addJobs(reserved.setReleased(true)))
                .lineage("a")
                .status())
        .isEqualTo(Lineage.Status.UNKNOWN_JOB);
  }
}
