package custody.core.sink.archive;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.Empty;
import custody.core.log.ArchiveFile;
import custody.core.log.PaymentRange;
import java.util.List;
import java.util.function.Consumer;

/**
 * The archived payments, or bundles, whose loss an operator has accepted. Reads of them still fail,
 * but the shard no longer reports their files, so that it can report the next loss.
 */
final class LostFiles {
  private final ArchivedList list;
  private final ArchiveFiles files;
  private final Consumer<List<PaymentRange>> log;
  private final RangeSet<Long> accepted = TreeRangeSet.create();

  /** The items of each file that this leader has failed to read. */
  private final RangeSet<Long> suspected = TreeRangeSet.create();

  LostFiles(
      ArchivedList list,
      ArchiveFiles files,
      List<PaymentRange> logged,
      Consumer<List<PaymentRange>> log) {
    this.list = list;
    this.files = files;
    this.log = log;
    logged.forEach(lost -> accepted.add(range(lost.getFirst(), lost.getLast())));
  }

  ArchivedList list() {
    return list;
  }

  boolean has(long number) {
    return accepted.contains(number);
  }

  /** If this item is given up, the last of those in a row that are. Otherwise 0. */
  long through(long number) {
    Range<Long> lost = accepted.rangeContaining(number);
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
   * Finds the freed items whose files cannot be read. An archive can be very large, so it reads
   * only the first block of a file that is not suspected.
   */
  void survey(Consumer<RangeSet<Long>> done) {
    surveyFrom(1, TreeRangeSet.create(), done);
  }

  private void surveyFrom(long first, RangeSet<Long> found, Consumer<RangeSet<Long>> done) {
    if (first > list.freed()) {
      done.accept(found);
      return;
    }
    ArchiveFile file = list.fileOf(first);
    long last = Math.min(list.lastInFileOf(first), list.freed());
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

  /** If the file that begins with this item is back, its next loss is reported again. */
  void recheck(long first, Runnable next) {
    ArchiveFile file = list.fileOf(first);
    Runnable onBack =
        () -> {
          accepted.remove(range(first, list.lastInFileOf(first)));
          log();
          next.run();
        };
    read(file, file.getBlocksCount(), onBack, next);
  }

  private void read(ArchiveFile file, int blocks, Runnable done, Runnable failed) {
    if (blocks == 0) {
      done.run();
    } else {
      files.read(
          file,
          blocks - 1,
          Empty.parser(),
          _ -> read(file, blocks - 1, done, failed),
          _ -> failed.run());
    }
  }

  private void log() {
    log.accept(
        accepted.asRanges().stream()
            .map(lost ->
                PaymentRange.newBuilder()
                    .setFirst(lost.lowerEndpoint())
                    .setLast(lost.upperEndpoint() - 1)
                    .build())
            .toList());
  }

  /** Open at its end, so that neighbours merge. */
  private static Range<Long> range(long first, long last) {
    return Range.closedOpen(first, last + 1);
  }
}
