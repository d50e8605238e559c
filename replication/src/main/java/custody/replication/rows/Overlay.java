package custody.replication.rows;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The latest writes, as the objects that were put. Read-only once handed to the writer. */
final class Overlay {
  /** Stands for a deleted row, and is told from real values by identity. */
  private static final MessageLite DELETED = Empty.newBuilder().build();

  /** Roughly what a row costs on the heap, beyond its encoded size. */
  private static final int ROW_OVERHEAD_BYTES = 200;

  /** A row, which is equal to any other with its key. */
  static final class Row implements Comparable<Row> {
    /** ByteString's own hash gives keys that end in a counter the same few values. */
    private static final HashFunction HASH = Hashing.murmur3_32_fixed();

    final byte[] key;
    private final int hash;
    private MessageLite value = DELETED;

    Row(byte[] key) {
      this.key = key;
      this.hash = HASH.hashBytes(key).asInt();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Row row && Arrays.equals(key, row.key);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public int compareTo(Row other) {
      return Arrays.compareUnsigned(key, other.key);
    }
  }

  private final Map<Row, Row> rows = new HashMap<>(1 << 12);
  private final List<Row> inOrderPut = new ArrayList<>();

  /** The first rows put. Only a scan brings it up to date, so writes do not pay for sorting. */
  private final NavigableSet<Row> sorted = new TreeSet<>();

  private long bytes;

  @SuppressWarnings("ReferenceEquality")
  static boolean isDeleted(MessageLite value) {
    return value == DELETED;
  }

  @Nullable MessageLite get(Row key) {
    Row row = rows.get(key);
    return row == null ? null : row.value;
  }

  void put(ByteString key, MessageLite value) {
    var row = new Row(key.toByteArray());
    Row old = rows.putIfAbsent(row, row);
    if (old == null) {
      inOrderPut.add(row);
      bytes += key.size() + ROW_OVERHEAD_BYTES;
    } else {
      row = old;
    }
    bytes += value.getSerializedSize() - row.value.getSerializedSize();
    row.value = value;
  }

  void delete(ByteString key) {
    put(key, DELETED);
  }

  long bytes() {
    return bytes;
  }

  /** Copies out the rows, deletions included, from one key up to, but not including, another. */
  void collect(byte[] from, byte @Nullable [] limit, NavigableMap<byte[], MessageLite> into) {
    inOrderPut.subList(sorted.size(), inOrderPut.size()).forEach(sorted::add);
    for (Row row : sorted.tailSet(new Row(from))) {
      if (limit != null && Arrays.compareUnsigned(row.key, limit) >= 0) {
        return;
      }
      into.put(row.key, row.value);
    }
  }

  /**
   * Encodes the rows in key order, in which RocksDB inserts them fastest. Within a table they were
   * mostly put in that order already, which the sort makes use of.
   */
  void encode(BiConsumer<byte[], byte @Nullable []> sink) {
    var tables = new TreeMap<Byte, List<Row>>(Byte::compareUnsigned);
    inOrderPut.forEach(row -> tables.computeIfAbsent(row.key[0], _ -> new ArrayList<>()).add(row));
    for (List<Row> table : tables.values()) {
      Collections.sort(table);
      for (Row row : table) {
        sink.accept(row.key, isDeleted(row.value) ? null : row.value.toByteArray());
      }
    }
  }
}
