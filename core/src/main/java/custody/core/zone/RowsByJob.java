package custody.core.zone;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import custody.core.Key;
import custody.core.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads a table that has a row for each of some jobs. Another thread may read rows in advance. */
final class RowsByJob<V extends MessageLite> {
  private final Store store;
  private final char table;
  private final Parser<V> parser;
  private Map<String, Integer> placesAhead = Map.of();
  private IntFunction<@Nullable V> rowsAhead = _ -> null;

  RowsByJob(Store store, char table, Parser<V> parser) {
    this.store = store;
    this.table = table;
    this.parser = parser;
  }

  /** The row as it is now, even if it has changed since it was read ahead. */
  @Nullable V get(String job) {
    Integer place = placesAhead.get(job);
    return place == null ? store.get(key(job), parser) : rowsAhead.apply(place);
  }

  /**
   * Reads these jobs' rows, on any thread. Once the state's own thread has run the result, {@link
   * #get} seldom reads the disk for them.
   */
  Runnable readAhead(List<String> jobs) {
    if (jobs.isEmpty()) {
      return () -> {};
    }
    Map<String, Integer> places = HashMap.newHashMap(jobs.size());
    for (int place = 0; place < jobs.size(); place++) {
      places.put(jobs.get(place), place);
    }
    IntFunction<@Nullable V> rows = store.getAhead(jobs.stream().map(this::key).toList(), parser);
    return () -> {
      placesAhead = places;
      rowsAhead = rows;
    };
  }

  private ByteString key(String job) {
    return Key.of(table, job);
  }
}
