package custody.server.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import custody.api.Federation;
import custody.api.Shards;
import custody.api.Site;
import java.util.Collection;
import java.util.List;

/** Data of format 1 names no owner, so it is recognised by the root keys that it holds. */
public final class UnownedData {
  private UnownedData() {}

  /**
   * Whether the data is of this federation. The sink had no root key, and is known by the zones'.
   *
   * @param stored the sites that the rows know
   * @param firstEntries of the log, which found the site, if the rows do not have them yet
   */
  public static boolean belongsTo(
      String site, Federation federation, Collection<Site> stored, List<ByteString> firstEntries) {
    List<String> keys =
        federation.getZonesList().stream()
            .filter(zone -> Shards.isSink(site) || zone.getName().equals(site))
            .map(Site::getRootKey)
            .toList();
    return keys.isEmpty()
        || (stored.stream().allMatch(it -> it.getRootKey().isEmpty()) && firstEntries.isEmpty())
        || stored.stream().map(Site::getRootKey).anyMatch(keys::contains)
        || firstEntries.stream().anyMatch(entry -> keys.stream().anyMatch(key -> has(entry, key)));
  }

  private static boolean has(ByteString entry, String key) {
    return Bytes.indexOf(entry.toByteArray(), key.getBytes(UTF_8)) >= 0;
  }
}
