package custody.drill.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import custody.api.MoveReply;
import custody.api.MoveReply.Outcome;
import custody.api.MoveRequest;
import custody.api.Request;
import custody.drill.record.Call;
import custody.drill.scenario.JobNames;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Moves jobs from wherever the drill last heard that they were. Never blocks. */
final class Moves {
  private static final int MAX_PINS = 16;

  /** An epoch that is known to have been opened in a zone. */
  private record Pin(String zone, long epoch) {}

  private final Calls calls;
  private final JobNames jobs;
  private final Probes probes;

  /** Only the jobs that have left their first epoch. */
  private final Map<String, Pin> pins = new ConcurrentHashMap<>();

  Moves(Calls calls, JobNames jobs, Probes probes) {
    this.calls = calls;
    this.jobs = jobs;
    this.probes = probes;
  }

  void learn(String job, String zone, long epoch) {
    pins.merge(job, new Pin(zone.intern(), epoch), (a, b) -> a.epoch() < b.epoch() ? b : a);
  }

  /** Completes with one of the last calls made, once every copy has ended. */
  CompletableFuture<Call> move(Cue cue, String requestId, String job, String to, int copies) {
    var move = MoveRequest.newBuilder().setJob(job).setTo(to).setRequestId(requestId);
    return attempt(cue, move.setReason("drill").build(), copies, MAX_PINS);
  }

  private CompletableFuture<Call> attempt(Cue cue, MoveRequest move, int copies, int pinsLeft) {
    String job = move.getJob();
    Pin pin = pin(job);
    var request = Request.newBuilder().setMove(move.toBuilder().setEpoch(pin.epoch())).build();
    List<CompletableFuture<Call>> sent =
        Stream.generate(() -> calls.offer(cue, pin.zone(), request)).limit(copies).toList();
    probes.maybeFollow(job, pin.zone(), pin.epoch(), sent.getFirst());
    return CompletableFuture.allOf(sent.toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> {
          List<Call> ended = sent.stream().map(CompletableFuture::join).toList();
          ended.forEach(call -> learn(job, call.getReply().getMove()));
          // While one copy may yet move this epoch, pinning another could move the job twice.
          if (pinsLeft == 1 || !ended.stream().allMatch(Moves::missedTheJob)) {
            return completedFuture(ended.getFirst());
          }
          return findIfUnknown(job, pin).thenCompose(_ -> attempt(cue, move, copies, pinsLeft - 1));
        });
  }

  private void learn(String job, MoveReply reply) {
    boolean namesAnOpenedEpoch =
        switch (reply.getOutcome()) {
          case DONE, RETURNED, EPOCH_NOT_HELD -> !reply.getZone().isEmpty();
          default -> false;
        };
    if (namesAnOpenedEpoch) {
      learn(job, reply.getZone(), reply.getEpoch());
    }
  }

  private static boolean missedTheJob(Call call) {
    return call.getReply().getMove().getOutcome() == Outcome.EPOCH_NOT_HELD;
  }

  /** If the job cannot be found, the next attempt's reply goes on record as the failure. */
  private CompletableFuture<?> findIfUnknown(String job, Pin stale) {
    return pin(job).epoch() > stale.epoch()
        ? completedFuture(true)
        : calls
            .client()
            .locate(job)
            .thenAccept(found -> learn(job, found.getZone(), found.getEpoch()))
            .handle((_, _) -> true);
  }

  private Pin pin(String job) {
    Pin pin = pins.get(job);
    return pin != null ? pin : new Pin(Objects.requireNonNull(jobs.creator(job)).zone(), 1);
  }
}
