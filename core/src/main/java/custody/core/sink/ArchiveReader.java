package custody.core.sink;

import static java.util.Objects.requireNonNull;

import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.core.Host;
import custody.core.Refused;
import custody.core.log.ArchiveFile;
import custody.core.sink.InArchive.Wanted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Brings archived payments into the leader's memory, so that a read which lacked them can work. */
final class ArchiveReader {
  /** Few enough that what they bring is still in memory when their reads are repeated. */
  private static final int MAX_FETCHES = 256;

  private static final int MAX_WAITERS_EACH = 16;

  /** A job that waits for the archive asks again within a second. */
  private static final int PROBLEM_MS = 60_000;

  private final Ledger ledger;
  private final ArchiveFiles files;
  private final Host host;
  private final Map<Wanted, List<Consumer<Optional<Refused>>>> waiting = new HashMap<>();
  private String problem = "";
  private long problemAtMs;

  ArchiveReader(Ledger ledger, ArchiveFiles files, Host host) {
    this.ledger = ledger;
    this.files = files;
    this.host = host;
  }

  /** Why a read has lately failed, or empty. */
  String problem() {
    return host.monotonicMs() - problemAtMs < PROBLEM_MS ? problem : "";
  }

  /** Goes on once the listing's first payment is at hand, or with the reason why it is not. */
  void prepare(ListPaymentsRequest listing, Consumer<Optional<Refused>> next) {
    try {
      if (ledger.payments().freed() > 0) {
        Listings.visit(ledger, listing, _ -> false);
      }
    } catch (InArchive missing) {
      fetch(missing.wanted(), next);
      return;
    }
    next.accept(Optional.empty());
  }

  void fetch(Wanted wanted, Consumer<Optional<Refused>> next) {
    var waiters = waiting.get(wanted);
    if (waiters == null ? waiting.size() >= MAX_FETCHES : waiters.size() >= MAX_WAITERS_EACH) {
      next.accept(Optional.of(Refused.overloaded("reads of the archive are waiting")));
    } else if (waiters == null) {
      waiting.put(wanted, new ArrayList<>(List.of(next)));
      read(wanted, wanted.sequence());
    } else {
      waiters.add(next);
    }
  }

  private void read(Wanted wanted, long sequence) {
    ArchiveFile file = ledger.payments().fileOf(sequence);
    int block = 0;
    while (file.getBlocks(block).getLast() < sequence) {
      block++;
    }
    files.read(
        file,
        block,
        payments -> onRead(wanted, sequence, payments),
        refused -> {
          problem = refused.reason();
          problemAtMs = host.monotonicMs();
          end(wanted, Optional.of(refused));
        });
  }

  private void onRead(Wanted wanted, long sequence, List<Payment> block) {
    long first = block.getFirst().getSequence();
    if (wanted.downToStep() == 0) {
      block.forEach(ledger.payments()::keepAtHand);
    } else {
      for (long at = sequence; at != 0; ) {
        if (at < first) {
          read(wanted, at);
          return;
        }
        Payment payment = block.get((int) (at - first));
        ledger.payments().keepAtHand(payment);
        at = payment.getStep() > wanted.downToStep() ? payment.getPreviousSequence() : 0;
      }
    }
    end(wanted, Optional.empty());
  }

  private void end(Wanted wanted, Optional<Refused> failure) {
    requireNonNull(waiting.remove(wanted)).forEach(waiter -> waiter.accept(failure));
  }
}
