package custody.simulator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import custody.api.Caller;
import custody.api.Mark;
import custody.api.Order;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Site;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import custody.client.worker.Computed;
import custody.client.worker.Fingerprints;
import custody.client.worker.Job;
import custody.client.worker.Task;
import custody.client.worker.WorkerCore;
import custody.client.worker.WorkerStatus;
import custody.core.term.Lane;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The real worker's core, with a stream to its zone's leader and calls to the sink. */
final class SimulatedWorker {
  private static final int REDIAL_MS = 200;
  private static final int LEAVING_MS = 1500;
  static final long ROOM_BYTES = 1L << 34;

  final String id;
  private final List<Site> offered = new ArrayList<>();
  private final World world;
  private final SimulatedZone zone;
  private final WorkerCore core;
  private final Loop loop;
  private final Set<Integer> versions = new HashSet<>();
  private Job job = new PayingJob();
  private Job liveJob = new ListeningJob();
  private UnaryOperator<WorkerReport> mistake = report -> report;
  private @Nullable Connection connection;
  private long nextPollMs = Long.MAX_VALUE;
  private long aheadMs;
  private int delayMs = 1;
  private boolean nextDialStalls;
  private boolean cutOff;
  private long cutFromShards;
  private boolean leaving;
  private boolean hasThreads = true;
  private boolean ignoresOrders;
  private String fatalJob = "";
  private int fatalAfterMs;
  private Predicate<String> isSlow = _ -> false;
  private int slowMs;
  private int reportEveryMs;
  private long reportedMs;

  SimulatedWorker(World world, SimulatedZone zone, String id, long roomBytes) {
    this.world = world;
    this.zone = zone;
    this.id = id;
    this.core =
        new WorkerCore(id, List.of(PayingJob.KIND, ListeningJob.KIND), world.shards, roomBytes);
    IntStream.rangeClosed(zone.oldestVersion, zone.newestVersion).forEach(this::addVersion);
    this.loop = new Loop(world.time, this::poll);
  }

  void start() {
    loop.run(() -> IntStream.range(0, world.shards.count()).forEach(core::onSinkConnected));
    loop.run(this::keepConnected);
  }

  void addVersion(int version) {
    versions.add(version);
    core.addCode(LaterVersion.of(new PayingJob(), version), zone.build);
    core.addCode(LaterVersion.of(new ListeningJob(), version), Fingerprints.NONE);
  }

  long epochOf(String job) {
    return core.epochOf(job);
  }

  int jobCount() {
    return core.jobCount();
  }

  long freeBytes() {
    WorkerStatus status = core.status(clockMs());
    return status.roomBytes() - status.usedBytes();
  }

  boolean reaches(int shard) {
    return (cutFromShards >> shard & 1) == 0;
  }

  boolean isKilled() {
    return loop.isKilled();
  }

  /** Sets how long each message to or from its zone takes. */
  void setDelay(int oneWayMs) {
    delayMs = oneWayMs;
  }

  /** Gives it other code for the same kind. */
  void setJob(Job other) {
    job = other;
  }

  void setLiveJob(Job other) {
    liveJob = other;
  }

  /** Changes all that it tells its zone. */
  void setMistake(UnaryOperator<WorkerReport> change) {
    mistake = change;
  }

  /** Its sleeping jobs wake, and write steps that are not due. */
  void jumpClock(long byMs) {
    world.trace.note("the clock of %s jumps by %d ms", id, byMs);
    aheadMs += byMs;
    loop.run(() -> {});
  }

  void kill() {
    world.trace.note("%s is killed", id);
    loop.kill();
    disconnect();
  }

  /** As on SIGTERM. */
  void leave() {
    world.trace.note("%s leaves", id);
    leaving = true;
    loop.run(core::leave);
    world.time.after(LEAVING_MS, this::kill);
  }

  /** Its process ends when it computes this job. */
  void dieOf(String job) {
    dieOf(job, 0);
  }

  void dieOf(String job, int afterMs) {
    fatalJob = job;
    fatalAfterMs = afterMs;
  }

  /** Each computation of this job takes that long. */
  void slowDown(String job, int ms) {
    isSlow = job::equals;
    slowMs = ms;
  }

  void slowDownAll(int ms) {
    isSlow = _ -> true;
    slowMs = ms;
  }

  /** As if steps that hang held them all. */
  void loseThreads() {
    hasThreads = false;
  }

  /** As if it could not read them. */
  void ignoreOrders(boolean ignores) {
    ignoresOrders = ignores;
  }

  /** It drops the reports in between. */
  void reportEvery(int ms) {
    reportEveryMs = ms;
  }

  void cutFromSink() {
    world.trace.note("%s is cut off from the sink", id);
    cutFromShards = -1;
  }

  void cutFromShard(int shard) {
    cutFromShards |= 1L << shard;
  }

  /** As if it had once talked to another sink. */
  void hear(Mark mark) {
    var replies = Replies.newBuilder().addReplies(Reply.newBuilder().setMark(mark)).build();
    loop.run(() -> core.onReplies(0, replies, clockMs()));
  }

  boolean isLeaving() {
    return leaving;
  }

  void pause() {
    world.trace.note("%s is paused", id);
    loop.pause();
  }

  /** It loses its zone but still reaches the sink, so it goes on paying. */
  void cutOff() {
    world.trace.note("%s is cut off from its zone", id);
    cutOff = true;
  }

