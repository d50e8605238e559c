package custody.core.sink.reads;

import custody.api.Caller;
import custody.api.ListPaymentsReply;
import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.PaymentIds;
import custody.api.Reply;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.queries.Turns;
import custody.core.sink.Ledger;
import custody.core.sink.archive.ArchiveReader;
import custody.core.sink.archive.InArchive;
import custody.core.sink.restore.ColdStartGate;
import custody.core.sink.shipping.Shipper;
import custody.core.sink.shipping.WaitingLists;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code ListPayments}. A reader gets only payments that are shipped, and yet sees each one
 * that was made before its call: the call waits for those, and is refused if they do not come. A
 * list ends only once the log has shown that it has no more.
 */
public final class PaymentReads {
  /** Which of the payments that were made before a call it gets. */
  private enum Reach {
    ALL_ONCE_SHIPPED,
    SHIPPED,
    ALL_AT_ONCE
  }

  /**
   * How a wait for the log has ended.
   *
   * @param owed the ledger's last payment when the call began to wait
   */
  private record Waited(long owed, boolean isCurrent) {}

  /**
   * @param fetched whether the archive has been read for it
   */
  private record Read(
      Caller caller, Request request, Reach reach, @Nullable Waited waited, boolean fetched) {}

  private final Ledger ledger;
  private final Turns turns;
  private final ArchiveReader archive;
  private final Shipper shipper;
  private final ColdStartGate gate;

  /** Each still counts against its caller's allowance in {@link Turns}. */
  private final WaitingLists waiting;

  public PaymentReads(
      Ledger ledger,
      Turns turns,
      ArchiveReader archive,
      Shipper shipper,
      ColdStartGate gate,
      WaitingLists waiting) {
    this.ledger = ledger;
    this.turns = turns;
    this.archive = archive;
    this.shipper = shipper;
    this.gate = gate;
    this.waiting = waiting;
  }

  public void list(Caller caller, Request request, Answer answer) {
    list(new Read(caller, request, Reach.ALL_ONCE_SHIPPED, null, /* fetched= */ false), answer);
  }

  /** For a reader that never takes a page for the last, and so need wait for nothing. */
  public void listShipped(Caller caller, Request request, Answer answer) {
    list(new Read(caller, request, Reach.SHIPPED, null, /* fetched= */ false), answer);
  }

  /** Only for a job's history, whose reply waits for that job's changes to be shipped. */
  public void listUnshippedToo(Caller caller, Request request, Answer answer) {
    list(new Read(caller, request, Reach.ALL_AT_ONCE, null, /* fetched= */ false), answer);
  }

  private void list(Read read, Answer answer) {
    answer.attempt(
        () -> turns.work(read.caller(), read.request(), answer, to -> () -> listSome(read, to)));
  }

  /** Returns whether it needs another slice of the loop. */
  private boolean listSome(Read read, Answer answer) {
    gate.requireOpenFor(read.request());
    try {
      ListPaymentsRequest request = read.request().getListPayments();
      requireMarkOf(request);
      switch (read.reach()) {
        case ALL_ONCE_SHIPPED -> answer(read, page(request), answer);
        case SHIPPED -> answer.send(marked(shippedPage(request)));
        case ALL_AT_ONCE -> answer.send(Reply.newBuilder().setListPayments(page(request)));
      }
    } catch (SliceOver _) {
      return true;
    } catch (InArchive missing) {
      if (read.fetched()) {
        throw Listings.inArchive();
      }
      var again =
          new Read(read.caller(), read.request(), read.reach(), read.waited(), /* fetched= */ true);
      archive.fetch(
          missing.wanted(),
          failure ->
              failure.ifPresentOrElse(
                  refused -> answer.send(refused.reply()), () -> list(again, answer)));
    }
    return false;
  }

  /** R14. Delivery goes on without its mark, since it goes back and posts the same ids (D1). */
  private void requireMarkOf(ListPaymentsRequest list) {
    if (list.getMark().getPosition() != 0
        && !list.getAllowIncomplete()
        && list.getDeliveryTurn() == 0
        && !ledger.history().contains(list.getMark())) {
      throw Refused.dataLoss(
          "the sink lacks payments that this reader has got, so it could give their steps again. It"
              + " was restored, founded anew, or recovered from a log that had lost its end. Or the"
              + " reader's mark, which `custody payments` keeps in .marks, is from a copy of the sink."
              + " See \"Readers\" in docs/restored-sink.md");
    }
  }

  private ListPaymentsReply.Builder page(ListPaymentsRequest request) {
    return ledger.payments().inSlice(() -> Listings.page(ledger, request, PaymentIds::addedTo));
  }

  private ListPaymentsReply.Builder shippedPage(ListPaymentsRequest request) {
    long lastShipped = shipper.lastPayment();
    long wanted = Inputs.pageSize(request.getLimit());
    long limit =
        request.getJob().isEmpty() ? Math.min(wanted, lastShipped - request.getAfter()) : wanted;
    var reply = ListPaymentsReply.newBuilder().setLastSequence(ledger.payments().last());
    if (limit > 0) {
      page(request.toBuilder().setLimit((int) limit).build()).getPaymentsList().stream()
          .takeWhile(it -> it.getSequence() <= lastShipped)
          .forEach(reply::addPayments);
    }
    return reply;
  }

  private void answer(Read read, ListPaymentsReply.Builder page, Answer answer) {
    ListPaymentsRequest request = read.request().getListPayments();
    Waited waited = read.waited();
    List<Payment> all = page.getPaymentsList();
    long lastShipped = shipper.lastPayment();
    List<Payment> shipped = all.stream().takeWhile(it -> it.getSequence() <= lastShipped).toList();
    boolean isCut = shipped.size() < all.size();
    // A shard that does not serve ships nothing, and only a reader that accepts a gap gets here.
    boolean isBehind =
        isCut
            && gate.isOpen()
            && (waited == null || all.get(shipped.size()).getSequence() <= waited.owed());
    boolean lacksProof =
        (isCut || page.getNext() == 0)
            && ledger.outbox().hasLog()
            && !request.getAllowIncomplete()
            && (waited == null || !waited.isCurrent());
    if (!isBehind && !lacksProof) {
      Listings.requireReached(ledger, request);
      page.setNext(isCut ? 0 : page.getNext());
    } else if (waited == null) {
      awaitLog(read, answer);
      return;
    } else if (shipped.isEmpty()) {
      throw isBehind ? waiting.notShipped() : waiting.notCurrent();
    } else {
      // It must not look like the last page.
      page.setNext(Listings.cursorOf(shipped.getLast(), request));
    }
    page.clearPayments().addAllPayments(shipped).setLastSequence(ledger.payments().last());
    answer.send(marked(page));
  }

  /** R14. A restored shard's mark must not displace the one that exposes it. */
  private Reply.Builder marked(ListPaymentsReply.Builder page) {
    if (page.getPaymentsCount() > 0 && gate.isOpen() && ledger.history().hasBegun()) {
      page.setMark(shipper.mark());
    }
    return Reply.newBuilder().setListPayments(page);
  }

  private void awaitLog(Read read, Answer answer) {
    long owed = ledger.payments().last();
    waiting.add(
        owed,
        isCurrent -> {
          var waited = new Waited(owed, isCurrent);
          list(
              new Read(read.caller(), read.request(), read.reach(), waited, /* fetched= */ false),
              answer);
        });
  }
}
