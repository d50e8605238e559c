package custody.core.standby;

import com.google.common.collect.Iterables;
import custody.api.CopyPosition;
import custody.api.CopyReport;
import custody.api.RecordType;
import custody.core.log.Command;
import custody.core.log.PlaceCopies;
import custody.core.peers.Neighbours;
import custody.core.rows.JobRow;
import custody.core.term.Term;
import custody.core.zone.Copies;
import custody.core.zone.ZoneJob;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The holder's side: keeps a copy of each held job in one standby.
 *
 * <p>A job is looked at when it changes, and every job is when the note, a rule or a standby does.
 * Looking compares where its copy is with where it may be, so a new leader needs only the log.
 */
final class Copier implements CopyStream.Listener {
  /** New jobs wait this long for others to share a call with. */
  private static final int BATCH_MS = 500;

  /** Half of the {@link Deadline}'s patience, and longer than a million jobs' takeover. */
  private static final int LONGEST_WAIT_FOR_TAKEOVER_MS = 60_000;

  private static final int RETRY_MS = 2000;
  private static final int TURN_MS = 2;
  private static final int JOBS_PER_TURN = 2048;

  private final Term term;
  private final Neighbours neighbours;
  private final Choices choices;
  private final Reminders reminders;
  private final Deadline deadline;
  private final Map<String, CopyStream> streams = new TreeMap<>();

  /** A job has one placement at a time. */
  private final Map<String, CopyPlacement> placing = new HashMap<>();

  private final SlotQueue gathering = new SlotQueue();

  /** Copying these costs more than starting them, so that waits until the takeover's jobs run. */
  private final SlotQueue takenOver = new SlotQueue();

  private final SlotQueue arrived = new SlotQueue();
  private final SlotQueue resting = new SlotQueue();
  private final SlotQueue backlog = new SlotQueue();
  private final Map<String, List<CopyPlacement>> withdrawals = new TreeMap<>();
  private List<Object> rules = List.of();
  private List<String> ready = List.of();
  private List<String> longSilent = List.of();
  private List<String> closed = List.of();
  private boolean isRemaking;
  private long progressedMs;
  private long takeoverBeganMs;
  private long batchAtMs = Long.MIN_VALUE;
  private long retryAtMs = Long.MIN_VALUE;

  Copier(Term term, Neighbours neighbours, Choices choices, Reminders reminders) {
    this.term = term;
    this.neighbours = neighbours;
    this.choices = choices;
    this.reminders = reminders;
    this.deadline = new Deadline(term, BATCH_MS);
    this.progressedMs = term.nowMs();
    this.takeoverBeganMs = term.nowMs();
  }

  /** The held job may be new here. */
  void onChanged(ZoneJob job) {
    (job.type() == RecordType.TAKEOVER ? takenOver : gathering).add(job.slot());
    choices.rollCall().onChanged(job);
  }

  /** A caller waits for the job's copy, so that does not wait for others to share its call. */
  void hurry(String id) {
    ZoneJob job = term.state().jobs().findActive(id);
    if (job != null) {
      arrived.add(job.slot());
    }
  }

  void onCheckpointed(ZoneJob job) {
    resting.add(job.slot());
  }

  /** T4: what this zone says of the asker's copy. Only a leader that is current may say it. */
  CopyReport report(String id, String asker) {
    ZoneJob job = term.state().jobs().findActive(id);
    CopyPlacement placement = placing.get(id);
    if (job == null || job.standing() != JobRow.Standing.HELD) {
      return CopyReport.NOT_HELD;
    } else if ((placement != null && placement.standby.equals(asker)) || !isConfirmed(job)) {
      return CopyReport.NOT_REPLACED_YET;
    } else if (job.standby().equals(asker)) {
      return CopyReport.IN_USE;
    } else if (choices.rollCall().doubts(job)) {
      return CopyReport.NOT_REPLACED_YET;
    }
    return choices.mayChangeCopy(id, asker)
            && (choices.isProtected(job) || endsLastCopy(job, asker))
        ? CopyReport.NOT_NEEDED
        : CopyReport.NOT_REPLACED_YET;
  }

