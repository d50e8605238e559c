package custody.cli.e2e;

import static custody.client.CustodyClient.await;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.JobInfo;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.api.Request;
import custody.client.CustodyClient;
import custody.client.ZoneClient;
import custody.drill.check.Spread;
import custody.drill.job.SettlementJob;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Jobs that pay once a minute, and go to and fro between z01 and z02. */
final class Shuttle {
  private static final int CREATIONS_IN_FLIGHT = 8000;
  private static final int CREATION_BYTES_IN_FLIGHT = 32 << 20;

  private final CustodyClient client;
  private final int stateBytes;
  private String from = "z01";
  private String to = "z02";
  private long moves;

  Shuttle(CustodyClient client, int jobs) {
    this(client, jobs, 256);
  }

  Shuttle(CustodyClient client, int jobs, int stateBytes) {
    this.client = client;
    this.stateBytes = stateBytes;
    int inFlight = Math.min(CREATIONS_IN_FLIGHT, CREATION_BYTES_IN_FLIGHT / stateBytes);
    IntStream.range(0, jobs)
        // Scattered, as real ids are.
        .mapToObj(number -> "job-" + Integer.toHexString(number * 0x9E3779B1))
        .gather(Gatherers.mapConcurrent(inFlight, job -> await(create(job))))
        .forEach(_ -> {});
  }

  long moves() {
    return moves;
  }

  /** Moves every job that is still on this side, so that the next trip goes the other way. */
  void drain() {
    ZoneClient zone = client.zone(from);
    String id = "after-" + moves;
    DrainInfo drain = await(zone.startDrain(DrainPlan.newBuilder().setId(id).build()));
    while (drain.getState() != DrainInfo.State.FINISHED) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
      drain = await(zone.drain(id));
    }
    if (drain.getLeft() > 0) {
      throw new IllegalStateException("the drain left jobs: " + drain);
    }
    var _ = await(zone.reopen());
    moves += drain.getMoved();
    String emptied = from;
    from = to;
    to = emptied;
  }

  /** Moves jobs at a steady rate until told to stop, and times each from when it was due. */
  Spread trickle(int perSecond, int most, BooleanSupplier stop) {
    List<JobInfo> jobs = client.zone(from).jobs(Map.of()).limit(most).toList();
    var tookUs = new ArrayList<CompletableFuture<Long>>();
    long startNanos = System.nanoTime();
    for (int index = 0; index < jobs.size() && !stop.getAsBoolean(); index++) {
      long dueNanos = startNanos + index * 1_000_000_000L / perSecond;
      Uninterruptibles.sleepUninterruptibly(dueNanos - System.nanoTime(), NANOSECONDS);
      tookUs.add(move(jobs.get(index)).thenApply(_ -> (System.nanoTime() - dueNanos) / 1000));
    }
    moves += tookUs.size();
    return Spread.ofMicros(tookUs.stream().mapToLong(CustodyClient::await));
  }

  private CompletableFuture<?> create(String job) {
    var state = SettlementJob.initialState(job, stateBytes, 60_000);
    return client.create(from, job, SettlementJob.KIND, Map.of(), state);
  }

  private CompletableFuture<Void> move(JobInfo job) {
    var move =
        MoveRequest.newBuilder()
            .setJob(job.getJob())
            .setEpoch(job.getEpoch())
            .setTo(to)
            .setRequestId(UUID.randomUUID().toString());
    return client
        .call(from, Request.newBuilder().setMove(move).build())
        .thenAccept(reply -> {
          if (reply.getMove().getOutcome() != MoveReply.Outcome.DONE) {
            throw new IllegalStateException(job.getJob() + " did not move: " + reply);
          }
        });
  }
}
