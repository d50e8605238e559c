package custody.core.sink.time;

import com.google.protobuf.ByteString;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.DueTimesChecked;
import custody.core.log.SetBackRow;
import custody.core.log.ShardNote;
import custody.core.log.ShardNoteOrBuilder;
import custody.core.sink.Ledger;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.ledger.Tables;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** R12: the row that keeps a change of format from bringing any due time forward. */
public final class SetBack {
  private static final ByteString ROW = Key.of(Tables.SET_BACK);

  private final Store store;
  private SetBackRow row;

  public SetBack(Store store) {
    this.store = store;
    this.row =
        Objects.requireNonNullElse(
            store.get(ROW, SetBackRow.parser()), SetBackRow.getDefaultInstance());
  }

  /** How far the date has been set back, and not forward again. */
  public static long ms(ShardNoteOrBuilder note) {
    return Math.max(0, note.getHighestOffsetMs() - note.getOffsetMs());
  }

  /** An offset of the date, as a shard of this format applies it. */
  public Offset offset(Format format, long ms) {
    if (!format.has(Feature.CALENDAR)) {
      return new Offset(ms, ms, true);
    }
    return row.hasFormat4OffsetMs()
        ? new Offset(ms, row.getFormat4OffsetMs(), false)
        : Offset.exact(ms);
  }

  /** Unless the date has been set back, every format gives the same due times. */
  public void onFormat(Format before, Format after, @Nullable ShardNote note) {
    if (!before.has(Feature.CLOCK_NOTES)
        && after.has(Feature.CLOCK_NOTES)
        && note != null
        && ms(note) > 0) {
      put(
          before.has(Feature.CALENDAR)
              ? SetBackRow.newBuilder().setUncheckedAfter("")
              : SetBackRow.newBuilder().setFormat4OffsetMs(note.getOffsetMs()));
    }
  }

  /** Where the {@link DueTimeCheck} goes on, or null if it has nothing to do. */
  @Nullable String uncheckedAfter() {
    return row.hasUncheckedAfter() ? row.getUncheckedAfter() : null;
  }

  public void apply(DueTimesChecked page, Ledger ledger) {
    for (DueTimesChecked.Delay delay : page.getDelaysList()) {
      LedgerJob job = ledger.find(delay.getJob());
      if (job.lastStep() == delay.getLastStep()) {
        job.delay(delay.getByMs());
        ledger.save(job);
      }
    }
    var next = SetBackRow.newBuilder();
    put(page.hasThrough() ? next.setUncheckedAfter(page.getThrough()) : next);
  }

  private void put(SetBackRow.Builder next) {
    row = next.build();
    store.put(ROW, row);
  }
}
