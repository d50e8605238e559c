package custody.core.drains;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import custody.api.Caller;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.Reply;
import custody.api.Request;
import custody.api.UpdateDrainRequest;
import custody.api.WatchDrainRequest;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.Rota;
import custody.core.log.Command;
import custody.core.log.LeaveBehind;
import custody.core.moves.Moves;
import custody.core.queries.Previews;
import custody.core.queries.Queries;
import custody.core.rows.DrainRow;
import custody.core.term.Term;
import custody.core.zone.Drains;
import custody.core.zone.Governance;
import custody.core.zone.ZoneJob;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers requests about drains, and runs each one that is unfinished. */
public final class DrainHandler {
  private final Term term;
  private final Moves moves;
  private final Queries queries;
  private final Evictor evictor;
  private final Predicate<ZoneJob> hasEndedDispute;
  private final Rota rota;
  private final Map<String, Drain> active = new TreeMap<>();
  private final DrainFeed feed;

  /**
   * By drain. Those of one that has ended are kept while any is in doubt, so an eviction that
   * starts again sends no more.
   */
  private final Map<String, Canaries> canaries = new HashMap<>();

  /** Whether a plan has been proposed and not yet applied. */
  private boolean isStarting;

  private boolean isNotingEmptied;

  /** These stand still, since one that finished behind its pause in the log would undo that. */
  private final Multiset<String> updating = HashMultiset.create();

  public DrainHandler(
      Term term,
      Moves moves,
      Queries queries,
      Evictor evictor,
      Predicate<ZoneJob> hasEndedDispute) {
    this.term = term;
    this.rota = new Rota(term.host());
    this.moves = moves;
    this.queries = queries;
    this.evictor = evictor;
    this.hasEndedDispute = hasEndedDispute;
    this.feed = new DrainFeed(term, queries);
    for (DrainRow drain : term.state().drains().recent()) {
      String id = drain.getInfo().getPlan().getId();
      canaries.put(id, new Canaries(term, moves, id));
    }
  }

  public void start(Caller caller, DrainPlan plan, Answer answer) {
    if (plan.hasUndoes()) {
      throw Refused.invalid("only UndoDrain starts a drain that undoes another");
    }
    countAndStart(caller, plan, answer);
  }

  void countAndStart(Caller caller, DrainPlan plan, Answer answer) {
    Previews.check(plan);
    if (Governance.isEviction(Inputs.name("the drain's id", plan.getId()))) {
      throw Refused.invalid(
          "ids that begin with policy- are kept for a policy's evictions; choose another");
    }
    var drain = DrainInfo.newBuilder().setPlan(plan).setRequestedBy(caller.toString());
    // Judged here, since a log of 0.2.0 may hold rival drains that were both started.
    queries.count(
        caller,
        plan,
        answer,
        (totals, to) -> startUnlessKnown(caller, drain.mergeFrom(totals), new HashSet<>(), to));
  }

  /** {@code apart} has the drains that are known to share no job with it. */
  private void startUnlessKnown(
      Caller caller, DrainInfo.Builder drain, Set<String> apart, Answer answer) {
    DrainPlan plan = drain.getPlan();
    Runnable again = () -> answer.attempt(() -> startUnlessKnown(caller, drain, apart, answer));
    if (isStarting) {
      term.logged().after(again);
      return;
    }
    DrainRow known = term.state().drains().find(plan.getId());
    if (known != null) {
      checkRepeats(plan, known);
      answer.send(Reply.newBuilder().setStartDrain(describe(plan.getId())));
      return;
    }
    for (DrainInfo other : term.state().drains().unfinished().toList()) {
      String id = other.getPlan().getId();
      if (Drains.selectAlike(plan, other.getPlan())) {
        throw Overlap.refusal(id, "these jobs");
      }
      // An eviction cannot be cancelled, so it must not keep anyone from draining the zone.
      if (!Governance.isEviction(id) && apart.add(id)) {
        var overlap = new Overlap(term.state(), moves, plan, term.state().drains().get(id), again);
        queries.inTurns(caller, Request.CallCase.START_DRAIN, answer, overlap);
        return;
      }
    }
    var noted =
        answer.through(reply -> {
          isStarting = false;
          answer.caller().accept(reply);
        });
    term.commit(
        Command.newBuilder().setStartDrain(drain),
        noted,
        () -> {
          startDrains();
          return Reply.newBuilder().setStartDrain(info(plan.getId()));
        });
    isStarting = true;
  }

