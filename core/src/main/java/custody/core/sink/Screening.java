package custody.core.sink;

import custody.api.Effects;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Write;
import custody.api.WriteReply;
import custody.api.WriteRequest;
import custody.api.Written;
import custody.api.Written.Result;
import custody.core.log.Command;
import custody.core.sink.archive.ArchiveReader;
import custody.core.sink.archive.InArchive;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.ledger.Steps;
import custody.core.sink.live.LiveScreening;
import custody.core.sink.reads.SliceOver;
import custody.core.sink.restore.Recovery;
import custody.core.sink.restore.ReplayDemands;
import custody.core.sink.shipping.Shipper;
import custody.core.sink.time.Calendar;
import custody.core.sink.time.Offset;
import custody.lineage.Hashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request of writes at the sink's leader, which answers repeats, bad steps and early ones
 * itself. The rest are logged, and judged again when they are applied.
 *
 * <p>The request waits for the clocks and then for the log, and the date can be set during either
 * wait. So it keeps no due time, and reads each from the job's row where it uses it.
 */
final class Screening {
  /** How soon an early write is sent again while the clocks disagree. */
  private static final long RETRY_IN_DOUBT_MS = 1000;

  /** A paused job need not ask again, since resuming it opens a new epoch. */
  private static final long WAIT_WHILE_PAUSED_MS = 86_400_000;

  private static final class Item {
    final Write write;

    /** It is for its job's next step, so it is paid once that is due. */
    boolean isNext;

    boolean needsAnchor;

    /** If the step before has no hash: when this one is due, as a row would store that. */
    long afterUnhashedMs;

    Written.@Nullable Builder answer;

    Item(Write write) {
      this.write = write;
    }
  }

  private final Steps steps;
  private final Calendar calendar;
  private final String zone;
  private final Request request;
  private final List<Item> items = new ArrayList<>();
  private final ArchiveReader archive;
  private final LiveScreening live;
  private final Shipper shipper;
  private final ReplayDemands replays;
  private boolean wantsRound;
  private boolean awaitsShipping;
  private long round;

  Screening(
      Steps steps,
      Calendar calendar,
      ArchiveReader archive,
      Shipper shipper,
      ReplayDemands replays,
      String zone,
      Request request) {
    this.steps = steps;
    this.calendar = calendar;
    this.zone = zone;
    this.request = request;
    this.archive = archive;
    this.shipper = shipper;
    this.replays = replays;
    this.live = new LiveScreening(steps, calendar, zone);
    steps.expect(request.getWrite());
  }

  /**
   * Goes on through its writes for one slice of the loop, and says whether it has seen them all.
   */
  boolean screenSome() {
    try {
      round = steps.inSlice(this::screenRest) || calendar.isOld() ? calendar.nextRound() : 0;
      return true;
    } catch (SliceOver _) {
      return false;
    }
  }

  /** Returns whether any write needs a newer reading of the clocks. */
  private boolean screenRest() {
    while (items.size() < request.getWrite().getWritesCount()) {
      var item = new Item(request.getWrite().getWrites(items.size()));
      LedgerJob job = steps.job(item.write.getJob());
      try {
        screen(item, job);
      } catch (InArchive missing) {
        archive.fetchForLater(missing.wanted());
        item.answer = Steps.notYet(job);
      }
      items.add(item);
      awaitsShipping |= awaitsShipping(item.write);
      wantsRound |= item.needsAnchor || (item.isNext && dueMs(item, job) > calendar.reachedMs());
    }
    return wantsRound;
  }

  /** Whether any of its steps is confirmed only once it is shipped. */
  boolean awaitsShipping() {
    return awaitsShipping;
  }

  /**
   * S9. Nothing else records what a live job's step saw. After a final step the zone erases the
   * job's state, so no replay could show what that step paid.
   */
  private static boolean awaitsShipping(Write write) {
    return write.hasInput() || write.getFinishes();
  }

  private Written.Builder onceShipped(Write write, Written.Builder written) {
    LedgerJob job = steps.job(write.getJob());
    if (!(job.isLive() || job.isFinished()) || job.lastSequence() <= shipper.lastPayment()) {
      return written;
    }
    return switch (written.getResult()) {
      case PAID, REPEATED, EARLY, OTHER_INPUT -> Steps.notYet(job).setWaitMs(shipper.hurry());
      default -> written;
    };
  }

