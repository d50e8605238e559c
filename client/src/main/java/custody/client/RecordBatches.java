package custody.client;

import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.GetRecordsRequest;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.api.Request;
import custody.lineage.HashedRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads jobs' records at the zones that have had them. */
final class RecordBatches {
  /** The reads at one zone for the moves to one destination. */
  record Line(String zone, String destination, boolean withCopies) {}

  private final CustodyClient client;
  private final Batches<Line, List<CustodyRecord>> batches = new Batches<>(this::read);

  RecordBatches(CustodyClient client) {
    this.client = client;
  }

  /** What the zone has of the job, read after this call began. It blocks. */
  List<CustodyRecord> recordsOf(String job, Line line) {
    return Objects.requireNonNullElse(batches.get(job, line, client.timeout()), List.of());
  }

  private Map<String, List<CustodyRecord>> read(Line line, List<String> jobs, Duration timeout) {
    var get = GetRecordsRequest.newBuilder().setWithCopies(line.withCopies()).addAllJobs(jobs);
    return PagedStream.of(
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
  }
}
