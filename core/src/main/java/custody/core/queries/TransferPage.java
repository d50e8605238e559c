package custody.core.queries;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import custody.api.CustodyRecord;
import custody.api.ListTransfersReply;
import custody.api.ListTransfersRequest;
import custody.api.Reply;
import custody.api.TransferInfo;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.rows.JobRow;
import custody.core.zone.Confirmations;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * One page of the zone's open moves, in order of job. A move waits, is sealed, and then awaits the
 * sink. One cursor covers all three, so a move that gets on between two pages is listed once.
 */
final class TransferPage implements Work {
  private static final int JOBS_PER_STEP = 32;

  private final ZoneState state;
  private final LeaderView leader;
  private final String to;
  private final long wallMs;
  private final Answer answer;
  private final ListTransfersReply.Builder page = ListTransfersReply.newBuilder();
  private String after;
  private int left;
  private int bytes;

  TransferPage(
      ZoneState state,
      LeaderView leader,
      ListTransfersRequest request,
      long wallMs,
      Answer answer) {
    if (!request.getTo().isEmpty()) {
      state.routing().checkZone(request.getTo());
    }
    this.state = state;
    this.leader = leader;
    this.to = request.getTo();
    this.wallMs = wallMs;
    this.answer = answer;
    this.after = request.getAfter();
    this.left = Inputs.pageSize(request.getLimit());
  }

  @Override
  public boolean step() {
    int count = Math.min(JOBS_PER_STEP, left);
    ListMultimap<String, TransferInfo> byJob = MultimapBuilder.treeKeys().arrayListValues().build();
    String lastAsked =
        leader.pageWaitingMoves(after, count, move -> byJob.put(move.getJob(), move));
    String lastSealed =
        state.transfers().page(after, count, job -> addSealed(job, byJob.get(job.id())));
    String lastFitting =
        byJob.keySet().size() > count ? Iterables.get(byJob.keySet(), count - 1) : "";
    after =
        Stream.of(lastAsked, lastSealed, lastFitting)
            .filter(job -> !job.isEmpty())
            .min(Comparator.naturalOrder())
            .orElse("");
    byJob.values().stream()
        .filter(move -> after.isEmpty() || move.getJob().compareTo(after) <= 0)
        .filter(move -> to.isEmpty() || to.equals(move.getTo()))
        .forEach(this::add);
    left -= count;
    if (!after.isEmpty() && left > 0 && bytes < PAGE_BYTES) {
      return true;
    }
    answer.send(Reply.newBuilder().setListTransfers(page.setNext(after)));
    return false;
  }

  private void addSealed(ZoneJob job, List<TransferInfo> moves) {
    job.transfers().forEach(transfer -> moves.add(leader.describe(transfer)));
    int seal = Confirmations.indexOf(job.unconfirmed(), job.hash());
    if (job.standing() == JobRow.Standing.DEPARTED
        && seal >= 0
        && moves.stream().noneMatch(move -> move.getEpoch() == job.epoch())) {
      CustodyRecord record = state.archive().record(job.unconfirmed().get(seal).place());
      moves.add(
          TransferInfo.newBuilder()
              .setJob(job.id())
              .setEpoch(job.epoch())
              .setTo(record.getPeer())
              .setAgeMs(Math.max(0, wallMs - record.getTimeMs()))
              .setReason(record.getReason())
              .setWaitingFor("the sink")
              .build());
    }
  }

  private void add(TransferInfo move) {
    page.addTransfers(move);
    bytes += move.getSerializedSize();
  }
}
