package custody.core.drains;

import static java.util.Objects.requireNonNull;

import custody.api.DrainPlan;
import custody.core.moves.Cause;
import custody.core.moves.Destinations;
import custody.core.moves.Loading;
import custody.core.moves.Move;
import custody.core.moves.Moves;
import custody.core.moves.Route;
import custody.core.peers.PeerRoom;
import custody.core.queries.Previews;
import custody.core.term.Term;
import custody.core.workers.WorkerPool;
import custody.core.zone.Job;
import custody.core.zone.Routing;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The zones that one drain sends to. It chooses one for each job, or says why none will do. */
final class DrainDestinations {
  /**
   * A destination's Abort. It holds while that zone's advert is the one that the job was sent by.
   *
   * @param isBrief whether it blames workers that may only have been slow, or have met a bad job
   */
  private record Abort(String reason, long advertVersion, long atMs, boolean isBrief) {}

  private static final int BRIEF_ABORT_MS = 5000;

  private final Term term;
  private final Moves moves;
  private final Destinations zones;
  private final Cause cause;
  private final boolean toStandbys;
  private final Spread spread = new Spread();

  /** By job, and then by zone. */
  private final Map<String, Map<String, Abort>> aborts = new HashMap<>();

  private int sitesRevision = -1;
  private int refreshing;

  /** By zone and kind, after a step threw there: whether the one job is on its way. */
  private final Map<String, Boolean> singly = new HashMap<>();

  void onOver(Move move, boolean isAdmitted) {
    singly.computeIfPresent(
        move.run().to() + " " + move.job().kind(), (_, _) -> isAdmitted ? null : false);
  }

  /** The next trial's place among the jobs that could be it, and how many this pass has met. */
  private int placeOfTrial;

  private int candidates;

  DrainDestinations(Term term, Moves moves, Cause cause) {
    this.term = term;
    this.moves = moves;
    this.zones = moves.destinations();
    this.cause = cause;
    this.toStandbys = plan().getToStandbys();
    addNew();
  }

  private DrainPlan plan() {
    return term.state().drains().get(cause.drain()).getInfo().getPlan();
  }

  /** A zone may join the federation while a drain runs. */
  void addNew() {
    if (sitesRevision != term.state().trust().revision()) {
      sitesRevision = term.state().trust().revision();
      for (String to : term.state().routing().destinations(plan())) {
        if (routes().noneMatch(route -> route.zone().equals(to))) {
          spread.add(new Loading(term, moves, to, cause));
        }
      }
    }
  }

  /** Returns whether a destination has taken the move. Call {@link #dispatch} in the same turn. */
  boolean offer(Move move, int jobsLeft) {
    Job job = move.job();
    Loading standby = standbyToTake(job);
    if (standby != null && job.isCopiedIn(job.standby())) {
      move.useCopy();
    }
    boolean isSent =
        spread.offer(move, jobsLeft, to -> standby == null ? isFit(job, to) : to.equals(standby));
    if (isSent) {
      singly.replace(move.run().to() + " " + job.kind(), true);
    }
    return isSent;
  }

  /**
   * Offers a move that {@link #offer} has turned down to a zone where its kind has failed. If it
   * runs there, the suspicion ends and the rest follow. Bad jobs are often neighbours, so each next
   * one is taken from anywhere in the line.
   */
  boolean offerOnTrial(Move move, int jobsLeft, int jobsPutOff) {
    Job job = move.job();
    for (Loading to : spread.all()) {
      PeerRoom room = to.route().neighbour().room();
      if (isSuspect(job, to)
          && room.wantsTest(job.kind())
          && !isOnlyFull(job)
          && candidates++ >= placeOfTrial
          && spread.offer(move, jobsLeft, it -> it.equals(to) && mayGo(job, it))) {
        room.onTestSent(job.kind());
        int random = term.host().randomBytes(Integer.BYTES).asReadOnlyByteBuffer().getInt();
        placeOfTrial = Math.floorMod(random, jobsLeft + jobsPutOff);
        candidates = 0;
        return true;
      }
    }
    return false;
  }

  /** Call it when the drain begins to go through the jobs that it has put off. */
  void beginPass() {
    placeOfTrial = candidates == 0 ? placeOfTrial : placeOfTrial % candidates;
    candidates = 0;
  }

