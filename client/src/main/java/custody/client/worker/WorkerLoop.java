package custody.client.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.util.concurrent.Uninterruptibles;
import custody.api.Encodings;
import custody.api.GetSitesRequest;
import custody.api.JobReport;
import custody.api.Refusal;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.Shards;
import custody.api.Site;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import custody.api.WorkersGrpc;
import custody.lineage.Authorities;
import custody.transport.Dialer;
import custody.transport.Directory;
import custody.transport.FederationWatch;
import custody.transport.LeaderStream;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins a {@link WorkerCore} to its streams, steps and clock. It runs on the thread of its sockets,
 * since waking another costs more than answering a Stop.
 */
final class WorkerLoop {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final long RETRY_FULL_STREAM_MS = 2;
  private static final long STATUS_EVERY_MS = 250;
  private static final long REFRESH_EVERY_MS = 1000;
  private static final long WARN_EVERY_MS = 10_000;

  /** Below the ids of the core's calls. */
  private static final long SITES_CALL_ID = 0;

  /** A worker that is leaving waits this long for the zone to take another job. */
  private static final long LEAVING_PATIENCE_MS = 1500;

  private final long startNanos = System.nanoTime();
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean turnIsDue = new AtomicBoolean();
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private final Table<String, Integer, StepRunner> runners = HashBasedTable.create();
  private final Watchdog watchdog = new Watchdog();
  private final Table<String, Integer, Job> jobs;
  private final QueryRunner queries;
  private final WorkerCore core;
  private final Dialer dialer;
  private final FederationWatch federation;
  private final LeaderStream<WorkerReport, WorkerOrders> zone;
  private final List<LeaderStream<Requests, Replies>> shards;

  /** Reports that the stream had no room for. They belong to that stream, and end with it. */
  private final Queue<WorkerReport> unsent = new ArrayDeque<>();

  private volatile WorkerStatus status;
  private @Nullable Future<?> alarm;
  private long alarmMs;
  private long statusAtMs;
  private long refreshAtMs;
  private long warnAtMs;
  private long warnOfSinkAtMs;

  private List<String> refusedKinds = List.of();

  /** Once it is leaving: when it stops waiting for the zone. */
  private long endAtMs = Long.MAX_VALUE;

  /** The dialer must have just one thread. */
  WorkerLoop(String id, Table<String, Integer, Job> jobs, Dialer dialer, WorkerConfig config) {
    this.core =
        new WorkerCore(id, jobs.rowKeySet(), dialer.directory().shards(), config.roomBytes());
    jobs.values().forEach(job -> core.addCode(job, Fingerprints.of(job)));
    this.jobs = jobs;
    this.queries = new QueryRunner(config.stepTimeout(), this::wake, it -> onComputed(it, nowMs()));
    this.status = core.status(0);
    this.dialer = dialer;
    this.federation = new FederationWatch(config.federationFile(), dialer.directory(), _ -> true);
    describeSites();
    var carriers = new CarrierThreads();
    jobs.values()
        .forEach(job ->
            runners.put(
                job.kind(),
                job.version(),
                new StepRunner(job, config.stepTimeout(), carriers, this::wake)));
    String site = dialer.credentials().caller().site();
    var fromZone = new Post<>(site, core::onZoneConnected, this::onOrders, this::onZoneLost);
    zone =
        new LeaderStream<>(
            dialer,
            site,
            Encodings.sharing(WorkersGrpc.getAttachMethod()),
            config.zoneTiming(),
            fromZone);
    shards =
        IntStream.range(0, dialer.directory().shards().count())
            .mapToObj(shard -> streamTo(shard, config))
            .toList();
  }

  private LeaderStream<Requests, Replies> streamTo(int shard, WorkerConfig config) {
    String site = dialer.directory().shards().site(shard);
    var post =
        new Post<Replies>(
            site,
            () -> core.onSinkConnected(shard, shards.get(shard).isOverQuic()),
            replies -> onReplies(shard, replies),
            () -> core.onSinkDisconnected(shard));
    return new LeaderStream<>(dialer, site, SessionGrpc.getOpenMethod(), config.timing(), post);
  }

  /** Returns once the worker has ended. */
  void run() {
    var streams = new ArrayList<LeaderStream<?, ?>>(shards);
    streams.addFirst(zone);
    try {
      for (LeaderStream<?, ?> stream : streams) {
        stream.keepStandbys();
        stream.start();
      }
      wake();
      while (!endsWithinASecond()) {
        watchdog.checkEachSecond();
      }
      ended.join();
    } catch (RuntimeException | Error e) {
      LOG.error("The worker broke down", e);
      throw e;
    } finally {
      streams.forEach(LeaderStream::close);
      dialer.close();
      runners.values().forEach(StepRunner::close);
      queries.close();
    }
  }

