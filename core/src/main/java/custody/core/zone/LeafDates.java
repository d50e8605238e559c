package custody.core.zone;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.Limits;
import custody.api.Span;
import custody.core.Key;
import custody.core.Store;
import custody.core.rows.DatesRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the leaves of a period. Clocks can step back, so the tree is not in order of time: each
 * second, five minutes and day has a slot that spans all of its leaves.
 */
public final class LeafDates {
  private static final List<Long> SLOT_LENGTHS_MS = List.of(1000L, 300_000L, 86_400_000L);
  private static final int MOST_SLOTS_READ = 1000;

  /** The end of a slot that the newest leaf is in. */
  private static final long OPEN = Long.MAX_VALUE;

  private final Store store;
  private @Nullable DatesRow row;

  public LeafDates(Store store) {
    this.store = store;
    this.row = store.get(Keys.DATES, DatesRow.parser());
  }

  /**
   * The next leaf has this time, which need not be its entry's. No earlier leaf is past the latest.
   */
  void onAppended(long leaf, long timeMs, long latestMs) {
    DatesRow old = row;
    if (old != null && isSameSlot(SLOT_LENGTHS_MS.getFirst(), old.getLastTimeMs(), timeMs)) {
      return;
    }
    for (long lengthMs : SLOT_LENGTHS_MS) {
      if (old != null && isSameSlot(lengthMs, old.getLastTimeMs(), timeMs)) {
        break;
      }
      if (old != null) {
        ByteString left = slot(lengthMs, old.getLastTimeMs());
        Span open = requireNonNull(store.get(left, Span.parser()));
        store.put(left, open.toBuilder().setEnd(leaf).build());
      }
      Span earlier = store.get(slot(lengthMs, timeMs), Span.parser());
      store.put(slot(lengthMs, timeMs), span(earlier == null ? leaf : earlier.getFirst(), OPEN));
    }
    DatesRow.Builder next =
        old == null
            ? DatesRow.newBuilder().setUndatedLeaves(leaf).setUndatedUntilMs(latestMs)
            : old.toBuilder();
    row = next.setLastTimeMs(timeMs).build();
    store.put(Keys.DATES, row);
  }

  /** Lets a Seal be found by its verdict's date too, in case this zone's clock was wrong. */
  void onVerdict(long sealLeaf, long sealedMs, long verdictMs) {
    // Half, since a transfer's time is not quite its Seal's date.
    if (verdictMs < 0 || Math.abs(verdictMs - sealedMs) <= Limits.DATES_AGREE_MS / 2) {
      return;
    }
    for (long lengthMs : SLOT_LENGTHS_MS) {
      Span old = store.get(slot(lengthMs, verdictMs), Span.parser());
      long first = old == null ? sealLeaf : Math.min(sealLeaf, old.getFirst());
      long end = Math.max(sealLeaf + 1, old == null ? 0 : old.getEnd());
      store.put(slot(lengthMs, verdictMs), span(first, end));
    }
  }

  /** Leaves of a tree of this size, which include all that are dated in the period. */
  public Span leavesOf(Span periodMs, long size) {
    if (row == null) {
      return span(0, size);
    }
    long fromMs = periodMs.getFirst() < 0 ? Long.MAX_VALUE : periodMs.getFirst();
    long lastMs = periodMs.getEnd() < 0 ? Long.MAX_VALUE : Math.max(fromMs, periodMs.getEnd() - 1);
    long lengthMs =
        SLOT_LENGTHS_MS.stream()
            .filter(length -> (lastMs - fromMs) / length < MOST_SLOTS_READ)
            .findFirst()
            .orElse(SLOT_LENGTHS_MS.getLast());
    var found = Span.newBuilder().setFirst(size);
    if (row.getUndatedLeaves() > 0 && fromMs <= row.getUndatedUntilMs()) {
      found.setFirst(0).setEnd(row.getUndatedLeaves());
    }
    ByteString last = slot(lengthMs, lastMs);
    store.scan(
        Key.of(Keys.DATE_SLOTS, lengthMs),
        slot(lengthMs, fromMs),
        Span.parser(),
        (key, leaves) -> {
          boolean within = ByteString.unsignedLexicographicalComparator().compare(key, last) <= 0;
          // A period without leaves is placed where the next begins.
          if (within || found.getEnd() == 0) {
            found
                .setFirst(Math.min(found.getFirst(), leaves.getFirst()))
                .setEnd(Math.max(found.getEnd(), within ? leaves.getEnd() : 0));
          }
          return within;
        });
    return span(found.getFirst(), Math.clamp(found.getEnd(), found.getFirst(), size));
  }

  private static boolean isSameSlot(long lengthMs, long oneMs, long otherMs) {
    return oneMs / lengthMs == otherMs / lengthMs;
  }

  private static ByteString slot(long lengthMs, long timeMs) {
    return Key.of(Keys.DATE_SLOTS, lengthMs, timeMs / lengthMs);
  }

  private static Span span(long first, long end) {
    return Span.newBuilder().setFirst(first).setEnd(end).build();
  }
}
