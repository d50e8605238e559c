package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.core.Key;
import custody.core.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Each job's row. One that awaits its next record lasts a fraction of a second, so it stays parsed,
 * and is stored only if a batch catches it. The others are cached as bytes.
 */
final class JobTable {
  private static final char TABLE = 'j';

  /** More than a drain has on its way, and few enough to write in one turn. */
  private static final int MAX_HELD_BACK = 32_768;

  private final Store store;
  private final RowCache cache;
  private final Map<String, SinkJob> heldBack = new HashMap<>();

  JobTable(Store store, long cacheBytes) {
    this.store = store;
    cache = new RowCache(cacheBytes);
    store.holdBack(() -> {
      heldBack.values().forEach(this::write);
      heldBack.clear();
    });
  }

  @Nullable SinkJob get(String id) {
    SinkJob job = heldBack.get(id);
    if (job != null) {
      return job;
    }
    ByteString key = Key.of(TABLE, id);
    job = cache.get(key, SinkJob.parser());
    if (job == null) {
      job = store.get(key, SinkJob.parser());
      if (job != null) {
        cache.put(key, job.toByteArray());
      }
    }
    return job;
  }

  void put(SinkJob job) {
    if (awaitsRecord(job) && heldBack.size() < MAX_HELD_BACK) {
      heldBack.put(job.getJob(), job);
    } else {
      heldBack.remove(job.getJob());
      write(job);
    }
  }

  List<SinkJob> after(String id, int limit) {
    store.writeHeldBack();
    var found = new ArrayList<SinkJob>();
    store.page(
        Key.of(TABLE), Key.of(TABLE, id), limit, SinkJob.parser(), (_, job) -> found.add(job));
    return found;
  }

  private static boolean awaitsRecord(SinkJob job) {
    RecordType type = job.getHead().getType();
    return !job.hasHead() || type == RecordType.SEAL || type == RecordType.ABORT;
  }

  private void write(SinkJob job) {
    ByteString key = Key.of(TABLE, job.getJob());
    byte[] row = job.toByteArray();
    store.put(key, row);
    cache.put(key, row);
  }
}