  private boolean endsWithinASecond() {
    try {
      return Uninterruptibles.getUninterruptibly(ended, 1, SECONDS);
    } catch (ExecutionException | TimeoutException _) {
      return ended.isDone();
    }
  }

  /** Hands its jobs back, if it can, and ends. May be called on any thread. */
  void end() {
    post(() -> {
      runners.values().forEach(StepRunner::findExits);
      core.leave();
      endAtMs = nowMs() + (core.status(nowMs()).reachesZone() ? LEAVING_PATIENCE_MS : 0);
    });
  }

  /** May be called on any thread. */
  WorkerStatus status() {
    return status;
  }

  private void post(Runnable input) {
    inbox.add(input);
    wake();
  }

  private void wake() {
    if (turnIsDue.compareAndSet(false, true)) {
      dialer.scheduler().execute(this::turn);
    }
  }

  private void turn() {
    turnIsDue.set(false);
    watchdog.onTurn();
    if (ended.isDone()) {
      return;
    }
    try {
      takeInputs();
      if (core.isDismissed() || nowMs() >= endAtMs) {
        ended.complete(true);
      } else {
        wakeAt(Math.min(carryOut(), endAtMs));
      }
    } catch (RuntimeException | Error e) {
      ended.completeExceptionally(e);
    }
  }

  /** An earlier alarm is left to ring: most turns then need not touch the timer. */
  private void wakeAt(long timeMs) {
    if (alarm == null || alarm.isDone() || timeMs < alarmMs) {
      if (alarm != null) {
        alarm.cancel(false);
      }
      alarmMs = timeMs;
      alarm = dialer.scheduler().schedule(this::wake, timeMs - nowMs(), MILLISECONDS);
    }
  }

  private void takeInputs() {
    for (Runnable input = inbox.poll(); input != null; input = inbox.poll()) {
      input.run();
    }
    long nowMs = nowMs();
    runners.values().forEach(runner -> runner.collect(computed -> onComputed(computed, nowMs)));
    queries.supervise(nowMs);
    core.setKindsWithHungQueries(queries.kindsThatHang());
  }

  private void onComputed(Computed computed, long nowMs) {
    if (computed instanceof Computed.Stalled(Task task, long neededBytes) && nowMs >= warnAtMs) {
      warnAtMs = nowMs + WARN_EVERY_MS;
      LOG.warn(
          "Job {}, and perhaps others, cannot step: {}",
          task.job(),
          neededBytes > 0
              ? "there is no room for its next state. Add a worker, or raise -Xmx"
              : "steps that hang hold the threads for its kind. Restart this worker");
    }
    core.onComputed(computed, nowMs);
  }

  /** Does what the core asks, and returns when to ask it again. */
  private long carryOut() {
    long nowMs = nowMs();
    core.onWallClock(System.currentTimeMillis(), nowMs);
    WorkerCore.Output output = core.poll(nowMs);
    if (nowMs >= statusAtMs) {
      status = core.status(nowMs);
      statusAtMs = nowMs + STATUS_EVERY_MS;
    }
    if (nowMs >= refreshAtMs) {
      refreshAtMs = nowMs + REFRESH_EVERY_MS;
      federation.refresh();
      describeSites();
      if (!status.reachesZone()) {
        askSinkForZone();
      }
    }
    Starts.log(output.ready());
    unsent.addAll(output.toZone());
    while (!unsent.isEmpty() && zone.send(unsent.element())) {
      logFailures(unsent.remove());
    }
    output.toSink().forEach(out -> write(out, nowMs));
    output.tasks().forEach(this::compute);
    long nextMs = unsent.isEmpty() ? core.nextPollMs() : nowMs + RETRY_FULL_STREAM_MS;
    nextMs = Math.min(nextMs, nowMs + 2 * STATUS_EVERY_MS);
    for (StepRunner runner : runners.values()) {
      nextMs = Math.min(nextMs, runner.supervise(nowMs));
    }
    return nextMs;
  }

  private void compute(Task task) {
    if (task.query == null) {
      Objects.requireNonNull(runners.get(task.kind(), task.version())).add(task);
    } else {
      queries.add(task, Objects.requireNonNull(jobs.get(task.kind(), task.version())));
    }
  }

  private void describeSites() {
    Directory directory = dialer.directory();
    String ownZone = dialer.credentials().caller().site();
    core.setSiteVersions(
        Map.copyOf(
            Maps.filterKeys(directory.versions(), it -> it.equals(ownZone) || Shards.isSink(it))));
    core.setSinkAuthorities(
        directory.shards().sites().stream()
            .map(directory::site)
            .map(shard -> shard == null ? 0 : Authorities.newestGeneration(shard))
            .toList());
  }

