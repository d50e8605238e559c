package custody.core.sink.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.api.Payment;
import custody.api.SinkJob;
import custody.core.Key;
import custody.core.Lru;
import custody.core.Pages;
import custody.core.Store;
import custody.core.log.ArchiveFile;
import custody.core.log.PaymentsRow;
import custody.core.migration.Format1Ledger;
import custody.core.sink.archive.ArchivedList;
import custody.core.sink.archive.InArchive;
import custody.core.sink.reads.SliceOver;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The payments in order of sequence, so that they are only ever appended, and cost the same however
 * many there are. Each links to its job's one before. The oldest may be only in the archive, and a
 * read that needs one of those throws {@link InArchive} unless it is at hand.
 */
public final class Payments implements ArchivedList {
  private static final ByteString EXTENT = Key.of(Tables.PAYMENT_EXTENT);
  private static final char PAGES = Tables.PAYMENTS;
  private static final char MILESTONES = Tables.PAYMENT_MILESTONES;
  private static final char FILES = Tables.PAYMENT_FILES;
  private static final int IN_PAGE = 32;
  public static final int AT_HAND_BYTES = 64 << 20;

  /** A few milliseconds of reading. One page may be half of it, and hold one payment of the job. */
  private static final int SLICE_BYTES = 4 << 20;

  /** What finding a row costs, as if in bytes. */
  private static final int ROW_BYTES = 1 << 10;

  /** Roughly what a payment's objects take beside its bytes. */
  private static final int PARSED_BYTES = 600;

  private static final int PARSED_EFFECT_BYTES = 250;

  /** About 25 MB, and enough for thousands of walks at once. */
  private static final int MOST_LINKS = 200_000;

  /** A payment's place in its job's chain, and the payment itself if it has only just been read. */
  private record Link(long sequence, long previous, long timeMs, @Nullable Payment payment) {}

  private final Store store;
  private final Pages pages;
  private final Milestones milestones;
  private final PaymentsRow.Builder extent = PaymentsRow.newBuilder();
  private final HeldRow<PaymentsRow> storedExtent;

  /** From the archive. Parsed, one block of small effects would not fit. */
  private final Lru<Long, ByteString> atHand =
      new Lru<>(AT_HAND_BYTES, bytes -> PARSED_BYTES + bytes.size());

  /** Where walks have been. Only links, so that however many take turns, each gets further. */
  private final Lru<Long, Link> walked = new Lru<>(MOST_LINKS);

  private long rowBytesRead;
  private long sliceEndsAt = Long.MAX_VALUE;

  /** If there are no pages yet, the count is of payments that 0.2.0 wrote. */
  public Payments(Store store, long count) {
    this.store = store;
    storedExtent = new HeldRow<>(store, EXTENT, extent::build);
    extent.mergeFrom(
        storedExtent.read(PaymentsRow.newBuilder().setLast(count).setUnpaged(count).build()));
    pages = new Pages(store, PAGES, IN_PAGE, extent.getLast() - extent.getUnpaged());
    milestones = new Milestones(store, MILESTONES);
    if (freed() > 0) {
      purgeFreed();
    }
  }

  /** Returns the payment's {@linkplain Fingerprints fingerprint}. */
  public long add(Payment payment) {
    byte[] encoded = payment.toByteArray();
    pages.append(UnsafeByteOperations.unsafeWrap(encoded));
    milestones.add(payment.getJob(), payment.getStep(), payment.getSequence());
    extent.setLast(extent.getLast() + 1);
    storedExtent.onChanged();
    return Fingerprints.of(encoded);
  }

  /** The newest payment's sequence. */
  public long last() {
    return extent.getLast();
  }

  /** Of a payment that has not been freed. */
  public long timeOf(long sequence) {
    return get(sequence, 0).getTimeMs();
  }

  @Override
  public long archived() {
    return extent.getArchived();
  }

  @Override
  public long freed() {
    return extent.getFreed();
  }

  /** The last payment of a file that may have been written but is not logged, or 0. */
  public long planned() {
    return extent.getPlanned() > archived() ? extent.getPlanned() : 0;
  }

  public void planFile(long last) {
    if (planned() == 0 && last <= extent.getLast()) {
      extent.setPlanned(last);
      storedExtent.onChanged();
    }
  }

  /**
   * Takes a file that follows the last, or one that replaces all of the last that is not yet freed.
   * It ignores any other, so the archive has no gap.
   */
  public void addFile(ArchiveFile file) {
    if (file.getFirst() == archived() + 1 && file.getLast() <= extent.getLast()) {
      store.put(Key.of(FILES, file.getLast()), file);
      extent.setArchived(file.getLast());
      storedExtent.onChanged();
    } else if (file.getFirst() == freed() + 1 && file.getLast() == archived()) {
      if (freed() > 0) {
        store.put(Key.of(FILES, freed()), fileOf(freed()));
      }
      store.put(Key.of(FILES, file.getLast()), file);
    }
  }

