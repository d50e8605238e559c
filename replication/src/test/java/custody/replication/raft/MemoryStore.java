package custody.replication.raft;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import custody.replication.proto.HardState;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Membership;
import custody.replication.proto.Position;
import custody.replication.proto.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A simulated disk. */
final class MemoryStore implements StableStore, Log {
  Snapshot rows = Snapshot.getDefaultInstance();

  /** What the {@link Application} had in its rows at that snapshot. */
  Map<ByteString, ByteString> contents = Map.of();

  Runnable beforeSync = () -> {};
  Runnable beforeAppend = () -> {};
  private final NavigableMap<Long, LogRecord> records = new TreeMap<>();
  private HardState state = HardState.newBuilder().setVersion(6).build();
  private Position base = Position.getDefaultInstance();
  private long synced;
  private final boolean founding;

  MemoryStore(boolean founding) {
    this.founding = founding;
  }

  /** What a power cut would leave. */
  MemoryStore durablePart() {
    var copy = new MemoryStore(founding);
    copy.records.putAll(records.headMap(synced, true));
    copy.rows = rows;
    copy.contents = contents;
    copy.state = state;
    copy.base = base;
    copy.synced = synced;
    return copy;
  }

  @Override
  public void sync() {
    beforeSync.run();
    synced = last().getIndex();
  }

  void discardThrough(long index) {
    if (index > base.getIndex() && index <= synced) {
      base = positionAt(index);
      records.headMap(index, true).clear();
    }
  }

  @Override
  public Log log() {
    return this;
  }

  @Override
  public HardState state() {
    return state;
  }

  @Override
  public void save(HardState next) {
    checkArgument(next.getTerm() >= state.getTerm(), "the term went back");
    state = next;
  }

  @Override
  public boolean isFounding() {
    return founding && !state.hasSettled();
  }

  @Override
  public Position base() {
    return base;
  }

  @Override
  public Position last() {
    return records.isEmpty() ? base : positionAt(records.lastKey());
  }

  @Override
  public long synced() {
    return synced;
  }

  @Override
  public long termAt(long index) {
    LogRecord record = records.get(index);
    if (record != null) {
      return record.getTerm();
    }
    return index == base.getIndex() ? base.getTerm() : 0;
  }

  @Override
  public @Nullable LogRecord read(long index) {
    return records.get(index);
  }

  @Override
  public List<Membership> membershipsAfter(long index) {
    return records.tailMap(index, false).values().stream()
        .filter(LogRecord::hasMembership)
        .map(LogRecord::getMembership)
        .toList();
  }

  @Override
  public void append(LogRecord record) {
    beforeAppend.run();
    checkArgument(record.getIndex() == last().getIndex() + 1, "a gap");
    records.put(record.getIndex(), record);
  }

  @Override
  public void truncateFrom(long index) {
    records.tailMap(index).clear();
    synced = Math.min(synced, index - 1);
  }

  @Override
  public void restartAfter(Position newBase) {
    records.clear();
    base = newBase;
    synced = base.getIndex();
  }
}
