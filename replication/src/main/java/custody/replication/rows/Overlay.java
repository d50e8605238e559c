package custody.replication.rows;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest writes, appended to an arena. A write is known by its place there. Most are never read
 * before they are stored, so a table is indexed only when it is read. Once the writer has an
 * overlay, the loop only reads it.
 */
@SuppressWarnings("ByteBufferBackingArray") // An arena allocates its chunks itself.
final class Overlay {
  /** A row's latest write. Its value is null if the row is deleted. */
  final class Write {
    private final int place;

    private Write(int place) {
      this.place = place;
    }

    byte @Nullable [] value() {
      return Overlay.this.value(place);
    }

    /** The same, but a large value is not copied. */
    @Nullable ByteString sharedValue() {
      if (encoder(place) instanceof Large(ByteString value)) {
        return value;
      }
      byte[] copy = value();
      return copy == null ? null : UnsafeByteOperations.unsafeWrap(copy);
    }
  }

  private record Large(ByteString value) implements Supplier<byte[]> {
    @Override
    public byte[] get() {
      return value.toByteArray();
    }
  }

  // A write is two ints, its key and its value.
  private static final int KEY_BYTES = 0;
  private static final int VALUE_BYTES = 4;
  private static final int HEADER_BYTES = 8;
  private static final int DELETED = -1;

  /** A bigger value is kept as it is, since copying it would stall the loop. */
  private static final int COPIED_BYTES = 512 << 10;

  /** This length, and each below it, stands for an encoder. */
  private static final int FIRST_ENCODER = -2;

  private static final HashFunction HASH = Hashing.murmur3_32_fixed();

  private final @Nullable Table[] tables = new Table[256];
  private final List<Supplier<byte[]>> encoders = new ArrayList<>();
  private final Arena arena;
  private int unencodedBytes;
  private int largeBytes;

  Overlay(Arena arena) {
    this.arena = arena;
  }

  /** About what it will take as a batch. */
  int bytes() {
    return Math.addExact(arena.bytes(), unencodedBytes);
  }

  /** The part of that which is in large values. */
  int largeBytes() {
    return largeBytes;
  }

  /** Null if the row has not been written here. */
  @Nullable Write get(byte[] key) {
    Table table = tables[Byte.toUnsignedInt(key[0])];
    int write = table == null ? 0 : table.latest(key);
    return write == 0 ? null : new Write(write);
  }

  void put(byte[] key, byte[] value) {
    int write = append(key, value.length);
    arena.chunk(write).put(keyAt(write) + key.length, value);
  }

  /** Encodes the value in place. */
  void put(byte[] key, MessageLite value) {
    int size = value.getSerializedSize();
    if (size > COPIED_BYTES) {
      putLater(key, value::toByteArray, size);
      return;
    }
    int write = append(key, size);
    byte[] chunk = arena.chunk(write).array();
    try {
      value.writeTo(CodedOutputStream.newInstance(chunk, keyAt(write) + key.length, size));
    } catch (IOException e) {
      throw new AssertionError("a message is longer than it says", e);
    }
  }

  void putLater(byte[] key, Supplier<byte[]> encoder, int aboutBytes) {
    var _ = append(key, FIRST_ENCODER - encoders.size());
    encoders.add(encoder);
    unencodedBytes = Math.addExact(unencodedBytes, aboutBytes);
  }

  void putLarge(byte[] key, ByteString value) {
    putLater(key, new Large(value), value.size());
    largeBytes += value.size();
  }

  void delete(byte[] key) {
    var _ = append(key, DELETED);
  }

  /** The keys written here, deletions included, in order. A table is sorted when it is reached. */
  Iterator<byte[]> keysFrom(byte[] from, byte @Nullable [] limit) {
    Iterator<Iterator<byte[]>> byTable =
        IntStream.range(Byte.toUnsignedInt(from[0]), tables.length)
            .takeWhile(first -> isBelow(new byte[] {(byte) first}, limit))
            .mapToObj(first -> tables[first])
            .filter(table -> table != null)
            .map(table -> table.sortedKeys().tailSet(from).iterator())
            .iterator();
    return Streams.stream(Iterators.concat(byTable))
        .takeWhile(key -> isBelow(key, limit))
        .iterator();
  }