  private static void checkRepeats(DrainPlan plan, DrainRow known) {
    DrainPlan now = known.getInfo().getPlan();
    DrainPlan first =
        known.hasFirstPerMinute()
            ? now.toBuilder().setPerMinute(known.getFirstPerMinute()).build()
            : now;
    if (!Drains.isSamePlan(plan, now) && !Drains.isSamePlan(plan, first)) {
      throw Refused.notNow(
          "a drain with another plan has the id " + plan.getId() + "; give this one its own");
    }
  }

  public void update(UpdateDrainRequest request, Answer answer) {
    Inputs.name("the drain's id", request.getId());
    if (request.getState() == DrainInfo.State.FINISHED
        || request.getState() == DrainInfo.State.UNRECOGNIZED) {
      throw Refused.invalid("a drain's state can be set only to RUNNING, PAUSED or CANCELLED");
    }
    String id = request.getId();
    DrainInfo eviction = term.state().drains().evictionFor(term.state().policy());
    boolean enforcesRule = eviction != null && eviction.getPlan().getId().equals(id);
    if (enforcesRule && request.getState() == DrainInfo.State.CANCELLED) {
      throw Refused.notNow(id + " enforces the stay rule; pause it, or change the rule");
    }
    if (term.proposals().isBacklogged()) {
      throw Refused.overloaded("commands are waiting");
    }
    if (enforcesRule && request.getState() != DrainInfo.State.STATE_UNSPECIFIED && mayGoOn(id)) {
      // It does nothing unless the eviction has finished, and then waits to start again.
      evictor.restart(id);
    }
    if (request.getState() != DrainInfo.State.CANCELLED) {
      log(request, answer);
    } else if (isStarting && term.state().drains().find(id) == null) {
      term.logged().after(() -> answer.attempt(() -> update(request, answer)));
    } else {
      cancel(request, answer);
    }
  }

  private void cancel(UpdateDrainRequest request, Answer answer) {
    windUp(
        request.getId(),
        answer,
        to -> {
          logLeftJobs(request.getId());
          log(request, to);
        });
  }

  /**
   * The request that wound the drain up was lost with its leader, or refused. A cancel goes on. An
   * eviction's rule still stands, so it ends and starts again, which alone takes names back.
   */
  private void dealWithAbandonedNames(String id) {
    var nobody = new Answer(0, _ -> {});
    var update = UpdateDrainRequest.newBuilder().setId(id);
    if (Governance.isEviction(id)) {
      var end = LeaveBehind.newBuilder().setDrain(id).setLast(true);
      // In one entry, or it would read as finished, and an election could undo its pause.
      term.proposals().submitWithNext(Command.newBuilder().setLeaveBehind(end));
      term.proposals().submitWithNext(Command.newBuilder().setRestartEviction(id));
      log(update.setState(info(id).getState()).build(), nobody);
    } else {
      cancel(update.setState(DrainInfo.State.CANCELLED).build(), nobody);
    }
  }

  /**
   * Stops a drain that is about to be cancelled, and goes on once it has found the jobs that it
   * leaves. If the request is then refused, so does the drain.
   */
  public void windUp(String id, Answer answer, Consumer<Answer> next) {
    Drain drain = running(id);
    if (drain == null) {
      next.accept(answer);
      return;
    }
    var noted =
        answer.through(reply -> {
          drain.close();
          answer.caller().accept(reply);
        });
    drain.windUp(() -> noted.attempt(() -> next.accept(noted)));
  }

