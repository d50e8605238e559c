package custody.core.drains;

import static com.google.common.base.Verify.verify;

import custody.api.DrainedJob;
import custody.core.Feature;
import custody.core.log.Command;
import custody.core.log.DrainCanaries;
import custody.core.log.DrainCanaries.Canary;
import custody.core.moves.Loading;
import custody.core.moves.Move;
import custody.core.moves.MoveRoute;
import custody.core.moves.Moves;
import custody.core.peers.PeerRoom;
import custody.core.rows.JobRow;
import custody.core.term.Term;
import custody.core.workers.WorkerPool;
import custody.core.zone.ZoneJob;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The single jobs that one drain has sent to workers which have not shown that they can run a kind.
 *
 * <p>Such a worker computes the canary's step at once. If that succeeds, its zone offers its room,
 * and the other jobs follow. If not, the canary may have been a bad job, so the drain tries a few
 * more from other parts of its line. It keeps the rest, which go on paying.
 *
 * <p>They are logged ahead of their Seals, so the next leader names them too, and sends no more.
 */
final class Canaries {
  private static final int MOST = WorkerPool.FAILURES_TO_GIVE_UP;

  /** Time for a move, or for news of a step, on the longest routes. */
  private static final int WAIT_MS = 2000;

  private static final int MOST_LISTED = 100;
  private static final int MOST_LOGGED = 1000;

  private record Target(MoveRoute route, String kind) {
    PeerRoom room() {
      return route.neighbour().room();
    }
  }

  private static final class Sent {
    final List<Canary> jobs = new ArrayList<>();
    int passedOver;
    long untilMs;
  }

  private final Term term;
  private final String drain;
  private final Map<Target, Sent> sent = new LinkedHashMap<>();
  private final Map<Move, Sent> onTheirWay = new HashMap<>();

  private List<Canary> logged;

  Canaries(Term term, Moves moves, String drain) {
    this.term = term;
    this.drain = drain;
    this.logged = term.state().drains().canariesOf(drain);
    for (Canary canary : logged) {
      if (hasLeft(canary)) {
        Sent some = sentTo(moves.route(canary.getTo()), canary.getKind());
        some.jobs.add(canary);
        some.untilMs = term.nowMs() + WAIT_MS;
      }
    }
  }

  private Sent sentTo(MoveRoute route, String kind) {
    return sent.computeIfAbsent(new Target(route, kind), _ -> new Sent());
  }

  private void log() {
    List<Canary> all =
        sent.values().stream().flatMap(some -> some.jobs.stream()).limit(MOST_LOGGED).toList();
    if (!all.equals(logged) && term.state().format().has(Feature.LOGGED_CANARIES)) {
      logged = all;
      var note = DrainCanaries.newBuilder().setDrain(drain).addAllCanaries(all);
      term.proposals().submit(Command.newBuilder().setNoteCanaries(note));
    }
  }

  boolean noneSent(Loading to, String kind) {
    return count(to, kind) == 0;
  }

  boolean areUsedUp(Loading to, String kind) {
    return count(to, kind) >= MOST;
  }

  private int count(Loading to, String kind) {
    Sent some = sent.get(new Target(to.route(), kind));
    return some == null ? 0 : some.jobs.size();
  }

  /** Whether only one has been sent, and it may yet prove the kind. */
  boolean awaitsFirst(Loading to, String kind) {
    Sent some = sent.get(new Target(to.route(), kind));
    return some != null && some.jobs.size() == 1 && term.nowMs() < some.untilMs;
  }

  /** Whether the first has yet to arrive, however long that has taken. */
  boolean isFirstOnItsWay(Loading to, String kind) {
    return count(to, kind) == 1 && onTheirWay.containsValue(sent.get(new Target(to.route(), kind)));
  }

  /**
   * Whether the next job in line should be another. Bad jobs are often neighbours, so the second
   * comes from an eighth of the way down the line, the third from two eighths, and so on.
   */
  boolean takesNext(Loading to, String kind, long jobsLeft) {
    Sent some = sent.get(new Target(to.route(), kind));
    int count = count(to, kind);
    return some != null
        && term.nowMs() >= some.untilMs
        && !onTheirWay.containsValue(some)
        && count < MOST
        && some.passedOver++ >= jobsLeft * count / (MOST - count);
  }

  /**
   * A live job's early step may throw on a sound worker, for want of instructions. Its paid steps
   * cannot. So every second canary goes with its stored state, and is replayed.
   */
  boolean isNextReplayed(Loading to, String kind) {
    return count(to, kind) % 2 == 1;
  }

  void onSent(Loading to, Move move) {
    Sent some = sentTo(to.route(), move.job().kind());
    some.jobs.add(
        Canary.newBuilder()
            .setJob(move.jobId())
            .setTo(to.route().zone())
            .setKind(move.job().kind())
            .setFootprintBytes(move.footprint())
            .build());
    log();
    onTheirWay.put(move, some);
    some.passedOver = 0;
    some.untilMs = term.nowMs() + WAIT_MS;
  }

  /** Call it for every move. One that its destination has not judged does not count as a canary. */
  void onEnded(Move move, boolean wasJudged) {
    Sent some = onTheirWay.isEmpty() ? null : onTheirWay.remove(move);
    if (some != null && wasJudged) {
      some.untilMs = term.nowMs() + WAIT_MS;
    } else if (some != null) {
      some.jobs.removeIf(canary -> canary.getJob().equals(move.jobId()));
      log();
      some.untilMs = Long.MIN_VALUE;
    }
  }

  /** Forgets the kinds that have been proved since. */
  void forgetProved() {
    if (sent.keySet().removeIf(it -> it.room().runs(it.kind()) && it.room().hasProved(it.kind()))) {
      log();
    }
  }

  void forgetAll() {
    sent.clear();
    log();
  }

  /** Whether it is too early to say that one has not succeeded. */
  boolean arePending() {
    return sent.entrySet().stream()
        .anyMatch(it ->
            term.nowMs() < it.getValue().untilMs
                && inDoubt(it.getKey(), it.getValue()).findAny().isPresent());
  }

  /** Those that have left, for workers that still have not proved their kind. */
  List<DrainedJob> inDoubt() {
    return sent.entrySet().stream()
        .flatMap(it -> inDoubt(it.getKey(), it.getValue()))
        .limit(MOST_LISTED)
        .map(it -> DrainedJob.newBuilder().setJob(it.getJob()).setTo(it.getTo()).build())
        .toList();
  }

  private Stream<Canary> inDoubt(Target to, Sent some) {
    return some.jobs.stream()
        .filter(it ->
            !to.room().runs(to.kind()) || to.room().soundBytes(to.kind()) < it.getFootprintBytes())
        .filter(this::hasLeft);
  }

  private boolean hasLeft(Canary canary) {
    ZoneJob job = term.state().jobs().findActive(canary.getJob());
    return job == null || job.standing() != JobRow.Standing.HELD;
  }

  void checkInvariants() {
    verify(
        sent.values().stream().allMatch(some -> some.jobs.size() <= MOST),
        "a zone gets only a few canaries of a kind");
  }
}
