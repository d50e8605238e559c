package custody.replication.rows;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest writes, encoded into one array, where they cost the collector nothing. A row is known
 * by its offset there. Read-only once handed to the writer.
 */
@SuppressWarnings("ByteBufferBackingArray") // It allocates the array itself.
final class Overlay {
  /** A row's value, or null if the row is deleted. */
  @SuppressWarnings("ArrayRecordComponent") // Each is a copy, and none is compared.
  record Write(byte @Nullable [] value) {}

  // A row is four ints and its key. Its value moves only if it outgrows its room.
  private static final int KEY_BYTES = 0;
  private static final int VALUE_AT = 4;
  private static final int VALUE_BYTES = 8;
  private static final int ROOM_BYTES = 12;
  private static final int HEADER_BYTES = 16;
  private static final int DELETED = -1;

  private static final byte[] NO_KEY = {};
  private static final int LEAST_BYTES = 64 << 10;
  private static final int LEAST_SLOTS = 1 << 10;
  private static final HashFunction HASH = Hashing.murmur3_32_fixed();

  /** The rows whose keys have one first byte. Only a scan sorts them, and only its own table. */
  private static final class Table {
    int[] inOrderPut = new int[16];
    int size;
    final NavigableSet<byte[]> scanned = new TreeSet<>(Arrays::compareUnsigned);
  }

  private final @Nullable Table[] tables = new Table[256];
  private ByteBuffer arena = ByteBuffer.allocate(LEAST_BYTES);

  /** Open addressing. Each is a key's hash above its row's offset, which is never 0. */
  private long[] slots = new long[LEAST_SLOTS];

  private int rows;
  private int end = 1;

  int bytes() {
    return end;
  }

  /** Null if the row has not been written here. */
  @Nullable Write get(byte[] key) {
    int row = (int) slots[slotOf(key, hash(key))];
    return row == 0 ? null : new Write(value(row));
  }

  void put(byte[] key, byte[] value) {
    int row = rowFor(key);
    int size = value.length;
    if (size > arena.getInt(row + ROOM_BYTES)) {
      int at = allocate(size);
      arena.putInt(row + VALUE_AT, at).putInt(row + ROOM_BYTES, size);
    }
    arena.putInt(row + VALUE_BYTES, size).put(arena.getInt(row + VALUE_AT), value);
  }

  void delete(byte[] key) {
    int row = rowFor(key);
    arena.putInt(row + VALUE_BYTES, DELETED);
  }

  /** The keys written here, deletions included, in order. A table is sorted when it is reached. */
  Iterator<byte[]> keysFrom(byte[] from, byte @Nullable [] limit) {
    Iterator<Iterator<byte[]>> byTable =
        IntStream.range(Byte.toUnsignedInt(from[0]), tables.length)
            .takeWhile(first -> isBelow(new byte[] {(byte) first}, limit))
            .mapToObj(first -> sortedKeys(tables[first]).tailSet(from).iterator())
            .iterator();
    return Streams.stream(Iterators.concat(byTable))
        .takeWhile(key -> isBelow(key, limit))
        .iterator();
  }

  /**
   * Gives the rows in key order, in which RocksDB inserts them ten times faster. Many were put in
   * that order already, which the sort makes use of.
   */
  void encode(BiConsumer<byte[], byte @Nullable []> sink) {
    record Keyed(@SuppressWarnings("ArrayRecordComponent") byte[] key, int row) {}
    for (Table table : tables) {
      if (table != null) {
        Arrays.stream(table.inOrderPut, 0, table.size)
            .mapToObj(row -> new Keyed(key(row), row))
            .sorted((a, b) -> Arrays.compareUnsigned(a.key(), b.key()))
            .forEachOrdered(keyed -> sink.accept(keyed.key(), value(keyed.row())));
      }
    }
  }

  /** Forgets every row, and keeps the memory unless most of it went unused. */
  void clear() {
    if (end < arena.capacity() / 4) {
      arena = ByteBuffer.allocate(Math.max(LEAST_BYTES, arena.capacity() / 4));
      slots = new long[LEAST_SLOTS];
    }
    Arrays.fill(slots, 0);
    Arrays.fill(tables, null);
    rows = 0;
    end = 1;
  }

  private NavigableSet<byte[]> sortedKeys(@Nullable Table table) {
    if (table == null) {
      return new Table().scanned;
    }
    while (table.scanned.size() < table.size) {
      table.scanned.add(key(table.inOrderPut[table.scanned.size()]));
    }
    return table.scanned;
  }

  private int rowFor(byte[] key) {
    int hash = hash(key);
    int slot = slotOf(key, hash);
    if (slots[slot] != 0) {
      return (int) slots[slot];
    }
    int row = allocate(HEADER_BYTES + key.length);
    arena.putInt(row + KEY_BYTES, key.length).putInt(row + VALUE_AT, 0).putInt(row + ROOM_BYTES, 0);
    arena.put(row + HEADER_BYTES, key);
    slots[slot] = ((long) hash << Integer.SIZE) | row;
    if (++rows > slots.length / 2) {
      rehash();
    }
    Table table = tables[Byte.toUnsignedInt(key[0])];
    if (table == null) {
      table = new Table();
      tables[Byte.toUnsignedInt(key[0])] = table;
    }
    table.inOrderPut = Ints.ensureCapacity(table.inOrderPut, table.size + 1, table.size);
    table.inOrderPut[table.size++] = row;
    return row;
  }

  /** The key's slot, or the empty one that it would take. */
  private int slotOf(byte[] key, int hash) {
    int slot = hash & (slots.length - 1);
    while (slots[slot] != 0 && !(hashIn(slots[slot]) == hash && hasKey((int) slots[slot], key))) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void rehash() {
    long[] old = slots;
    slots = new long[old.length * 2];
    for (long taken : old) {
      if (taken != 0) {
        slots[slotOf(NO_KEY, hashIn(taken))] = taken;
      }
    }
  }

  private int allocate(int bytes) {
    int at = end;
    end = Math.addExact(end, bytes);
    if (end > arena.capacity()) {
      arena = ByteBuffer.wrap(Arrays.copyOf(arena.array(), end + end / 4));
    }
    return at;
  }

  private boolean hasKey(int row, byte[] key) {
    int at = row + HEADER_BYTES;
    return Arrays.equals(arena.array(), at, at + arena.getInt(row + KEY_BYTES), key, 0, key.length);
  }

  private byte[] key(int row) {
    return copy(row + HEADER_BYTES, arena.getInt(row + KEY_BYTES));
  }

  private byte @Nullable [] value(int row) {
    int size = arena.getInt(row + VALUE_BYTES);
    return size == DELETED ? null : copy(arena.getInt(row + VALUE_AT), size);
  }

  private byte[] copy(int at, int bytes) {
    return Arrays.copyOfRange(arena.array(), at, at + bytes);
  }

  private static boolean isBelow(byte[] key, byte @Nullable [] limit) {
    return limit == null || Arrays.compareUnsigned(key, limit) < 0;
  }

  private static int hash(byte[] key) {
    return HASH.hashBytes(key).asInt();
  }

  private static int hashIn(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }
}
