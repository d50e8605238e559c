package custody.core.sink.archive;

import com.google.common.collect.RangeSet;
import com.google.protobuf.ByteString;
import custody.api.ArchivePaymentsReply;
import custody.api.ArchivePaymentsReply.Next;
import custody.api.ListPaymentsReply;
import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.Reply;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Host;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.ArchiveFile;
import custody.core.log.Command;
import custody.core.sink.Ledger;
import custody.core.sink.SinkState;
import custody.core.sink.ledger.PaymentDates;
import custody.core.sink.ledger.Payments;
import custody.core.sink.reads.Listings;
import custody.lineage.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves one file of the oldest payments to the archive for each call: logs where it ends, writes
 * it, logs it, and then frees its rows. After a crash the next call writes the very same file, so
 * none is left that the log never names. What an earlier call began is no licence: each payment is
 * held to this call's limit, and to what has been delivered, before it is written and again as it
 * is freed. And it is freed only if every replica has read its file during this call, and the
 * directory has the {@link ArchiveIdentity}.
 */
public final class Archiver {
  /** A file is gathered in memory. */
  private static final int FILE_BYTES = 32 << 20;

  private static final class Call {
    final long beforeMs;
    final PaymentDates dates;
    final Answer answer;
    final ArchiveFile.Builder file = ArchiveFile.newBuilder();
    final List<ByteString> blocks = new ArrayList<>();
    long bytes;
    boolean acceptsLostFiles;
    boolean isSurveying;

    /** The last payment of the file that every replica has read during this call, or 0. */
    long checkedThrough;

    /** Null while payments are being gathered. */
    @Nullable Next next;

    /** The date of the payment that was too new, if one was. */
    long nextTimeMs;

    Call(long beforeMs, PaymentDates dates, long archived, Answer answer) {
      this.beforeMs = beforeMs;
      this.dates = dates;
      this.answer = answer;
      file.setFirst(archived + 1).setLast(archived);
    }
  }

  private final SinkState state;
  private final Ledger ledger;
  private final ArchiveFiles files;
  private final ArchiveIdentity identity;
  private final LostFiles lost;
  private final LostFiles lostBundles;
  private final Proposals<Reply.Builder> proposals;
  private final Host host;
  private final BundleArchiver bundles;
  private LongSupplier delivered;
  private @Nullable Call call;

  Archiver(
      SinkState state,
      ArchiveFiles files,
      ArchiveIdentity identity,
      LostFiles lost,
      LostFiles lostBundles,
      Proposals<Reply.Builder> proposals,
      Host host,
      LongSupplier delivered) {
    this.delivered = delivered;
    this.state = state;
    this.ledger = state.ledger();
    this.files = files;
    this.identity = identity;
    this.lost = lost;
    this.lostBundles = lostBundles;
    this.proposals = proposals;
    this.host = host;
    this.bundles = new BundleArchiver(ledger, files, identity, proposals, host);
  }

  public void awaitDelivery(LongSupplier lastDelivered) {
    delivered = lastDelivered;
  }

  /** {@code nowMs} is the present by the sink's calendar, or 0 if that is not known. */
  public void start(long beforeMs, long nowMs, boolean acceptsLostFiles, Answer answer) {
    ledger.history().requireRunning();
    if (call != null) {
      throw Refused.unavailable("the sink is archiving for an earlier call; try again shortly");
    }
    if (acceptsLostFiles && !state.format().has(Feature.ARCHIVE_LABELS)) {
      throw Refused.notNow(
          "%1$s cannot accept lost files until its upgrade is finished with `custody finalize %1$s`"
              .formatted(state.shard().site()));
    }
    call =
        new Call(
            beforeMs,
            new PaymentDates(ledger.payments(), nowMs),
            ledger.payments().archived(),
            answer);
    call.acceptsLostFiles = acceptsLostFiles;
    if (acceptsLostFiles) {
      acceptLostFiles(call);
    } else {
      begin(call);
    }
  }

  /** The label is read again after the survey, since the storage may have gone away during it. */
  private void acceptLostFiles(Call current) {
    current.isSurveying = true;
    identity.relabel(
        () ->
            lost.survey(payments ->
                lostBundles.survey(
                    records -> requireArchive(current, () -> accept(current, payments, records)))),
        refused -> end(current, refused.reply()));
  }

  private void accept(Call current, RangeSet<Long> payments, RangeSet<Long> records) {
    lost.accept(payments);
    if (!records.isEmpty()) {
      lostBundles.accept(records);
    }
    current.isSurveying = false;
    begin(current);
  }

  /** Records that are due go first, unless this call may have to replace a lost file. */
  private void begin(Call current) {
    boolean isUnfinished = ledger.payments().freed() < ledger.payments().archived();
    if (bundles.hasWork() && !(isUnfinished && current.acceptsLostFiles)) {
      current.next = Next.MORE;
      bundles.start(() -> end(current), refused -> end(current, refused.reply()));
    } else if (isUnfinished) {
      resume(current);
    }
  }

