package custody.simulator;

import static java.util.Objects.requireNonNull;

import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.api.Start;
import custody.promises.Promise;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Watches each order to start a job, as it leaves a leader and as it is obeyed. */
final class Runners {
  private record Epoch(String job, long number) {}

  private final Lineages lineages;
  private final Books books;
  private final Trace trace;
  private final Map<Epoch, String> workers = new HashMap<>();
  private final Set<Epoch> ready = new HashSet<>();

  Runners(Lineages lineages, Books books, Trace trace) {
    this.trace = trace;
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

  /** R5: of the workers that have a job, the sink has fenced all but one. */
  void onObeyed(String job, Stream<SimulatedWorker> everyWorker) {
    long ended = books.endedEpoch(job);
    List<String> unfenced =
        everyWorker.filter(worker -> worker.epochOf(job) > ended).map(worker -> worker.id).toList();
    Promise.STARTS_AFTER_FENCE.require(
        unfenced.size() <= 1 || !lineages.isHonest(),
        "%s all run %s, and the sink has fenced none",
        unfenced,
        job);
  }

  void onStart(String zone, String worker, Start start) {
    String job = start.getJob();
    CustodyRecord opening = requireNonNull(lineages.withHash(start.getOpening()));
    if (!books.hasTaken(job, start.getOpening())
        && !books.hasLost(opening)
        && !books.isBackupServing()) {
      trace.reachIf(true, Rarity.STARTED_EARLY);
      Promise.STARTS_AFTER_FENCE.require(
          opening.getType() == RecordType.ADMIT
              && (!lineages.isHonest() || books.endedEpoch(job) >= start.getEpoch() - 2),
          "%s started epoch %d of %s before the sink had opened it, or the one before",
          zone,
          start.getEpoch(),
          job);
    }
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
