package custody.core.drains;

import static java.util.Objects.requireNonNull;

import custody.api.DrainPlan;
import custody.core.moves.Cause;
import custody.core.moves.Destinations;
import custody.core.moves.Loading;
import custody.core.moves.Move;
import custody.core.moves.Moves;
import custody.core.moves.Route;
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
   */
  private record Abort(String reason, long advertVersion) {}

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
    return spread.offer(
        move, jobsLeft, to -> standby == null ? mayGo(job, to) : to.equals(standby));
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
        .flatMap(to -> Stream.ofNullable(zones.whyNotYetInDrain(job.head(), to.zone())))
        .findFirst()
        .orElse("no destination that may admit it is answering");
  }

  void onReturned(Move move, String reason) {
    if (!reason.equals(Routing.reclaimedMessage(term.state().name()))) {
      aborts
          .computeIfAbsent(move.job().id(), _ -> new HashMap<>())
          .put(move.run().to(), new Abort(reason, move.run().advertVersion()));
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
            .removeIf(it -> it.getValue().reason().equals(WorkerPool.fullMessage(it.getKey())));
      }
      then.run();
    }
  }

  /** The job's standby, if the drain prefers that and it can take the job. */
  private @Nullable Loading standbyToTake(Job job) {
    if (toStandbys) {
      for (Loading to : spread.all()) {
        if (to.route().zone().equals(job.standby()) && !isSilent(to.route()) && mayGo(job, to)) {
          return to;
        }
      }
    }
    return null;
  }

  /** Whether the job waits only for room, as the first job of most turns does. */
  boolean isOnlyFull(Job job) {
    for (Loading to : spread.all()) {
      if (!isSilent(to.route()) && mayGo(job, to)) {
        return true;
      }
    }
    return false;
  }

  private boolean mayGo(Job job, Loading to) {
    return to.mayTake(job) && aborted(job, to.route().zone()) == null;
  }

  private Stream<Route> routes() {
    return spread.all().stream().map(Loading::route);
  }

  private static boolean isSilent(Route route) {
    return route.neighbour().isSilent();
  }

  private @Nullable String objection(Job job, String to) {
    String objection = zones.objectionToDrain(job.head(), to);
    return objection != null ? objection : aborted(job, to);
  }

  private @Nullable String aborted(Job job, String to) {
    Abort abort = aborts.getOrDefault(job.id(), Map.of()).get(to);
    return abort != null && abort.advertVersion() == moves.route(to).neighbour().advertVersion()
        ? abort.reason()
        : null;
  }
}
