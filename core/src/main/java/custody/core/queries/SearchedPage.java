package custody.core.queries;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.DrainPlan;
import custody.api.GetDrainReply;
import custody.api.Head;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.Reply;
import custody.core.Answer;
import custody.core.rows.DrainRow;
import custody.core.rows.Episode;
import custody.core.zone.Drains;
import custody.core.zone.Governance;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import custody.lineage.HashedRecord;

/** One page of the jobs that a drain has moved, by a search of the zone's history for its Seals. */
final class SearchedPage implements Work {
  private static final int LEAVES_PER_STEP = 32;
  private static final int LEAVES_PER_PAGE = 20_000;

  private final ZoneState state;
  private final Answer answer;
  private final GetDrainReply.Builder page = GetDrainReply.newBuilder();
  private final long horizon;
  private final long end;
  private long next;

  SearchedPage(ZoneState state, String drain, long from, Answer answer) {
    DrainRow row = state.drains().get(drain);
    this.state = state;
    this.answer = answer;
    this.horizon = row.getHorizon();
    page.setDrain(row.getInfo());
    long size = state.archive().tree().size();
    // An eviction's horizon moves each time that it starts again.
    this.next = Math.clamp(from, Governance.isEviction(drain) ? 0 : horizon, size);
    this.end = Math.min(size, next + LEAVES_PER_PAGE);
  }

  @Override
  public boolean step() {
    for (int i = 0; i < LEAVES_PER_STEP && !isFull(); i++) {
      ByteString leaf = state.archive().leaf(next++);
      if (leaf != null) {
        add(HashedRecord.parse(leaf).record(), next - 1);
      }
    }
    if (isFull()) {
      page.setNextMoved(next < state.archive().tree().size() ? next : 0);
      answer.send(Reply.newBuilder().setGetDrain(page));
    }
    return !isFull();
  }

  private boolean isFull() {
    return next == end || page.getMovedJobsCount() == Limits.PAGE_ITEMS;
  }

  /** R6: a job has not moved until the sink has ended its epoch. */
  private void add(CustodyRecord seal, long leaf) {
    if (!Drains.mayHaveWritten(page.getDrain(), seal)
        || state.arrivedSince(seal.getJob(), seal.getEpoch(), horizon)
        || isSpared(seal)) {
      return;
    }
    ZoneJob job = state.jobs().find(seal.getJob());
    Episode ending = state.ending(seal.getJob(), seal.getEpoch());
    if (ending != null
        && ending.getOutcome() == RecordType.ADMIT
        && job.endedEpoch() >= seal.getEpoch()
        && !job.wasRefusedAt(leaf)) {
      page.addMovedJobs(MovedPage.movedBy(seal).setUncertain(true));
    }
  }

  /** 0.2.0 also took the jobs on which the rule failed. */
  private boolean isSpared(CustodyRecord seal) {
    DrainPlan plan = page.getDrain().getPlan();
    Head job = Head.newBuilder().setKind(seal.getKind()).setLabels(seal.getLabels()).build();
    return !plan.getUnless().isEmpty() && state.routing().unless(plan, job).allows();
  }
}
