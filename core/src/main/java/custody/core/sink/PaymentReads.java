package custody.core.sink;

import custody.api.Caller;
import custody.api.ListPaymentsReply;
import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.Reply;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Host;
import custody.core.Refused;
import custody.core.queries.Turns;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Answers {@code ListPayments}. A reader gets only payments that are shipped, and yet sees each one
 * that was made before its call: the call waits for those, and is refused if they do not come.
 */
final class PaymentReads {
  /** Many times the usual lag, and well within a client's deadline. */
  private static final int PATIENCE_MS = 2000;

  /**
   * @param owed the ledger's last payment when the call began to wait, or 0 if it has not waited
   * @param fetched whether the archive has been read for it
   */
  private record Read(Caller caller, Request request, long owed, boolean fetched) {}

  private record Waiting(Read read, Answer answer, long untilMs) {}

  private final Ledger ledger;
  private final Turns turns;
  private final ArchiveReader archive;
  private final Shipper shipper;
  private final Gate gate;
  private final Host host;

  /** Each still counts against its caller's allowance in {@link Turns}. */
  private final Queue<Waiting> waiting = new ArrayDeque<>();

  PaymentReads(
      Ledger ledger, Turns turns, ArchiveReader archive, Shipper shipper, Gate gate, Host host) {
    this.ledger = ledger;
    this.turns = turns;
    this.archive = archive;
    this.shipper = shipper;
    this.gate = gate;
    this.host = host;
  }

  void list(Caller caller, Request request, Answer answer) {
    list(new Read(caller, request, 0, /* fetched= */ false), answer);
  }

  void flush() {
    while (!waiting.isEmpty()
        && (waiting.element().read().owed() <= shipper.lastPayment()
            || waiting.element().untilMs() <= host.monotonicMs())) {
      Waiting next = waiting.remove();
      list(next.read(), next.answer());
    }
  }

  private void list(Read read, Answer answer) {
    answer.attempt(
        () -> turns.work(read.caller(), read.request(), answer, to -> () -> listSome(read, to)));
  }

  /** Returns whether it needs another slice of the loop. */
  private boolean listSome(Read read, Answer answer) {
    try {
      ListPaymentsRequest request = read.request().getListPayments();
      var page = ledger.payments().inSlice(() -> Listings.page(ledger, request));
      Listings.requireReached(ledger, request);
      answer(read, page, answer);
    } catch (SliceOver _) {
      return true;
    } catch (InArchive missing) {
      if (read.fetched()) {
        throw Listings.inArchive();
      }
      var again = new Read(read.caller(), read.request(), read.owed(), /* fetched= */ true);
      archive.fetch(
          missing.wanted(),
          failure ->
              failure.ifPresentOrElse(
                  refused -> answer.send(refused.reply()), () -> list(again, answer)));
    }
    return false;
  }

  private void answer(Read read, ListPaymentsReply.Builder page, Answer answer) {
    List<Payment> all = page.getPaymentsList();
    long lastShipped = shipper.lastPayment();
    List<Payment> shipped = all.stream().takeWhile(it -> it.getSequence() <= lastShipped).toList();
    if (shipped.size() < all.size()) {
      // A shard that does not serve ships nothing, and only a reader that accepts a gap gets here.
      boolean acceptsGap = !gate.isOpen() && read.request().getListPayments().getAllowIncomplete();
      if (read.owed() == 0 && !acceptsGap) {
        var again =
            new Read(read.caller(), read.request(), ledger.payments().last(), /* fetched= */ false);
        waiting.add(new Waiting(again, answer, host.monotonicMs() + PATIENCE_MS));
        return;
      }
      boolean isBehind = !acceptsGap && all.get(shipped.size()).getSequence() <= read.owed();
      page.clearPayments()
          .addAllPayments(shipped)
          .setNext(isBehind ? cursorAfter(shipped, read) : 0);
    }
    answer.send(Reply.newBuilder().setListPayments(page.setLastSequence(ledger.payments().last())));
  }

  /** For a page that lacks payments which the reader is owed. It must not look like the last. */
  private long cursorAfter(List<Payment> shipped, Read read) {
    if (shipped.isEmpty()) {
      String problem = shipper.problem();
      throw Refused.unavailable(
          "the next payments are not in the off-site log yet, and are listed once they are"
              + (problem.isEmpty() ? "" : ": " + problem));
    }
    return Listings.cursorOf(shipped.getLast(), read.request().getListPayments());
  }
}
