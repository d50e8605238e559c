package custody.server.health;

import custody.api.LinkInfo;
import custody.api.ZoneInfo;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lays the alarms and disputes that a restore causes on the restored zone, and not on its peers.
 */
final class RestoredZones {
  private final List<ZoneInfo> zones;

  /** The zones that say so themselves. */
  private final Set<String> restored;

  RestoredZones(List<SiteReport> sites) {
    zones = sites.stream().map(SiteReport::zone).filter(Objects::nonNull).toList();
    restored =
        zones.stream()
            .filter(zone -> !zone.getRestored().isEmpty())
            .map(zone -> zone.getSite().getName())
            .collect(Collectors.toSet());
  }

  ZoneInfo withoutTheirFaults(ZoneInfo zone) {
    long theirs = restored.stream().mapToLong(peer -> countDisputes(zone, peer)).sum();
    return zone.toBuilder()
        .setDisputed(zone.getDisputed() - theirs)
        .clearAlarms()
        .addAllAlarms(
            zone.getAlarmsList().stream().filter(it -> !restored.contains(it.getZone())).toList())
        .build();
  }

  /** In the other zones. */
  long countDisputesCausedBy(String name) {
    return zones.stream().mapToLong(zone -> countDisputes(zone, name)).sum();
  }

  private static long countDisputes(ZoneInfo zone, String causedBy) {
    return zone.getLinksList().stream()
        .filter(link -> link.getZone().equals(causedBy))
        .mapToLong(LinkInfo::getDisputed)
        .sum();
  }
}