  /**
   * Gives each row's last write, in key order, in which RocksDB inserts them ten times faster. Many
   * were put in that order already, which the sort makes use of. Earlier deletions are given too,
   * so that what they erased is purged.
   */
  void encode(RowWriter sink) {
    record Keyed(@SuppressWarnings("ArrayRecordComponent") byte[] key, int write) {}
    for (Table table : tables) {
      if (table != null) {
        var sorted = new Keyed[table.size];
        Arrays.setAll(sorted, i -> new Keyed(key(table.writes[i]), table.writes[i]));
        Arrays.sort(sorted, (a, b) -> Arrays.compareUnsigned(a.key(), b.key()));
        for (int i = 0; i < sorted.length; i++) {
          if (i + 1 == sorted.length
              || field(sorted[i].write(), VALUE_BYTES) == DELETED
              || !Arrays.equals(sorted[i].key(), sorted[i + 1].key())) {
            give(sink, sorted[i].key(), sorted[i].write());
          }
        }
      }
    }
  }

  private void give(RowWriter sink, byte[] key, int write) {
    if (encoder(write) instanceof Large(ByteString value)) {
      sink.acceptLarge(key, value);
    } else {
      sink.accept(key, value(write));
    }
  }

  void clear() {
    arena.clear();
    encoders.clear();
    unencodedBytes = 0;
    Arrays.fill(tables, null);
  }

  /** The writes whose keys have one first byte. */
  private final class Table {
    int[] writes = new int[16];
    int size;

    /** Open addressing. Each is a key's hash above its last write's place, which is never 0. */
    private long[] slots = new long[2];

    private int hashed;
    private final NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    private int sorted;

    void add(int write) {
      writes = Ints.ensureCapacity(writes, size + 1, size);
      writes[size++] = write;
    }

    int latest(byte[] key) {
      if (size > slots.length / 2) {
        slots = new long[Integer.highestOneBit(size) * 4];
        hashed = 0;
      }
      for (; hashed < size; hashed++) {
        byte[] written = key(writes[hashed]);
        int hash = HASH.hashBytes(written).asInt();
        slots[slotOf(written, hash)] = ((long) hash << Integer.SIZE) | writes[hashed];
      }
      return (int) slots[slotOf(key, HASH.hashBytes(key).asInt())];
    }

    NavigableSet<byte[]> sortedKeys() {
      for (; sorted < size; sorted++) {
        keys.add(key(writes[sorted]));
      }
      return keys;
    }

    /** The key's slot, or the empty one that it would take. */
    private int slotOf(byte[] key, int hash) {
      int slot = hash & (slots.length - 1);
      while (slots[slot] != 0
          && !((int) (slots[slot] >>> Integer.SIZE) == hash && hasKey((int) slots[slot], key))) {
        slot = (slot + 1) & (slots.length - 1);
      }
      return slot;
    }
  }

  /** Leaves the value to the caller. */
  private int append(byte[] key, int valueBytes) {
    int write = arena.allocate(HEADER_BYTES + key.length + Math.max(0, valueBytes));
    arena
        .chunk(write)
        .putInt(Arena.offset(write) + KEY_BYTES, key.length)
        .putInt(Arena.offset(write) + VALUE_BYTES, valueBytes)
        .put(keyAt(write), key);
    Table table = tables[Byte.toUnsignedInt(key[0])];
    if (table == null) {
      table = new Table();
      tables[Byte.toUnsignedInt(key[0])] = table;
    }
    table.add(write);
    return write;
  }

  private boolean hasKey(int write, byte[] key) {
    int at = keyAt(write);
    return Arrays.equals(
        arena.chunk(write).array(), at, at + field(write, KEY_BYTES), key, 0, key.length);
  }

  private byte[] key(int write) {
    return copy(write, keyAt(write), field(write, KEY_BYTES));
  }

  private @Nullable Supplier<byte[]> encoder(int write) {
    int size = field(write, VALUE_BYTES);
    return size <= FIRST_ENCODER ? encoders.get(FIRST_ENCODER - size) : null;
  }

  private byte @Nullable [] value(int write) {
    Supplier<byte[]> encoder = encoder(write);
    if (encoder != null) {
      return encoder.get();
    }
    int size = field(write, VALUE_BYTES);
    return size == DELETED ? null : copy(write, keyAt(write) + field(write, KEY_BYTES), size);
  }

  private byte[] copy(int write, int at, int bytes) {
    return Arrays.copyOfRange(arena.chunk(write).array(), at, at + bytes);
  }

  private int field(int write, int field) {
    return arena.chunk(write).getInt(Arena.offset(write) + field);
  }

  private static int keyAt(int write) {
    return Arena.offset(write) + HEADER_BYTES;
  }

  private static boolean isBelow(byte[] key, byte @Nullable [] limit) {
    return limit == null || Arrays.compareUnsigned(key, limit) < 0;
  }
}
