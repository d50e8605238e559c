package custody.core.queries;

import custody.api.ListTransfersReply;
import custody.api.ListTransfersRequest;
import custody.api.Reply;
import custody.api.TransferInfo;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneState;

/** One page of the zone's unsettled transfers, and then of its waiting moves, in order of job. */
final class TransferPage implements Work {
  private static final int TRANSFERS_PER_STEP = 32;

  /** Begins a cursor among the waiting moves. No job's id begins so. */
  private static final String WAITING = " ";

  private final ZoneState state;
  private final LeaderView leader;
  private final String to;
  private final Answer answer;
  private final ListTransfersReply.Builder page = ListTransfersReply.newBuilder();
  private String after;
  private int left;
  private int bytes;

  TransferPage(ZoneState state, LeaderView leader, ListTransfersRequest request, Answer answer) {
    if (!request.getTo().isEmpty()) {
      state.routing().checkZone(request.getTo());
    }
    this.state = state;
    this.leader = leader;
    this.to = request.getTo();
    this.answer = answer;
    this.after = request.getAfter();
    this.left = Inputs.pageSize(request.getLimit());
  }

  @Override
  public boolean step() {
    int count = Math.min(TRANSFERS_PER_STEP, left);
    int before = page.getTransfersCount();
    if (after.startsWith(WAITING)) {
      String last = leader.pageWaitingMoves(after.substring(WAITING.length()), count, this::add);
      after = last.isEmpty() ? "" : WAITING + last;
    } else {
      String last = state.transfers().page(after, count, this::add);
      after = last.isEmpty() ? WAITING : last;
    }
    left -= after.equals(WAITING) ? page.getTransfersCount() - before : count;
    if (!after.isEmpty() && left > 0 && bytes < PAGE_BYTES) {
      return true;
    }
    answer.send(Reply.newBuilder().setListTransfers(page.setNext(after)));
    return false;
  }

  private void add(Transfer transfer) {
    if (to.isEmpty() || to.equals(transfer.peer())) {
      add(leader.describe(transfer));
    }
  }

  private void add(TransferInfo info) {
    if (to.isEmpty() || to.equals(info.getTo())) {
      page.addTransfers(info);
      bytes += info.getSerializedSize();
    }
  }
}
