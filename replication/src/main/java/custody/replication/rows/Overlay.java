package custody.replication.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The latest writes, as the objects that were put. Read-only once handed to the writer. */
final class Overlay {
  /** Stands for a deleted row, and is told from real values by identity. */
  private static final MessageLite DELETED = Empty.newBuilder().build();

  /** Roughly what a row costs on the heap, beyond its encoded size. */
  private static final int ROW_OVERHEAD_BYTES = 200;

  @SuppressWarnings("ArrayRecordComponent")
  private record Row(byte[] key, MessageLite value) {}

  private final Map<ByteString, MessageLite> rows = new HashMap<>();
  private long bytes;

  @SuppressWarnings("ReferenceEquality")
  static boolean isDeleted(MessageLite value) {
    return value == DELETED;
  }

  @Nullable MessageLite get(ByteString key) {
    return rows.get(key);
  }

  void put(ByteString key, MessageLite value) {
    MessageLite old = rows.put(key, value);
    bytes += value.getSerializedSize();
    bytes += old == null ? key.size() + ROW_OVERHEAD_BYTES : -old.getSerializedSize();
  }

  void delete(ByteString key) {
    put(key, DELETED);
  }

  long bytes() {
    return bytes;
  }

  /** Copies out the rows, deletions included, whose key has the prefix and is not below from. */
  void collect(byte[] prefix, byte[] from, NavigableMap<byte[], MessageLite> into) {
    rows.forEach((key, value) -> {
      if (hasPrefix(key, prefix)) {
        byte[] raw = key.toByteArray();
        if (Arrays.compareUnsigned(raw, from) >= 0) {
          into.put(raw, value);
        }
      }
    });
  }

  /** Encodes the rows in key order, in which RocksDB inserts them fastest. */
  void encode(BiConsumer<byte[], byte @Nullable []> sink) {
    List<Row> sorted = new ArrayList<>(rows.size());
    rows.forEach((key, value) -> sorted.add(new Row(key.toByteArray(), value)));
    sorted.sort((a, b) -> Arrays.compareUnsigned(a.key, b.key));
    for (Row row : sorted) {
      sink.accept(row.key, isDeleted(row.value) ? null : row.value.toByteArray());
    }
  }

  private static boolean hasPrefix(ByteString key, byte[] prefix) {
    if (key.size() < prefix.length) {
      return false;
    }
    for (int i = 0; i < prefix.length; i++) {
      if (key.byteAt(i) != prefix[i]) {
        return false;
      }
    }
    return true;
  }
}
