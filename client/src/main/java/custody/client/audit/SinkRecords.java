package custody.client.audit;

import custody.api.GetTakenRecordsRequest;
import custody.api.Limits;
import custody.api.Reply;
import custody.api.Request;
import custody.api.WantedRecord;
import custody.lineage.CertifiedRecord;
import custody.lineage.LineageException;
import java.util.ArrayList;
import java.util.List;

/** Fetches the records that the sink has taken, and lets through only those that are certified. */
final class SinkRecords {
  /** The first format at which a shard keeps records, and a zone has a part in Takeovers. */
  static final int FORMAT = 7;

  private SinkRecords() {}

  static boolean areKeptBy(Inquiry inquiry, String shard) {
    return inquiry.infoOf(shard).getFormat() >= FORMAT;
  }

  /**
   * Those of the records that the shard keeps, unless it is unreachable by the end.
   *
   * @throws LineageException if it sends false evidence
   */
  static List<CertifiedRecord> fetch(Inquiry inquiry, String shard, List<WantedRecord> wanted) {
    var records = new ArrayList<CertifiedRecord>();
    for (int done = 0; done < wanted.size(); ) {
      List<WantedRecord> part =
          wanted.subList(done, Math.min(done + Limits.PAGE_ITEMS, wanted.size()));
      var request = GetTakenRecordsRequest.newBuilder().addAllRecords(part);
      Reply reply = inquiry.ask(shard, Request.newBuilder().setGetTakenRecords(request));
      if (reply == null) {
        break;
      }
      records.addAll(ZoneRecords.check(inquiry, shard, reply.getGetTakenRecords()));
      done += Math.clamp(reply.getGetTakenRecords().getNextIndex(), 1, part.size());
    }
    return records;
  }
}
