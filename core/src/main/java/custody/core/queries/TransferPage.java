package custody.core.queries;

import custody.api.ListTransfersReply;
import custody.api.ListTransfersRequest;
import custody.api.Reply;
import custody.api.TransferInfo;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.rows.Transfer;
import custody.core.zone.ZoneState;

/** One page of the zone's unsettled transfers, in order of job. */
final class TransferPage implements Work {
  private static final int TRANSFERS_PER_STEP = 32;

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
    left -= count;
    after = state.transfers().page(after, count, this::add);
    if (!after.isEmpty() && left > 0 && bytes < PAGE_BYTES) {
      return true;
    }
    answer.send(Reply.newBuilder().setListTransfers(page.setNext(after)));
    return false;
  }

  private void add(Transfer transfer) {
    if (to.isEmpty() || to.equals(transfer.getSeal().getPeer())) {
      TransferInfo info = leader.describe(transfer);
      page.addTransfers(info);
      bytes += info.getSerializedSize();
    }
  }
}
