package custody.core.sink.reads;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import custody.api.Limits;
import custody.core.Key;
import custody.core.Store;
import java.util.ArrayList;
import java.util.List;

/**
 * As many rows of a table as fit in one reply.
 *
 * @param next where the next page begins, or empty if there is none
 */
public record TablePage<V>(List<V> rows, ByteString next) {
  private static final int BYTES = 1 << 20;

  public static <V extends MessageLite> TablePage<V> of(
      Store store, char table, ByteString from, Parser<V> parser) {
    var rows = new ArrayList<V>();
    var bytes = new int[1];
    var next = new ByteString[] {ByteString.EMPTY};
    store.scan(
        Key.of(table),
        Key.of(table).concat(from),
        parser,
        (key, row) -> {
          if (rows.size() == Limits.PAGE_ITEMS || bytes[0] > BYTES) {
            next[0] = key.substring(1);
            return false;
          }
          bytes[0] += row.getSerializedSize();
          return rows.add(row);
        });
    return new TablePage<>(rows, next[0]);
  }
}
