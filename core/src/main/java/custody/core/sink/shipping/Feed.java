package custody.core.sink.shipping;

import custody.api.Limits;
import custody.api.ListPaymentsRequest;
import custody.api.Mark;
import custody.api.Payment;
import custody.core.Refused;
import custody.core.sink.Ledger;
import custody.core.sink.archive.ArchiveReader;
import custody.core.sink.reads.Listings;
import custody.core.sink.restore.ColdStartGate;
import custody.core.sink.restore.DatabaseCopy;
import custody.core.sink.restore.MarkChain;
import custody.core.sink.restore.MarkHandler;
import custody.core.sink.restore.RecoveryHandler;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Says which shipped payments a database lacks. It holds a copy of the ledger, and decides nothing.
 */
public final class Feed {
  /** A database has every payment up to the sequence that is not lost, and the mark covers them. */
  public record Cursor(long sequence, Mark mark) {}

  /** What takes a database from one cursor to the next. */
  public record Page(List<Payment> payments, Cursor next) {}

  private final Ledger ledger;
  private final MarkHandler marks;
  private final ColdStartGate gate;
  private final DatabaseCopy database;
  private final Shipper shipper;
  private final ArchiveReader archive;
  private final RecoveryHandler recovery;

  public Feed(
      Ledger ledger,
      MarkHandler marks,
      ColdStartGate gate,
      DatabaseCopy database,
      Shipper shipper,
      ArchiveReader archive,
      RecoveryHandler recovery) {
    this.recovery = recovery;
    this.gate = gate;
    this.shipper = shipper;
    this.database = database;
    this.archive = archive;
    this.ledger = ledger;
    this.marks = marks;
  }

  /**
   * S6: while a recovery is importing the database, the sequence after which it wants the next
   * payments. Pass them to {@link #importRows} until this is empty, and only then begin to feed.
   */
  public OptionalLong importsAfter() {
    return recovery.isImporting()
        ? OptionalLong.of(ledger.payments().last())
        : OptionalLong.empty();
  }

  /** No payments means that the database has no more. Says why, if it cannot take them. */
  public void importRows(Cursor cursor, List<Payment> next, Consumer<Optional<Refused>> done) {
    long last = ledger.payments().last();
    Refused gap =
        Refused.notNow(
            "its payments do not continue the ledger after sequence %d, so they cannot be imported; recover from a newer copy of the off-site log"
                .formatted(last));
    if (!next.isEmpty() && !ledger.history().gave(cursor.mark())) {
      done.accept(Optional.of(ofAnotherSink()));
    } else if (next.isEmpty() && cursor.sequence() > last) {
      done.accept(Optional.of(gap));
    } else {
      recovery.importRows(
          next,
          () ->
              done.accept(
                  next.isEmpty() || ledger.payments().last() > last
                      ? Optional.empty()
                      : Optional.of(gap)));
    }
  }

  /** Whether the cursor is of replicas whose payments were imported, though its mark is lost. */
  private boolean wasImported(Cursor cursor) {
    MarkChain history = ledger.history();
    return history.predatesRecovery(cursor.mark())
        && history.gave(cursor.mark())
        && recovery.hasImportedThrough(cursor.sequence());
  }

  /** Call it before each read. Goes on when the next payment is at hand, or says why it is not. */
  public void prepare(long after, Consumer<Optional<Refused>> next) {
    archive.prepare(after, next);
  }

  /** Throws {@link Refused} if the cursor is not in this shard's history. */
  public Page after(Cursor cursor) {
    requireOwn(cursor);
    int shipped = Math.clamp(shipper.lastPayment() - cursor.sequence(), 0, Limits.PAGE_ITEMS);
    List<Payment> payments = shipped == 0 ? List.of() : payments(cursor.sequence(), shipped);
    boolean unclaimed = cursor.mark().getPosition() == 0;
    return gate.isOpen() && ledger.history().hasBegun() && (unclaimed || !payments.isEmpty())
        ? new Page(payments, new Cursor(cursor.sequence() + payments.size(), shipper.mark()))
        : new Page(List.of(), cursor);
  }

  /**
   * The first few of these payments, all of which have been fed before. It waits for nothing: if
   * they are in the archive it gives none, and fetches them for a later call.
   */
  public List<Payment> atHand(long after, long through) {
    var isReady = new boolean[1];
    if (after < through && gate.isOpen()) {
      archive.prepare(after, failure -> isReady[0] = failure.isEmpty());
    }
    return isReady[0]
        ? payments(after, Math.clamp(through - after, 1, Limits.PAGE_ITEMS))
        : List.of();
  }

  /**
   * The last payment of an unreadable part of the archive that follows this one, or else this one.
   */
  public long skipUnreadable(long sequence) {
    return Math.max(sequence, archive.unreadableThrough(sequence + 1));
  }

  /**
   * Passes the unreadable payments that follow the cursor, if an operator has accepted their loss.
   * They leave a gap in the sequence, at which a reader waits.
   */
  public Cursor skipLost(Cursor cursor) {
    long last = gate.isOpen() ? archive.lostThrough(cursor.sequence() + 1) : 0;
    return last == 0 ? cursor : new Cursor(last, shipper.mark());
  }

  /** Whether an operator has accepted the loss of this payment. */
  public boolean isGivenUp(long sequence) {
    return archive.isGivenUp(sequence);
  }

  /** Refuses a cursor that is not in this shard's history. It needs nothing from the archive. */
  public void requireOwn(Cursor cursor) {
    if (!wasImported(cursor) && !marks.isInHistory("the database", cursor.mark())) {
      throw ofAnotherSink();
    }
  }

  /** For a database that has payments but no mark: refuses it unless its last is the ledger's. */
  public void requireOwn(Payment last) {
    if (payments(last.getSequence() - 1, 1).stream()
        .noneMatch(own ->
            own.getJob().equals(last.getJob())
                && own.getStep() == last.getStep()
                && own.getTimeMs() == last.getTimeMs())) {
      throw ofAnotherSink();
    }
  }

  /** Call it once the database's cursor and rows have passed: it shows nothing to be lost. */
  public void onCompared() {
    database.onCompared();
  }

  private List<Payment> payments(long after, int limit) {
    var request = ListPaymentsRequest.newBuilder().setAfter(after).setLimit(limit).build();
    return Listings.payments(ledger, request).getPaymentsList();
  }

  private static Refused ofAnotherSink() {
    return Refused.notNow(
        "it holds another ledger than this sink's; give each sink and shard a database of its own");
  }
}
