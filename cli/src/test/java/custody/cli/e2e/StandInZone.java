package custody.cli.e2e;

import static com.google.common.base.Preconditions.checkState;
import static custody.api.Advanced.Result.TAKEN;
import static custody.drill.job.SettlementJob.KIND;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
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
import custody.api.Shards;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.api.Written;
import custody.client.CustodyClient;
import custody.client.worker.Step;
import custody.drill.ClusterLayout;
import custody.drill.Node;
import custody.drill.Parallel;
import custody.drill.job.SettlementJob;
import custody.keys.SigningKeys;
import custody.keys.SiteKeys;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import custody.lineage.MemoryTiles;
import custody.lineage.MerkleTree;
import custody.lineage.NoteSigner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Does to the sink what a zone and its worker would, at a small part of their cost. */
final class StandInZone implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final int JOBS_PER_CALL = 500;
  private static final int BATCH_PAYMENTS = 1000;

  /** About the megabyte that a worker leaves unanswered at each shard. */
  private static final int WINDOW_PAYMENTS = 10_000;

  /** A prime, so that striding by it visits every job, in an order unlike that of their ids. */
  private static final long STRIDE = 1_000_000_007;

  private static final ByteString STATE = SettlementJob.initialState("any", 0, 60_000);
  private static final Set<Written.Result> PAID =
      Set.of(Written.Result.PAID, Written.Result.REPEATED);

  private final String name;
  private final CustodyClient leader;
  private final CustodyClient worker;
  private final List<NoteSigner> quorum;
  private final String roster;
  private final byte[] openings;
  private final List<Lane> lanes;

  StandInZone(ClusterLayout layout, String name, int jobs) throws IOException {
    this.name = name;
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
    Shards shards = leader.directory().shards();
    lanes =
        IntStream.range(0, shards.count())
            .mapToObj(shard ->
                new Lane(
                    shards.site(shard),
                    IntStream.range(0, jobs)
                        .filter(index -> shards.indexOf(job(index)) == shard)
                        .toArray()))
            .toList();
  }

  void createJobs() {
    Parallel.forEach(lanes, Lane::createJobs);
  }

  /** Pays the next step of so many jobs, in turn, and returns how many had room in the windows. */
  int pay(int due, boolean wide) {
    return IntStream.range(0, lanes.size())
        .map(at -> lanes.get(at).pay((due + at) / lanes.size(), wide))
        .sum();
  }

  /** Throws unless every payment sent so far has been made. */
  void awaitPayments() {
    lanes.forEach(lane -> CustodyClient.await(lane.allPaid));
  }

  /** Waits for a shard's log as a move's advance does. */
  CompletableFuture<?> probeAdvance(int shard) {
    return lanes.get(shard).advance(AdvanceRequest.newBuilder().setFence(true));
  }

  /** Waits in a shard's line as the first payment of a job that has just arrived does. */
  CompletableFuture<?> probeFirstPayment(int shard) {
    Lane lane = lanes.get(shard);
    var write = WriteRequest.newBuilder().setWorker("probe").setArrivals(true);
    write.addWrites(Write.newBuilder().setJob(job(lane.indexes[0])));
    return lane.call(worker, Request.newBuilder().setWrite(write));
  }

  /** The zone's jobs at one shard. */
  private final class Lane {
    private final String shard;
    private final int[] indexes;
    private final int windowPayments;
    private final Semaphore window;
    private CompletableFuture<?> allPaid = CompletableFuture.completedFuture(true);
    private long written;

    Lane(String shard, int[] indexes) {
      checkState(indexes.length > 0, "%s has no job at %s: use more jobs", name, shard);
      this.shard = shard;
      this.indexes = indexes;
      windowPayments = Math.min(indexes.length, WINDOW_PAYMENTS);
      window = new Semaphore(windowPayments);
    }

    void createJobs() {
      CustodyClient.await(worker.connect(shard));
      for (int from = 0; from < indexes.length; from += JOBS_PER_CALL) {
        int[] some =
            Arrays.copyOfRange(indexes, from, Math.min(indexes.length, from + JOBS_PER_CALL));
        var reserve = ReserveRequest.newBuilder().setSerial(from + 1L);
        IntStream.of(some).forEach(index -> reserve.addJobs(job(index)));
        CustodyClient.await(call(leader, Request.newBuilder().setReserve(reserve)));
        List<HashedRecord> creates = IntStream.of(some).mapToObj(StandInZone.this::create).toList();
        CustodyClient.await(advance(AdvanceRequest.newBuilder().addBundles(certified(creates))));
      }
    }

    int pay(int due, boolean wide) {
      int sent = 0;
      while (sent < due) {
        int count = Math.min(Math.min(BATCH_PAYMENTS, windowPayments), due - sent);
        if (!window.tryAcquire(count)) {
          break;
        }
        // Room comes back in order, so that no job has two steps on their way.
        allPaid =
            CompletableFuture.allOf(allPaid, write(count, wide))
                .thenRun(() -> window.release(count));
        sent += count;
      }
      return sent;
    }

    private CompletableFuture<?> write(int count, boolean wide) {
      var request = WriteRequest.newBuilder();
      int jobs = indexes.length;
      for (int i = 0; i < count; i++, written++) {
        int index = indexes[(int) (written % jobs * STRIDE % jobs)];
        Write.Builder step = step(job(index), 1, opening(index), written / jobs + 1, written + 1);
        if (wide) {
          step.getEffectsBuilder(0).setReference(noise());
        }
        request.addWrites(step);
      }
      return write(request);
    }

    CompletableFuture<?> write(WriteRequest.Builder request) {
      return call(worker, Request.newBuilder().setWrite(request.setWorker("0123456789abcdef")))
          .thenAccept(reply ->
              reply
                  .getWrite()
                  .getResultsList()
                  .forEach(it -> checkState(PAID.contains(it.getResult()), "not paid: %s", it)));
    }

    CompletableFuture<?> advance(AdvanceRequest.Builder advance) {
      return call(
              leader,
              Request.newBuilder()
                  .setAdvance(advance.setZone(name).setRoster(roster).setByLeaf(true)))
          .thenAccept(reply ->
              reply
                  .getAdvance()
                  .getJobsList()
                  .forEach(it -> checkState(it.getResult() == TAKEN, "not taken: %s", it)));
    }

    CompletableFuture<Reply> call(CustodyClient client, Request.Builder request) {
      return client.call(shard, request.build(), PATIENCE);
    }
  }

  /**
   * The calls that would move every job to another zone: for each run, this zone's advance of the
   * Seals, and then that zone's of the Admits, beside their first steps if they are due. Each
   * completes once all are answered.
   */
  List<Supplier<CompletableFuture<?>>> prepareDrain(StandInZone to, boolean due) {
    var runs = new ArrayList<Supplier<CompletableFuture<?>>>();
    for (int shard = 0; shard < lanes.size(); shard++) {
      Lane sender = lanes.get(shard);
      Lane receiver = to.lanes.get(shard);
      for (List<Integer> run : Lists.partition(Ints.asList(sender.indexes), JOBS_PER_CALL)) {
        List<HashedRecord> seals = run.stream().map(index -> seal(index, to.name)).toList();
        var sealed = AdvanceRequest.newBuilder().addBundles(certified(seals));
        List<HashedRecord> admits = seals.stream().map(to::admit).toList();
        var admitted = AdvanceRequest.newBuilder().addBundles(to.certified(admits));
        var arrivals = WriteRequest.newBuilder().setArrivals(true);
        admits.forEach(it -> arrivals.addWrites(step(it.record().getJob(), 2, it.hash(), 1, 1)));
        Supplier<CompletableFuture<?>> arrive =
            due
                ? () ->
                    CompletableFuture.allOf(receiver.advance(admitted), receiver.write(arrivals))
                : () -> receiver.advance(admitted);
        runs.add(() -> sender.advance(sealed).thenCompose(_ -> arrive.get()));
      }
    }
    return runs;
  }

  private static Write.Builder step(
      String job, long epoch, ByteString opening, long step, long seed) {
    Step.Continue next = new SettlementJob().step(STATE, seed);
    return Write.newBuilder()
        .setJob(job)
        .setEpoch(epoch)
        .setOpening(opening)
        .setStep(step)
        .setStateHash(Hashes.sha256(next.state()))
        .addAllEffects(next.effects());
  }

  /** A KiB that does not compress. */
  private static String noise() {
    var bytes = new byte[768];
    ThreadLocalRandom.current().nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private HashedRecord create(int index) {
    var record = HashedRecord.of(record(RecordType.CREATE, job(index)).setKind(KIND).build());
    record.hash().asReadOnlyByteBuffer().get(openings, index * Hashes.BYTES, Hashes.BYTES);
    return record;
  }

  private HashedRecord seal(int index, String to) {
    return HashedRecord.of(
        record(RecordType.SEAL, job(index))
            .setPosition(1)
            .setPrevious(opening(index))
            .setPeer(to)
            .setKind(KIND)
            .setStateHash(opening(index))
            .setRequestedBy(name + "/operator/benchmark")
            .setReason("drain")
            .build());
  }

  private HashedRecord admit(HashedRecord seal) {
    return HashedRecord.of(
        record(RecordType.ADMIT, seal.record().getJob())
            .setPosition(2)
            .setEpoch(2)
            .setPrevious(seal.hash())
            .setPeer(seal.record().getZone())
            .build());
  }

  private CustodyRecord.Builder record(RecordType type, String job) {
    return CustodyRecord.newBuilder()
        .setFormat(HashedRecord.FORMAT)
        .setType(type)
        .setJob(job)
        .setEpoch(1)
        .setZone(name)
        .setTimeMs(System.currentTimeMillis());
  }

  /** Each bundle is a whole tree of its own, since the sink does not compare certificates. */
  private Bundle.Builder certified(List<HashedRecord> records) {
    var tree = new MerkleTree(new MemoryTiles(), 0);
    var bundle = Bundle.newBuilder();
    for (HashedRecord record : records) {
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
}
