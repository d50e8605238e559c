package custody.client;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.GetRecordsRequest;
import custody.api.RecordType;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.api.Request;
import custody.lineage.HashedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the Seal of an earlier move, since only the zone that wrote it knows how it ended. */
record PastMoves(CustodyClient client) {
  /**
   * Walks back from a zone that has had the job, through those that sent it there. Blocks.
   *
   * @throws CustodyException if the Seal is not found, and a zone that may have it does not answer
   */
  @Nullable CustodyRecord find(String job, String start, Predicate<CustodyRecord> wanted) {
    var zones = new ArrayList<>(List.of(start));
    CustodyException unanswered = null;
    for (int next = 0; next < zones.size(); next++) {
      try {
        for (CustodyRecord record : recordsAt(zones.get(next), job)) {
          if (record.getType() == RecordType.SEAL && wanted.test(record)) {
            return record;
          }
          if (record.getType() == RecordType.ADMIT && !zones.contains(record.getPeer())) {
            zones.add(record.getPeer());
          }
        }
      } catch (CustodyException e) {
        unanswered = e;
      }
    }
    if (unanswered != null) {
      throw unanswered;
    }
    return null;
  }

  private List<CustodyRecord> recordsAt(String zone, String job) {
    if (client.isWrittenOff(zone)) {
      return List.of();
    }
    var get = GetRecordsRequest.newBuilder().addJobs(job);
    return Pages.of(
            ByteString.EMPTY,
            after ->
                client
                    .call(zone, Request.newBuilder().setGetRecords(get.setAfter(after)).build())
                    .thenApply(Reply::getGetRecords),
            RecordsReply::getNext,
            RecordsReply::getBundlesList)
        .flatMap(bundle -> bundle.getRecordsList().stream())
        .map(bytes -> HashedRecord.parse(bytes).record())
        .toList();
  }
}
