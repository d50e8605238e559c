package custody.core.sink.archive;

import custody.api.Payment;
import custody.core.Host;
import custody.core.Refused;
import custody.core.log.ArchiveFile;
import custody.core.sink.Ledger;
import custody.core.sink.archive.InArchive.Wanted;
import custody.core.sink.ledger.Payments;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Brings archived payments into the leader's memory, so that a read which lacked them can work. A
 * job's payments are found by walking back from block to block, so blocks are read in sweeps from
 * newest to oldest, and each read serves every walk that has reached it.
 */
public final class ArchiveReader {
  private static final int MAX_READS = 4;
  private static final int MAX_WAITERS_EACH = 16;

  /** A job that waits for the archive asks again within so long. */
  private static final int RETRY_MS = 1000;

  private static final int LEAST_WALK_BYTES = 16 << 10;
  private static final int PROBLEM_MS = 60_000;

  /** Where a fetch begins. */
  private record Start(long sequence, boolean forward) {}

  private static final class Fetch {
    final Start start;
    final List<Consumer<Optional<Refused>>> waiters = new ArrayList<>();
    long downToStep = Long.MAX_VALUE;
    long at;
    long bytes;

    Fetch(Start start) {
      this.start = start;
      at = start.sequence();
    }
  }

  private record Brought(long atMs, long bytes) {}

  private final Payments payments;
  private final ArchiveFiles files;
  private final LostFiles lost;
  private final Host host;
  private final Map<Start, Fetch> fetches = new HashMap<>();

  /** Each fetch, by the payment that it needs next. */
  private final NavigableMap<Long, List<Fetch>> needs = new TreeMap<>();

  /** The last sequence of each block that is being read. */
  private final Set<Long> reading = new HashSet<>();

  /** The blocks whose last read failed, as first and last sequence. */
  private final NavigableMap<Long, Long> unreadable = new TreeMap<>();

  private final Queue<Brought> lately = new ArrayDeque<>();
  private long latelyBytes;

  /** What a walk is expected to bring: about the most that any has lately. */
  private long walkBytes = 4 * LEAST_WALK_BYTES;

  private long sweptTo;
  private String problem = "";
  private long problemAtMs;

  /** The payment that the problem is about, or 0 if a job waits, which no accepted loss excuses. */
  private long problemOf;

  private long failedAtMs;

  ArchiveReader(Ledger ledger, ArchiveFiles files, LostFiles lost, Host host) {
    this.lost = lost;
    this.payments = ledger.payments();
    this.files = files;
    this.host = host;
  }

  /** Why a read has lately failed, or empty. */
  String problem() {
    return isRecent(problemAtMs) && !lost.has(problemOf) ? problem : "";
  }

  private boolean isRecent(long timeMs) {
    return host.monotonicMs() - timeMs < PROBLEM_MS;
  }

  private void report(Refused why, long sequence) {
    problem = why.reason();
    problemAtMs = host.monotonicMs();
    problemOf = sequence;
  }

  /**
   * If this payment's block has lately proved unreadable, the block's last payment. Otherwise 0.
   */
  public long unreadableThrough(long sequence) {
    Map.Entry<Long, Long> block = unreadable.floorEntry(sequence);
    return block == null || block.getValue() < sequence || !isRecent(failedAtMs)
        ? 0
        : block.getValue();
  }

  /** The same, but only as far as an operator has accepted the loss. */
  public long lostThrough(long sequence) {
    return Math.min(unreadableThrough(sequence), lost.through(sequence));
  }

  public boolean isGivenUp(long sequence) {
    return lost.has(sequence);
  }

  /** Goes on once the payment after this one is at hand, or with the reason why it is not. */
  public void prepare(long after, Consumer<Optional<Refused>> next) {
    try {
      if (after >= 0 && after < payments.freed()) {
        payments.visit(after, _ -> false);
      }
    } catch (InArchive missing) {
      fetch(missing.wanted(), next);
      return;
    }
    next.accept(Optional.empty());
  }

