package custody.simulator;

import static java.util.Objects.requireNonNull;

import custody.api.CustodyRecord;
import custody.api.Start;
import custody.promises.Promise;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Watches each order to start a job, as it leaves a leader. */
final class Runners {
  private record Epoch(String job, long number) {}

  private final Lineages lineages;
  private final Books books;
  private final Map<Epoch, String> workers = new HashMap<>();
  private final Set<Epoch> ready = new HashSet<>();

  Runners(Lineages lineages, Books books) {
    this.lineages = lineages;
    this.books = books;
  }

  boolean wasStarted(String job, long epoch) {
    return workers.containsKey(new Epoch(job, epoch));
  }

  /** Whether a worker has caught up with the ledger in this epoch. */
  boolean wasReady(String job, long epoch) {
    return ready.contains(new Epoch(job, epoch));
  }

  void onReady(String job, long epoch) {
    ready.add(new Epoch(job, epoch));
  }

  void onStart(String zone, String worker, Start start) {
    String job = start.getJob();
    Promise.STARTS_AFTER_FENCE.require(
        books.hasTaken(job, start.getOpening()),
        "%s started epoch %d of %s before the sink had opened it",
        zone,
        start.getEpoch(),
        job);
    CustodyRecord opening = requireNonNull(lineages.withHash(start.getOpening()));
    Promise.ONE_RUNNER.require(
        opening.getZone().equals(zone) && opening.getEpoch() == start.getEpoch(),
        "%s started epoch %d of %s, which it did not open",
        zone,
        start.getEpoch(),
        job);
    String first = workers.computeIfAbsent(new Epoch(job, start.getEpoch()), _ -> worker);
    // A zone that has lost its past may not know whom it chose.
    Promise.ONE_RUNNER.require(
        first.equals(worker) || !lineages.isHonest(),
        "epoch %d of %s went to both %s and %s",
        start.getEpoch(),
        job,
        first,
        worker);
  }
}
