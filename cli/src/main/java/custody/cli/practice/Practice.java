package custody.cli.practice;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.CreateJobRequest;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.StartDrainRequest;
import custody.api.WatchDrainRequest;
import custody.server.Server;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the real code of moves and drains until the JVM has compiled it, so that a replica's first
 * moves, and its first as leader, are as quick as later ones. Those moves share no key, row or
 * socket with the replica, and wait for as long as the replica is short of CPU.
 */
public final class Practice {
  /** Set it to "off" where processes are short-lived, or share a few cores. */
  public static final String PROPERTY = "custody.practice";

  private static final Logger LOG = LoggerFactory.getLogger(Practice.class);

  /** A round has this many lone moves, and then a drain each way. */
  static final int MOVES = 270;

  static final int DRAINED_JOBS = 600;

  /** The launcher's flags have the JVM optimize a method after about 1,300 calls. */
  private static final int ROUNDS = 5;

  /** A leader then sends this many empty entries and pings, which warm its followers too. */
  private static final int EXERCISES = 1400;

  private static final Duration EXERCISE_EVERY = Duration.ofMillis(8);
  private static final Duration POLL = Duration.ofMillis(200);

  private static final List<Integer> STATE_BYTES =
      List.of(Playground.SLEEPER_BYTES, 1024, 20 << 10);

  private static final Map<String, String> DRAINED_LABELS = Map.of("drained", "yes");

  /** From this {@linkplain Server#slowdown slowdown} on, real work needs the cores. */
  private static final double BUSY_SLOWDOWN = 3;

  private static final int PATIENCE_TICKS = 1000;

  private final Playground sites;
  private final DoubleSupplier slowdown;
  private final LongConsumer sleepNanos;
  private int rounds;

  private Practice(DoubleSupplier slowdown, LongConsumer sleepNanos) {
    this.slowdown = slowdown;
    this.sleepNanos = sleepNanos;
    awaitSpareCpu();
    sites = new Playground();
    createDrainedJobs();
    STATE_BYTES.forEach(this::create);
  }

  /** Returns at once. The result completes when the process is as warm as practice can make it. */
  public static CompletableFuture<?> start(Server server) {
    if ("off".equals(System.getProperty(PROPERTY))) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.runAsync(
            () -> warm(server), Thread.ofPlatform().name("practice").daemon()::start)
        .exceptionally(e -> {
          LOG.warn("The first moves may be slow", e);
          return null;
        });
  }

  /** One round, with no rest. Returns how many payments the jobs that moved singly have made. */
  public static long run() {
    return run(() -> 1, _ -> {});
  }

  static long run(DoubleSupplier slowdown, LongConsumer sleepNanos) {
    var practice = new Practice(slowdown, sleepNanos);
    long before = practice.sites.payments();
    practice.round();
    return practice.sites.payments() - before;
  }

  private static void warm(Server server) {
    while (!server.isReady()) {
      LockSupport.parkNanos(POLL.toNanos());
    }
    Optimizer optimizer = Optimizer.find();
    var practice = new Practice(server::slowdown, LockSupport::parkNanos);
    do {
      practice.round();
    } while (optimizer.exists() && practice.rounds < ROUNDS);
    for (int done = 0; optimizer.exists() && done < EXERCISES && server.exercise(); done++) {
      LockSupport.parkNanos(EXERCISE_EVERY.toNanos());
      practice.awaitSpareCpu();
    }
    optimizer.awaitIdle();
    LOG.info(
        "Warmed up, {} s after the start", ManagementFactory.getRuntimeMXBean().getUptime() / 1000);
  }

  /** Going slowly is not enough: compiling the code that it runs costs more than running it. */
  private void awaitSpareCpu() {
    while (slowdown.getAsDouble() >= BUSY_SLOWDOWN) {
      sleepNanos.accept(POLL.toNanos());
    }
  }

  private void round() {
    int first = rounds++ * MOVES;
    for (int move = first; move < first + MOVES; move++) {
      move(STATE_BYTES.get(move % STATE_BYTES.size()), 1 + move / STATE_BYTES.size());
    }
    drain(holder(1));
    drain(holder(2));
  }

  private void createDrainedJobs() {
    for (int number = 0; number < DRAINED_JOBS; number++) {
      var create =
          newJob("drained-" + number, Playground.SLEEPER_BYTES).putAllLabels(DRAINED_LABELS);
      Request request = Request.newBuilder().setCreateJob(create).build();
      sites.zone(holder(1)).onRequest(operatorOf(holder(1)), request, _ -> {});
    }
    tickUntil(() -> sites.payments() >= DRAINED_JOBS);
  }

  /** The loops over a batch would otherwise first be compiled during a real drain. */
  private void drain(String zone) {
    var plan = DrainPlan.newBuilder().setId("drain-" + rounds).putAllLabels(DRAINED_LABELS);
    var start = StartDrainRequest.newBuilder().setPlan(plan);
    Reply reply = call(zone, Request.newBuilder().setStartDrain(start));
    checkState(reply.hasStartDrain(), "a practice drain did not start: %s", reply);
    var watch = WatchDrainRequest.newBuilder().setId(plan.getId());
    do {
      reply = call(zone, Request.newBuilder().setWatchDrain(watch));
      watch.setCursor(reply.getWatchDrain().getCursor());
    } while (reply.getWatchDrain().getDrain().getState() == DrainInfo.State.RUNNING);
    checkState(
        reply.getWatchDrain().getDrain().getMoved() == DRAINED_JOBS,
        "a practice drain ended: %s",
        reply);
  }

  private static CreateJobRequest.Builder newJob(String id, int stateBytes) {
    return CreateJobRequest.newBuilder()
        .setJob(id)
        .setKind(Playground.KIND)
        .setState(ByteString.copyFrom(new byte[stateBytes]))
        .setRequestId("create");
  }

  private void create(int stateBytes) {
    var create = newJob(job(stateBytes), stateBytes);
    Reply reply = call(holder(1), Request.newBuilder().setCreateJob(create));
    checkState(reply.getCreateJob().getCreated(), "a practice job was not created: %s", reply);
  }

  private void move(int stateBytes, int epoch) {
    var move =
        MoveRequest.newBuilder()
            .setJob(job(stateBytes))
            .setEpoch(epoch)
            .setTo(holder(epoch + 1))
            .setRequestId("move-" + epoch)
            .setReason("practice");
    Reply reply = call(holder(epoch), Request.newBuilder().setMove(move));
    checkState(
        reply.getMove().getOutcome() == MoveReply.Outcome.DONE, "a practice move ended: %s", reply);
  }

  private Reply call(String zone, Request.Builder request) {
    var replies = new ArrayList<Reply>();
    sites.zone(zone).onRequest(operatorOf(zone), request.build(), replies::add);
    tickUntil(() -> !replies.isEmpty());
    return replies.getFirst();
  }

  private void tickUntil(BooleanSupplier isDone) {
    for (int ticks = 0; !isDone.getAsBoolean(); ticks++) {
      checkState(ticks < PATIENCE_TICKS, "the practice is stuck");
      awaitSpareCpu();
      sites.tick();
    }
  }

  private static Caller operatorOf(String zone) {
    return new Caller(zone, Caller.Role.OPERATOR, "practice");
  }

  private static String job(int stateBytes) {
    return "practice-" + stateBytes;
  }

  private static String holder(int epoch) {
    return Playground.ZONES.get(epoch % Playground.ZONES.size());
  }
}
