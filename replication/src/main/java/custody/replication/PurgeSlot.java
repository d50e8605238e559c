package custody.replication;

import custody.replication.proto.Member;
import java.time.Duration;
import java.util.List;

/**
 * A replica's own moment in each period of purging. A purge slows the disk, and a site whose
 * replicas purge together has no quick quorum. The slots follow the wall clock, so they stay apart
 * however the replicas were started. See journal/purge-slots.md.
 */
final class PurgeSlot {
  private static final long UNSEEN = Long.MIN_VALUE;

  private final int number;
  private final long periodMs;

  /** Keeps apart the sites that share a disk. */
  private final long siteOffsetMs;

  private long lastPeriod = UNSEEN;

  PurgeSlot(String site, int number, Duration period) {
    this.number = number;
    periodMs = period.toMillis();
    siteOffsetMs = Math.floorMod(site.hashCode(), periodMs);
  }

  /** Whether the slot has come since the last call. The voters' slots are evenly spaced. */
  boolean hasCome(long wallMs, List<Member> voters) {
    long before = voters.stream().filter(voter -> voter.getNumber() < number).count();
    long offsetMs = siteOffsetMs + periodMs * before / Math.max(1, voters.size());
    long period = Math.floorDiv(wallMs - offsetMs, periodMs);
    boolean hasCome = lastPeriod != UNSEEN && period != lastPeriod;
    lastPeriod = period;
    return hasCome;
  }
}
