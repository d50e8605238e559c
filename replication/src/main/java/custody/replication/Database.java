package custody.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state machine's sorted rows, for use on the loop. Writes are stored behind it; the log makes
 * them durable. Keys that begin with a zero byte are reserved.
 */
public interface Database extends RowReader {
  /**
   * The table whose values are kept outside RocksDB, and are never rewritten. It needs format 5.
   */
  char LARGE_VALUES = '~';

  /**
   * Reads rows now, on any thread. The result is for the loop. Given a key's place in the list, it
   * returns what {@link #get} then would, and seldom reads the disk.
   */
  <V extends MessageLite> IntFunction<@Nullable V> getAhead(
      List<ByteString> keys, Parser<V> parser);

  /**
   * As {@link #getLarge}, but the disk is read by whichever thread asks for the value. If the row
   * changes meanwhile, that may get the new one.
   */
  Supplier<@Nullable ByteString> getLargeLater(ByteString key);

  /**
   * Reads rows now, on any thread. The result runs an action on the loop, between entries. What
   * that gets of these rows is current, and seldom needs the disk.
   */
  Executor readAhead(List<ByteString> keys);

  /** Only while applying an entry. */
  void put(ByteString key, byte[] encoded);

  /** The same, and spares a copy. */
  void put(ByteString key, MessageLite value);

  /** The same for a small row, which is encoded by whichever threads come to need it. */
  void putLater(ByteString key, Supplier<byte[]> encoder);

  /**
   * The same for {@link #LARGE_VALUES}. What is a slice of a recent entry, and not a copy of one,
   * stays where the log has written it.
   */
  void putLarge(ByteString key, ByteString value);

  /** Only while applying an entry. */
  void delete(ByteString key);

  /** Lets a table's rows be stored ahead of their entries. Call it before writing any. */
  void onlyGrows(char table);

  /** Has the values deleted from a table, which is a key's first byte, leave the disk promptly. */
  default void purgeDeletedFrom(char table) {
    purgeDeletedFrom(table, ByteString.copyFrom(new byte[] {(byte) (table + 1)}));
  }

  /** The same, given that all deletions so far were below a key. The rest is not rewritten. */
  void purgeDeletedFrom(char table, ByteString soFarBelow);

  /**
   * Adds a writer of rows that the machine keeps in memory. It runs before each batch is stored.
   */
  void holdBack(Runnable writer);

  /** Lets this much gather before it is stored, if that is more than the usual. */
  void allowUnwritten(int bytes);

  /** Runs those writers now. */
  void writeHeldBack();

  /**
   * Starts to store all that has been applied, and returns the stored rows, for other threads. They
   * may come to show later entries too. Null while an earlier batch is being stored.
   */
  RowReader.@Nullable Shared share();
}