  boolean wasBrieflyAborted(Job job) {
    Map<String, Abort> byZone = aborts.get(job.id());
    return byZone != null && byZone.values().stream().anyMatch(Abort::isBrief);
  }

  void dispatch() {
    spread.all().forEach(Loading::dispatch);
  }

  Stream<Route> answering() {
    return routes().filter(to -> !isSilent(to));
  }

  /** Null unless every destination objects to the job. */
  @Nullable String objectionsOfAll(Job job) {
    return routes().allMatch(to -> objection(job, to.zone()) != null)
        ? Previews.summarize(routes().map(to -> requireNonNull(objection(job, to.zone()))))
        : null;
  }

  /** Why the destinations that do not object to the job have not taken it. */
  String whyNoneTakes(Job job) {
    return answering()
        .filter(to -> objection(job, to.zone()) == null)
        .flatMap(to -> Stream.ofNullable(whyNotYet(job, to.zone())))
        .findFirst()
        .orElse("no destination that may admit it is answering");
  }

  private @Nullable String whyNotYet(Job job, String to) {
    String objection = zones.objection(job.head(), to, term.state().policy(), 0);
    if (objection != null) {
      return objection;
    }
    Abort abort = aborted(job, to);
    return abort != null ? abort.reason() : zones.suspicion(job, to, 0);
  }

  void onReturned(Move move, String reason) {
    if (!reason.equals(Routing.reclaimedMessage(term.state().name()))) {
      String to = move.run().to();
      boolean isBrief = reason.equals(WorkerPool.unsoundMessage(to, move.job().kind()));
      if (isBrief) {
        singly.put(to + " " + move.job().kind(), false);
      }
      aborts
          .computeIfAbsent(move.job().id(), _ -> new HashMap<>())
          .put(to, new Abort(reason, move.run().advertVersion(), term.nowMs(), false));
    }
  }

  /** Asks each destination for its newest advert, and goes on once all have come or are late. */
  void refresh(Runnable then) {
    refreshing = spread.all().size();
    routes().forEach(route -> route.neighbour().afterRefresh(() -> onRefreshed(then)));
  }

  boolean isRefreshing() {
    return refreshing > 0;
  }

  private void onRefreshed(Runnable then) {
    if (--refreshing == 0) {
      // Room is not in an advert, and the destinations have just said how much they have.
      for (Map<String, Abort> byZone : aborts.values()) {
        byZone
            .entrySet()
            .removeIf(it -> it.getValue().reason().contains("worker"));
      }
      then.run();
    }
  }

  /** The job's standby, if the drain prefers that and it can take the job. */
  private @Nullable Loading standbyToTake(Job job) {
    if (toStandbys) {
      for (Loading to : spread.all()) {
        if (to.route().zone().equals(job.standby()) && !isSilent(to.route()) && isFit(job, to)) {
          return to;
        }
      }
    }
    return null;
  }

  /** Whether the job waits only for room, as the first job of most turns does. */
  boolean isOnlyFull(Job job) {
    for (Loading to : spread.all()) {
      if (!isSilent(to.route()) && isFit(job, to)) {
        return true;
      }
    }
    return false;
  }

  private boolean isFit(Job job, Loading to) {
    return mayGo(job, to) && !singly.getOrDefault(to.route().zone() + " " + job.kind(), false);
  }

  private boolean mayGo(Job job, Loading to) {
    Abort abort = aborted(job, to.route().zone());
    return to.mayTake(job)
        && (abort == null || (abort.isBrief() && term.nowMs() - abort.atMs() >= BRIEF_ABORT_MS));
  }

  private boolean isSuspect(Job job, Loading to) {
    return zones.suspicion(job, to.route().zone(), 0) != null;
  }

  private Stream<Route> routes() {
    return spread.all().stream().map(Loading::route);
  }

  private static boolean isSilent(Route route) {
    return route.neighbour().isSilent();
  }

  private @Nullable String objection(Job job, String to) {
    String objection = zones.objectionToDrain(job.head(), to);
    Abort abort = aborted(job, to);
    return objection != null || abort == null || abort.isBrief() ? objection : abort.reason();
  }

  private @Nullable Abort aborted(Job job, String to) {
    Abort abort = aborts.getOrDefault(job.id(), Map.of()).get(to);
    return abort != null && abort.advertVersion() == moves.route(to).neighbour().advertVersion()
        ? abort
        : null;
  }
}
