package custody.core.sink;

import custody.api.Certificate;
import custody.core.Checkpoints;
import custody.core.Key;
import custody.core.Store;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Each zone's largest checkpoint, by which a zone finds out that it was restored (Z2). */
final class ZoneCheckpoints {
  private static final char TABLE = 'C';

  private final Map<String, Certificate> largest = new HashMap<>();

  /** Nearly every advance brings a larger one, so rows are written once for each batch. */
  private final Set<String> changed = new HashSet<>();

  ZoneCheckpoints(Store store) {
    store.forEach(Key.of(TABLE), Certificate.parser(), (_, row) -> largest.put(row.getZone(), row));
    store.holdBack(() -> {
      changed.forEach(zone -> store.put(Key.of(TABLE, zone), of(zone)));
      changed.clear();
    });
  }

  /** Empty if the shard has none. */
  Certificate of(String zone) {
    return largest.getOrDefault(zone, Certificate.getDefaultInstance());
  }

  /** The caller has checked its signatures. */
  void keep(Certificate checkpoint) {
    if (Checkpoints.isLarger(checkpoint, of(checkpoint.getZone()))) {
      largest.put(checkpoint.getZone(), checkpoint);
      changed.add(checkpoint.getZone());
    }
  }
}