  /**
   * T13: a job's last copy goes only if no standby may have its next, or if the rules bar the job
   * from where that copy is. A standby that is silent, slow or restored may yet take the next.
   */
  private boolean endsLastCopy(ZoneJob job, String keeper) {
    return choices.allowedFor(job.head()).stream().allMatch(term.state().trust()::isWrittenOff)
        || (!expectsCopy(job) && choices.bars(job.head(), keeper));
  }

  /** Whether a job that has no copy should have one soon. */
  boolean expectsCopy(ZoneJob job) {
    return !deadline.hasPassedFor(job)
        && !choices.allowedFor(job.head()).stream().allMatch(choices::hasLostCopies);
  }

  /** As {@link Choices#problem}, or else what the standby has said itself. */
  String problem(String standby) {
    String known = choices.problem(standby);
    return known.isEmpty() ? stream(standby).problem() : known;
  }

  /** For how long jobs have been waiting, and no copy has been acknowledged. */
  long stalledMs() {
    return choices.countWaiting() == 0
        ? 0
        : term.nowMs() - Math.max(progressedMs, choices.rollCall().progressedMs());
  }

  /** Whether it has yet to look at every job, since the standbys or their rules changed. */
  boolean isRemaking() {
    return isRemaking;
  }

  private boolean isConfirmed(ZoneJob job) {
    return term.jobs().unconfirmed(job).isEmpty();
  }

  void tick() {
    long nowMs = term.nowMs();
    if (nowMs >= batchAtMs) {
      batchAtMs = nowMs + BATCH_MS;
      gathering.moveAllTo(arrived);
      releaseTakenOver(nowMs);
      deadline.tick();
      progressedMs = choices.countWaiting() == 0 ? nowMs : progressedMs;
    }
    if (nowMs >= retryAtMs) {
      retryAtMs = nowMs + RETRY_MS;
      resting.moveAllTo(backlog);
    }
    // Jobs are looked at only under choices that were noted, or a quick change back goes unseen.
    followChoices();
    if (!choices.isRestored()) {
      choices.rollCall().tick(ready, this::onMissing);
      lookAtSome(arrived, CopyStream::hasRoom);
      lookAtSome(backlog, CopyStream::hasRoomForBacklog);
    }
    withdrawals.values().forEach(it -> log(it, PlaceCopies.newBuilder()));
    withdrawals.clear();
    isRemaking &= !backlog.isEmpty();
    streams.values().forEach(CopyStream::flush);
  }

  private void releaseTakenOver(long nowMs) {
    if (term.state().takeovers().batches().isEmpty() && !term.pool().hasBacklogOfStarts()) {
      takeoverBeganMs = nowMs;
      takenOver.moveAllTo(backlog);
    } else if (nowMs - takeoverBeganMs >= LONGEST_WAIT_FOR_TAKEOVER_MS) {
      takenOver.moveAllTo(backlog);
    } else if (!takenOver.isEmpty()) {
      // It waits by choice, which is no stall.
      progressedMs = nowMs;
    }
  }

  /** Call it before a report, which must not take a job that was just barred for an overdue one. */
  void followChoices() {
    boolean rulesChanged = !rules.equals(choices.rules());
    if (rulesChanged) {
      rules = choices.rules();
      deadline.restart();
    }
    if (rulesChanged
        || !ready.equals(choices.ready())
        || !closed.equals(choices.closed())
        || !longSilent.equals(choices.longSilent())) {
      closed = choices.closed();
      isRemaking = true;
      longSilent = choices.longSilent();
      ready = choices.ready();
      streams.forEach((standby, stream) -> {
        if (!ready.contains(standby)) {
          stream.giveUpAll();
        }
      });
      backlog.addAllBelow(term.state().jobs().slots());
    }
  }