  /** Whether it needs no newer reading of the clocks than the calendar has. */
  boolean isReady() {
    return calendar.reachedMs() > 0 && (round == 0 || calendar.isOver(round));
  }

  /** Once it is ready: what to log, or null if every write has its answer. */
  Command.@Nullable Builder decide() {
    long anchorMs = round == 0 ? 0 : calendar.anchorMs(round);
    WriteRequest.Builder logged = request.getWrite().toBuilder().clearWrites();
    var dueAfter = new HashMap<Long, Long>();
    for (Item item : items) {
      if (wantsRound && item.isNext) {
        LedgerJob job = steps.job(item.write.getJob());
        long dueMs = dueMs(item, job);
        if (dueMs > calendar.reachedMs() || (item.needsAnchor && anchorMs == 0)) {
          item.answer = Written.newBuilder().setResult(Result.EARLY);
          item.answer.setLastStep(item.write.getStep() - 1);
        } else if (dueMs > 0 && item.afterUnhashedMs > 0) {
          dueAfter.merge(job.lastSequence(), dueMs, Math::max);
        }
      }
      if (item.answer == null) {
        logged.addWrites(item.write);
      }
    }
    if (logged.getWritesCount() == 0) {
      return null;
    }
    boolean whole = logged.getWritesCount() == items.size();
    Request rest = whole ? request : request.toBuilder().setWrite(logged).build();
    Command.Builder command = SinkRequests.command(zone, rest);
    command
        .getSinkCallBuilder()
        .setCalendarMs(calendar.reachedMs())
        .setAnchorMs(anchorMs)
        .setOffsetMs(calendar.offsetMs())
        .putAllDueAfter(dueAfter);
    return command;
  }

  /** The reply to the whole request, given the results of the writes that were logged. */
  Reply.Builder reply(List<Written> ofLogged) {
    Iterator<Written> logged = ofLogged.iterator();
    var reply =
        WriteReply.newBuilder()
            .setPayments(steps.countPayments())
            .setShippedPayments(shipper.lastPayment());
    for (Item item : items) {
      Written.Builder written = item.answer == null ? logged.next().toBuilder() : item.answer;
      if (item.write.hasInput()) {
        written = live.inOpenEpoch(item.write, written);
      }
      if (awaitsShipping(item.write) || written.getResult() == Result.REPEATED) {
        // The answer to a repeat tells of the job's last step too.
        written = onceShipped(item.write, written);
      }
      complete(item, written);
      if (item.write.hasInput()) {
        live.addNextInput(item.write, written);
      }
      if (awaitsResuming(item.write, written)) {
        written.setWaitMs(WAIT_WHILE_PAUSED_MS);
      }
      reply.addResults(written);
    }
    if (calendar.isAgreed()) {
      reply.setTimeMs(calendar.estimateForZonesMs());
    }
    return Reply.newBuilder().setWrite(reply);
  }

  private boolean awaitsResuming(Write write, Written.Builder written) {
    if (written.getResult() != Result.EARLY && written.getResult() != Result.OTHER_INPUT) {
      return false;
    }
    LedgerJob job = steps.job(write.getJob());
    return job.isPaused() && write.getStep() > job.lastStep();
  }

  private void screen(Item item, LedgerJob job) {
    Write write = item.write;
    if (write.getAsksVersions()) {
      item.answer = versionsFor(job, write);
      return;
    } else if (LiveScreening.onlyAsks(write)) {
      item.answer = live.answer(job, write);
      return;
    }
    Written.Builder verdict = steps.judge(job, zone, write);
    Result result = verdict.getResult();
    if (result == Result.REPEATED || result == Result.CONFLICT || result == Result.INVALID) {
      item.answer = result == Result.REPEATED && steps.showsLostEffects(write) ? null : verdict;
    } else if (result == Result.NOT_YET && request.getWrite().getArrivals()) {
      // It has been held in vain, and a zone that is cut off may have thousands more.
      item.answer = verdict;
    } else if (result != Result.STALE && write.getStep() > job.lastStep()) {
      // Entries in flight may yet open its epoch, or pay the step before it.
      String objection = objection(job, write);
      if (objection != null) {
        item.answer = verdict.setResult(Result.INVALID).setProblem(objection);
      } else if (result == Result.PAID && replays.refuses(job, write)) {
        item.answer = verdict.setResult(Result.STALE);
      } else if (write.getStep() == job.lastStep() + 1 && job.hasHead()) {
        item.isNext = true;
        if (Steps.followsUnhashed(job, write)) {
          item.afterUnhashedMs = steps.dueAfterUnhashedMs(job, write);
        }
        item.needsAnchor = Steps.needsAnchor(job, write);
      }
    }
  }

