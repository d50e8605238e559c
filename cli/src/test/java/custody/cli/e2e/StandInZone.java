package custody.cli.e2e;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import custody.api.AdvanceRequest;
import custody.api.Bundle;
import custody.api.Caller;
import custody.api.Certificate;
import custody.api.Cosignature;
import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ReserveRequest;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.api.Written;
import custody.client.CustodyClient;
import custody.client.worker.Step;
import custody.drill.ClusterLayout;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import custody.lineage.MerkleTree;
import custody.lineage.NoteSigner;
import custody.lineage.TileStore;
import custody.transport.SigningKeys;
import custody.transport.SiteKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Does to the sink what a zone and its worker would, at a small part of their cost. */
final class StandInZone implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final int CREATES_PER_CALL = 500;
  private static final int BATCH_PAYMENTS = 1000;

  /** About the megabyte that a worker leaves unanswered. */
  private static final int WINDOW_PAYMENTS = 10_000;

  /** A prime, so that striding by it visits every job, in an order unlike that of their ids. */
  private static final long STRIDE = 1_000_000_007;

  private static final ByteString STATE = SettlementJob.initialState("any", 0, 60_000);
  private static final Set<Written.Result> PAID =
      Set.of(Written.Result.PAID, Written.Result.REPEATED);

  private final String name;
  private final int jobs;
  private final CustodyClient leader;
  private final CustodyClient worker;
  private final List<NoteSigner> quorum;
  private final String roster;
  private final byte[] openings;
  private final Semaphore window;
  private CompletableFuture<?> allPaid = CompletableFuture.completedFuture(true);
  private long written;

  StandInZone(ClusterLayout layout, String name, int jobs) throws IOException {
    this.name = name;
    this.jobs = jobs;
    window = new Semaphore(Math.min(jobs, WINDOW_PAYMENTS));
    Path first = layout.home(Node.replica(name, 1));
    leader = CustodyClient.open(layout.federationFile(), first);
    worker =
        CustodyClient.open(layout.federationFile(), layout.credentials(name, Caller.Role.WORKER));
    quorum =
        Stream.of(first, layout.home(Node.replica(name, 2)))
            .map(replica -> SigningKeys.load(replica).getFirst())
            .toList();
    roster = Files.readString(first.resolve(SiteKeys.ROSTER));
    openings = new byte[jobs * Hashes.BYTES];
  }

  void createJobs() {
    CustodyClient.await(worker.connect(Caller.SINK));
    for (int from = 0; from < jobs; from += CREATES_PER_CALL) {
      int[] indexes = IntStream.range(from, Math.min(jobs, from + CREATES_PER_CALL)).toArray();
      var reserve = ReserveRequest.newBuilder().setSerial(from + 1L);
      IntStream.of(indexes).mapToObj(this::job).forEach(reserve::addJobs);
      CustodyClient.await(call(leader, Request.newBuilder().setReserve(reserve)));
      CustodyClient.await(advance(AdvanceRequest.newBuilder().addBundles(creations(indexes))));
    }
  }

  /** Pays the next step of so many jobs, in turn, and returns how many had room in the window. */
  int pay(int due) {
    int sent = 0;
    while (sent < due) {
      int count = Math.min(BATCH_PAYMENTS, due - sent);
      if (!window.tryAcquire(count)) {
        break;
      }
      // Room comes back in order, so that no job has two steps on their way.
      allPaid = CompletableFuture.allOf(allPaid, write(count)).thenRun(() -> window.release(count));
      sent += count;
    }
    return sent;
  }

  /** Throws unless every payment sent so far has been made. */
  void awaitPayments() {
    CustodyClient.await(allPaid);
  }

  private CompletableFuture<?> write(int count) {
    var request = WriteRequest.newBuilder().setWorker("0123456789abcdef");
    for (int i = 0; i < count; i++, written++) {
      int index = (int) (written % jobs * STRIDE % jobs);
      long step = written / jobs + 1;
      Step.Continue next = new SettlementJob().step(STATE, written + 1);
      request.addWrites(
          Write.newBuilder()
              .setJob(job(index))
              .setEpoch(1)
              .setOpening(opening(index))
              .setStep(step)
              .addAllEffects(next.effects()));
    }
    return call(worker, Request.newBuilder().setWrite(request))
        .thenAccept(reply ->
            reply
                .getWrite()
                .getResultsList()
                .forEach(it -> checkState(PAID.contains(it.getResult()), "not paid: %s", it)));
  }

  /** Waits for the log as a move's advance does. */
  CompletableFuture<?> probeAdvance() {
    return advance(AdvanceRequest.newBuilder().setFence(true));
  }

  /** Waits in line as the first payment of a job that has just arrived does. */
  CompletableFuture<?> probeFirstPayment() {
    var write = WriteRequest.newBuilder().setWorker("probe").setArrivals(true);
    return call(
        worker, Request.newBuilder().setWrite(write.addWrites(Write.newBuilder().setJob(job(0)))));
  }

  private CompletableFuture<Reply> advance(AdvanceRequest.Builder advance) {
    return call(leader, Request.newBuilder().setAdvance(advance.setZone(name).setRoster(roster)));
  }

  private static CompletableFuture<Reply> call(CustodyClient client, Request.Builder request) {
    return client.call(Caller.SINK, request.build(), PATIENCE);
  }

  /** Each bundle is a whole tree of its own, since the sink does not compare certificates. */
  private Bundle.Builder creations(int[] indexes) {
    var tree = new MerkleTree(new Tiles(new HashMap<>()), 0);
    var bundle = Bundle.newBuilder();
    for (int index : indexes) {
      var record =
          HashedRecord.of(
              CustodyRecord.newBuilder()
                  .setFormat(HashedRecord.FORMAT)
                  .setType(RecordType.CREATE)
                  .setJob(job(index))
                  .setEpoch(1)
                  .setZone(name)
                  .setKind(SettlementJob.KIND)
                  .build());
      record.hash().asReadOnlyByteBuffer().get(openings, index * Hashes.BYTES, Hashes.BYTES);
      bundle.addIndexes(tree.append(record.hash())).addRecords(record.bytes());
    }
    ByteString root = tree.root(tree.size());
    var certificate =
        Certificate.newBuilder().setZone(name).setRosterVersion(1).setSize(tree.size());
    for (int key = 0; key < quorum.size(); key++) {
      certificate.addSignatures(
          Cosignature.newBuilder()
              .setKeyIndex(key)
              .setSignature(quorum.get(key).signCheckpoint(name, tree.size(), root)));
    }
    return bundle.setCertificate(certificate.setRoot(root));
  }

  private String job(int index) {
    return name + "-256-" + index;
  }

  private ByteString opening(int index) {
    return ByteString.copyFrom(openings, index * Hashes.BYTES, Hashes.BYTES);
  }

  @Override
  public void close() {
    leader.close();
    worker.close();
  }

  private record Tiles(Map<List<Long>, ByteString> tiles) implements TileStore {
    @Override
    public ByteString read(int level, long index) {
      return tiles.getOrDefault(List.of((long) level, index), ByteString.EMPTY);
    }

    @Override
    public void write(int level, long index, ByteString hashes) {
      tiles.put(List.of((long) level, index), hashes);
    }
  }
}