  /** Frees no payment that is not in the archive. */
  public void free(long through) {
    long from = freed();
    long to = Math.clamp(through, from, archived());
    long unpaged = extent.getUnpaged();
    for (long sequence = from + 1; sequence <= Math.min(to, unpaged); sequence++) {
      Format1Ledger.deletePayment(store, sequence);
    }
    pages.deleteBelow(Math.max(0, from - unpaged), Math.max(0, to - unpaged));
    extent.setFreed(to);
    storedExtent.onChanged();
    if (from == 0 && to > 0) {
      purgeFreed();
    }
  }

  /** Deleted rows would otherwise take their room until a compaction happened to reach them. */
  private void purgeFreed() {
    Format1Ledger.purgePayments(store, Math.min(freed(), extent.getUnpaged()));
    store.purgeDeletedFrom(
        PAGES, Key.of(PAGES, Math.max(0, freed() - extent.getUnpaged()) / IN_PAGE));
  }

  @Override
  public ArchiveFile fileOf(long sequence) {
    return ArchivedList.fileIn(store, FILES, sequence);
  }

  /** Another file may have replaced this one's end. */
  @Override
  public long lastInFileOf(long sequence) {
    ByteString key = ArchivedList.rowIn(store, FILES, sequence).getKey();
    return key.substring(1).asReadOnlyByteBuffer().getLong();
  }

  /** What it takes of the room for payments at hand. */
  public static int footprint(Payment payment) {
    return PARSED_BYTES + payment.getSerializedSize();
  }

  public static int heapBytes(Payment payment) {
    return footprint(payment) + PARSED_EFFECT_BYTES * payment.getEffectsCount();
  }

  /** Runs reads that may throw {@link SliceOver} once their walks along jobs have read enough. */
  public <T> T inSlice(Supplier<T> reads) {
    sliceEndsAt = bytesRead() + SLICE_BYTES;
    try {
      return reads.get();
    } finally {
      sliceEndsAt = Long.MAX_VALUE;
    }
  }

  private long bytesRead() {
    return pages.bytesRead() + rowBytesRead;
  }

  public void keepAtHand(Payment archived) {
    atHand.put(archived.getSequence(), archived.toByteString());
  }

  /** Visits those after a sequence, in order, until the visitor returns false. */
  public void visit(long afterSequence, Predicate<Payment> visitor) {
    long sequence = afterSequence;
    while (sequence < extent.getLast() && visitor.test(get(sequence + 1, 0))) {
      sequence++;
    }
  }

  /** The same for one job's payments. */
  public void visit(SinkJob job, long afterStep, Predicate<Payment> visitor) {
    for (long visited = afterStep; visited < job.getLastStep(); ) {
      List<Link> links = upToMilestone(job, visited + 1);
      for (Link link : links) {
        if (!visitor.test(paymentAt(link, links, ++visited))) {
          return;
        }
      }
    }
  }

  /** When each of the job's steps after this one was paid. */
  List<Long> timesOf(SinkJob job, long afterStep) {
    var times = new ArrayList<Long>();
    while (afterStep + times.size() < job.getLastStep()) {
      upToMilestone(job, afterStep + times.size() + 1).forEach(link -> times.add(link.timeMs()));
    }
    return times;
  }

  /** The job's links from a step to the next that is indexed, or to its last. */
  private List<Link> upToMilestone(SinkJob job, long step) {
    long end = Milestones.startFor(step, job.getLastStep());
    long sequence =
        end == job.getLastStep() ? job.getLastSequence() : milestones.link(job.getJob(), end);
    var links = new ArrayList<Link>();
    for (long at = end; at >= step; at--) {
      links.add(walkTo(sequence, step));
      sequence = links.getLast().previous();
    }
    return links.reversed();
  }

  private Link walkTo(long sequence, long downToStep) {
    Link known = walked.get(sequence);
    if (known != null) {
      return known;
    }
    Payment payment = readInSlice(sequence, downToStep);
    long previous = payment.getPreviousSequence();
    if (sliceEndsAt != Long.MAX_VALUE) {
      walked.put(sequence, new Link(sequence, previous, payment.getTimeMs(), null));
    }
    return new Link(sequence, previous, payment.getTimeMs(), payment);
  }

  private Payment paymentAt(Link link, List<Link> span, long step) {
    try {
      return link.payment() == null ? readInSlice(link.sequence(), step) : link.payment();
    } catch (InArchive _) {
      // The rest will be wanted next, and one fetch brings them all.
      long last =
          span.stream().mapToLong(Link::sequence).filter(it -> it <= freed()).max().orElseThrow();
      throw new InArchive(last, step);
    }
  }

  /** If it is in the archive, its job's earlier payments down to that step are fetched too. */
  Payment readInSlice(long sequence, long downToStep) {
    if (bytesRead() >= sliceEndsAt) {
      throw new SliceOver();
    }
    Payment payment = get(sequence, downToStep);
    rowBytesRead += ROW_BYTES + payment.getSerializedSize();
    return payment;
  }

  private Payment get(long sequence, long downToStep) {
    if (sequence <= freed()) {
      ByteString archived = atHand.get(sequence);
      if (archived == null) {
        throw new InArchive(sequence, downToStep);
      }
      return Store.parse(archived, Payment.parser());
    }
    return sequence <= extent.getUnpaged()
        ? Format1Ledger.payment(store, sequence)
        : Store.parse(pages.get(sequence - extent.getUnpaged() - 1), Payment.parser());
  }
}
