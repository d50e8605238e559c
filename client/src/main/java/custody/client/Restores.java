package custody.client;

import custody.api.ZoneInfo;
import java.time.Instant;

/** Z4: what a zone that was restored from a backup can no longer be trusted to remember. */
public final class Restores {
  private Restores() {}

  /** Whether the zone may lack something that it signed at that time or later. */
  public static boolean mayHaveForgotten(ZoneInfo zone, Instant since) {
    return !zone.getRestored().isEmpty()
        || (zone.hasRecovery()
            && !since.isAfter(Instant.ofEpochMilli(zone.getRecovery().getTimeMs())));
  }
}
