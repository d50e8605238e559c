package custody.replication.raft;

import custody.replication.proto.Member;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Of three replicas, the leader and one follower make a majority. The other follower is held in
 * reserve: it gets its entries with its heartbeats, and so wakes and syncs once for several.
 *
 * <p>This is a hedged request. If the prompt follower is late, both are fed at once, and the first
 * to answer becomes the prompt one. Raft allows any delay of a message, so safety is not at stake.
 */
final class Reserve {
  /** What a stall of the prompt follower can add to a commit. */
  static final Duration PATIENCE = Duration.ofMillis(10);

  /** The reserve lacks fewer entries than these, and no big one, so that it can step in quickly. */
  private static final int MOST_HELD_ENTRIES = 16;

  private static final int BIG_BYTES = 96 << 10;

  /**
   * Twice the usual gap, if the election timeout leaves as long again. A reserve that misses a
   * heartbeat cannot unseat the leader while the prompt follower hears it.
   */
  private static final int HEARTBEAT_TICKS = 4;

  private record Roles(FollowerFeed prompt, Member member, FollowerFeed held) {}

  private final Node node;
  private final int heartbeatTicks;
  private final Consumer<Member> feedNow;
  private @Nullable Roles roles;
  private long quietTicks = Timers.TICKS_PER_SECOND;
  private long lastBigIndex;
  private boolean isAlarmSet;

  Reserve(Node node, int electionTicks, Consumer<Member> feedNow) {
    heartbeatTicks = Math.min(HEARTBEAT_TICKS, electionTicks - HEARTBEAT_TICKS);
    this.node = node;
    this.feedNow = feedNow;
  }

  boolean isVacant() {
    return roles == null;
  }

  /** Holds the member back, for as long as the prompt follower answers in time. */
  void hold(Member member, FollowerFeed held, FollowerFeed prompt) {
    roles = new Roles(prompt, member, held);
  }

  /** Whether the next request to this follower is to be left out. */
  boolean holdsBack(FollowerFeed feed) {
    return roles != null
        && roles.held.equals(feed)
        && feed.hasBeenSent(lastBigIndex)
        && feed.canWait(MOST_HELD_ENTRIES, quietTicks);
  }

  /** Call at each tick. A leader that may hand over needs news of both followers equally often. */
  void tick(boolean mayHandOver) {
    // A leader whose ticks come late has fewer of them in the same time.
    long ticks = mayHandOver ? 0 : Math.round(heartbeatTicks * (1 - node.replicaHealth.delayed()));
    quietTicks = Math.max(Timers.TICKS_PER_SECOND, ticks);
  }

  /** Call before the command is appended. */
  void onProposing(int bytes) {
    if (bytes > BIG_BYTES) {
      lastBigIndex = node.log.last().getIndex() + 1;
    }
  }

  void onAnswer(FollowerFeed from) {
    if (roles != null && roles.prompt.equals(from)) {
      setAlarm(false);
    }
  }

  /** Keeps the alarm set while the prompt follower owes an answer. Call after each input. */
  void watch() {
    setAlarm(roles != null && roles.prompt.owesAnswer());
  }

  /** Sends what has been held back. Both followers are fed at once until the next {@link #hold}. */
  void release() {
    Roles ended = roles;
    end();
    if (ended != null) {
      feedNow.accept(ended.member);
    }
  }

  void end() {
    roles = null;
    setAlarm(false);
  }

  private void setAlarm(boolean wanted) {
    if (wanted && !isAlarmSet) {
      node.host.setAlarm(PATIENCE);
    } else if (isAlarmSet && !wanted) {
      node.host.cancelAlarm();
    }
    isAlarmSet = wanted;
  }
}