  /**
   * J4: null if the question must be logged, to fix a version's first step. A worker hears of that
   * step only once it is shipped, so no recovery can fix another.
   */
  private Written.@Nullable Builder versionsFor(LedgerJob job, Write question) {
    Written.Builder refusal = steps.refusalOfEpoch(job, zone, question);
    if (refusal == null && steps.mayHaveLostVersionStart(job, question)) {
      return Written.newBuilder()
          .setResult(Result.INVALID)
          .setProblem(
              "is of a job whose upgrade was lost with the off-site log's end: retire the job, and create it again");
    } else if (refusal != null || job.awaitsVersion()) {
      return refusal;
    } else if (job.versions().getPosition() > shipper.progress().getShipped()) {
      return Steps.notYet(job).setWaitMs(shipper.hurry());
    }
    long dueMs = Steps.nextDueMs(job, steps.offset(calendar.offsetMs()));
    return Written.newBuilder()
        .setResult(Result.OTHER_INPUT)
        .setLastStep(job.lastStepToTell())
        .setWaitMs(dueMs == 0 || job.isLive() || !calendar.isAgreed() ? 0 : calendar.waitMs(dueMs))
        .setVersions(job.versions());
  }

  private @Nullable String objection(LedgerJob job, Write write) {
    String ofLiveJob = live.objection(job, write);
    if (ofLiveJob != null) {
      return ofLiveJob;
    } else if (!Steps.isHashed(write)) {
      // Nothing would say when the step after it is due, or whether there is one.
      return "has no state hash: upgrade its worker, as the changelog says";
    } else if (steps.lacksDueTime(job, write)) {
      return "follows a step in doubt, and does not say when it is due: upgrade its worker";
    }
    return write.getStateHash().size() != Hashes.BYTES
        ? "has a state hash of " + write.getStateHash().size() + " bytes: use SHA-256"
        : Effects.objection(write.getEffectsList());
  }

  /** When the item's step is due by the present date, or 0 if it waits for nothing. */
  private long dueMs(Item item, LedgerJob job) {
    Offset offset = steps.offset(calendar.offsetMs());
    if (item.write.getStep() <= job.lastStep()) {
      return 0;
    } else if (item.write.hasInput() && item.afterUnhashedMs == 0) {
      return live.dueMs(job, item.write);
    }
    return item.afterUnhashedMs > 0
        ? steps.dateAfterUnhashed(job, item.afterUnhashedMs, offset)
        : Steps.nextDueMs(job, offset);
  }

  /** Adds what only the caller needs, and followers therefore leave out. */
  private void complete(Item item, Written.Builder written) {
    Write write = item.write;
    if (written.getResult() == Result.EARLY) {
      written.setDueMs(dueMs(item, steps.job(write.getJob())));
      long waitMs = calendar.waitMs(written.getDueMs());
      written.setWaitMs(calendar.isAgreed() ? Math.max(1, waitMs) : RETRY_IN_DOUBT_MS);
    } else if (written.getDueMs() > 0) {
      LedgerJob job = steps.job(write.getJob());
      Offset offset = steps.offset(calendar.offsetMs());
      boolean isHashed = written.getResult() == Result.PAID || !written.getReceipt().isEmpty();
      if (write.getStep() == job.lastStep()) {
        // A step with no hash left no due time in the row, and its repeat has computed one.
        long dueMs =
            job.hasSchedule()
                ? job.dueMs(offset)
                : steps.dateAfterUnhashed(job, written.getDueMs(), offset);
        giveDueTime(dueMs, written.setWaitMs(calendar.waitMs(dueMs)));
      } else if (!isHashed) {
        giveDueTime(steps.dateAfterEarlierUnhashed(job, written.getDueMs(), offset), written);
      }
      if (isHashed) {
        written.setReceipt(Steps.receipt(write, written.getDueMs()));
      }
    }
  }

  /**
   * R12: a recovery may get this time back, and have lost the log's note that the date was set
   * back. So the time leaves out every setting back. See {@link Recovery#dateOfGiven}. An earlier
   * step's time comes so from its own line of the ledger.
   */
  private void giveDueTime(long dueMs, Written.Builder written) {
    if (steps.canBeRecovered()) {
      written.setDueMs(calendar.forZonesMs(dueMs));
    }
  }
}
