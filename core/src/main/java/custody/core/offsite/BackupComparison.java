package custody.core.offsite;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import custody.core.Store;
import custody.core.log.BackupPart;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares rebuilt rows, byte for byte, with a backup of the live rows at the same entry. */
public final class BackupComparison {
  private final InOrder<BackupPart> parts;
  private final Predicate<ByteString> mayBeAhead;
  private final Queue<BackupPart.Row> unread = new ArrayDeque<>();
  private long compared;

  /**
   * @param mayBeAhead whether a key is of a table that {@linkplain Store#onlyGrows only grows}. The
   *     backup may have more of such a table.
   */
  public BackupComparison(InOrder<BackupPart> parts, Predicate<ByteString> mayBeAhead) {
    this.parts = parts;
    this.mayBeAhead = mayBeAhead;
  }

  /** Returns how many rows there are, or fails at the first that differs. */
  public long requireSame(Store.Copy rebuilt) throws IOException {
    rebuilt.forEach((key, value) -> {
      ByteString live = skipTo(key);
      if (live == null || !(mayBeAhead.test(key) ? live.startsWith(value) : live.equals(value))) {
        throw differs(key);
      }
      compared++;
    });
    var _ = skipTo(ByteString.EMPTY);
    return compared;
  }

  /** The backup's value at this key, or null if it has none. */
  private @Nullable ByteString skipTo(ByteString key) throws IOException {
    for (BackupPart.Row row = next(); row != null; row = next()) {
      if (row.getKey().equals(key)) {
        return row.getValue();
      } else if (!mayBeAhead.test(row.getKey())) {
        throw differs(row.getKey());
      }
    }
    return null;
  }

  private BackupPart.@Nullable Row next() throws IOException {
    BackupPart part = unread.isEmpty() ? parts.next() : null;
    if (part != null) {
      unread.addAll(part.getRowsList());
    }
    return unread.poll();
  }

  private static IOException differs(ByteString key) {
    return new IOException(
        "the rebuilt rows differ from the live ones near the key " + TextFormat.escapeBytes(key));
  }
}
