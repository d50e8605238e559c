package custody.client.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.Cosignature;
import custody.api.CustodyRecord;
import custody.api.Federation;
import custody.api.Head;
import custody.api.HeadsReply;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.SinkJob;
import custody.api.Site;
import custody.lineage.CertifiedRecord;
import custody.lineage.Ed25519;
import custody.lineage.HashedRecord;
import custody.lineage.NoteSigner;
import custody.lineage.OpenBundle;
import custody.lineage.Roster;
import custody.lineage.Rosters;
import java.security.KeyPair;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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

    var trail = new Trail(SinkJob.newBuilder().setJob("a").setHead(retired).build());
    trail.add(found, "z02");
    var lost = FEDERATION.toBuilder();
    lost.getZonesBuilder(0).setWrittenOff(true);
    assertThat(trail.isForkedByLostZone(inquiry(lost.build()))).isTrue();
    assertThat(trail.isForkedByLostZone(inquiry(FEDERATION))).isFalse();
  }

  private static Inquiry inquiry(Federation federation) {
    return new Inquiry(
        (_, _) -> failedFuture(new IllegalStateException("down")),
        federation,
        new Rosters(federation),
        Duration.ofMinutes(1));
  }

  private static CertifiedRecord certified(HashedRecord only) {
    KeyPair pair = Ed25519.generate();
    var key = new NoteSigner("z01", pair.getPrivate(), pair.getPublic());
    String roster = Roster.issue("z01", 1, List.of(key.verifierKey()), key);
    var certificate =
        Certificate.newBuilder()
            .setZone("z01")
            .setRosterVersion(1)
            .setSize(1)
            .setRoot(only.hash())
            .addSignatures(
                Cosignature.newBuilder().setSignature(key.signCheckpoint("z01", 1, only.hash())));
    var bundle =
        Bundle.newBuilder().setCertificate(certificate).addIndexes(0).addRecords(only.bytes());
    return CertifiedRecord.allOf(
            OpenBundle.open(bundle.build()), Roster.open(roster, "z01", key.verifierKey()))
        .getFirst();
  }

  @Test
  void aHaltedSinkIsNoWitness() {
    Lineage lineage = auditor(heads(0, "a").setHalted(true)).lineage("a");
    assertThat(lineage.status()).isEqualTo(Lineage.Status.INCOMPLETE);
    assertThat(lineage.problem()).contains("sink has halted");
    assertThat(lineage.bySink()).isNull();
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