  /** The zone may have replaced every replica that the federation file lists. */
  private void askSinkForZone() {
    String ownZone = dialer.credentials().caller().site();
    var known =
        GetSitesRequest.newBuilder()
            .putVersions(ownZone, dialer.directory().versions().getOrDefault(ownZone, 0L));
    var call = Request.newBuilder().setId(SITES_CALL_ID).setGetSites(known);
    Requests message = Requests.newBuilder().addRequests(call).build();
    for (LeaderStream<Requests, Replies> shard : shards) {
      var _ = shard.send(message);
    }
  }

  /** A write that finds no room counts as refused, so the core sends it again. */
  private void write(WorkerCore.ToShard out, long nowMs) {
    if (!shards.get(out.shard()).send(out.requests())) {
      var refusal =
          Reply.newBuilder()
              .setId(out.requests().getRequests(0).getId())
              .setRefusal(Refusal.getDefaultInstance());
      core.onReplies(out.shard(), Replies.newBuilder().addReplies(refusal).build(), nowMs);
    }
  }

  private void learn(List<Site> sites) {
    for (Site site : sites) {
      if (dialer.directory().learnIfSigned(site)) {
        LOG.info("A site has passed on version {} of {}", site.getVersion(), site.getName());
      } else if (site.getVersion()
          > dialer.directory().versions().getOrDefault(site.getName(), 0L)) {
        LOG.warn(
            "Refusing version {} of {}, which does not follow from the federation file's",
            site.getVersion(),
            site.getName());
      }
    }
  }

  private void onOrders(WorkerOrders orders) {
    learn(orders.getSitesList());
    int jobsBefore = core.jobCount();
    core.onOrders(orders, nowMs());
    if (!orders.getRefusedKindsList().equals(refusedKinds)) {
      refusedKinds = List.copyOf(orders.getRefusedKindsList());
      refusedKinds.forEach(kind ->
          LOG.warn(
              "The zone gives this worker no job of the kind {}, since it accepts other code. See `custody code list`",
              kind));
    }
    if (endAtMs != Long.MAX_VALUE && core.jobCount() < jobsBefore) {
      endAtMs = nowMs() + LEAVING_PATIENCE_MS;
    }
  }

  private void onZoneLost() {
    unsent.clear();
    core.onZoneDisconnected();
  }

  private void onReplies(int shard, Replies replies) {
    for (Reply reply : replies.getRepliesList()) {
      if (reply.getId() == SITES_CALL_ID) {
        learn(reply.getGetSites().getSitesList());
      } else if (reply.hasRefusal() && nowMs() >= warnOfSinkAtMs) {
        warnOfSinkAtMs = nowMs() + WARN_EVERY_MS;
        LOG.warn("The sink refused payments, which will wait: {}", reply.getRefusal().getMessage());
      }
    }
    core.onReplies(shard, replies, nowMs());
  }

  private static void logFailures(WorkerReport report) {
    for (JobReport job : report.getJobsList()) {
      if (job.getEvent() == JobReport.Event.FAILED) {
        LOG.warn("Job {} failed: {}", job.getJob(), job.getProblem());
      }
    }
  }

  private long nowMs() {
    return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Keeps one stream's events for the next turn. */
  private final class Post<I> implements LeaderStream.Handler<I> {
    private final String site;
    private final Runnable connected;
    private final Consumer<I> message;
    private final Runnable disconnected;
    private final Map<String, Status.Code> logged = new HashMap<>();

    Post(String site, Runnable connected, Consumer<I> message, Runnable disconnected) {
      this.site = site;
      this.connected = connected;
      this.message = message;
      this.disconnected = disconnected;
    }

    @Override
    public void onConnected() {
      LOG.info("Connected to {}", site);
      logged.clear();
      post(connected);
    }

    @Override
    public void onMessage(I received) {
      post(() -> message.accept(received));
    }

    @Override
    public void onDisconnected() {
      post(disconnected);
    }

    @Override
    public void onAttemptFailed(String address, Status status) {
      if (status.getCause() != null
          && Throwables.getRootCause(status.getCause()) instanceof OutOfMemoryError) {
        watchdog.onOutOfMemory();
      }
      post(federation::refresh);
      if (logged.put(address, status.getCode()) != status.getCode()) {
        String cause = status.getCause() == null ? "" : ": " + status.getCause().getMessage();
        LOG.info("No stream to {} at {}: {}{}", site, address, status.getDescription(), cause);
      }
    }
  }
}
