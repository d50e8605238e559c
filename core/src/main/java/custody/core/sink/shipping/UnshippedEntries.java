package custody.core.sink.shipping;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.core.Committed;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.Command;
import custody.core.log.OffsiteEnd;
import custody.core.log.OffsiteRow;
import custody.core.log.OutboxRow;
import custody.core.sink.ledger.HeldRow;
import custody.core.sink.ledger.Payments;
import custody.core.sink.ledger.Tables;
import custody.core.sink.restore.MarkChain;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The committed entries that may not be in the off-site log yet. They are rows like any other, so
 * every replica has them, however it got its data and however long the storage has been away. Most
 * are shipped while they are still held back in memory, and never reach the disk.
 */
public final class UnshippedEntries {
  static final ByteString STATE = Key.of(Tables.OUTBOX_STATE);
  private static final char ENTRIES = Tables.OUTBOX;
  private static final int MOST_HELD_BACK_BYTES = 8 << 20;

  /** So that applying an entry stays quick after a long outage. */
  private static final int MOST_DROPPED_AT_ONCE = 4096;

  private final Store store;
  private final MarkChain history;
  private final Payments payments;
  private final LongSupplier records;
  private final OffsiteRow.Builder state = OffsiteRow.newBuilder();
  private final HeldRow<OffsiteRow> storedState;
  private final Map<Long, OutboxRow> heldBack = new LinkedHashMap<>();
  private long heldBackBytes;

  public UnshippedEntries(Store store, MarkChain history, Payments payments, LongSupplier records) {
    this.store = store;
    this.history = history;
    this.payments = payments;
    this.records = records;
    storedState = new HeldRow<>(store, STATE, state::build);
    state.mergeFrom(storedState.read(OffsiteRow.getDefaultInstance()));
    store.holdBack(this::writeHeldBack);
  }

  public boolean hasLog() {
    return !logId().isEmpty();
  }

  public ByteString logId() {
    return state.getLogId();
  }

  /** How far the log is known to have got. Every later entry is here. */
  public OffsiteEnd shipped() {
    return state.getShipped();
  }

  public OutboxRow get(long position) {
    OutboxRow row = heldBack.get(position);
    return row != null
        ? row
        : requireNonNull(store.get(Key.of(ENTRIES, position), OutboxRow.parser()));
  }

  /** Applies the command if it is one of its own, and says whether it was. */
  public boolean apply(Command command) {
    if (command.hasUseOffsiteLog()) {
      if (state.getDropped() == shipped().getPosition() && !hasLog()) {
        state.setDropped(history.position());
      }
      state
          .setLogId(command.getUseOffsiteLog())
          .setShipped(
              OffsiteEnd.newBuilder()
                  .setPosition(history.position())
                  .setPayments(payments.last())
                  .setRecords(records.getAsLong()));
    } else if (command.hasNoteShipped()) {
      state.setShipped(command.getNoteShipped());
    } else {
      return false;
    }
    storedState.onChanged();
    return true;
  }

  /** Call it once the history has the entry. */
  public void add(Committed entry) {
    if (hasLog()) {
      OutboxRow row =
          OutboxRow.newBuilder()
              .setEntry(entry.bytes())
              .setPayments(payments.last())
              .setRecords(records.getAsLong())
              .build();
      heldBack.put(history.position(), row);
      heldBackBytes += row.getEntry().size();
    }
    dropShipped();
    if (heldBackBytes > MOST_HELD_BACK_BYTES) {
      writeHeldBack();
    }
  }

  private void dropShipped() {
    long through = Math.min(shipped().getPosition(), state.getDropped() + MOST_DROPPED_AT_ONCE);
    for (long position = state.getDropped() + 1; position <= through; position++) {
      OutboxRow unwritten = heldBack.remove(position);
      if (unwritten == null) {
        store.delete(Key.of(ENTRIES, position));
      } else {
        heldBackBytes -= unwritten.getEntry().size();
      }
      state.setDropped(position);
      storedState.onChanged();
    }
  }

  private void writeHeldBack() {
    heldBack.forEach((position, row) -> store.put(Key.of(ENTRIES, position), row));
    heldBack.clear();
    heldBackBytes = 0;
  }
}
