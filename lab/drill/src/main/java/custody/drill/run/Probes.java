package custody.drill.run;

import com.google.protobuf.ByteString;
import custody.api.GetRecordsRequest;
import custody.api.MoveReply;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.client.CustodyClient;
import custody.drill.record.Call;
import custody.lineage.HashedRecord;
import custody.lineage.Succession;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Plays a worker that missed its stop order: the moment that a move is heard done, it writes in the
 * old epoch, with the right credentials and opening hash and over no slow link.
 *
 * <p>It writes step 0, which the sink never pays, so even a broken sink's ledger is left alone.
 */
final class Probes implements AutoCloseable {
  private static final long INTERVAL_US = 100_000;
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Fetching a longer lineage would be a load of its own. */
  private static final long MAX_EPOCH = 20;

  private final Calls calls;
  private final Map<String, CustodyClient> workers;
  private final Shards shards;
  private final AtomicLong nextUs = new AtomicLong();

  /** Takes a client with worker credentials for each zone that is to be probed. */
  Probes(Calls calls, Map<String, CustodyClient> workers, Shards shards) {
    this.calls = calls;
    this.workers = workers;
    this.shards = shards;
    for (CustodyClient worker : workers.values()) {
      for (String shard : shards.sites()) {
        var _ = worker.connect(shard);
      }
    }
  }

  /** Probes after this move, unless another was chosen too recently. */
  void maybeFollow(String job, String zone, long epoch, CompletableFuture<Call> move) {
    CustodyClient worker = workers.get(zone);
    if (worker == null || epoch > MAX_EPOCH || !takeTurn()) {
      return;
    }
    var request = Request.newBuilder().setGetRecords(GetRecordsRequest.newBuilder().addJobs(job));
    var _ =
        calls
            .client()
            .exchange(zone, request.build(), PATIENCE)
            .thenAcceptBoth(
                move,
                (records, moved) -> {
                  if (moved.getReply().getMove().getOutcome() == MoveReply.Outcome.DONE) {
                    opening(records, epoch).ifPresent(hash -> write(worker, job, epoch, hash));
                  }
                });
  }

  private boolean takeTurn() {
    long nowUs = Clock.nowUs();
    long turnUs = nextUs.get();
    return nowUs >= turnUs && nextUs.compareAndSet(turnUs, nowUs + INTERVAL_US);
  }

  private static Optional<ByteString> opening(Reply reply, long epoch) {
    return reply.getGetRecords().getBundlesList().stream()
        .flatMap(bundle -> bundle.getRecordsList().stream())
        .map(HashedRecord::parse)
        .filter(it -> it.record().getEpoch() == epoch)
        .filter(it -> Succession.opensEpoch(it.record().getType()))
        .map(HashedRecord::hash)
        .findAny();
  }

  private void write(CustodyClient worker, String job, long epoch, ByteString opening) {
    var write = Write.newBuilder().setJob(job).setEpoch(epoch).setOpening(opening);
    var request = WriteRequest.newBuilder().setWorker("drill-probe").addWrites(write);
    String shard = shards.siteOf(job);
    var _ =
        calls
            .recorder()
            .call(
                Cue.now(0),
                shard,
                Request.newBuilder().setWrite(request).build(),
                it -> worker.exchange(shard, it, PATIENCE));
  }

  @Override
  public void close() {
    workers.values().forEach(CustodyClient::close);
  }
}