  /** A file that an earlier call logged, and did not free whole, is this call's one file. */
  private void resume(Call current) {
    current.next = Next.MORE;
    ArchiveFile file = ledger.payments().fileOf(ledger.payments().freed() + 1);
    if (lastToFree(current, file.getLast()) == ledger.payments().freed()) {
      free(current);
    } else {
      files.check(file, () -> freeChecked(current, file), refused -> onLost(current, refused));
    }
  }

  /** What has not been freed of a lost file is gathered for another. */
  private void onLost(Call current, Refused why) {
    if (current.acceptsLostFiles) {
      long freed = ledger.payments().freed();
      current.file.setFirst(freed + 1).setLast(freed);
      current.next = null;
    } else {
      end(current, identity.lacking("last file", why).reply());
    }
  }

  /** The payment at which the call's file must end, or 0. */
  private long planned(Call current) {
    long archived = ledger.payments().archived();
    return current.file.getFirst() <= archived ? archived : ledger.payments().planned();
  }

  /** Gathers one block a turn, so that other calls wait for little. */
  public void flush() {
    bundles.flush();
    if (call != null && call.next == null && !call.isSurveying) {
      gatherBlock(call);
      if (call.next != null) {
        plan(call);
      }
      host.askForTurn();
    }
  }

  private void gatherBlock(Call current) {
    ListPaymentsReply.Builder page = pageAfter(current.file.getLast());
    var block = ListPaymentsReply.newBuilder();
    long planned = planned(current);
    for (Payment payment : page.getPaymentsList()) {
      current.next =
          planned > 0 && payment.getSequence() > planned ? Next.MORE : obstacle(current, payment);
      if (current.next != null) {
        break;
      }
      block.addPayments(payment);
    }
    if (block.getPaymentsCount() > 0) {
      ByteString bytes = block.build().toByteString();
      long last = current.file.getLast() + block.getPaymentsCount();
      current.file.setLast(last).addBlocksBuilder().setLast(last).setHash(Hashes.sha256(bytes));
      current.blocks.add(bytes);
      current.bytes += bytes.size();
    }
    // A plan holds whatever the size, since another release may have ended its blocks elsewhere.
    boolean isFull = current.bytes >= FILE_BYTES && current.file.getLast() >= planned;
    if (current.next == null && (page.getNext() == 0 || isFull)) {
      current.next = page.getNext() == 0 ? Next.NOTHING : Next.MORE;
    }
  }

  /** Why the payment must stay, or null if it may go. */
  private @Nullable Next obstacle(Call current, Payment payment) {
    if (current.dates.madeByMs(payment) >= current.beforeMs) {
      current.nextTimeMs = payment.getTimeMs();
      return Next.NOTHING;
    }
    return payment.getSequence() > delivered.getAsLong() ? Next.UNDELIVERED : null;
  }

  private void plan(Call current) {
    if (current.blocks.isEmpty() || current.file.getLast() < planned(current)) {
      free(current);
    } else {
      proposals.submit(
          Command.newBuilder().setPlanArchiveFile(current.file.getLast()),
          _ -> requireArchive(current, () -> write(current)));
    }
  }

  private void write(Call current) {
    ArchiveFile file = current.file.build();
    files.write(
        file,
        current.blocks,
        () -> requireArchive(current, () -> add(current, file)),
        refused -> end(current, refused.reply()));
  }

  /** Call it before and after a write, since the storage may go away in between. */
  private void requireArchive(Call current, Runnable next) {
    identity.require(next, refused -> end(current, refused.reply()));
  }

  private void add(Call current, ArchiveFile file) {
    proposals.submit(Command.newBuilder().setAddArchiveFile(file), _ -> freeChecked(current, file));
  }

  private void freeChecked(Call current, ArchiveFile file) {
    current.checkedThrough = Math.min(file.getLast(), ledger.payments().archived());
    free(current);
  }

  /**
   * A page in each entry, so that applying it is quick. Always logs once, so that a deposed leader
   * cannot say that nothing is left.
   */
  private void free(Call current) {
    Payments payments = ledger.payments();
    long from = payments.freed();
    long through = lastToFree(current, current.checkedThrough);
    proposals.submit(
        Command.newBuilder().setFreePayments(through),
        _ -> {
          if (through > from && payments.freed() < current.checkedThrough) {
            free(current);
          } else {
            end(current);
          }
        });
  }

  private long lastToFree(Call current, long limit) {
    long last = ledger.payments().freed();
    for (Payment payment : pageAfter(last).getPaymentsList()) {
      if (last >= limit) {
        break;
      }
      Next obstacle = obstacle(current, payment);
      if (obstacle != null) {
        current.next = obstacle;
        break;
      }
      last++;
    }
    return last;
  }

  private ListPaymentsReply.Builder pageAfter(long sequence) {
    return Listings.payments(ledger, ListPaymentsRequest.newBuilder().setAfter(sequence).build());
  }

  private void end(Call current) {
    var reply =
        ArchivePaymentsReply.newBuilder()
            .setArchived(ledger.payments().freed())
            .setLost(lost.count())
            .setLostBundles(lostBundles.count())
            .setNext(bundles.hasWork() ? Next.MORE : current.next)
            .setNextTimeMs(current.nextTimeMs);
    end(current, Reply.newBuilder().setArchivePayments(reply));
  }

  private void end(Call current, Reply.Builder reply) {
    call = null;
    current.answer.send(reply);
  }
}
