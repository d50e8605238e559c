package custody.replication.raft;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.toCollection;

import custody.replication.proto.Condition;
import custody.replication.proto.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides, for one leader, whether a follower would lead better. An idle follower always looks
 * well, so it is judged by how it would fare in the leader's place: where it takes n seconds to get
 * one of CPU, the leader may wait n times as long for a core, and take n times as long to hear a
 * site. So a fault that all replicas share moves nothing.
 */
final class LeaderTransferPolicy {
  /** An older report says nothing of the follower now. */
  private static final int FRESH_TICKS = 10;

  /** A site that is heard at all is heard once a second. */
  private static final int GAP_TICKS = 30;

  /** A worker may try the replicas in turn, and wait seconds for the leader between any two. */
  private static final int WORKERS_GAP_TICKS = 400;

  /** What a follower hears sooner than this into a leader's silence may have crossed it. */
  private static final int QUIET_TICKS = 10;

  private static final int LEAST_WAIT_TICKS = 5;
  private static final int MOST_WAIT_TICKS = 80;

  /** A new leader that some sites have found gives the rest this long. */
  private static final int SETTLING_TICKS = 200;

  /** Nothing is paid while workers are unheard, so no shortage of CPU earns a leader longer. */
  private static final int MOST_WORKERS_TICKS = 400;

  /**
   * From this slowdown on, any replica stalls for seconds behind threads of its own that have lost
   * their cores, and a new leader's cold code would add to the shortage. So a stall must last.
   */
  private static final double STARVED_SLOWDOWN = 8;

  private static final int STARVED_STALL_TICKS = 200;

  /**
   * @param unheard the sites that the heir hears and the leader does not
   */
  record Choice(Member heir, double slowdown, Set<String> unheard, String reason) {}

  /** A spell in which a follower has kept hearing a site, and the leader has not. */
  private record Spell(long first, long last, long waitTicks) {
    boolean isProof(String party, double slowdown) {
      return QUIET_TICKS + last - first >= allowance(party, slowdown * (QUIET_TICKS + waitTicks));
    }
  }

  private static final class Follower {
    final Map<String, Spell> spells = new HashMap<>();
    Condition condition = Condition.getDefaultInstance();
    long reportedAt;

    /** The share of its time that the leader was losing when that report came. */
    double leaderLost;

    /** For how long the leader has been slow, by this follower's standard. */
    long leaderSlowTicks;

    double stalled() {
      return condition.getStalledPercent() / 100.0;
    }

    /** It compares figures of one moment, or a stall that all share could seem the leader's own. */
    boolean wasSpared() {
      return leaderLost >= ReplicaHealth.SLOW / 2 && ReplicaHealth.MARGIN * stalled() <= leaderLost;
    }

    /** The kernel favours a thread with little work, so an idle follower understates a shortage. */
    boolean hasWaitedOutStall(double leadersSlowdown) {
      double shared = Math.sqrt(slowdown() * Math.max(slowdown(), leadersSlowdown));
      return shared < STARVED_SLOWDOWN || leaderSlowTicks >= STARVED_STALL_TICKS;
    }

    double slowdown() {
      return 1 + condition.getWaitPercent() / 100.0;
    }

    Set<String> provenSites(double slowdown) {
      return spells.entrySet().stream()
          .filter(it -> it.getValue().isProof(it.getKey(), slowdown))
          .map(Map.Entry::getKey)
          .collect(toCollection(TreeSet::new));
    }
  }

  private final ReplicaHealth own;
  private final Map<Member, Follower> followers = new HashMap<>();
  private long now;

  LeaderTransferPolicy(ReplicaHealth own) {
    this.own = own;
  }

  void onReport(Member member, Condition condition) {
    Follower follower = followers.computeIfAbsent(member, _ -> new Follower());
    follower.condition = condition;
    follower.reportedAt = now;
    follower.leaderLost = own.lost(follower.slowdown());
    for (String site : condition.getHeardList()) {
      long silence = Math.min(now, own.silentTicks(site));
      if (silence >= QUIET_TICKS) {
        // After a long cut a follower may well be found first, and the leader needs time to redial.
        long wait =
            Math.clamp(own.silentTicks(site) - GAP_TICKS, LEAST_WAIT_TICKS, MOST_WAIT_TICKS);
        follower.spells.merge(
            site,
            new Spell(now, now, wait),
            (begun, _) -> new Spell(begun.first, now, begun.waitTicks));
      }
    }
  }

