package custody.api;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Puts into words what a shard's write-off waits for. */
public final class WriteOffWaits {
  private WriteOffWaits() {}

  /** It follows the shard's name. Call it only if the write-off waits for some zone. */
  public static String describe(LostZone lost) {
    var waits = new ArrayList<String>();
    List<String> behind =
        lost.getWaitingForList().stream().filter(zone -> !lost.containsSaving(zone)).toList();
    if (!behind.isEmpty()) {
      waits.add(
          "waits for the records of %s. Bring each back, or write it off too"
              .formatted(String.join(", ", behind)));
    }
    new TreeMap<>(lost.getSavingMap())
        .forEach((zone, why) -> waits.add("waits for %s to save jobs: %s".formatted(zone, why)));
    return String.join(". It also ", waits);
  }
}
