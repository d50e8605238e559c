package custody.core.drains;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import custody.api.DrainPlan;
import custody.core.moves.Cause;
import custody.core.moves.Destinations;
import custody.core.moves.Loading;
import custody.core.moves.Move;
import custody.core.moves.MoveRoute;
import custody.core.moves.Moves;
import custody.core.queries.Previews;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The zones that one drain sends to. It chooses one for each job, or says why none will do. */
final class DrainDestinations {
  /**
   * A destination's Abort. It holds while that zone's advert is the one that the job was sent by.
   *
   * @param mayPass whether its cause may end with no new advert, as a lack of room does
   */
  private record Abort(String reason, long advertVersion, boolean mayPass) {}

  private final Term term;
  private final Moves moves;
  private final Destinations zones;
  private final Cause cause;
  private final boolean toStandbys;
  private final Spread spread = new Spread();
  private final Canaries canaries;

  /** For this turn, by kind: the zones that answer and want a canary. */
  private final Map<String, List<Loading>> unproven = new HashMap<>();

  /** By job, and then by zone. */
  private final Map<String, Map<String, Abort>> aborts = new HashMap<>();

  private int sitesRevision = -1;
  private int refreshing;

  DrainDestinations(Term term, Moves moves, Cause cause, Canaries canaries) {
    this.term = term;
    this.moves = moves;
    this.zones = moves.destinations();
    this.cause = cause;
    this.canaries = canaries;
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
    ZoneJob job = move.job();
    Loading standby = standbyToTake(job);
    if (standby != null && job.isCopiedIn(job.standby())) {
      move.useCopy();
    }
    Predicate<Loading> isWanted = to -> standby == null || to.equals(standby);
    Predicate<Loading> isFit = to -> isWanted.test(to) && isFit(job, to);
    if (unproven(job.kind()).isEmpty()) {
      return spread.offer(move, jobsLeft, isFit);
    }
    // Each such zone gets one canary, and more only while no other zone can take the job.
    if (offerAsCanary(move, jobsLeft, isWanted.and(to -> canaries.noneSent(to, job.kind())))) {
      return true;
    } else if (awaitsCanary(job)) {
      return false;
    }
    return isFitAnywhere(job)
        ? spread.offer(move, jobsLeft, isFit)
        : offerAsCanary(
            move, jobsLeft, isWanted.and(to -> canaries.takesNext(to, job.kind(), jobsLeft)));
  }

  private boolean offerAsCanary(Move move, int jobsLeft, Predicate<Loading> isDue) {
    for (Loading to : unproven(move.job().kind())) {
      if (isSuspect(move.job(), to) && mayGo(move.job(), to) && isDue.test(to)) {
        // Once its state had gone ahead, it would be judged unfit to follow.
        move.allowAhead(false);
        move.setReplayed(canaries.isNextReplayed(to, move.job().kind()));
        if (spread.offer(move, jobsLeft, to::equals)) {
          canaries.onSent(to, move);
          return true;
        }
      }
    }
    return false;
  }

  private List<Loading> unproven(String kind) {
    return unproven.computeIfAbsent(
        kind,
        _ ->
            spread.all().stream()
                .filter(to -> to.route().neighbour().room().wantsCanary(kind))
                .filter(to -> !isSilent(to.route()))
                .toList());
  }

  /** The job waits even if another zone could take it, or a small drain would all go there. */
  boolean awaitsCanary(ZoneJob job) {
    return Iterables.any(unproven(job.kind()), to -> awaitsCanary(job, to));
  }

  private boolean awaitsCanary(ZoneJob job, Loading to) {
    return canaries.awaitsFirst(to, job.kind()) && isSuspect(job, to) && mayGo(job, to);
  }

  /** Whether only the workers of some destination keep the job from going there. */
  boolean isKeptByWorkers(ZoneJob job) {
    return answering()
        .map(MoveRoute::zone)
        .anyMatch(to ->
            zones.suspicion(job, to, 0) != null
                && objection(job, to) == null
                && zones.whyNotYetInDrain(job.head(), to) == null);
  }

  void stopThoseAhead() {
    spread.all().forEach(to -> to.stopThoseAhead(job -> isFit(job, to)));
  }

