package custody.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import org.jspecify.annotations.Nullable;

/** Rows of a store that are read often, and so are also kept in memory. All writes come here. */
public final class CachedRows {
  /** So small that any test makes it forget. */
  public static final long TINY_BYTES = 1 << 10;

  private final Store store;
  private final RowCache cache;

  public CachedRows(Store store, long cacheBytes) {
    this.store = store;
    this.cache = new RowCache(cacheBytes);
  }

  public <V extends MessageLite> @Nullable V get(ByteString key, Parser<V> parser) {
    V row = cache.get(key, parser);
    if (row == null) {
      row = store.get(key, parser);
      if (row != null) {
        cache.put(key, row.toByteArray());
      }
    }
    return row;
  }

  public void put(ByteString key, MessageLite row) {
    byte[] encoded = row.toByteArray();
    store.put(key, encoded);
    cache.put(key, encoded);
  }
}