  /** Its stream breaks, and it gives up on the next one too, whose first message comes late. */
  void redial() {
    world.trace.note("%s redials twice", id);
    nextDialStalls = true;
    if (connection != null) {
      connection.broken = true;
    }
  }

  void resume() {
    world.trace.note("%s is well", id);
    cutOff = false;
    cutFromShards = 0;
    reportEveryMs = 0;
    delayMs = 1;
    loop.resume();
  }

  private long clockMs() {
    return world.time.nowMs() + aheadMs;
  }

  private void keepConnected() {
    if (connection != null && connection.isBroken()) {
      disconnect();
      core.onZoneDisconnected();
    }
    ZoneTerm term = connection == null && !cutOff ? zone.find() : null;
    if (term != null) {
      connection = new Connection(term);
      if (nextDialStalls) {
        nextDialStalls = false;
        connection.stall();
      }
      core.onZoneConnected();
    }
    world.time.after(REDIAL_MS, () -> loop.run(this::keepConnected));
  }

  private void disconnect() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  private void poll() {
    long nowMs = clockMs();
    WorkerCore.Output output = core.poll(nowMs);
    output.toZone().forEach(report -> requireNonNull(connection).send(mistake.apply(report)));
    output.ready().forEach(ready -> world.runners.onReady(ready.job(), ready.epoch()));
    for (WorkerCore.ToShard batch : output.toSink()) {
      batch.requests().getRequestsList().forEach(request -> write(batch.shard(), request));
    }
    for (Task task : output.tasks()) {
      world.time.after(world.dice.between(0, 2), () -> loop.run(() -> compute(task)));
    }
    if (core.isDismissed()) {
      world.trace.reachIf(true, Rarity.WORKER_LEFT);
      kill();
    }
    long dueMs = core.nextPollMs();
    if (dueMs < nextPollMs || nextPollMs <= nowMs) {
      nextPollMs = dueMs;
      if (dueMs < Long.MAX_VALUE) {
        world.time.after(Math.max(dueMs - nowMs, 1), () -> loop.run(() -> {}));
      }
    }
  }

  private void compute(Task task) {
    checkState(versions.contains(task.version()), "%s lacks version %s", id, task.version());
    Job code = LaterVersion.of(task.kind().equals(PayingJob.KIND) ? job : liveJob, task.version());
    if (!hasThreads) {
      core.onComputed(new Computed.Stalled(task, 0), clockMs());
    } else if (task.job().equals(fatalJob)) {
      world.time.after(fatalAfterMs, this::kill);
    } else if (isSlow.test(task.job())) {
      world.time.after(
          slowMs, () -> loop.run(() -> core.onComputed(task.compute(code), clockMs())));
    } else {
      core.onComputed(task.compute(code), clockMs());
    }
  }

  /** The descriptions that its zone has sent it. */
  List<Site> offeredSites() {
    return List.copyOf(offered);
  }

  private void obey(WorkerOrders orders) {
    core.onOrders(orders, clockMs());
    offered.addAll(orders.getSitesList());
    for (Order order : orders.getOrdersList()) {
      if (order.hasStart()) {
        world.runners.onObeyed(
            order.getStart().getJob(),
            world.zones().stream().flatMap(each -> each.workers().stream()));
      }
    }
  }

  private void write(int shard, Request request) {
    if (!reaches(shard)) {
      return;
    }
    world
        .sinks
        .get(shard)
        .call(
            zone.name,
            new Caller(zone.name, Caller.Role.WORKER, id),
            request,
            reply ->
                loop.run(() ->
                    core.onReplies(
                        shard, Replies.newBuilder().addReplies(reply).build(), clockMs())));
  }

  /** A stream: in order, and with nothing lost until it breaks. */
  private final class Connection {
    private final ZoneTerm term;
    private final Timeline.Lane up = world.time.new Lane();
    private final Timeline.Lane down = world.time.new Lane();
    private final Consumer<WorkerOrders> stream = this::onOrders;
    private boolean broken;

    Connection(ZoneTerm term) {
      this.term = term;
    }

    boolean isBroken() {
      // Heartbeats show sooner or later that a leader is gone.
      return (broken && !cutOff)
          || term.loop().isKilled()
          || (term.isDeposed() && world.dice.percent(10));
    }

    void send(WorkerReport report) {
      if (carries() && world.time.nowMs() - reportedMs >= reportEveryMs) {
        reportedMs = world.time.nowMs();
        up.after(
            delayMs,
            () -> {
              world.trace.message(id, zone.name, report);
              term.loop().run(() -> term.leader().onWorkerReport(stream, report));
            });
      }
    }

    void stall() {
      up.after(world.dice.between(REDIAL_MS, 4 * REDIAL_MS), () -> {});
      world.time.after(REDIAL_MS / 2, () -> broken = true);
    }

    void close() {
      broken = true;
      up.after(
          world.dice.spread(1, 3000),
          () -> term.loop().run(() -> term.leader().onWorkerDetached(stream)));
    }

    private void onOrders(WorkerOrders orders) {
      for (Order order : orders.getOrdersList()) {
        if (order.hasStart()) {
          world.runners.onStart(zone.name, id, order.getStart());
          world.trace.reachIf(
              order.getStart().getLastStep() > order.getStart().getStep(), Rarity.STEPS_REPLAYED);
        }
      }
      if (carries() && !ignoresOrders) {
        down.after(
            delayMs,
            () ->
                loop.run(() -> {
                  world.trace.message(zone.name, id, orders);
                  obey(orders);
                }));
      }
    }

    private boolean carries() {
      broken |= cutOff;
      return !broken;
    }
  }
}