  void tick() {
    now++;
    for (Follower follower : followers.values()) {
      follower.spells.entrySet().removeIf(it -> hasEnded(it.getKey(), it.getValue()));
      boolean isSlow = own.lost(follower.slowdown()) >= ReplicaHealth.SLOW;
      follower.leaderSlowTicks = isSlow ? follower.leaderSlowTicks + 1 : 0;
    }
  }

  /** Whether some follower is hearing a site that the leader is not. */
  boolean anyHearsMore() {
    for (Follower follower : followers.values()) {
      if (!follower.spells.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** The one of these followers that should lead instead, if any should. */
  Optional<Choice> choose(List<Member> able) {
    return able.stream()
        .filter(it -> followers.containsKey(it) && now - follower(it).reportedAt < FRESH_TICKS)
        .sorted(
            comparingInt((Member it) -> follower(it).condition.getMissed())
                .thenComparingDouble(it -> -speed(it)))
        .flatMap(member -> judge(member).stream())
        .findFirst();
  }

  /** The share of a core that it gets when it asks, as last reported. */
  double speed(Member member) {
    return (1 - follower(member).stalled()) / follower(member).slowdown();
  }

  private Optional<Choice> judge(Member member) {
    Follower heir = follower(member);
    double shared = Math.min(own.slowdown(), heir.slowdown());
    double lost = own.lost(heir.slowdown());
    boolean isSettled = now >= shared * SETTLING_TICKS;
    Set<String> unheard = heir.provenSites(shared);
    int gain = unheard.size() - heir.condition.getMissed();
    int advantage = own.advantageOf(heir.condition);
    boolean isWell = gain >= 0 && ReplicaHealth.MARGIN * heir.stalled() < ReplicaHealth.SLOW;
    boolean hearsMore = gain > 0 && (isSettled || !own.hearsAnySiteWithin(QUIET_TICKS));
    // Only leading shows whether the workers that an heir once missed now reach it. So replicas
    // that each miss some take turns, in which every zone pays.
    boolean isWorkersTurn =
        unheard.stream()
            .anyMatch(
                it -> !ReplicaHealth.isSite(it) && now >= allowance(it, shared * SETTLING_TICKS));
    String reason;
    if (own.isOutOfDisk() && Capacities.hasDiskToSpare(heir.condition.getCapacity())) {
      reason = "this replica is out of disk";
    } else if ((hearsMore || isWorkersTurn) && heir.stalled() < ReplicaHealth.SLOW) {
      reason = "it hears " + String.join(", ", unheard) + ", and this replica does not";
    } else if (gain >= 0
        && lost >= ReplicaHealth.SLOW
        && heir.wasSpared()
        && heir.hasWaitedOutStall(own.slowdown())) {
      reason = "this replica is stalled %.0f%% of the time".formatted(100 * Math.min(1, lost));
    } else if (isWell && advantage > 0 && heir.condition.getUntried() && isSettled) {
      reason = "it has a setting that this replica lacks, or cannot use";
    } else if (isWell && advantage == 0 && heir.condition.getWantsTurn() && isSettled) {
      reason = "that spreads the leaders over the machines";
    } else {
      return Optional.empty();
    }
    return Optional.of(new Choice(member, heir.slowdown(), unheard, reason));
  }

  private static double allowance(String party, double ticks) {
    return ReplicaHealth.isSite(party) ? ticks : Math.min(ticks, MOST_WORKERS_TICKS);
  }

  private boolean hasEnded(String site, Spell spell) {
    int gapTicks = ReplicaHealth.isSite(site) ? GAP_TICKS : WORKERS_GAP_TICKS;
    return now - spell.last > gapTicks || own.silentTicks(site) <= now - spell.first;
  }

  private Follower follower(Member member) {
    return followers.getOrDefault(member, new Follower());
  }
}
