package custody.core.sink.time;

import custody.api.FinalizeRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.SinkJob;
import custody.core.Committed;
import custody.core.Feature;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.log.DueTimesChecked;
import custody.core.log.ShardNote;
import custody.core.sink.SinkState;
import custody.core.sink.archive.ArchiveReader;
import custody.core.sink.archive.InArchive;
import custody.core.sink.ledger.JobTable;
import custody.core.sink.ledger.Steps;
import custody.core.sink.reads.SliceOver;

/**
 * R12: gives back the delays that 0.4.0 may have taken from jobs. As it finalized a shard, it moved
 * every schedule back by as much as 0.3.1 had set the date back, rightly or not.
 *
 * <p>The rows do not say which, so the operator chooses, and the check errs late. It visits each
 * job once, when a shard whose date is set back goes from format 5 to 6. A next step is then due no
 * sooner than format 4 would have it, or than the job's last payment said if that is sooner.
 */
public final class DueTimeCheck {
  private static final int PAGE_JOBS = 1000;

  /** How many ticks it waits for the archive before it looks again. */
  private static final int RETRY_TICKS = 20;

  private final SinkState state;
  private final ArchiveReader archive;
  private final Calendar calendar;
  private final Proposals<Reply.Builder> proposals;
  private boolean isLogging;
  private int idleTicks;

  public DueTimeCheck(
      SinkState state,
      ArchiveReader archive,
      Calendar calendar,
      Proposals<Reply.Builder> proposals) {
    this.state = state;
    this.archive = archive;
    this.calendar = calendar;
    this.proposals = proposals;
  }

  /** Refuses a request that could move due times unasked. Returns what must be logged with it. */
  public Runnable chosenIn(FinalizeRequest request) {
    ShardNote note = state.ledger().note();
    long setBackMs = note == null ? 0 : SetBack.ms(note);
    int wanted = request.getFormat() == 0 ? Committed.FORMAT : request.getFormat();
    if (setBackMs > 0
        && wanted == Feature.CALENDAR.format()
        && !state.format().has(Feature.CALENDAR)) {
      throw Refused.notNow(
          "format 5 could pay steps early, since the shard's date was once set back. Finalize it"
              + " with the `custody` command of the release that it runs");
    }
    if (state.format().number() != 5 || wanted < 6 || request.getRepairDueTimes()) {
      return () -> {};
    }
    if (setBackMs > 0 && !request.hasRepairDueTimes()) {
      throw Refused.notNow(
          ("the shard's date was once set back by %d s. If that was before 0.4.0 finalized it, or"
                  + " you cannot tell, add `--due-times repair`, which delays older jobs by up to"
                  + " that much. Otherwise add `--due-times keep`")
              .formatted(Math.ceilDiv(setBackMs, 1000)));
    }
    return () ->
        proposals.submit(Command.newBuilder().setDueTimesChecked(DueTimesChecked.newBuilder()));
  }

  public void tick() {
    String after = state.ledger().setBack().uncheckedAfter();
    if (after == null || isLogging || calendar.reachedMs() == 0 || --idleTicks > 0) {
      return;
    }
    var page = new Page();
    DueTimesChecked.Builder checked = state.steps().inSlice(() -> page.check(after));
    idleTicks = page.lacksPayment ? RETRY_TICKS : 0;
    if (!page.lacksPayment || checked.hasThrough()) {
      isLogging = true;
      proposals.submit(Command.newBuilder().setDueTimesChecked(checked), _ -> isLogging = false);
    }
  }

  private final class Page {
    final DueTimesChecked.Builder checked = DueTimesChecked.newBuilder();
    boolean lacksPayment;
    int visited;

    DueTimesChecked.Builder check(String after) {
      try {
        JobTable.visitAfter(state.ledger().store(), after, this::visit);
      } catch (SliceOver _) {
        lacksPayment |= !checked.hasThrough();
      }
      return checked;
    }

    /** Past a payment that is archived, it goes on only to fetch the others that it will need. */
    boolean visit(SinkJob row) {
      try {
        long byMs = lostMs(row);
        if (!lacksPayment) {
          checked.setThrough(row.getJob());
          if (byMs > 0) {
            checked
                .addDelaysBuilder()
                .setJob(row.getJob())
                .setLastStep(row.getLastStep())
                .setByMs(byMs);
          }
        }
      } catch (InArchive missing) {
        archive.fetchForLater(missing.wanted());
        lacksPayment = true;
      }
      return ++visited < PAGE_JOBS;
    }
  }

  private long lostMs(SinkJob row) {
    long dueMs = state.ledger().offset().dateOf(row.getDueMs(), row.getLeaptMs());
    if (dueMs >= row.getDueMs()
        || row.getFinished()
        || row.getHead().getType() == RecordType.RETIRE) {
      return 0;
    }
    // A job that has yet to pay stores when its schedule began, which is not in the future.
    long saidMs = row.getLastStep() == 0 ? calendar.reachedMs() : nextDueMs(row);
    return Math.min(row.getDueMs(), saidMs) - dueMs;
  }

  /** Waiting for a file that cannot be read would let this job and all later ones pay early. */
  private long nextDueMs(SinkJob row) {
    Steps steps = state.steps();
    try {
      return steps
          .payments(steps.job(row.getJob()), row.getLastStep(), 1)
          .getFirst()
          .getNextDueMs();
    } catch (InArchive missing) {
      if (archive.unreadableThrough(missing.wanted().sequence()) == 0) {
        throw missing;
      }
      return Long.MAX_VALUE;
    }
  }
}