  /** For a read that its caller will repeat, by when what this brings must still be in memory. */
  public void fetchForLater(Wanted wanted) {
    while (!lately.isEmpty() && host.monotonicMs() - lately.element().atMs() > RETRY_MS) {
      latelyBytes -= lately.remove().bytes();
    }
    if (hasRoomBeside(latelyBytes) && !fetches.containsKey(new Start(wanted.sequence(), false))) {
      fetch(
          wanted,
          failure -> {
            failure.ifPresent(why -> report(why, 0));
            lately.add(new Brought(host.monotonicMs(), walkBytes));
            latelyBytes += walkBytes;
          });
    }
  }

  public void fetch(Wanted wanted, Consumer<Optional<Refused>> next) {
    var start = new Start(wanted.sequence(), wanted.downToStep() == 0);
    Fetch known = fetches.get(start);
    if (known == null
        ? !start.forward() && !hasRoomBeside(0)
        : known.waiters.size() >= MAX_WAITERS_EACH) {
      next.accept(Optional.of(Refused.overloaded("reads of the archive are waiting")));
      return;
    }
    Fetch fetch = known == null ? new Fetch(start) : known;
    fetch.downToStep = Math.min(fetch.downToStep, wanted.downToStep());
    fetch.waiters.add(next);
    if (known == null) {
      fetches.put(start, fetch);
      await(fetch);
      readMore();
    }
  }

  private boolean hasRoomBeside(long bytes) {
    return bytes + fetches.size() * walkBytes <= Payments.AT_HAND_BYTES / 2;
  }

  private void await(Fetch fetch) {
    needs.computeIfAbsent(fetch.at, _ -> new ArrayList<>(1)).add(fetch);
  }

  private void readMore() {
    while (reading.size() < MAX_READS && !needs.isEmpty()) {
      Long below = needs.lowerKey(sweptTo);
      long sequence = below == null ? needs.lastKey() : below;
      ArchiveFile file = payments.fileOf(sequence);
      int block = ArchivedList.blockOf(file, sequence);
      long first = ArchivedList.firstOf(file, block);
      long last = file.getBlocks(block).getLast();
      if (!reading.add(last)) {
        return;
      }
      sweptTo = first;
      files.read(
          file,
          block,
          read -> {
            unreadable.remove(first);
            onRead(first, last, fetch -> walk(fetch, read));
          },
          refused -> {
            if (!isRecent(failedAtMs)) {
              unreadable.clear();
            }
            unreadable.put(first, last);
            failedAtMs = host.monotonicMs();
            lost.suspect(file);
            if (!lost.has(sequence)) {
              report(refused, sequence);
            }
            // Unless the file is given up, the storage may come back, and a repeat may work.
            Refused why = lost.has(sequence) ? refused : Refused.unavailable(refused.reason());
            onRead(first, last, fetch -> end(fetch, Optional.of(why)));
          });
    }
  }

  private void onRead(long first, long last, Consumer<Fetch> each) {
    reading.remove(last);
    Map<Long, List<Fetch>> inBlock = needs.subMap(first, true, last, true);
    List<Fetch> served = inBlock.values().stream().flatMap(List::stream).toList();
    inBlock.clear();
    served.forEach(each);
    readMore();
  }

  private void walk(Fetch fetch, List<Payment> block) {
    long first = block.getFirst().getSequence();
    if (fetch.start.forward()) {
      block.forEach(payments::keepAtHand);
      fetch.at = 0;
    }
    while (fetch.at >= first) {
      Payment payment = block.get((int) (fetch.at - first));
      payments.keepAtHand(payment);
      fetch.bytes += Payments.footprint(payment);
      fetch.at = payment.getStep() > fetch.downToStep ? payment.getPreviousSequence() : 0;
    }
    if (fetch.at == 0) {
      end(fetch, Optional.empty());
    } else {
      await(fetch);
    }
  }

  private void end(Fetch fetch, Optional<Refused> failure) {
    fetches.remove(fetch.start);
    walkBytes = Math.max(Math.max(fetch.bytes, LEAST_WALK_BYTES), walkBytes - walkBytes / 16);
    fetch.waiters.forEach(waiter -> waiter.accept(failure));
  }
}
