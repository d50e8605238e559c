package custody.core.zone;

import custody.core.Feature;
import custody.core.Format;
import custody.core.Key;
import custody.core.Store;
import custody.core.rows.AdvertStep;
import custody.core.rows.ZoneRow;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Z2: the versions that the zone's advert has had. A restored zone that makes a new one steps over
 * those that it has lost, so a higher version does not show that it has a lower one.
 */
final class AdvertVersions {
  /** A restored zone would have to make more changes than this before it heard from a peer. */
  private static final int STEPS_KEPT = 1024;

  private static final int LONGEST_STEP = 100_000;

  private final Store store;
  private final ZoneRow.Builder row;

  /** Below format 6 it has only the steps that this process has applied. */
  private final NavigableMap<Long, Long> previousByVersion = new TreeMap<>();

  AdvertVersions(Store store, ZoneRow.Builder row) {
    this.store = store;
    this.row = row;
    store.forEach(
        Key.of(Keys.ADVERT_STEPS),
        AdvertStep.parser(),
        (_, step) -> previousByVersion.put(step.getVersion(), step.getPrevious()));
  }

  void raise(long timeMs, Format format) {
    long previous = row.getAdvertVersion();
    long version = after(previous, timeMs, format);
    row.setAdvertVersion(version);
    previousByVersion.put(version, previous);
    if (format.has(Feature.ORIGINAL_DISKS)) {
      store.put(
          Key.of(Keys.ADVERT_STEPS, version),
          AdvertStep.newBuilder().setVersion(version).setPrevious(previous).build());
    }
    if (previousByVersion.size() > STEPS_KEPT) {
      store.delete(Key.of(Keys.ADVERT_STEPS, previousByVersion.pollFirstEntry().getKey()));
    }
  }

  /**
   * A restored zone must not count through versions that it has used. So a version is the time or,
   * if the clock is behind, is reached by a step whose length depends on the time.
   */
  private static long after(long previous, long timeMs, Format format) {
    if (format.has(Feature.RESTORE_CHECK) && timeMs > previous) {
      return timeMs;
    }
    return previous
        + 1
        + (format.has(Feature.ORIGINAL_DISKS) ? Math.floorMod(timeMs, LONGEST_STEP) : 0);
  }

  boolean lack(long version) {
    Map.Entry<Long, Long> next = previousByVersion.higherEntry(version);
    return version > (next == null ? row.getAdvertVersion() : next.getValue());
  }
}
