package custody.core.sink;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import custody.api.AdvanceRequest;
import custody.api.ArchivePaymentsReply.Next;
import custody.api.ArchivePaymentsRequest;
import custody.api.Bundle;
import custody.api.CustodyRecord;
import custody.api.GetSinkRequest;
import custody.api.GetTakenRecordsRequest;
import custody.api.RecordType;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ReserveRequest;
import custody.api.SetSiteRequest;
import custody.api.Site;
import custody.api.Write;
import custody.api.Written;
import custody.core.Committed;
import custody.core.Format;
import custody.core.Key;
import custody.core.log.ArchiveFile;
import custody.core.log.Command;
import custody.core.sink.ledger.Bundles;
import custody.core.sink.ledger.Tables;
import custody.lineage.CertifiedRecord;
import custody.lineage.Ed25519;
import custody.lineage.HashedRecord;
import custody.lineage.MemoryTiles;
import custody.lineage.MerkleTree;
import custody.lineage.NoteSigner;
import custody.lineage.OpenBundle;
import custody.lineage.Roster;
import java.security.KeyPair;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Z8: the sink keeps each record with its proof, in its rows and then in its archive. */
final class TakenRecordsTest {
  private static final int JOBS = 100;
  private static final String ZONE = PayingSink.ZONE;

  private final KeyPair pair = Ed25519.generate();
  private final NoteSigner key = new NoteSigner(ZONE, pair.getPrivate(), pair.getPublic());
  private final String roster = Roster.issue(ZONE, 1, List.of(key.verifierKey()), key);
  private final MerkleTree tree = new MerkleTree(new MemoryTiles(), 0);
  private final Map<String, HashedRecord> creates = new LinkedHashMap<>();
  private PayingSink sink = new PayingSink();

  TakenRecordsTest() {
    var site = Site.newBuilder().setName(ZONE).setRootKey(key.verifierKey()).setVersion(1);
    apply(Request.newBuilder().setSetSite(SetSiteRequest.newBuilder().setSite(site)));
  }

  @Test
  void eachRecordComesWithAProofOfItsOwnAndNoOtherRecord() {
    create("a");
    sink = sink.restarted();

    assertThat(fetch(List.of("a7", "a99", "nobody")))
        .containsExactly(creates.get("a7"), creates.get("a99"));
    assertThat(sink.ledger.bundles().last()).isEqualTo(Math.ceilDiv(JOBS, Bundles.MAX_RECORDS));
  }

  @Test
  void recordsGoToTheArchiveWithThePaymentAfterThem() {
    List.of("a", "b").forEach(this::create);
    pay("a0");
    create("c");

    archive();
    sink = sink.restarted();

    assertThat(sink.ledger.bundles().archived()).isEqualTo(8);
    assertThat(sink.rows.rows())
        .doesNotContainKey(Key.of(Tables.BUNDLES, 0))
        .containsKey(Key.of(Tables.BUNDLES, 1));
    assertThat(fetch(creates.keySet())).containsExactlyInAnyOrderElementsOf(creates.values());
  }

  @Test
  void aCrashWhileArchivingLosesNoRecordAndLeavesNoSecondFile() {
    create("a");
    pay("a0");
    assertThat(call(archiving()).getArchivePayments().getNext()).isEqualTo(Next.MORE);
    sink.ask(archiving());
    while (filesBesideTheLabel() < 2) {
      sink.step();
    }
    sink = sink.restarted();
    assertThat(sink.ledger.bundles().archived()).isZero();

    archive();

    assertThat(filesBesideTheLabel()).isEqualTo(2);
    assertThat(sink.ledger.bundles().archived()).isEqualTo(4);
    assertThat(fetch(creates.keySet())).hasSize(JOBS);
  }

