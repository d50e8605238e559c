package custody.core.term;

import static com.google.common.base.Verify.verify;

import custody.api.Certificate;
import custody.api.LastSeen;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.core.Feature;
import custody.core.log.Command;
import custody.core.log.RefuseMove;
import custody.core.zone.Restoration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** Z2: compares what shards and peers have seen of the zone with what the zone has. */
public final class RestoreCheck {
  /**
   * What the zone knows about itself, as far as one shard or peer goes. A backup looks like a good
   * disk, so a zone signs only once others have checked it.
   *
   * <pre>
   * UNCHECKED -> SOUND      that site shows nothing which the zone lacks. A shard's word counts
   *                         once every peer has answered too, or after 3 s
   * UNCHECKED -> RESTORED   any site shows something which it lacks, or its operator says so
   * SOUND     -> RESTORED   the same
   * RESTORED  -> SOUND      `zone recover` has caught up with the sink
   * RESTORED  -> UNCHECKED  the same, if that site had not cleared it before
   * </pre>
   *
   * <p>A cold start begins as UNCHECKED, or as RESTORED if the log says so. An election changes
   * nothing, except that a finding which was never logged must be made again.
   */
  private enum State {
    /** It signs nothing and sends no record, but its jobs pay. */
    UNCHECKED,
    SOUND,

    /**
     * It signs nothing outside its recovery. It sends the records that it has, and its jobs pay.
     */
    RESTORED
  }

  /** In place of a bit for each shard. */
  public static final long NOTHING_COMPARED = -1;

  /** From a shard's first answer. A peer that can reach the zone pings it sooner. */
  private static final int PEERS_WAIT_MS = 3000;

  private static final int KEY_BYTES = 32;

  /**
   * A zone below format 5 has no field for a restore. It stores one as the refusal of this request,
   * which names no job, so no caller can make it.
   */
  private static final MoveRequest EVERY_MOVE = MoveRequest.getDefaultInstance();

  private record Waiter(BooleanSupplier isReady, Runnable action) {}

  private final Term term;
  private final Restoration restoration;

  /** When each shard first showed nothing that the zone lacks, while peers are still awaited. */
  private final Map<Integer, Long> answeredMs = new HashMap<>();

  /** The version of the zone's advert that each shard and each peer has last shown. */
  private final Map<Integer, Long> advertByShard = new HashMap<>();

  private final Map<String, Long> advertByPeer = new HashMap<>();

  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private boolean judging;
  private boolean logging;

  /**
   * The zone's roster when this leader first saw it RESTORED, or 0. No recovery has an older one.
   */
  private long restoredUnder;

  public RestoreCheck(Term term) {
    this.term = term;
    this.restoration = term.state().restoration();
    MoveReply noted = term.state().refusedMoves().find(EVERY_MOVE);
    if (noted != null && restoration.recovery().getRosterVersion() == 0) {
      restoration.onFound(noted.getDetail());
    }
  }

  private State stateFor(int shard) {
    return state(compared().has(shard));
  }

  private State stateFor(String peer) {
    return state(compared().has(peer));
  }

  private State state(boolean wasCleared) {
    if (restoration.isRestored()) {
      return State.RESTORED;
    }
    return wasCleared ? State.SOUND : State.UNCHECKED;
  }

  /** Whether the zone knows enough to send that shard records, and to answer for its jobs. */
  public boolean hasCompared(int shard) {
    return stateFor(shard) != State.UNCHECKED;
  }

  /** Whether it knows enough to deal with that peer. */
  public boolean hasCompared(String zone) {
    return stateFor(zone) != State.UNCHECKED;
  }

  /** A restored zone cannot tell which of its jobs it still has, so it would fork some. */
  public boolean maySign(int shard) {
    return stateFor(shard) == State.SOUND;
  }

  /** Whether the peer may be given what it would keep: an advert, or a proof of consistency. */
  public boolean mayPublishTo(String zone) {
    return stateFor(zone) == State.SOUND && comparedShards() != 0 && !judging;
  }

  /** A bit for each. */
  public long comparedShards() {
    return compared().bits();
  }

  /** The peers that have shown it nothing since its cold start, and are not written off. */
  public List<String> uncomparedZones() {
    return term.state().otherZones().stream()
        .filter(zone -> !hasCompared(zone) && !term.state().trust().isWrittenOff(zone))
        .toList();
  }

