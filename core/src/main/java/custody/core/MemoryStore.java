package custody.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Rows in memory, for the simulator and for tests. */
public final class MemoryStore implements Store {
  private final NavigableMap<ByteString, ByteString> rows =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private final List<Runnable> writers = new ArrayList<>();
  private final BitSet growingTables = new BitSet();

  /** Whether a crash may leave this row as a later entry wrote it. */
  public boolean mayBeAhead(ByteString key) {
    return growingTables.get(key.byteAt(0) & 0xff);
  }

  @Override
  public void onlyGrows(char table) {
    growingTables.set(table);
  }

  /** Every row, with those that were held back. Changing the map changes the store. */
  public NavigableMap<ByteString, ByteString> rows() {
    writeHeldBack();
    return rows;
  }

  @Override
  public void holdBack(Runnable writer) {
    writers.add(writer);
  }

  @Override
  public void writeHeldBack() {
    writers.forEach(Runnable::run);
  }

  @Override
  public <V extends MessageLite> @Nullable V get(ByteString key, Parser<V> parser) {
    ByteString row = rows.get(key);
    return row == null ? null : Store.parse(row, parser);
  }

  @Override
  public void put(ByteString key, byte[] encoded) {
    rows.put(key, ByteString.copyFrom(encoded));
  }

  /** For hosts that have only one thread. A query sees the rows as they are when it runs. */
  @Override
  public Shared share() {
    return query -> {
      writeHeldBack();
      return query.apply(readOnly());
    };
  }

  private Store readOnly() {
    return new ReadOnlyStore() {
      @Override
      public <V extends MessageLite> @Nullable V get(ByteString key, Parser<V> parser) {
        return MemoryStore.this.get(key, parser);
      }

      @Override
      public <V extends MessageLite> void scan(
          ByteString prefix,
          ByteString from,
          Parser<V> parser,
          BiPredicate<ByteString, V> visitor) {
        MemoryStore.this.scan(prefix, from, parser, visitor);
      }
    };
  }

  @Override
  public Copy copy() {
    var copy = new TreeMap<>(rows());
    return visitor -> {
      for (Map.Entry<ByteString, ByteString> row : copy.entrySet()) {
        visitor.visit(row.getKey(), row.getValue());
      }
    };
  }

  @Override
  public void delete(ByteString key) {
    rows.remove(key);
  }

  @Override
  public <V extends MessageLite> void scan(
      ByteString prefix, ByteString from, Parser<V> parser, BiPredicate<ByteString, V> visitor) {
    for (Map.Entry<ByteString, ByteString> row : rows.tailMap(from).entrySet()) {
      if (!row.getKey().startsWith(prefix)
          || !visitor.test(row.getKey(), Store.parse(row.getValue(), parser))) {
        return;
      }
    }
  }
}