  @Test
  void aMissingFileIsReportedAndNotTakenForNoRecord() {
    create("a");
    pay("a0");
    archive();
    sink.archived.keySet().removeIf(ArchiveFile::getOfRecords);

    assertThat(call(getting(List.of("a1"))).getRefusal().getMessage()).contains("missing");
    sink.leader.tick();
    sink.settle();
    var info = Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance());
    assertThat(call(info).getGetSink().getArchiveProblem()).contains("missing");
  }

  @Test
  void noRecordIsFreedIntoADirectoryThatIsNotTheArchive() {
    create("a");
    pay("a0");
    assertThat(call(archiving()).getArchivePayments().getNext()).isEqualTo(Next.MORE);
    var mounted = Map.copyOf(sink.archived);

    sink.archived.clear();
    assertThat(call(archiving()).getRefusal().getMessage()).contains("mount its storage");
    assertThat(sink.archived).isEmpty();

    sink.archived.putAll(mounted);
    List<Reply> replies = sink.ask(archiving());
    while (sink.archived.size() == mounted.size()) {
      sink.step();
    }
    sink.archived.keySet().removeAll(mounted.keySet());
    sink.settle();
    assertThat(replies.getFirst().getRefusal().getMessage()).contains("mount its storage");
    assertThat(sink.ledger.bundles().archived()).isZero();
  }

  @Test
  void aLossOfRecordsThatIsAcceptedIsNotReportedAndGivesUpNoPayment() {
    create("a");
    pay("a0");
    archive();
    create("b");
    pay("b0");
    assertThat(call(archiving()).getArchivePayments().getNext()).isEqualTo(Next.MORE);
    sink.archived.keySet().removeIf(ArchiveFile::getOfRecords);
    assertThat(problemAfterARound()).contains("missing");

    var accepting = archiving();
    accepting.getArchivePaymentsBuilder().setAcceptLostFiles(true);
    var accepted = call(accepting).getArchivePayments();
    assertThat(accepted.getLost()).isZero();
    assertThat(accepted.getLostBundles()).isPositive();
    sink = sink.restarted();

    assertThat(problemAfterARound()).isEmpty();
    assertThat(fetch(List.of("b1"))).containsExactly(creates.get("b1"));
    sink.archived.keySet().removeIf(ArchiveFile::getOfRecords);
    assertThat(problemAfterARound()).as("the next loss").contains("missing");
  }

  private String problemAfterARound() {
    for (int file = 0; file < 4; file++) {
      sink.pass(1000);
      sink.leader.tick();
      sink.settle();
    }
    var info = Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance());
    return call(info).getGetSink().getArchiveProblem();
  }

  private long filesBesideTheLabel() {
    return sink.archived.keySet().stream().filter(file -> file.getLast() > 0).count();
  }

  /** Brings the sink one bundle of Creates. */
  private void create(String prefix) {
    List<String> ids = IntStream.range(0, JOBS).mapToObj(i -> prefix + i).toList();
    apply(Request.newBuilder().setReserve(ReserveRequest.newBuilder().addAllJobs(ids)));
    var bundle = Bundle.newBuilder();
    for (String id : ids) {
      var create = CustodyRecord.newBuilder().setFormat(1).setType(RecordType.CREATE).setEpoch(1);
      HashedRecord record = HashedRecord.of(create.setJob(id).setZone(ZONE).build());
      creates.put(id, record);
      bundle.addIndexes(tree.append(record.hash())).addRecords(record.bytes());
    }
    ByteString signature = key.signCheckpoint(ZONE, tree.size(), tree.root(tree.size()));
    bundle
        .getCertificateBuilder()
        .setZone(ZONE)
        .setRosterVersion(1)
        .setSize(tree.size())
        .setRoot(tree.root(tree.size()))
        .addSignaturesBuilder()
        .setSignature(signature);
    bundle.setProof(tree.prove(tree.size(), Longs.toArray(bundle.getIndexesList())));
    apply(
        Request.newBuilder()
            .setAdvance(
                AdvanceRequest.newBuilder().setZone(ZONE).setRoster(roster).addBundles(bundle)));
  }

  private void pay(String job) {
    Write.Builder write =
        PayingSink.step(job, 1, 0).setOpening(requireNonNull(creates.get(job)).hash());
    assertThat(sink.write(write).getResult()).isEqualTo(Written.Result.PAID);
  }

  private void apply(Request.Builder request) {
    Command command = SinkRequests.command(ZONE, request.build()).build();
    var entry = new Committed(Committed.entry(Format.NEWEST, sink.nowMs(), List.of(command)));
    assertThat(sink.state.apply(entry)).noneMatch(Reply.Builder::hasRefusal);
  }

  private void archive() {
    Reply reply;
    do {
      reply = call(archiving());
    } while (reply.getArchivePayments().getNext() == Next.MORE);
    assertThat(reply.getArchivePayments().getNext()).isEqualTo(Next.NOTHING);
  }

  private static Request.Builder archiving() {
    return Request.newBuilder()
        .setArchivePayments(ArchivePaymentsRequest.newBuilder().setBeforeMs(Long.MAX_VALUE));
  }

  private static Request.Builder getting(Collection<String> jobs) {
    var request = GetTakenRecordsRequest.newBuilder();
    for (String job : jobs) {
      request.addRecordsBuilder().setJob(job);
      request.addRecordsBuilder().setJob(job).setPosition(1);
    }
    return Request.newBuilder().setGetTakenRecords(request);
  }

  /** The jobs' records, checked against the zone's root key alone. */
  private List<HashedRecord> fetch(Collection<String> jobs) {
    RecordsReply reply = call(getting(jobs)).getGetTakenRecords();
    assertThat(reply.getNextIndex()).isEqualTo(2L * jobs.size());
    Roster given = Roster.open(reply.getRosters(0), ZONE, key.verifierKey());
    return reply.getBundlesList().stream()
        .flatMap(bundle -> CertifiedRecord.allOf(OpenBundle.open(bundle), given).stream())
        .map(CertifiedRecord::hashed)
        .toList();
  }

  private Reply call(Request.Builder request) {
    List<Reply> replies = sink.ask(request);
    sink.settle();
    return replies.getFirst();
  }
}
