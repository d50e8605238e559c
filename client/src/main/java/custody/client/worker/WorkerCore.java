package custody.client.worker;

import custody.api.Code;
import custody.api.Footprint;
import custody.api.Inventory;
import custody.api.Mark;
import custody.api.Marks;
import custody.api.Order;
import custody.api.Query;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Requests;
import custody.api.Shards;
import custody.api.Versions;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Every decision that a worker makes, with no threads, sockets, clocks or randomness.
 *
 * <p>One thread gives it any number of inputs, then calls {@link #poll} and carries out the result.
 * It polls again after more inputs, or at {@link #nextPollMs}. Times are from any clock that does
 * not go back.
 */
public final class WorkerCore {

  private static final int PROTOCOL = 3;

  /**
   * What to do now.
   *
   * @param toZone to be sent in order, with none lost unless the stream ends
   * @param toSink may be lost, repeated or reordered
   * @param tasks each to be computed once, in any order, and answered by {@link #onComputed}
   * @param ready jobs that have started and caught up with the ledger, and so step once due
   */
  public record Output(
      List<WorkerReport> toZone, List<ToShard> toSink, List<Task> tasks, List<Ready> ready) {}

  public record Ready(String job, long epoch) {}

  /** Requests for the shard of the sink that has this index. */
  public record ToShard(int shard, Requests requests) {}

  private final String worker;
  private final List<String> kinds;
  private final List<Code> code = new ArrayList<>();
  private final ZoneReports zone = new ZoneReports();

  private final JobQueries queries;
  private final List<SinkWrites> sinks;
  private final List<StepReport> stepReports;
  private final RunningJobs runs;
  private final SinkAnswers answers;
  private List<String> kindsWithHungQueries = List.of();
  private List<Long> sinkAuthorities = List.of();
  private Map<String, Long> siteVersions = Map.of();
  private long term;
  private long sequence;
  private boolean leaving;
  private boolean dismissed;
  private boolean isCodeRefused;

  /**
   * {@code worker} must be an id that no other process has ever had. The zone gives it jobs up to
   * {@code roomBytes}, by their {@link Footprint}, and their steps take an eighth of that again.
   */
  public WorkerCore(String worker, Collection<String> kinds, Shards shards, long roomBytes) {
    var room = new Room(roomBytes);
    this.queries = new JobQueries(zone, room);
    this.worker = worker;
    this.kinds = List.copyOf(kinds);
    this.sinks = Stream.generate(() -> new SinkWrites(worker)).limit(shards.count()).toList();
    this.stepReports = IntStream.range(0, shards.count()).mapToObj(StepReport::new).toList();
    this.runs = new RunningJobs(this.kinds, shards, room, zone, sinks, stepReports);
    this.answers = new SinkAnswers(runs);
  }

  /**
   * Describes one version of a kind. Call it before any order. A kind that is not described has
   * only version 1, and is not live.
   */
  public void addCode(Job job, Fingerprints fingerprints) {
    runs.versionsOf(job.kind()).add(job);
    code.add(
        Code.newBuilder()
            .setKind(job.kind())
            .setVersion(job.version())
            .setFingerprint(fingerprints.present())
            .setFormerFingerprint(fingerprints.former())
            .build());
  }

  void setKindsWithHungQueries(List<String> hung) {
    kindsWithHungQueries = hung;
  }

  /** For each shard, the generation of the newest TLS authority that the worker trusts. */
  void setSinkAuthorities(List<Long> generations) {
    sinkAuthorities = generations;
  }

  /** Those of the descriptions that the worker goes by. Its zone then sends any newer ones. */
  void setSiteVersions(Map<String, Long> versions) {
    siteVersions = versions;
  }

  public void onZoneConnected() {
    zone.onConnected();
  }

  /** Jobs go on paying. If the zone gives them to another worker, the sink fences this one. */
  public void onZoneDisconnected() {
    zone.onDisconnected();
  }

  public void onSinkConnected(int shard) {
    onSinkConnected(shard, /* isLossless= */ false);
  }

  /** A lossless stream delivers each message for as long as it lasts, though in any order. */
  public void onSinkConnected(int shard, boolean isLossless) {
    sinks.get(shard).onConnected(isLossless);
  }

  public void onSinkDisconnected(int shard) {
    sinks.get(shard).onDisconnected();
  }

  public void onOrders(WorkerOrders orders, long nowMs) {
    if (orders.getTerm() < term || (orders.getTerm() == term && orders.getSequence() <= sequence)) {
      return;
    }
    term = orders.getTerm();
    sequence = orders.getSequence();
    for (int shard = 0; shard < Math.min(orders.getMarksCount(), sinks.size()); shard++) {
      onMark(shard, orders.getMarks(shard));
    }
    long heldUpMs = orders.hasClockMs() ? nowMs - orders.getClockMs() : 0;
    for (Order order : orders.getOrdersList()) {
      switch (order.getOrderCase()) {
        case START -> runs.start(order.getStart(), heldUpMs < Alarms.SLOT_MS ? 0 : heldUpMs, nowMs);
        case STOP -> runs.stop(order.getStop(), nowMs);
        case WAKE -> runs.onWake(order.getWake(), nowMs);
        case QUERY -> onQuery(order.getQuery());
        case PEEK -> runs.peek(order.getPeek(), nowMs);
        case STORED -> runs.onStored(order.getStored());
        case REHEARSE, ORDER_NOT_SET -> {}
      }
    }
    if (orders.getSendInventory()) {
      zone.sendCompleteInventory();
    }
    isCodeRefused = orders.getRefusedKindsCount() > 0;
    dismissed |= orders.getDismissed();
  }

  private void onQuery(Query query) {
    if (query.hasReplay()) {
      String kind = query.getReplay().getKind();
      queries.addReplay(query, kinds.contains(kind) ? runs.versionsOf(kind) : null);
    } else {
      queries.add(query, runs.get(query.getJob()));
    }
  }

  /** Asks the zone to take its jobs, which run on until it does. */
  public void leave() {
    leaving = true;
    zone.sendInventory();
  }

  /** Whether the zone has let it go, after {@link #leave}. */
  public boolean isDismissed() {
    return dismissed;
  }

  public void onComputed(Computed computed, long nowMs) {
    Query query = computed.task().query;
    if (query != null) {
      queries.onComputed(query, computed);
    } else {
      runs.onComputed(computed, nowMs);
    }
  }

  public void onReplies(int shard, Replies replies, long nowMs) {
    for (Reply reply : replies.getRepliesList()) {
      if (!Marks.isSuperseded(reply, sinks.get(shard).mark())) {
        onReply(shard, reply, nowMs);
      }
    }
  }

  private void onReply(int shard, Reply reply, long nowMs) {
    onMark(shard, reply.getMark());
    StepReport report = stepReports.get(shard);
    int reported = report.reported();
    if (!report.onReply(reply, nowMs, runs::giveUpForReplay)) {
      sinks
          .get(shard)
          .onReply(
              reply,
              nowMs,
              (stepped, results) -> answers.onWritten(stepped, results, reply.getMark(), nowMs));
      runs.onDate(shard, reply.getWrite().getTimeMs(), nowMs);
    } else if (report.reported() > reported) {
      runs.onReported(shard, report.reported());
    }
  }

  private void onMark(int shard, Mark heard) {
    sinks.get(shard).hear(heard);
    stepReports.get(shard).onMark(heard, runs.all());
  }

  /** Call it before each poll, so that no job oversleeps a suspension. */
  void onWallClock(long wallMs, long nowMs) {
    runs.onWallClock(wallMs, nowMs);
  }

  /** Lets time pass, and takes all that has become due since the last call. */
  public Output poll(long nowMs) {
    runs.wakeThoseDue(nowMs);
    var toSink = new ArrayList<ToShard>();
    for (int shard = 0; shard < sinks.size(); shard++) {
      stepReports.get(shard).poll(sinks.get(shard).mark(), nowMs, toSink);
      for (Requests requests : sinks.get(shard).poll(nowMs)) {
        toSink.add(new ToShard(shard, requests));
      }
    }
    List<Task> tasks = runs.poll(nowMs);
    queries.poll(tasks::add);
    List<WorkerReport> toZone = zone.poll(nowMs, () -> inventory(nowMs), this::marks, runs.all());
    return new Output(toZone, toSink, tasks, runs.takeReady());
  }

  /** When to poll again if no input comes first, or {@code Long.MAX_VALUE}. */
  public long nextPollMs() {
    return sinks.stream()
        .mapToLong(SinkWrites::nextResendMs)
        .reduce(Math.min(runs.nextPollMs(), zone.nextInventoryMs()), Math::min);
  }

  /** How many jobs it has, failed and finished ones included. */
  public int jobCount() {
    return runs.all().size();
  }

  public WorkerStatus status(long nowMs) {
    return runs.status(nowMs, Long.bitCount(unreachableShardBits(nowMs)), leaving, isCodeRefused);
  }

  private long unreachableShardBits(long nowMs) {
    long bits = 0;
    for (int shard = 0; shard < sinks.size(); shard++) {
      bits |= sinks.get(shard).isReachable(nowMs) ? 0 : 1L << shard;
    }
    return bits;
  }

  /** The epoch at which it has the job, or 0. */
  public long epochOf(String job) {
    RunningJob run = runs.get(job);
    return run == null ? 0 : run.epoch;
  }

  private List<Mark> marks() {
    return sinks.stream().map(SinkWrites::mark).toList();
  }

  private Inventory.Builder inventory(long nowMs) {
    WorkerStatus status = status(nowMs);
    List<Code> formerCode = Versions.formerly(code);
    return runs.describeKinds(Inventory.newBuilder(), nowMs)
        .setRoomBytes(status.roomBytes())
        .setUsedBytes(status.usedBytes())
        .setOverdueMs(status.overdueMs())
        .setUnreachableShards(status.unreachableShards())
        .setUnreachableShardBits(unreachableShardBits(nowMs))
        .setClockMs(nowMs)
        .setLeaving(leaving)
        .setWorker(worker)
        .setProtocol(PROTOCOL)
        .setAnswersQueries(true)
        .setAnswersPeeks(true)
        .setReportsPayments(true)
        .addAllKindsWithHungQueries(kindsWithHungQueries)
        .addAllSinkAuthorities(sinkAuthorities)
        .putAllSiteVersions(siteVersions)
        .addAllKinds(kinds)
        .addAllCode(formerCode)
        .addAllBuilds(code.equals(formerCode) ? List.of() : code)
        .addAllMarks(marks())
        .addAllReportedRecoveries(stepReports.stream().map(StepReport::reported).toList())
        .setTerm(term)
        .setSequence(sequence);
  }
}
