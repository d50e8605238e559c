package custody.simulator;

import custody.api.Caller;
import custody.api.ListPaymentsRequest;
import custody.api.Mark;
import custody.api.Payment;
import custody.api.Reply;
import custody.api.Request;
import custody.promises.Promise;
import java.util.HashSet;
import java.util.Set;

/** A program that follows one shard's {@code ListPayments}, and moves money for each payment. */
final class LedgerReader {
  private static final int EVERY_MS = 700;
  private static final int PAGE = 50;
  private static final int CATCH_UP_MS = 60_000;

  private final World world;
  private final SimulatedSink shard;
  private final Set<String> steps = new HashSet<>();
  private long last;
  private Mark mark = Mark.getDefaultInstance();

  LedgerReader(World world, SimulatedSink shard) {
    this.world = world;
    this.shard = shard;
    poll();
  }

  /** The sequence of the last payment that it has got. */
  long last() {
    return last;
  }

  /** Once the faults have ended, it must get every payment. */
  void checkCatchesUp() {
    long paid = paid();
    Promise.SHIPPED_BEFORE_SEEN.require(
        !shard.ledger().history().halted().isEmpty()
            || world.time.runUntil(() -> last >= paid, EVERY_MS, CATCH_UP_MS),
        "the reader of %s got only %d of %d payments",
        shard.name,
        last,
        paid);
  }

  private void poll() {
    ask();
    world.time.after(EVERY_MS, this::poll);
  }

  private void ask() {
    long after = last;
    long paidBefore = paid();
    var list = ListPaymentsRequest.newBuilder().setAfter(after).setLimit(PAGE).setMark(mark);
    shard.call(
        Call.CLIENT,
        new Caller(shard.name, Caller.Role.AUDITOR, "reader"),
        Request.newBuilder().setListPayments(list).build(),
        reply -> onReply(after, paidBefore, reply));
  }

  private void onReply(long after, long paidBefore, Reply reply) {
    world.trace.reachIf(
        reply.getRefusal().getMessage().contains("not in the off-site log"), Rarity.LIST_BEHIND);
    if (!reply.hasListPayments() || after != last) {
      return;
    }
    if (reply.getListPayments().getMark().getPosition() > mark.getPosition()) {
      mark = reply.getListPayments().getMark();
    }
    for (Payment payment : reply.getListPayments().getPaymentsList()) {
      Promise.LEDGER_ONLY_GROWS.require(
          payment.getSequence() == ++last, "%s listed a gap before %d", shard.name, last);
      Promise.PAID_ONCE.require(
          steps.add(payment.getJob() + " " + payment.getStep()),
          "a reader got step %d of %s twice",
          payment.getStep(),
          payment.getJob());
    }
    if (reply.getListPayments().getNext() != 0) {
      ask();
    } else {
      Promise.TRUTHFUL_ANSWERS.require(
          last >= paidBefore || shard.hasBeenRestored(),
          "%s ended a list at %d, though it had %d payments before the call",
          shard.name,
          last,
          paidBefore);
    }
  }

  private long paid() {
    return shard.ledger().totals().getPayments();
  }
}
