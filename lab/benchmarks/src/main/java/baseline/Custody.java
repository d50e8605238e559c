package baseline;

import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.TxnRequest;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** The handoff protocol. It remembers where each job is, so a move needs no read. */
final class Custody {
  private static final int PAGE = 5_000;

  /** Touched only by the one move that has set {@code moving}. */
  private static final class Job {
    volatile boolean moving;
    int zone;
    int epoch;
    long revision;
    byte[] lastRecord = {};
  }

  private final List<Zone> zones;
  private final List<TxnQueue> queues;
  private final List<Quorum> quorums;
  private final boolean signed;
  private final Executor signers;
  private final Job[] jobs;

  Custody(List<Zone> zones, Options options, int jobCount) {
    this.zones = zones;
    queues = zones.stream().map(zone -> new TxnQueue(zone, options)).toList();
    quorums = zones.stream().map(_ -> new Quorum()).toList();
    signed = options.mode == Options.Mode.SIGNED;
    signers =
        signed
            ? new ForkJoinPool(
                Runtime.getRuntime().availableProcessors(),
                ForkJoinPool.defaultForkJoinWorkerThreadFactory,
                null,
                true)
            : Runnable::run;
    jobs = IntStream.range(0, jobCount).mapToObj(_ -> new Job()).toArray(Job[]::new);
  }

  void createJobs(IntUnaryOperator homeZone) {
    IntStream.range(0, zones.size())
        .parallel()
        .forEach(zone -> {
          int[] ids =
              IntStream.range(0, jobs.length)
                  .filter(id -> homeZone.applyAsInt(id) == zone)
                  .toArray();
          for (int from = 0; from < ids.length; from += PAGE) {
            int to = Math.min(from + PAGE, ids.length);
            var txn = TxnRequest.newBuilder();
            for (int i = from; i < to; i++) txn.addSuccess(Schema.create(ids[i]));
            long revision =
                zones.get(zone).blockingStub().txn(txn.build()).getHeader().getRevision();
            for (int i = from; i < to; i++) {
              jobs[ids[i]].zone = zone;
              jobs[ids[i]].revision = revision;
            }
          }
        });
  }

  boolean isMoving(int id) {
    return jobs[id].moving;
  }

  /**
   * Moves an idle job {@code offset} zones along. Runs {@code onAdmitted} when the move is done,
   * and completes when the source has closed it. Call from one thread only.
   */
  CompletableFuture<Void> move(int id, int offset, Runnable onAdmitted) {
    Job job = jobs[id];
    job.moving = true;
    return new Move(id, job, (job.zone + offset) % zones.size(), onAdmitted).run();
  }

  private final class Move {
    private final int id;
    private final Job job;
    private final int from;
    private final int to;
    private final int oldEpoch;
    private final Runnable onAdmitted;
    private long sealRevision;

    Move(int id, Job job, int to, Runnable onAdmitted) {
      this.id = id;
      this.job = job;
      this.from = job.zone;
      this.to = to;
      this.oldEpoch = job.epoch;
      this.onAdmitted = onAdmitted;
    }

    CompletableFuture<Void> run() {
      return CompletableFuture.completedFuture(null)
          .thenComposeAsync(_ -> seal(), signers)
          .thenComposeAsync(_ -> admit(), signers)
          .thenComposeAsync(_ -> close(), signers);
    }

    private CompletableFuture<Void> seal() {
      byte[] seal = appendRecord(Schema.SEALED, from);
      return queues
          .get(from)
          .submit(Schema.seal(id, oldEpoch, job.revision, seal))
          .thenAccept(outcome -> {
            require(outcome.conditionHeld(), "seal refused");
            sealRevision = outcome.revision();
          });
    }

    private CompletableFuture<Void> admit() {
      if (signed) quorums.get(from).verify(job.lastRecord);
      byte[] admission = appendRecord(Schema.HELD, to);
      return queues
          .get(to)
          .submit(Schema.admit(id, oldEpoch + 1, admission))
          .thenAccept(outcome -> {
            require(!outcome.conditionHeld(), "admission refused as stale");
            job.zone = to;
            job.epoch = oldEpoch + 1;
            job.revision = outcome.revision();
            onAdmitted.run();
          });
    }

    private CompletableFuture<Void> close() {
      if (signed) quorums.get(to).verify(job.lastRecord);
      return queues
          .get(from)
          .submit(Schema.close(id, oldEpoch, sealRevision))
          .thenAccept(outcome -> {
            require(outcome.conditionHeld(), "close refused");
            job.moving = false;
          });
    }

    /** Makes the job's next history record, which cites the last one by hash. */
    private byte[] appendRecord(byte kind, int author) {
      byte[] record =
          ByteBuffer.allocate(49)
              .put(kind)
              .putInt(id)
              .putInt(oldEpoch + 1)
              .putInt(from)
              .putInt(to)
              .put(sha256(job.lastRecord))
              .array();
      job.lastRecord = signed ? quorums.get(author).sign(record) : record;
      return job.lastRecord;
    }

    private void require(boolean condition, String problem) {
      if (!condition) throw new IllegalStateException("job " + id + ": " + problem);
    }
  }

  /**
   * Reads every zone back. True if each job is held by exactly one zone, the expected one at the
   * expected epoch, no seal is left open, and there are two history records for each move.
   */
  boolean check() {
    int[] holders = new int[jobs.length];
    long wrong = 0;
    long records = 0;
    for (int zone = 0; zone < zones.size(); zone++) {
      for (int first = 0; first < jobs.length; first += PAGE) {
        var etcd = zones.get(zone).blockingStub();
        var page =
            RangeRequest.newBuilder()
                .setKey(Schema.jobKey(first))
                .setRangeEnd(Schema.jobKey(first + PAGE));
        for (var entry : etcd.range(page.build()).getKvsList()) {
          byte status = Schema.statusOf(entry.getValue());
          if (status == Schema.GONE) continue;
          int id = Schema.jobOf(entry.getKey());
          holders[id]++;
          if (status != Schema.HELD
              || jobs[id].zone != zone
              || jobs[id].epoch != Schema.epochOf(entry.getValue())) {
            wrong++;
          }
        }
      }
      records +=
          zones
              .get(zone)
              .blockingStub()
              .range(
                  RangeRequest.newBuilder()
                      .setKey(Schema.historyKey(0, 0))
                      .setRangeEnd(Schema.historyKey(jobs.length, 0))
                      .setCountOnly(true)
                      .build())
              .getCount();
    }
    long moves = IntStream.range(0, jobs.length).mapToLong(id -> jobs[id].epoch).sum();
    return wrong == 0 && records == 2 * moves && IntStream.of(holders).allMatch(n -> n == 1);
  }

  private static byte[] sha256(byte[] data) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(data);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }
}
