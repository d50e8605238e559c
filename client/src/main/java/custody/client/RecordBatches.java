package custody.client;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.GetRecordsRequest;
import custody.api.Limits;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.api.Request;
import custody.lineage.HashedRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the records of the jobs that are about to move. A zone serves one caller's reads in turn,
 * so each destination has one read open there at a time, for up to a page of jobs. A flood of moves
 * to one destination then delays those to another by one read.
 */
final class RecordBatches {
  /** A batch has one deadline, so it takes no job that comes much later than its first. */
  private static final Duration OPEN_FOR = Duration.ofSeconds(1);

  /** The reads at one zone for the moves to one destination. */
  record Line(String zone, String destination, boolean withCopies) {}

  private final class Batch {
    final Set<String> jobs = new LinkedHashSet<>();
    final Stopwatch age = Stopwatch.createStarted();
    final CompletableFuture<Map<String, List<CustodyRecord>>> byJob;
    boolean isSent;

    Batch(Line line, CompletableFuture<?> before) {
      byJob = before.handleAsync((_, _) -> read(line, this), Thread::startVirtualThread);
    }

    boolean isOpen() {
      return !isSent && jobs.size() < Limits.PAGE_ITEMS && age.elapsed().compareTo(OPEN_FOR) < 0;
    }
  }

  private final CustodyClient client;
  private final Map<Line, Batch> newest = new HashMap<>();

  RecordBatches(CustodyClient client) {
    this.client = client;
  }

  /** What the zone has of the job, read after this call began. It blocks. */
  List<CustodyRecord> recordsOf(String job, Line line) {
    return CustodyClient.await(join(job, line).byJob).getOrDefault(job, List.of());
  }

  private synchronized Batch join(String job, Line line) {
    Batch batch = newest.get(line);
    if (batch == null || !batch.isOpen()) {
      batch =
          new Batch(line, batch == null ? CompletableFuture.completedFuture(true) : batch.byJob);
      newest.put(line, batch);
    }
    batch.jobs.add(job);
    return batch;
  }

  private Map<String, List<CustodyRecord>> read(Line line, Batch batch) {
    var get = GetRecordsRequest.newBuilder().setWithCopies(line.withCopies());
    synchronized (this) {
      batch.isSent = true;
      get.addAllJobs(batch.jobs);
    }
    Duration left = client.timeout().plus(OPEN_FOR).minus(batch.age.elapsed());
    Duration timeout = Comparators.max(left, OPEN_FOR);
    try {
      return Pages.of(
              ByteString.EMPTY,
              after ->
                  client
                      .call(
                          line.zone(),
                          Request.newBuilder().setGetRecords(get.setAfter(after)).build(),
                          timeout)
                      .thenApply(Reply::getGetRecords),
              RecordsReply::getNext,
              RecordsReply::getBundlesList)
          .flatMap(bundle -> bundle.getRecordsList().stream())
          .map(bytes -> HashedRecord.parse(bytes).record())
          .collect(groupingBy(CustodyRecord::getJob));
    } finally {
      synchronized (this) {
        newest.remove(line, batch);
      }
    }
  }
}
