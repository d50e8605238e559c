package custody.core.drains;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import custody.api.Caller;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.Reply;
import custody.api.UpdateDrainRequest;
import custody.api.WatchDrainRequest;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.moves.Moves;
import custody.core.queries.Previews;
import custody.core.queries.Queries;
import custody.core.rows.DrainRow;
import custody.core.term.Term;
import custody.core.zone.Drains;
import custody.core.zone.Governance;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Answers requests about drains, and runs each one that is unfinished. */
public final class DrainDesk {
  private final Term term;
  private final Moves moves;
  private final Queries queries;
  private final Map<String, Drain> active = new TreeMap<>();
  private final DrainFeed feed;

  /** The plans that have been proposed and not yet applied. */
  private final List<DrainPlan> starting = new ArrayList<>();

  /** These stand still, since one that finished behind its pause in the log would undo that. */
  private final Multiset<String> updating = HashMultiset.create();

  public DrainDesk(Term term, Moves moves, Queries queries) {
    this.term = term;
    this.moves = moves;
    this.queries = queries;
    this.feed = new DrainFeed(term, queries);
  }

  public void start(Caller caller, DrainPlan plan, Answer answer) {
    Previews.check(plan);
    if (Governance.isEviction(Inputs.name("the drain's id", plan.getId()))) {
      throw Refused.invalid(
          "ids that begin with policy- are kept for a policy's evictions; choose another");
    }
    var drain = DrainInfo.newBuilder().setPlan(plan).setRequestedBy(caller.toString());
    // Judged here, since a log of 0.2.0 may hold rival drains that were both started.
    queries.count(caller, plan, answer, (total, to) -> startUnlessKnown(drain.setTotal(total), to));
  }

  private void startUnlessKnown(DrainInfo.Builder drain, Answer answer) {
    DrainPlan plan = drain.getPlan();
    DrainRow known = term.state().drains().find(plan.getId());
    if (known != null) {
      checkRepeats(plan, known);
      answer.send(Reply.newBuilder().setStartDrain(known.getInfo()));
      return;
    }
    Stream.concat(starting.stream(), term.state().drains().unfinished().map(DrainInfo::getPlan))
        .forEach(other -> checkBeside(plan, other));
    var noted =
        new Answer(
            answer.id(),
            reply -> {
              starting.remove(plan);
              answer.caller().accept(reply);
            });
    term.commit(
        Command.newBuilder().setStartDrain(drain),
        noted,
        () -> {
          startDrains();
          return Reply.newBuilder().setStartDrain(info(plan.getId()));
        });
    starting.add(plan);
  }

  private static void checkRepeats(DrainPlan plan, DrainRow known) {
    DrainPlan now = known.getInfo().getPlan();
    DrainPlan first =
        known.hasFirstPerMinute()
            ? now.toBuilder().setPerMinute(known.getFirstPerMinute()).build()
            : now;
    if (!Drains.isSamePlan(plan, now) && !Drains.isSamePlan(plan, first)) {
      throw idIsUsed(plan);
    }
  }

  private static void checkBeside(DrainPlan plan, DrainPlan other) {
    if (plan.getId().equals(other.getId())) {
      if (!Drains.isSamePlan(plan, other)) {
        throw idIsUsed(plan);
      }
    } else if (Drains.selectAlike(plan, other)) {
      throw Refused.notNow(
          "drain "
              + other.getId()
              + " is already taking these jobs; watch it, change its pace, or cancel it first");
    }
  }

  private static Refused idIsUsed(DrainPlan plan) {
    return Refused.notNow(
        "a drain with another plan has the id " + plan.getId() + "; give this one its own");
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
      term.proposals().submit(Command.newBuilder().setRestartEviction(id));
    }
    updating.add(id);
    term.proposals()
        .submit(
            Command.newBuilder().setUpdateDrain(request),
            applied -> {
              updating.remove(id);
              answer.sendResultOf(() -> {
                applied.check();
                var drain = info(id).toBuilder().setSealed(moves.countSealed(id));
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

  public void tick() {
    feed.tick();
    startDrains();
  }

  private void startDrains() {
    if (active.values().removeIf(Drain::isOver)) {
      moves.reclaimCancelled();
    }
    for (DrainRow drain : term.state().drains().recent()) {
      String id = drain.getInfo().getPlan().getId();
      if (!Drains.hasEnded(drain.getInfo()) && !active.containsKey(id)) {
        active.put(id, new Drain(term, moves, feed, drain));
      }
    }
  }

  public void flush() {
    active.forEach((id, drain) -> {
      if (!updating.contains(id)) {
        drain.flush();
      }
    });
    feed.flush();
  }

  public boolean isPacing() {
    return !active.isEmpty() && active.values().stream().anyMatch(Drain::isPacing);
  }

  private DrainInfo info(String id) {
    return term.state().drains().get(id).getInfo();
  }
}
