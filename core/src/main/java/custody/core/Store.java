package custody.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import custody.api.Reply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sorted rows. Only applying an entry changes them. */
public interface Store {
  /** The table of {@link #putLarge}. It needs format 7. */
  char LARGE_VALUES = '~';

  /** A smaller value would share each of the disk's blocks with others. It is part of format 7. */
  int LEAST_LARGE_BYTES = 4 << 10;

  /** Decodes a row that this program encoded. The result shares no bytes with it. */
  static <V extends MessageLite> V parse(ByteString row, Parser<V> parser) {
    try {
      return parser.parseFrom(row);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a row is damaged, or was written as another type", e);
    }
  }

  <V extends MessageLite> @Nullable V get(ByteString key, Parser<V> parser);

  /**
   * Reads rows now, on any thread, so that applying an entry need not wait for the disk. Given a
   * key's place in the list, the result returns what {@link #get} would at that later time.
   */
  default <V extends MessageLite> IntFunction<@Nullable V> getAhead(
      List<ByteString> keys, Parser<V> parser) {
    return number -> get(keys.get(number), parser);
  }

  /**
   * The same for a leader's own work. The result runs an action between entries, in which {@link
   * #get} and {@link #getLarge} of these rows seldom wait for the disk.
   */
  default Consumer<Runnable> readAhead(List<ByteString> keys) {
    return Runnable::run;
  }

  void put(ByteString key, byte[] encoded);

  default void put(ByteString key, MessageLite value) {
    put(key, value.toByteArray());
  }

  /** Any thread may ask for the value, more than once, so what it is made from must not change. */
  default void putLater(ByteString key, Supplier<byte[]> encoder) {
    put(key, encoder.get());
  }

  /**
   * Puts a value that is never rewritten. If it is a state from a recent entry, and not a copy of
   * one, it is not even written: it stays where the log has it.
   */
  default void putLarge(ByteString key, ByteString value) {
    put(key, BytesValue.of(value));
  }

  default @Nullable ByteString getLarge(ByteString key) {
    BytesValue row = get(key, BytesValue.parser());
    return row == null ? null : row.getValue();
  }

  /** Any thread may ask for the value. If the row changes meanwhile, it may get the new one. */
  default Supplier<@Nullable ByteString> getLargeLater(ByteString key) {
    ByteString value = getLarge(key);
    return () -> value;
  }

  void delete(ByteString key);

  /**
   * Lets a table's rows be stored ahead of the others, so that a start may find them as a later
   * entry left them. That is safe if they are only added or lengthened. Say so before writing any.
   */
  default void onlyGrows(char table) {}

  /** Has the values that are deleted from this table leave every file within minutes. */
  default void purgeDeletedFrom(char table) {}

  /** The same, given that all deletions so far were below a key. The rest is not rewritten. */
  default void purgeDeletedFrom(char table, ByteString soFarBelow) {}

  /**
   * Lets the state machine keep changed rows in memory, so that a row which changes often is
   * written once. The writer puts them all. It is run between entries, before rows are stored, and
   * must lead to the same rows however often that is.
   */
  void holdBack(Runnable writer);

  /** Says that there is memory for this many bytes of rows that are yet to be stored. */
  default void allowUnwritten(int bytes) {}

  /** Runs those writers now, so that a scan sees their rows. */
  void writeHeldBack();

  /**
   * A view for another thread, with all that has been applied, and perhaps in time with more. Null
   * if that would keep this thread waiting. Only between entries.
   */
  @Nullable Shared share();

  /** Rows that any thread may read. */
  interface Shared {
    /** The rows stand still, between two entries, until the function returns. */
    Reply.Builder read(Function<Store, Reply.Builder> query);
  }

  /**
   * Like {@link #share}, for a backup. Reading the copy may take hours, and holds up nothing else.
   */
  @Nullable Copy copy();

  /** All the rows as one entry left them, but that a table which only grows may be ahead. */
  interface Copy {
    /** Visits them in order, on any thread. */
    void forEach(RowVisitor visitor) throws IOException;
  }

  /** Takes a row's bytes. */
  interface RowVisitor {
    void visit(ByteString key, ByteString value) throws IOException;
  }

  /** Visits the rows with the prefix, from a key on, until the visitor returns false. */
  <V extends MessageLite> void scan(
      ByteString prefix, ByteString from, Parser<V> parser, BiPredicate<ByteString, V> visitor);

  default <V extends MessageLite> void forEach(
      ByteString prefix, Parser<V> parser, BiConsumer<ByteString, V> visitor) {
    scan(
        prefix,
        prefix,
        parser,
        (key, row) -> {
          visitor.accept(key, row);
          return true;
        });
  }

  /** Visits at most {@code limit} rows after a key. Returns the last key if more follow. */
  default <V extends MessageLite> @Nullable ByteString page(
      ByteString prefix,
      ByteString after,
      int limit,
      Parser<V> parser,
      BiConsumer<ByteString, V> visitor) {
    var keys = new ArrayList<ByteString>();
    scan(
        prefix,
        after.startsWith(prefix) ? Key.successor(after) : prefix,
        parser,
        (key, row) -> {
          keys.add(key);
          if (keys.size() <= limit) {
            visitor.accept(key, row);
          }
          return keys.size() <= limit;
        });
    return keys.size() > limit ? keys.get(limit - 1) : null;
  }
}
