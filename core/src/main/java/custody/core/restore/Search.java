package custody.core.restore;

import custody.core.Feature;
import custody.core.peers.Neighbours;
import custody.core.rows.JobRow.Standing;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a {@link RepairRound} compares the zone's jobs with one shard, and which jobs.
 *
 * <p>A recovery begins with a full round, and then follows the jobs that were unsettled. Other
 * zones may still be bringing the sink records that this zone has forgotten. So the recovery ends
 * with a second full round, once they have all been heard and nothing has changed for a while.
 *
 * <p>At all times, rounds look again at lost jobs, and at disputes that a recovered zone caused.
 */
final class Search {
  private static final int QUIET_MS = 5000;
  private static final int LEAST_PAUSE_MS = 250;
  private static final int LONGEST_PAUSE_IN_RECOVERY_MS = 2000;
  private static final int LONGEST_PAUSE_MS = 16_000;

  private final AtShard shard;
  private final ZoneState zone;
  private final Neighbours neighbours;
  private @Nullable RepairRound round;
  private Findings last = new Findings();
  private long lastRoundMs = Long.MIN_VALUE;
  private int pauseMs;
  private long quietSinceMs;
  private boolean hasCaughtUp;
  private boolean isLastFullRound;
  private boolean hasFoundAll;

  Search(AtShard shard, Neighbours neighbours) {
    this.shard = shard;
    this.zone = shard.term().state();
    this.neighbours = neighbours;
    this.quietSinceMs = shard.term().nowMs();
  }

  void restart() {
    round = null;
    shard.missing().forget();
    last = new Findings();
    hasCaughtUp = false;
    pauseMs = 0;
    onChange();
  }

  /** Whether the zone has no head left that the shard has gone past, and so can fork nothing. */
  boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  boolean isFinished() {
    return hasFoundAll && last.unsettled.isEmpty();
  }

  /** The sites that it is waiting for. */
  Stream<String> awaited() {
    boolean isRoundStuck = round != null && round.findings.awaitedZones.contains(shard.site());
    return shard.link().isReachable() && isShardReady() && !isRoundStuck
        ? Stream.concat(silentZones(), last.awaitedZones.stream())
        : Stream.of(shard.site());
  }

  /** A zone that joined after the backup was made is not heard until it is announced again. */
  private Stream<String> silentZones() {
    return Stream.concat(
        zone.otherZones().stream()
            .filter(peer -> !zone.trust().isWrittenOff(peer) && neighbours.get(peer).isSilent()),
        shard.link().zonesUnknownHere());
  }

  private boolean isRecovering() {
    return zone.restoration().recovery().getSearching();
  }

  /**
   * Until the shard has retired the old keys, the zone's true disks could still add to the heads
   * that a round reads. Until it believes in the recovery, the peers' copies cannot.
   */
  private boolean isShardReady() {
    return shard.link().adoptedRoster() >= zone.restoration().recovery().getRosterVersion()
        && (shard.link().believesRecovery() || !isRecovering());
  }

  void tick() {
    if (isRecovering() && (!isShardReady() || silentZones().findAny().isPresent())) {
      onChange();
    }
    if (!shard.link().isReachable() || !shard.link().hasCompared() || !isShardReady()) {
      return;
    }
    if (round == null && hasWork() && isDue()) {
      round = nextRound();
    }
    if (round != null && round.tick()) {
      onOver(round);
      round = null;
    }
  }

  private boolean isDue() {
    int waitMs = isAnyZoneRecovering() ? Math.min(pauseMs, LONGEST_PAUSE_IN_RECOVERY_MS) : pauseMs;
    return shard.term().nowMs() >= lastRoundMs + waitMs;
  }

  private boolean isAnyZoneRecovering() {
    return isRecovering()
        || zone.otherZones().stream()
            .anyMatch(it -> zone.peers().get(it).getAdvert().getRecovering());
  }

  private boolean hasWork() {
    return isRecovering()
        || zone.jobs().countLost() > 0
        || (zone.jobs().countDisputed() > 0
            && zone.format().has(Feature.ZONE_RECOVERY)
            && zone.trust().sites().stream().anyMatch(site -> isRecovered(site.getName())));
  }

  private RepairRound nextRound() {
    isLastFullRound =
        isRecovering()
            && hasCaughtUp
            && !hasFoundAll
            && shard.term().nowMs() - quietSinceMs >= QUIET_MS;
    return isLastFullRound || (isRecovering() && !hasCaughtUp)
        ? RepairRound.full(shard)
        : RepairRound.of(shard, isRecovering() ? last.unsettled : Set.of(), needingRepair());
  }

  /**
   * A dispute can name the wrong zone, or be beyond the sink to judge. So during a recovery, every
   * job that the sink has not confirmed is looked at.
   */
  private Predicate<ZoneJob> needingRepair() {
    boolean settlesAll = isAnyZoneRecovering();
    return job ->
        job.standing() == Standing.LOST
            || (settlesAll && job.awaitsSink())
            || (job.standing() == Standing.DISPUTED && (settlesAll || isRecovered(job.forkedBy())));
  }

  private boolean isRecovered(String name) {
    return name.equals(zone.name())
        ? zone.restoration().recovery().getRosterVersion() != 0
        : zone.peers().isRecovered(name);
  }

  private void onOver(RepairRound over) {
    last = over.findings;
    hasCaughtUp |= over.isFull() && !last.hasStaleJob;
    hasFoundAll |= isLastFullRound;
    if (last.hasRepaired) {
      onChange();
    }
    pauseMs = last.hasRepaired ? 0 : Math.clamp(2L * pauseMs, LEAST_PAUSE_MS, LONGEST_PAUSE_MS);
    lastRoundMs = shard.term().nowMs();
  }

  private void onChange() {
    quietSinceMs = shard.term().nowMs();
    isLastFullRound = false;
    hasFoundAll = false;
  }
}
