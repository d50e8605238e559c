package custody.core.sink;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import custody.core.log.ArchiveFile;
import java.util.function.Consumer;

/**
 * The archived payments whose loss an operator has accepted. Reads of them still fail, but the
 * shard no longer reports their files, so that it can report the next loss.
 */
final class LostFiles {
  private final Payments payments;
  private final Notebook notebook;
  private final ArchiveFiles files;
  private final RangeSet<Long> accepted = TreeRangeSet.create();

  /** The payments of each file that this leader has failed to read. */
  private final RangeSet<Long> suspected = TreeRangeSet.create();

  LostFiles(Payments payments, Notebook notebook, ArchiveFiles files) {
    this.payments = payments;
    this.notebook = notebook;
    this.files = files;
    notebook
        .note
        .getLostPaymentsList()
        .forEach(lost -> accepted.add(range(lost.getFirst(), lost.getLast())));
  }

  boolean has(long sequence) {
    return accepted.contains(sequence);
  }

  /** If this payment is given up, the last of those in a row that are. Otherwise 0. */
  long through(long sequence) {
    Range<Long> lost = accepted.rangeContaining(sequence);
    return lost == null ? 0 : lost.upperEndpoint() - 1;
  }

  long count() {
    return accepted.asRanges().stream()
        .mapToLong(lost -> lost.upperEndpoint() - lost.lowerEndpoint())
        .sum();
  }

  void suspect(ArchiveFile file) {
    suspected.add(range(file.getFirst(), file.getLast()));
  }

  /**
   * Finds the freed payments whose files cannot be read. An archive can be very large, so it reads
   * only the first block of a file that is not suspected.
   */
  void survey(Consumer<RangeSet<Long>> done) {
    surveyFrom(1, TreeRangeSet.create(), done);
  }

  private void surveyFrom(long first, RangeSet<Long> found, Consumer<RangeSet<Long>> done) {
    if (first > payments.freed()) {
      done.accept(found);
      return;
    }
    ArchiveFile file = payments.fileOf(first);
    long last = Math.min(payments.lastInFileOf(first), payments.freed());
    Runnable next = () -> surveyFrom(last + 1, found, done);
    read(
        file,
        has(first) || suspected.contains(first) ? file.getBlocksCount() : 1,
        next,
        () -> {
          found.add(range(first, last));
          next.run();
        });
  }

  void accept(RangeSet<Long> lost) {
    accepted.addAll(lost);
    log();
  }

  /** If the file that begins with this payment is back, its next loss is reported again. */
  void recheck(long first, Runnable next) {
    ArchiveFile file = payments.fileOf(first);
    Runnable onBack =
        () -> {
          accepted.remove(range(first, payments.lastInFileOf(first)));
          log();
          next.run();
        };
    read(file, file.getBlocksCount(), onBack, next);
  }

  private void read(ArchiveFile file, int blocks, Runnable done, Runnable failed) {
    if (blocks == 0) {
      done.run();
    } else {
      files.read(file, blocks - 1, _ -> read(file, blocks - 1, done, failed), _ -> failed.run());
    }
  }

  private void log() {
    notebook.edit().clearLostPayments();
    for (Range<Long> lost : accepted.asRanges()) {
      notebook
          .edit()
          .addLostPaymentsBuilder()
          .setFirst(lost.lowerEndpoint())
          .setLast(lost.upperEndpoint() - 1);
    }
    notebook.flush();
  }

  /** Open at its end, so that neighbours merge. */
  private static Range<Long> range(long first, long last) {
    return Range.closedOpen(first, last + 1);
  }
}
