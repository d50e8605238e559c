package custody.client.audit;

import com.google.common.primitives.Longs;
import custody.api.CustodyRecord;
import custody.api.Limits;
import custody.api.SinkJob;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * The sink's dates for a job's life, which are the only second opinion on its Create and Retire.
 * They are not signed, so they only ever widen an answer. Each is 0 if the sink has none.
 *
 * @param reservedMs when the id was reserved, which came before the Create
 * @param retiredMs when the sink took the Retire
 */
public record Lifetime(long reservedMs, long retiredMs) {
  static final Lifetime UNDATED = new Lifetime(0, 0);

  static Lifetime of(SinkJob job) {
    return new Lifetime(job.getReservedMs(), job.getRetiredMs());
  }

  /**
   * The record with the sink's date, if that makes the job's life longer by more than the slack.
   */
  CustodyRecord widen(CustodyRecord record, long slackMs) {
    long ownMs = record.getTimeMs();
    long ms =
        switch (record.getType()) {
          case CREATE -> reservedMs != 0 && reservedMs + slackMs < ownMs ? reservedMs : ownMs;
          case RETIRE -> retiredMs - slackMs > ownMs ? retiredMs : ownMs;
          default -> ownMs;
        };
    return ms == ownMs ? record : record.toBuilder().setTimeMs(ms).build();
  }

  /**
   * When each record of a chain may have been written. A record that is dated before its cause
   * shows that one of the two clocks was wrong, and so may be all that its zone wrote in the same
   * stay.
   */
  List<Dates> whenWritten(List<CustodyRecord> chain) {
    var written = new ArrayList<Dates>();
    for (int first = 0, end = 1; first < chain.size(); first = end++) {
      while (end < chain.size() && chain.get(end).getZone().equals(chain.get(first).getZone())) {
        end++;
      }
      long causeMs = first > 0 ? chain.get(first - 1).getTimeMs() : reservedMs;
      long effectMs =
          end < chain.size()
              ? chain.get(end).getTimeMs()
              : retiredMs == 0 ? Long.MAX_VALUE : retiredMs;
      long behindMs = ifOverSlack(causeMs - chain.get(first).getTimeMs());
      long aheadMs = ifOverSlack(chain.get(end - 1).getTimeMs() - effectMs);
      for (CustodyRecord record : chain.subList(first, end)) {
        long ownMs = record.getTimeMs();
        long sinksMs = widen(record, Limits.DATES_AGREE_MS).getTimeMs();
        // The next zone's date, or the last one's, bounds the error.
        long earliestMs = Longs.min(ownMs, sinksMs, Math.max(ownMs - aheadMs, causeMs));
        long latestMs = Longs.max(ownMs, sinksMs, Math.min(ownMs + behindMs, effectMs));
        written.add(new Dates(Instant.ofEpochMilli(earliestMs), Instant.ofEpochMilli(latestMs)));
      }
    }
    return written;
  }

  private static long ifOverSlack(long errorMs) {
    return errorMs > Limits.DATES_AGREE_MS ? errorMs : 0;
  }
}
