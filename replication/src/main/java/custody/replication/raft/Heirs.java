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
 * Decides, for one leader, whether a follower would lead better. It only ever compares, so a fault
 * that all replicas share moves nothing.
 */
final class Heirs {
  /** An heir to a slow leader loses this many times less of its time. */
  private static final int MARGIN = 4;

  /** An older report says nothing of the follower now. */
  private static final int FRESH_TICKS = 10;

  /** A site that is heard at all is heard once a second. */
  private static final int GAP_TICKS = 30;

  /** What a follower hears sooner than this into a leader's silence may have crossed it. */
  private static final int QUIET_TICKS = 10;

  private static final int LEAST_WAIT_TICKS = 5;
  private static final int MOST_WAIT_TICKS = 80;

  /** A new leader that some sites have found gives the rest this long. */
  private static final int SETTLING_TICKS = 200;

  /** A leader that waits this much may miss sites by being late, so it gets longer to hear them. */
  private static final double OVERLOADED = 0.03;

  private static final int OVERLOADED_TICKS = 400;

  /**
   * @param unheard the sites that the heir hears and the leader does not
   */
  record Choice(Member heir, Set<String> unheard, String reason) {}

  /** A spell in which a follower has kept hearing a site, and the leader has not. */
  private record Spell(long first, long last, long provenAt) {}

  private static final class Follower {
    final Map<String, Spell> spells = new HashMap<>();
    Condition condition = Condition.getDefaultInstance();
    long reportedAt;

    Set<String> provenSites(int extraTicks) {
      return spells.entrySet().stream()
          .filter(it -> it.getValue().last >= it.getValue().provenAt + extraTicks)
          .map(Map.Entry::getKey)
          .collect(toCollection(TreeSet::new));
    }
  }

  private final Health own;
  private final Map<Member, Follower> followers = new HashMap<>();
  private long now;

  Heirs(Health own) {
    this.own = own;
  }

  void onReport(Member member, Condition condition) {
    Follower follower = followers.computeIfAbsent(member, _ -> new Follower());
    follower.condition = condition;
    follower.reportedAt = now;
    for (String site : condition.getHeardList()) {
      long silence = Math.min(now, own.silentTicks(site));
      if (silence >= QUIET_TICKS) {
        // After a long cut a follower may well be found first, and the leader needs time to redial.
        long wait =
            Math.clamp(own.silentTicks(site) - GAP_TICKS, LEAST_WAIT_TICKS, MOST_WAIT_TICKS);
        follower.spells.merge(
            site,
            new Spell(now, now, now + wait),
            (begun, _) -> new Spell(begun.first, now, begun.provenAt));
      }
    }
  }

  void tick() {
    now++;
    for (Follower follower : followers.values()) {
      follower.spells.entrySet().removeIf(it -> hasEnded(it.getKey(), it.getValue()));
    }
  }

  /** The one of these followers that should lead instead, if any should. */
  Optional<Choice> choose(List<Member> able) {
    return able.stream()
        .filter(it -> followers.containsKey(it) && now - follower(it).reportedAt < FRESH_TICKS)
        .sorted(
            comparingInt((Member it) -> follower(it).condition.getMissed())
                .thenComparingInt(this::stalledPercent))
        .flatMap(member -> judge(member).stream())
        .findFirst();
  }

  /** As last reported. */
  int stalledPercent(Member member) {
    return follower(member).condition.getStalledPercent();
  }

  private Optional<Choice> judge(Member member) {
    Condition condition = follower(member).condition;
    double stalled = condition.getStalledPercent() / 100.0;
    boolean isDeaf = !own.hearsAnySiteWithin(QUIET_TICKS);
    boolean mayBeLate = !isDeaf && own.delayed() >= OVERLOADED;
    Set<String> unheard = follower(member).provenSites(mayBeLate ? OVERLOADED_TICKS : 0);
    if (own.isConnecting()) {
      // Its heir would have to connect too, and so would every peer, which makes them seem ill.
      return Optional.empty();
    }
    if (unheard.size() > condition.getMissed()
        && stalled < Health.SLOW
        && (isDeaf || now >= SETTLING_TICKS)) {
      String reason = "it hears " + String.join(", ", unheard) + ", and this replica does not";
      return Optional.of(new Choice(member, unheard, reason));
    }
    if (condition.getMissed() > unheard.size()) {
      return Optional.empty();
    }
    if (own.isSlow() && MARGIN * stalled <= own.stalled()) {
      String reason = "this replica is stalled %.0f%% of the time".formatted(100 * own.stalled());
      return Optional.of(new Choice(member, unheard, reason));
    }
    return condition.getWantsTurn() && now >= SETTLING_TICKS && MARGIN * stalled < Health.SLOW
        ? Optional.of(new Choice(member, unheard, "that spreads the leaders over the machines"))
        : Optional.empty();
  }

  private boolean hasEnded(String site, Spell spell) {
    return now - spell.last > GAP_TICKS || own.silentTicks(site) <= now - spell.first;
  }

  private Follower follower(Member member) {
    return followers.getOrDefault(member, new Follower());
  }
}
