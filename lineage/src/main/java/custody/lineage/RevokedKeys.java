package custody.lineage;

import custody.api.Site;
import java.util.List;

/**
 * Reads a zone's list of revoked keys. Earlier releases signed entries that had been copied badly,
 * and no entry can be taken back, so each revokes every key that it may mean.
 */
public final class RevokedKeys {
  private RevokedKeys() {}

  /** Whether the zone has revoked this key, which must be whole. */
  public static boolean include(Site zone, String key) {
    List<String> entries = zone.getRevokedKeysList().stream().map(String::strip).toList();
    // A part such as "z01/replica-1" would otherwise revoke that replica's later keys too.
    return entries.stream()
        .filter(entry -> mayMean(entry, key))
        .anyMatch(
            entry -> entries.stream().noneMatch(it -> !it.equals(entry) && it.contains(entry)));
  }

  /** Whether the entry is a part of this whole key, or has its id or its public key. */
  public static boolean mayMean(String entry, String key) {
    String[] parts = key.split("\\+", 3);
    return key.contains(entry.strip()) || entry.contains(parts[1]) || entry.contains(parts[2]);
  }
}