  private void lookAtSome(SlotQueue queue, Predicate<CopyStream> hasRoom) {
    long turnEndsMs = term.nowMs() + TURN_MS;
    Predicate<String> takesMore =
        standby -> ready.contains(standby) && hasRoom.test(stream(standby));
    for (int looked = 0;
        !queue.isEmpty()
            && looked < JOBS_PER_TURN
            && term.nowMs() < turnEndsMs
            && !term.proposals().isBulkBacklogged()
            && (ready.isEmpty() || Iterables.any(ready, takesMore::test));
        looked++) {
      ZoneJob job = term.state().jobs().atSlot(queue.remove());
      if (job != null
          && job.standing() == JobRow.Standing.HELD
          && isConfirmed(job)
          && !placing.containsKey(job.id())) {
        lookAt(job, takesMore);
      }
    }
  }

  private void lookAt(ZoneJob job, Predicate<String> takesMore) {
    boolean keepsCopy = choices.keepsCopy(job);
    // The old copy counts until the new one is logged.
    boolean staysPut = keepsCopy && !choices.handsOver(job);
    if (staysPut && !job.isCopyOutdated()) {
      return;
    }
    List<String> allowed = staysPut ? List.of(job.standby()) : choices.candidatesFor(job.head());
    String without = allowed.isEmpty() && !choices.named().isEmpty() ? Copies.FORBIDDEN : "";
    if (!keepsCopy && !job.standby().equals(without)) {
      withdraw(job, without);
      return;
    }
    for (String standby : allowed) {
      if (takesMore.test(standby) && choices.mayChangeCopy(job.id(), standby)) {
        stream(standby).add(begin(job, standby));
        return;
      }
    }
    // If none of them is ready, every job is looked at again once one is.
    if (!Collections.disjoint(allowed, ready)) {
      resting.add(job.slot());
    }
  }

  private void onMissing(ZoneJob job) {
    if (!placing.containsKey(job.id())) {
      withdraw(job, "");
    }
  }

  private void withdraw(ZoneJob job, String without) {
    if (choices.rollCall().doubts(job)) {
      // Another zone may have the last copy, and must keep it while a new one is made.
      deadline.restart();
    }
    withdrawals.computeIfAbsent(without, _ -> new ArrayList<>()).add(begin(job, without));
  }

  private CopyPlacement begin(ZoneJob job, String standby) {
    var placement = new CopyPlacement(job, standby);
    placing.put(job.id(), placement);
    return placement;
  }

  private CopyStream stream(String standby) {
    return streams.computeIfAbsent(
        standby, _ -> new CopyStream(term, choices, neighbours.get(standby), this));
  }

  @Override
  public void onStored(List<CopyPlacement> placements, CopyPosition position) {
    progressedMs = term.nowMs();
    log(placements, PlaceCopies.newBuilder().setPosition(position));
  }

  @Override
  public void onGivenUp(CopyPlacement placement) {
    end(placement, resting);
  }

  /** They all have the same standby. */
  private void log(List<CopyPlacement> placements, PlaceCopies.Builder command) {
    command.setStandby(placements.getFirst().standby);
    placements.forEach(
        it -> command.addJobs(it.job.id()).addArrivals(it.arrival).addSteps(it.step));
    term.proposals()
        .submitBulk(
            Command.newBuilder().setPlaceCopies(command),
            _ -> placements.forEach(it -> end(it, backlog)));
  }

  /** The job may have changed while it was being placed, so it joins a queue again. */
  private void end(CopyPlacement placement, SlotQueue queue) {
    String id = placement.job.id();
    placing.remove(id);
    ZoneJob job = term.state().jobs().findActive(id);
    String inUse = "";
    if (job != null && job.standing() == JobRow.Standing.HELD) {
      queue.add(job.slot());
      inUse = job.standby();
    }
    for (String standby : List.of(placement.formerStandby, placement.standby)) {
      if (!standby.equals(inUse)) {
        reminders.add(standby, id);
      }
    }
  }
}
