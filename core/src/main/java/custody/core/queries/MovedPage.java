package custody.core.queries;

import custody.api.CustodyRecord;
import custody.api.DrainedJob;
import custody.api.GetDrainReply;
import custody.api.Limits;
import custody.api.Reply;
import custody.core.Answer;
import custody.core.Refused;
import custody.core.rows.DrainRow;
import custody.core.zone.ZoneState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of the jobs that a drain has moved, from the Seals that the log counted for it. Release
 * 0.2.0 noted none, so a drain that it began gets a {@link SearchedPage}.
 */
final class MovedPage implements Work {
  private static final int MOVES_PER_STEP = 32;

  /** A cursor has this bit, a count's number and a place in it. One without is a search's. */
  private static final long COUNTED = 1L << 52;

  private static final int PLACE_BITS = 20;

  private final ZoneState state;
  private final DrainRow row;
  private final Answer answer;
  private final GetDrainReply.Builder page = GetDrainReply.newBuilder();
  private @Nullable Work search;
  private long unchecked;
  private long unnoted;
  private long number;
  private int place;
  private List<Long> leaves = List.of();

  MovedPage(ZoneState state, String drain, long from, Answer answer) {
    this.state = state;
    this.row = state.drains().get(drain);
    this.answer = answer;
    page.setDrain(state.transfers().describe(row.getInfo()));
    if (from == 0) {
      unchecked = row.getCounts();
      unnoted = row.getInfo().getMoved();
    } else if ((from & COUNTED) == 0) {
      search = new SearchedPage(state, drain, from, answer);
    } else {
      number = (from & (COUNTED - 1)) >> PLACE_BITS;
      place = (int) (from & ((1 << PLACE_BITS) - 1));
    }
  }

  @Override
  public boolean step() {
    if (search != null) {
      return search.step();
    } else if (unchecked > 0) {
      unnoted -= leavesOf(--unchecked).stream().filter(leaf -> leaf > 0).count();
    } else if (unnoted > 0) {
      search = new SearchedPage(state, row.getInfo().getPlan().getId(), 0, answer);
    } else if (number < row.getCounts() && page.getMovedJobsCount() < Limits.PAGE_ITEMS) {
      addSome();
    } else {
      answer.send(reply());
      return false;
    }
    return true;
  }

  /** Whoever has the last page of a drain that has stopped takes the list for whole. */
  private Reply.Builder reply() {
    long unsettled = page.getDrain().getUnsettled();
    if (unsettled > 0 && page.getMovedJobsCount() == 0) {
      return Refused.unavailable(
              "the list is incomplete, since %d of the drain's moves have yet to settle; see `custody transfers`"
                  .formatted(unsettled))
          .reply();
    }
    boolean hasMore = number < row.getCounts() || unsettled > 0;
    page.setNextMoved(hasMore ? COUNTED | (number << PLACE_BITS) | place : 0);
    return Reply.newBuilder().setGetDrain(page);
  }

  private List<Long> leavesOf(long count) {
    return state.drains().counted(row.getInfo().getPlan().getId(), count).getLeavesList();
  }

  private void addSome() {
    leaves = leaves.isEmpty() ? leavesOf(number) : leaves;
    int room = Math.min(MOVES_PER_STEP, Limits.PAGE_ITEMS - page.getMovedJobsCount());
    for (int end = Math.min(leaves.size(), place + room); place < end; place++) {
      if (leaves.get(place) > 0) {
        page.addMovedJobs(movedBy(state.archive().record(leaves.get(place))));
      }
    }
    if (place >= leaves.size()) {
      number++;
      place = 0;
      leaves = List.of();
    }
  }

  static DrainedJob.Builder movedBy(CustodyRecord seal) {
    return DrainedJob.newBuilder()
        .setJob(seal.getJob())
        .setTo(seal.getPeer())
        .setEpoch(seal.getEpoch() + 1);
  }
}