  /** Whether the log may yet start this eviction again, which erases its names. */
  public boolean mayRestart(String eviction) {
    return evictor.isRestarting() || updating.contains(eviction);
  }

  /** Call it just before the command that cancels the drain is submitted. */
  public void logLeftJobs(String id) {
    Drain drain = running(id);
    if (drain != null) {
      drain.logLeftJobs();
    }
  }

  private @Nullable Drain running(String id) {
    startDrains();
    return active.get(id);
  }

  private void log(UpdateDrainRequest request, Answer answer) {
    String id = request.getId();
    updating.add(id);
    term.proposals()
        .submit(
            Command.newBuilder().setUpdateDrain(request),
            applied -> {
              updating.remove(id);
              answer.sendResultOf(() -> {
                applied.check();
                var drain = describe(id).toBuilder().setSealed(moves.countSealed(id));
                return Reply.newBuilder().setUpdateDrain(drain);
              });
            });
  }

  private boolean mayGoOn(String eviction) {
    return !Drains.hasEnded(info(eviction)) || info(eviction).getLeft() > 0;
  }

  public void watch(Caller caller, WatchDrainRequest request, Answer answer) {
    String id = Inputs.name("the drain's id", request.getId());
    term.barriers().after(answer, () -> feed.watch(caller, id, request.getCursor(), answer));
  }

  /** Adds what only this leader knows of a drain, and changes nothing else. */
  public DrainInfo withProgress(DrainInfo described) {
    Drain drain = active.get(described.getPlan().getId());
    Canaries sent = canaries.get(described.getPlan().getId());
    DrainInfo measured = drain == null ? described : drain.withProgress(described);
    return sent == null
        ? measured
        : measured.toBuilder().addAllCanariesInDoubt(sent.inDoubt()).build();
  }

  public void tick() {
    feed.tick();
    startDrains();
    active.values().forEach(Drain::tick);
    for (String id : List.copyOf(canaries.keySet())) {
      if (!active.containsKey(id) && requireNonNull(canaries.get(id)).inDoubt().isEmpty()) {
        canaries.remove(id).forgetAll();
      }
    }
    if (!isNotingEmptied && term.state().hasOutdatedEmptied()) {
      isNotingEmptied = true;
      term.proposals()
          .submit(Command.newBuilder().setNoteEmptied(true), _ -> isNotingEmptied = false);
    }
  }

  private void startDrains() {
    if (active.values().removeIf(Drain::isOver)) {
      moves.reclaimCancelled();
    }
    for (DrainRow drain : term.state().drains().recent()) {
      String id = drain.getInfo().getPlan().getId();
      if (!Drains.hasEnded(drain.getInfo()) && !active.containsKey(id)) {
        Canaries sent = canaries.computeIfAbsent(id, _ -> new Canaries(term, moves, id));
        active.put(id, new Drain(term, moves, feed, sent, drain, hasEndedDispute));
      }
    }
  }

  public void flush() {
    // One that has wound up goes on with its request, which may start and end others.
    rota.serve(active.keySet(), this::flush);
    feed.flush();
  }

  private void flush(String id) {
    Drain drain = active.get(id);
    if (drain != null && !updating.contains(id)) {
      if (drain.findsAbandonedNames()) {
        dealWithAbandonedNames(id);
      } else {
        drain.flush();
      }
    }
  }

  public boolean isPacing() {
    return !active.isEmpty() && active.values().stream().anyMatch(Drain::isPacing);
  }

  private DrainInfo describe(String id) {
    return term.state().transfers().describe(info(id));
  }

  private DrainInfo info(String id) {
    return term.state().drains().get(id).getInfo();
  }

  public void checkInvariants() {
    active.values().forEach(Drain::checkInvariants);
  }
}
