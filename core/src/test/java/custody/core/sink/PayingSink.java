package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.Effect;
import custody.api.Federation;
import custody.api.Head;
import custody.api.Payment;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.api.Written;
import custody.core.Committed;
import custody.core.Host;
import custody.core.MemoryStore;
import custody.core.log.ArchiveFile;
import custody.core.log.ClockAdjustments;
import custody.core.log.ClockReading;
import custody.core.log.Entry;
import custody.core.sink.time.Clocks;
import custody.lineage.Hashes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** A sink of three replicas whose clocks a test sets. Replica 0 leads. */
public final class PayingSink implements Host, Clocks {
  public static final long START_MS = 1_800_000_000_000L;
  public static final long DAY_MS = 86_400_000;
  public static final String ZONE = "z01";

  public final long[] skewMs;
  public final long[] monotonicSkewMs;

  /** What every replica's kernel tells of its monotonic clock. */
  public final ClockAdjustments.Builder adjusted;

  /** Those of one hundred, from 100 on, share a boot. */
  public final long[] processes;

  public final Set<Integer> down = new HashSet<>();

  /** The followers that have the setting ledger. */
  public final Set<Integer> fedBy = new HashSet<>();

  /** The followers whose setting ledger is "none", unless they are in fedBy. */
  public final Set<Integer> givenUpBy = new HashSet<>(Set.of(1, 2));

  /** The followers that have the setting offsite. A new leader's have none. */
  public final Set<Integer> shippedBy = new HashSet<>();

  /**
   * The followers whose setting offsite is "none", unless they are in shippedBy. A new leader's
   * both have it.
   */
  public final Set<Integer> waivedBy = new HashSet<>(Set.of(1, 2));

  /** The off-site log that each follower sees. The others do not say, like those of 0.4.0. */
  public final Map<Integer, String> logSeenBy = new HashMap<>();

  /** What followers have in place of the leader's archive. A new leader's all share it. */
  public final List<Map<ArchiveFile, List<ByteString>>> otherArchives = new ArrayList<>();

  public final List<Entry> log = new ArrayList<>();
  public final MemoryStore rows;
  public final Map<ArchiveFile, List<ByteString>> archived;
  public final Ledger ledger;
  public final SinkState state;
  public final SinkLeader leader;

  /** Commits, barriers and readings that have yet to reach the leader. */
  private final Queue<Runnable> pending = new ArrayDeque<>();

  /** Whether time passes whenever the leader looks at it, so that its slices end. */
  boolean readsTakeTime;

  private long elapsedMs;
  private long lastId;

  public PayingSink() {
    this(new MemoryStore(), new HashMap<>(), 0);
  }

  public PayingSink(MemoryStore rows, Map<ArchiveFile, List<ByteString>> archived, long elapsedMs) {
    this(rows, archived, elapsedMs, new long[3], new long[3], Set.of(), Set.of(), 1, 2, 3);
  }

  public PayingSink(
      MemoryStore rows,
      Map<ArchiveFile, List<ByteString>> archived,
      long elapsedMs,
      long[] skewMs,
      long[] monotonicSkewMs,
      Set<Integer> down,
      Set<Integer> fedBy,
      long... processes) {
    this(
        rows,
        archived,
        elapsedMs,
        skewMs,
        monotonicSkewMs,
        ClockAdjustments.newBuilder(),
        down,
        fedBy,
        processes);
  }

  private PayingSink(
      MemoryStore rows,
      Map<ArchiveFile, List<ByteString>> archived,
      long elapsedMs,
      long[] skewMs,
      long[] monotonicSkewMs,
      ClockAdjustments.Builder adjusted,
      Set<Integer> down,
      Set<Integer> fedBy,
      long... processes) {
    this.adjusted = adjusted;
    this.down.addAll(down);
    this.fedBy.addAll(fedBy);
    this.skewMs = skewMs;
    this.monotonicSkewMs = monotonicSkewMs;
    this.processes = processes;
    this.rows = rows;
    this.archived = archived;
    this.elapsedMs = elapsedMs;
    ledger = new Ledger(rows);
    state = new SinkState(Shard.WHOLE, ledger);
    var federation = Federation.newBuilder().setSink(Site.newBuilder().setName(Caller.SINK));
    leader =
        new SinkLeader(
            state,
            federation.build(),
            this,
            this,
            new MemoryArchive(archived, otherArchives, pending),
            hash("secret" + elapsedMs));
    settle();
    log.clear();
  }

  /** A new leader, with a copy of the rows and the same archive. What was pending is lost. */
  public PayingSink restarted() {
    return restartedAs(processes);
  }

  public PayingSink restartedAs(long... newProcesses) {
    var copy = new MemoryStore();
    copy.rows().putAll(rows.rows());
    return new PayingSink(
        copy,
        archived,
        elapsedMs,
        skewMs.clone(),
        monotonicSkewMs.clone(),
        adjusted.clone(),
        down,
        fedBy,
        newProcesses.clone());
  }

  public static Effect.Builder effect(long amount) {
    return Effect.newBuilder().setPayer("a").setPayee("b").setCurrency("EUR").setAmount(amount);
  }