  /** Puts off an operator's request, whose caller bounds these. */
  public void once(BooleanSupplier isReady, Runnable action) {
    if (isReady.getAsBoolean()) {
      action.run();
    } else {
      waiters.add(new Waiter(isReady, action));
    }
  }

  private ComparedShards compared() {
    return term.host().comparedShards();
  }

  /**
   * Takes a shard's answer to a probe. One below format 5 shows no checkpoint. One that does not
   * serve yet may have been restored too, so it can expose the zone and cannot clear it. Returns
   * whether the shard serves, and the zone has all that it showed.
   */
  public boolean onShownByShard(int shard, LastSeen seen, boolean serves) {
    advertByShard.put(shard, seen.getAdvertVersion());
    boolean clears = onShown("the sink", seen) && serves;
    if (clears && !compared().has(shard)) {
      answeredMs.putIfAbsent(shard, term.nowMs());
      conclude();
    }
    return clears;
  }

  public void onShownByPeer(String zone, LastSeen seen) {
    advertByPeer.put(zone, seen.getAdvertVersion());
    if (onShown(zone, seen)) {
      compared().add(zone);
      conclude();
    }
  }

  /** Whether the shard has stored the version of the zone's present policy and senders. */
  public boolean hasShownAdvert(int shard) {
    return advertByShard.getOrDefault(shard, 0L) == term.state().advertVersion();
  }

  /** Whether the peer has stored that policy and those senders. */
  public boolean hasShownAdvert(String zone) {
    return advertByPeer.getOrDefault(zone, 0L) == term.state().advertVersion();
  }

  /** Takes any one checkpoint that the peer has, which can expose the zone and cannot clear it. */
  public void onShownCopy(String zone, Certificate checkpoint) {
    var _ = onShown(zone, LastSeen.newBuilder().setCheckpoint(checkpoint).build());
  }

  /**
   * Only a peer may have the proof, so a shard's answer counts once each has answered or is silent.
   */
  private void conclude() {
    if (answeredMs.isEmpty() || judging || restoration.isRestored()) {
      return;
    }
    int waitMs = uncomparedZones().isEmpty() ? 0 : PEERS_WAIT_MS;
    answeredMs.forEach((shard, sinceMs) -> {
      if (term.nowMs() - sinceMs >= waitMs) {
        compared().add(shard);
      }
    });
    answeredMs.keySet().removeIf(shard -> compared().has(shard));
  }

  /** Returns whether the zone has all of it. */
  private boolean onShown(String site, LastSeen seen) {
    if (restoration.isRestored() || restoration.lacking(seen) == null) {
      return !restoration.isRestored();
    }
    if (!judging) {
      judging = true;
      // A deposed leader lacks what its successor has signed, and passes no barrier.
      term.barriers().after(() -> judge(site, seen));
    }
    return false;
  }

  private void judge(String site, LastSeen seen) {
    judging = false;
    String lacking = restoration.lacking(seen);
    if (lacking != null) {
      restoration.onFound("it lacks %s, which %s has seen".formatted(lacking, site));
      term.host().note(restoration.objection() + ": " + restoration.finding());
      logNews();
    }
  }

  public void checkInvariants() {
    verify(
        restoration.isRestored() || restoration.recovery().getRosterVersion() >= restoredUnder,
        "only a recovery ends a zone's restore");
  }

  public void tick() {
    if (restoredUnder == 0 && restoration.isRestored() && !restoration.recovery().getSearching()) {
      restoredUnder = term.state().roster().version();
    }
    conclude();
    for (int left = waiters.size(); left > 0; left--) {
      Waiter waiter = waiters.remove();
      once(waiter.isReady(), waiter.action());
    }
    logNews();
  }

  private void logNews() {
    if (logging) {
      return;
    }
    if (!term.state().format().has(Feature.RESTORE_CHECK)) {
      if (restoration.isRestored() && term.state().refusedMoves().find(EVERY_MOVE) == null) {
        var why = MoveReply.newBuilder().setDetail(restoration.finding());
        log(
            Command.newBuilder()
                .setRefuseMove(RefuseMove.newBuilder().setRequest(EVERY_MOVE).setReply(why)));
      }
    } else if (restoration.isRestored() && !restoration.isLogged()) {
      log(Command.newBuilder().setNoteRestored(restoration.finding()));
    } else if (!restoration.tagsAdverts()) {
      log(Command.newBuilder().setStartAdvertTags(term.host().randomBytes(KEY_BYTES)));
    }
  }

  private void log(Command.Builder command) {
    logging = true;
    term.proposals().submit(command, _ -> logging = false);
  }
}