  void dispatch() {
    spread.all().forEach(Loading::dispatch);
    unproven.clear();
  }

  Stream<MoveRoute> answering() {
    return routes().filter(to -> !isSilent(to));
  }

  /** Null unless every destination objects to the job. */
  @Nullable String objectionsOfAll(ZoneJob job) {
    return routes().allMatch(to -> objection(job, to.zone()) != null)
        ? Previews.summarize(routes().map(to -> requireNonNull(objection(job, to.zone()))))
        : null;
  }

  /** Why the destinations that do not object to the job have not taken it. */
  String whyNoneTakes(ZoneJob job) {
    return answering()
        .filter(to -> objection(job, to.zone()) == null)
        .flatMap(to -> Stream.ofNullable(whyNotYet(job, to.zone())))
        .findFirst()
        .orElse("no destination that may admit it is answering");
  }

  private @Nullable String whyNotYet(ZoneJob job, String to) {
    String objection = zones.objection(job.head(), to, term.state().policy(), 0);
    if (objection != null) {
      return objection;
    }
    Abort abort = aborted(job, to);
    return abort != null ? abort.reason() : zones.suspicion(job, to, 0);
  }

  void onReturned(Move move, String reason) {
    switch (move.abortCause()) {
      case ABORT_CAUSE_RECLAIMED -> {}
      case ABORT_CAUSE_REFUSED -> keepAbort(move, reason, /* mayPass= */ false);
      case ABORT_CAUSE_NO_WORKER, ABORT_CAUSE_UNSPECIFIED, UNRECOGNIZED ->
          keepAbort(move, reason, /* mayPass= */ true);
    }
  }

  private void keepAbort(Move move, String reason, boolean mayPass) {
    aborts
        .computeIfAbsent(move.job().id(), _ -> new HashMap<>())
        .put(move.run().to(), new Abort(reason, move.run().advertVersion(), mayPass));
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
      aborts.values().forEach(byZone -> byZone.values().removeIf(Abort::mayPass));
      then.run();
    }
  }

  /** The job's standby, if the drain prefers that and it can take the job. */
  private @Nullable Loading standbyToTake(ZoneJob job) {
    if (toStandbys) {
      for (Loading to : spread.all()) {
        if (to.route().zone().equals(job.standby())
            && !isSilent(to.route())
            && mayGo(job, to)
            && (!isSuspect(job, to) || maySoonProve(job, to))) {
          return to;
        }
      }
    }
    return null;
  }

  private boolean maySoonProve(ZoneJob job, Loading to) {
    return unproven(job.kind()).contains(to)
        && (canaries.noneSent(to, job.kind())
            || canaries.isFirstOnItsWay(to, job.kind())
            || awaitsCanary(job, to));
  }

  /** If so, the job waits only for a place on the way, as the first job of most turns does. */
  boolean isFitAnywhere(ZoneJob job) {
    for (Loading to : spread.all()) {
      if (!isSilent(to.route()) && isFit(job, to)) {
        return true;
      }
    }
    return false;
  }

  private boolean isFit(ZoneJob job, Loading to) {
    return mayGo(job, to)
        && (!isSuspect(job, to)
            || (canaries.areUsedUp(to, job.kind()) && term.pool().isFailing(job)));
  }

  private boolean mayGo(ZoneJob job, Loading to) {
    return to.mayTake(job) && aborted(job, to.route().zone()) == null;
  }

  private boolean isSuspect(ZoneJob job, Loading to) {
    return zones.suspicion(job, to.route().zone(), 0) != null;
  }

  private Stream<MoveRoute> routes() {
    return spread.all().stream().map(Loading::route);
  }

  private static boolean isSilent(MoveRoute route) {
    return route.neighbour().isSilent();
  }

  private @Nullable String objection(ZoneJob job, String to) {
    String objection = zones.objectionToDrain(job.head(), to);
    Abort abort = aborted(job, to);
    return objection != null || abort == null ? objection : abort.reason();
  }

  private @Nullable Abort aborted(ZoneJob job, String to) {
    Abort abort = aborts.getOrDefault(job.id(), Map.of()).get(to);
    return abort != null && abort.advertVersion() == moves.route(to).neighbour().advertVersion()
        ? abort
        : null;
  }
}
