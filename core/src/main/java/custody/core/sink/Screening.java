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
import custody.lineage.Hashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One request of writes at the sink's leader, which answers repeats, bad steps and early ones
 * itself. The rest are logged, and judged again when they are applied.
 */
final class Screening {
  /** How soon an early write is sent again while the clocks disagree. */
  private static final long RETRY_IN_DOUBT_MS = 1000;

  private static final long RETRY_WHILE_SET_BACK_MS = 5000;

  private static final class Item {
    final Write write;
    long dueMs;
    boolean needsAnchor;
    boolean isStale;
    Written.@Nullable Builder answer;

    Item(Write write) {
      this.write = write;
    }
  }

  private final Steps steps;
  private final Calendar calendar;
  private final Leaps leaps;
  private final String zone;
  private final Request request;
  private final List<Item> items = new ArrayList<>();
  private final ArchiveReader archive;
  private long round;
  private final Map<Long, Long> dueAfter = new HashMap<>();

  Screening(
      Steps steps,
      Calendar calendar,
      Leaps leaps,
      ArchiveReader archive,
      String zone,
      Request request) {
    this.steps = steps;
    this.calendar = calendar;
    this.leaps = leaps;
    this.zone = zone;
    this.request = request;
    this.archive = archive;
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
      Job job = steps.job(item.write.getJob());
      try {
        screen(item, job);
      } catch (InArchive missing) {
        archive.fetchForLater(missing.wanted());
        item.answer = Steps.notYet(job);
      }
      items.add(item);
    }
    return items.stream().anyMatch(item -> item.needsAnchor || item.dueMs > calendar.reachedMs());
  }

  /** Whether it needs no newer reading of the clocks than the calendar has. */
  boolean isReady() {
    return calendar.reachedMs() > 0 && (round == 0 || calendar.isOver(round));
  }

  /** Whether it could pay a step, or confirm one. An epoch that has ended never opens again. */
  boolean mayConfirm() {
    return items.stream()
        .anyMatch(item ->
            item.answer == null ? !item.isStale : item.answer.getResult() == Result.REPEATED);
  }

  /** Once it is ready: what to log, or null if every write has its answer. */
  Command.@Nullable Builder decide() {
    long anchorMs = round == 0 ? 0 : calendar.anchorMs(round);
    WriteRequest.Builder logged = request.getWrite().toBuilder().clearWrites();
    for (Item item : items) {
      if (item.dueMs > calendar.reachedMs() || (item.needsAnchor && anchorMs == 0)) {
        item.answer = Written.newBuilder().setResult(Result.EARLY).setDueMs(item.dueMs);
        item.answer.setLastStep(item.write.getStep() - 1);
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
        .setLeaptMs(leaps.leaptMs())
        .putAllDueAfter(dueAfter);
    return command;
  }

  /** The reply to the whole request, given the results of the writes that were logged. */
  Reply.Builder reply(List<Written> ofLogged) {
    Iterator<Written> logged = ofLogged.iterator();
    var reply = WriteReply.newBuilder();
    for (Item item : items) {
      Written.Builder written = item.answer == null ? logged.next().toBuilder() : item.answer;
      complete(item.write, written);
      reply.addResults(written);
    }
    return Reply.newBuilder().setWrite(reply);
  }

  private void screen(Item item, Job job) {
    Write write = item.write;
    Written.Builder verdict = steps.judge(job, zone, write);
    Result result = verdict.getResult();
    item.isStale = result == Result.STALE;
    if (result == Result.REPEATED || result == Result.CONFLICT || result == Result.INVALID) {
      item.answer = verdict;
    } else if (result == Result.NOT_YET && request.getWrite().getArrivals()) {
      // It has been held in vain, and a zone that is cut off may have thousands more.
      item.answer = verdict;
    } else if (result != Result.STALE && write.getStep() > job.lastStep()) {
      // Entries in flight may yet open its epoch, or pay the step before it.
      String objection = objection(write);
      if (objection != null) {
        item.answer = verdict.setResult(Result.INVALID).setProblem(objection);
      } else if (write.getStep() == job.lastStep() + 1 && job.hasHead()) {
        item.dueMs = Steps.nextDueMs(job, leaps.leaptMs());
        if (Steps.followsUnhashed(job, write)) {
          item.dueMs = steps.dueAfterUnhashedMs(job, write) + Job.shiftMs(0, leaps.leaptMs());
          dueAfter.merge(job.lastSequence(), item.dueMs, Math::max);
        }
        item.needsAnchor = Steps.needsAnchor(job, write);
      }
    }
  }

  private static @Nullable String objection(Write write) {
    if (!Steps.isHashed(write)) {
      // Nothing would say when the step after it is due, or whether there is one.
      return "has no state hash: upgrade its worker, as the changelog says";
    }
    return write.getStateHash().size() != Hashes.BYTES
        ? "has a state hash of " + write.getStateHash().size() + " bytes: use SHA-256"
        : Effects.objection(write.getEffectsList());
  }

  /** A worker never asks again sooner, so this must hold however the clocks have been set. */
  private long waitMs(Write write, Written.Builder written) {
    if (leaps.leaptMs() == 0 && written.getResult() == Result.PAID) {
      return calendar.waitMs(written.getDueMs());
    }
    Job job = steps.job(write.getJob());
    boolean repeatsLast =
        written.getResult() == Result.REPEATED && write.getStep() == job.lastStep();
    long dueMs = repeatsLast && job.hasSchedule() ? job.dueMs(leaps.leaptMs()) : written.getDueMs();
    long waitMs = calendar.waitMs(dueMs);
    // Clocks that have been set back since its schedule began may be set right at any moment.
    long setBackMs = Math.max(0, job.leaptMs() - leaps.leaptMs());
    return Math.min(waitMs, Math.max(waitMs - setBackMs, RETRY_WHILE_SET_BACK_MS));
  }

  /** Adds what only the caller needs, and followers therefore leave out. */
  private void complete(Write write, Written.Builder written) {
    if (written.getResult() == Result.EARLY) {
      long waitMs = Math.max(1, waitMs(write, written));
      written.setWaitMs(calendar.isAgreed() ? waitMs : RETRY_IN_DOUBT_MS);
    } else if (written.getDueMs() > 0) {
      long waitMs = waitMs(write, written);
      written.setWaitMs(calendar.isAgreed() ? waitMs : Math.min(waitMs, Steps.delayMs(write)));
      if (written.getResult() == Result.PAID) {
        written.setReceipt(Steps.receipt(write, written.getDueMs()));
      }
    }
  }
}
