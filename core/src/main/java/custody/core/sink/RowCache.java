package custody.core.sink;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import custody.core.Store;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Holds millions of rows, encoded, in a few large arrays that cost the collector nothing. A row is
 * rewritten in place if it still fits, and otherwise appended to a ring of pages. It may forget any
 * row, but never gives an old value.
 */
final class RowCache {
  private static final int MAX_PAGE_BYTES = 1 << 18;
  private static final int WAYS = 8;
  private static final int BYTES_PER_SLOT = 96;

  /** Room for a row's counters to grow. */
  private static final int SLACK_BYTES = 12;

  // A row is three unsigned shorts, then its key, then the room for its value.
  private static final int KEY_BYTES = 0;
  private static final int ROOM_BYTES = 2;
  private static final int VALUE_BYTES = 4;
  private static final int HEADER_BYTES = 6;

  private final int pageBytes;
  private final @Nullable ByteBuffer[] pages;

  /** Each is a row's offset in all that was ever appended, above eight bits of its key's hash. */
  private final long[] slots;

  /** Offsets start past a whole ring, so that an empty slot looks like a forgotten row. */
  private long end;

  RowCache(long capacityBytes) {
    pageBytes = (int) Math.min(MAX_PAGE_BYTES, capacityBytes / 4);
    slots = new long[Math.toIntExact(Math.ceilDiv(capacityBytes, BYTES_PER_SLOT * WAYS) * WAYS)];
    pages = new ByteBuffer[(int) ((capacityBytes - 8L * slots.length) / pageBytes)];
    end = (long) pages.length * pageBytes;
  }

  <V extends MessageLite> @Nullable V get(ByteString key, Parser<V> parser) {
    int slot = find(key);
    if (slot < 0) {
      return null;
    }
    ByteBuffer page = page(offset(slot));
    int row = within(offset(slot));
    ByteBuffer value = page.slice(row + HEADER_BYTES + key.size(), page.getChar(row + VALUE_BYTES));
    return Store.parse(UnsafeByteOperations.unsafeWrap(value), parser);
  }

  void put(ByteString key, byte[] bytes) {
    int slot = find(key);
    if (slot < 0 || page(offset(slot)).getChar(within(offset(slot)) + ROOM_BYTES) < bytes.length) {
      slot = slot < 0 ? oldestSlot(key) : slot;
      int room = bytes.length + SLACK_BYTES;
      if (HEADER_BYTES + key.size() + room > Math.min(pageBytes, Character.MAX_VALUE)) {
        slots[slot] = 0;
        return;
      }
      slots[slot] = (append(key, room) << 8) | tag(key);
    }
    int row = within(offset(slot));
    page(offset(slot))
        .putChar(row + VALUE_BYTES, (char) bytes.length)
        .put(row + HEADER_BYTES + key.size(), bytes);
  }

  private long append(ByteString key, int room) {
    int size = HEADER_BYTES + key.size() + room;
    if (within(end) + size > pageBytes) {
      end += pageBytes - within(end);
    }
    long offset = end;
    end += size;
    int row = within(offset);
    page(offset)
        .putChar(row + KEY_BYTES, (char) key.size())
        .putChar(row + ROOM_BYTES, (char) room)
        .put(row + HEADER_BYTES, key.toByteArray());
    return offset;
  }

  private int find(ByteString key) {
    long oldestKept = end - within(end) - (pages.length - 1L) * pageBytes;
    int first = firstSlot(key);
    for (int slot = first; slot < first + WAYS; slot++) {
      if ((slots[slot] & 0xff) == tag(key)
          && offset(slot) >= oldestKept
          && key.equals(keyAt(offset(slot)))) {
        return slot;
      }
    }
    return -1;
  }

  private int oldestSlot(ByteString key) {
    int first = firstSlot(key);
    int oldest = first;
    for (int slot = first; slot < first + WAYS; slot++) {
      oldest = slots[slot] < slots[oldest] ? slot : oldest;
    }
    return oldest;
  }

  private ByteString keyAt(long offset) {
    ByteBuffer page = page(offset);
    int row = within(offset);
    return UnsafeByteOperations.unsafeWrap(
        page.slice(row + HEADER_BYTES, page.getChar(row + KEY_BYTES)));
  }

  private ByteBuffer page(long offset) {
    int number = (int) (offset / pageBytes % pages.length);
    ByteBuffer page = pages[number];
    if (page == null) {
      page = ByteBuffer.allocate(pageBytes);
      pages[number] = page;
    }
    return page;
  }

  private int within(long offset) {
    return (int) (offset % pageBytes);
  }

  private long offset(int slot) {
    return slots[slot] >>> 8;
  }

  private int firstSlot(ByteString key) {
    return (int) ((hash(key) >>> 32) % (slots.length / WAYS)) * WAYS;
  }

  private static long tag(ByteString key) {
    return (hash(key) >>> 24) & 0xff;
  }

  private static long hash(ByteString key) {
    return key.hashCode() * 0x9e3779b97f4a7c15L;
  }
}
