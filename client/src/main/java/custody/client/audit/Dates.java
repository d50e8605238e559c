package custody.client.audit;

import com.google.common.collect.Comparators;
import custody.api.CustodyRecord;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * The time that some records span. Each is dated by its own zone's clock, and nothing shows which
 * clock is right, so this is from the earliest date to the latest, whatever their order.
 *
 * @param latest null if what the records began has not ended
 */
public record Dates(Instant earliest, @Nullable Instant latest) {
  static Dates of(List<CustodyRecord> records, boolean goesOn) {
    LongSummaryStatistics ms =
        records.stream().mapToLong(CustodyRecord::getTimeMs).summaryStatistics();
    return new Dates(
        Instant.ofEpochMilli(ms.getMin()), goesOn ? null : Instant.ofEpochMilli(ms.getMax()));
  }

  /** The time that this and the other span together. */
  Dates and(Dates other) {
    return new Dates(
        Comparators.min(earliest, other.earliest),
        latest == null || other.latest == null ? null : Comparators.max(latest, other.latest));
  }

  /** Whether it begins before {@code end}, and ends after {@code start}. */
  boolean overlap(Instant start, Instant end) {
    return earliest.isBefore(end) && (latest == null || latest.isAfter(start));
  }
}