  /** A step in epoch 1 as a worker that sends no hashes writes it. */
  public static Write.Builder unhashed(String job, long step) {
    return Write.newBuilder().setJob(job).setEpoch(1).setStep(step).addEffects(effect(step));
  }

  public static Write.Builder step(String job, long step, long delayMs) {
    return unhashed(job, step).setStateHash(hash("after " + step)).setDelayMs(delayMs);
  }

  public static ByteString hash(String state) {
    return Hashes.sha256(ByteString.copyFromUtf8(state));
  }

  public static Request request(Write.Builder... writes) {
    var request = WriteRequest.newBuilder().setWorker("w");
    List.of(writes).forEach(request::addWrites);
    return Request.newBuilder().setWrite(request).build();
  }

  public void setHead(String job, RecordType type, long epoch) {
    SinkJob known = ledger.job(job);
    var row = known == null ? SinkJob.newBuilder().setJob(job) : known.toBuilder();
    ledger.putJob(
        row.setHead(Head.newBuilder().setType(type).setEpoch(epoch).setZone(ZONE)).build());
  }

  public Payment payment(String job, long step) {
    return state.steps().payments(state.steps().job(job), step, 1).getFirst();
  }

  public void open(String... jobs) {
    List.of(jobs).forEach(job -> setHead(job, RecordType.CREATE, 1));
  }

  public long nowMs() {
    return START_MS + elapsedMs;
  }

  public void pass(long ms) {
    elapsedMs += ms;
  }

  /** Returns the list that will hold the reply. Nothing is committed until {@link #settle}. */
  public List<Reply> send(Write.Builder... writes) {
    var replies = new ArrayList<Reply>();
    Request request = request(writes).toBuilder().setId(++lastId).build();
    leader.onRequest(new Caller(ZONE, Caller.Role.WORKER, "w"), request, replies::add);
    leader.flush();
    return replies;
  }

  /** The same, for a call of the sink's operator. */
  public List<Reply> ask(Request.Builder request) {
    var replies = new ArrayList<Reply>();
    var operator = new Caller(Caller.SINK, Caller.Role.OPERATOR, "admin");
    leader.onRequest(operator, request.setId(++lastId).build(), replies::add);
    leader.flush();
    return replies;
  }

  /** Lets a second pass at most, and only if the reply waits for a silent replica. */
  public Reply call(Write.Builder... writes) {
    List<Reply> replies = send(writes);
    settle();
    for (int i = 0; i < 100 && replies.isEmpty(); i++) {
      pass(10);
      settle();
    }
    return replies.getFirst();
  }

  /** Pays a step with no hash, as the log of an earlier release does. */
  public void payUnhashed(String job, long step) {
    var command = SinkRequests.command(ZONE, request(unhashed(job, step)));
    command.getSinkCallBuilder().setCalendarMs(nowMs());
    var _ = state.apply(new Committed(Committed.entry(nowMs(), List.of(command.build()))));
  }

  public Written write(Write.Builder write) {
    return call(write).getWrite().getResults(0);
  }

  public void settle() {
    leader.flush();
    while (!pending.isEmpty()) {
      step();
    }
  }

  public void step() {
    pending.remove().run();
    leader.flush();
  }

  @Override
  public void askForTurn() {
    pending.add(() -> {});
  }

  @Override
  public Set<Integer> replicas() {
    return Set.of(1, 2);
  }

  @Override
  public long process() {
    return processes[0];
  }

  @Override
  public long boot() {
    return process() / 100;
  }

  @Override
  public void ask(long round) {
    for (int replica : List.of(1, 2)) {
      ClockReading.Builder answer =
          ClockReading.newBuilder()
              .setRound(round)
              .setTimeMs(nowMs() + skewMs[replica])
              .setProcess(processes[replica])
              .setBoot(processes[replica] / 100)
              .setHasDatabase(fedBy.contains(replica))
              .setGivesUpDatabase(givenUpBy.contains(replica) && !fedBy.contains(replica))
              .setHasOffsiteLog(shippedBy.contains(replica))
              .setWaivesOffsiteLog(waivedBy.contains(replica) && !shippedBy.contains(replica))
              .setMonotonicMs(elapsedMs + monotonicSkewMs[replica])
              .setAdjustments(adjustments(replica));
      if (logSeenBy.containsKey(replica)) {
        answer.setOffsiteLog(ByteString.copyFromUtf8(logSeenBy.get(replica)));
      }
      if (!down.contains(replica)) {
        pending.add(() -> leader.onClock(replica, answer.build()));
      }
    }
  }

  @Override
  public long monotonicMs() {
    elapsedMs += readsTakeTime ? 1 : 0;
    return elapsedMs + monotonicSkewMs[0];
  }

  @Override
  public ClockAdjustments clockAdjustments() {
    return adjustments(0);
  }

  private ClockAdjustments adjustments(int replica) {
    return adjusted.setMonotonicMs(elapsedMs + monotonicSkewMs[replica]).build();
  }

  @Override
  public long wallMs() {
    return nowMs() + skewMs[0];
  }

  @Override
  public void propose(Entry entry) {
    log.add(entry);
    pending.add(() -> leader.apply(new Committed(entry)));
  }

  @Override
  public void afterBarrier(Runnable action) {
    pending.add(action);
  }
}
