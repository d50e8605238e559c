package custody.client.worker;

import custody.api.Limits;
import custody.api.Mark;
import custody.api.NewestMark;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.api.Written;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Batches writes for one shard of the sink. A batch goes again after a refusal, on a new stream, or
 * once a later request has been answered before it. Lateness alone causes no copy, since on a
 * narrow link each would make the next batch late.
 */
final class SinkWrites {
  static final long FIRST_RESEND_MS = 750;
  static final long LONGEST_RESEND_MS = 3000;

  /** On a carrier that loses nothing, where small messages overtake big ones for this long. */
  static final long BACKSTOP_MS = 60_000;

  /** Small batches keep the sink's log entries short, so that advances can pass between them. */
  static final int BATCH_WRITES = Limits.WRITES_PER_REQUEST / 5;

  static final int BATCH_BYTES = 256 << 10;

  /**
   * No late batch is sent again while this much of copies is out: a slow sink must not get more.
   */
  static final int COPIES_BYTES = 256 << 10;

  /** An idle worker writes nothing this often, to learn whether it could pay. */
  static final long PROBE_EVERY_MS = 2000;

  static final long UNREACHABLE_AFTER_MS = 3000;

  /**
   * While a batch has been unanswered for this long, later writes gather before they go. A small
   * batch costs several times its size in headers and parity, which keeps a narrow link full.
   */
  static final long BEHIND_AFTER_MS = 3000;

  static final long GATHER_MS = 500;

  /** Computed steps of one job, which the sink has yet to confirm. */
  private record Unconfirmed(RunningJob run, Computed.Stepped stepped) {
    boolean wanted() {
      return run.phase == RunningJob.Phase.PAYING;
    }

    List<Write> writes() {
      return stepped.writes();
    }
  }

  /**
   * @param sentMs when it was first sent under this id
   * @param latestId the highest id when it was last sent, or 0 if that copy was refused
   */
  private record Batch(
      Line line,
      long id,
      List<Unconfirmed> steps,
      int bytes,
      long sentMs,
      long latestId,
      long waitMs,
      long resendAtMs) {
    Batch refused(long nowMs) {
      return new Batch(line, id, steps, bytes, sentMs, 0, waitMs, nowMs + waitMs);
    }

    int countWrites() {
      return steps.stream().mapToInt(step -> step.writes().size()).sum();
    }

    int copyBytes() {
      return waitMs > FIRST_RESEND_MS ? bytes : 0;
    }
  }

  private static final Comparator<Batch> BY_DUE =
      Comparator.comparingLong(Batch::resendAtMs).thenComparingLong(Batch::id);

  /** The writes of one {@link StepLine}. */
  private static final class Line {
    final SequencedMap<RunningJob, Unconfirmed> queued = new LinkedHashMap<>();
    final SequencedSet<Batch> late = new TreeSet<>(BY_DUE);
    final WriteWindow window = new WriteWindow();
    final SortedMap<Long, Batch> unanswered = new TreeMap<>();
    int copiesBytes;
    long gatherUntilMs;

    boolean isGathering(long nowMs) {
      return nowMs < gatherUntilMs && queued.size() < BATCH_WRITES && isBehind(nowMs);
    }

    boolean isBehind(long nowMs) {
      return !unanswered.isEmpty()
          && nowMs - unanswered.firstEntry().getValue().sentMs() >= BEHIND_AFTER_MS;
    }
  }

  private final String worker;
  private final NewestMark mark = new NewestMark();
  private final Line arrivals = new Line();
  private final Line periodic = new Line();

  /** Steps that have heard NOT_YET, which may go on for as long as a zone is cut off. */
  private final Line awaiting = new Line();

  private final List<Line> lines = List.of(arrivals, periodic, awaiting);
  private final SequencedMap<Long, Batch> unanswered = new LinkedHashMap<>();
  private final TreeSet<Batch> awaited = new TreeSet<>(BY_DUE);
  private final ReplyAges ages = new ReplyAges();

  private long lastId;
  private long answeredId;
  private boolean isLossless;
  private boolean connected;
  private boolean reconnected;
  private long sentMs;
  private long askAtMs;

  /** When it sent the first request since the last answer. */
  private long unheardSinceMs = Long.MAX_VALUE;

  SinkWrites(String worker) {
    this.worker = worker;
  }

  void add(RunningJob run, Computed.Stepped stepped) {
    line(StepLine.of(run)).queued.put(run, new Unconfirmed(run, stepped));
  }

  void cancel(RunningJob run) {
    if (run.phase == RunningJob.Phase.PAYING) {
      lines.forEach(line -> line.queued.remove(run));
    }
  }

  Mark mark() {
    return mark.get();
  }

  void hear(Mark heard) {
    mark.hear(heard);
  }

  void onConnected(boolean losesNothing) {
    isLossless = losesNothing;
    connected = true;
    reconnected = true;
    lines.forEach(line -> line.window.onNewStream());
    unheardSinceMs = Long.MAX_VALUE;
  }

  void onDisconnected() {
    connected = false;
  }

  /**
   * Passes on each result that is still wanted. A batch that is refused goes again a little later.
   */
  void onReply(Reply reply, long nowMs, BiConsumer<Computed.Stepped, List<Written>> onWritten) {
    mark.hear(reply.getMark());
    if (reply.hasWrite() || reply.getRefusal().getCode() == Refusal.Code.RESOURCE_EXHAUSTED) {
      unheardSinceMs = Long.MAX_VALUE;
    }
    answeredId = Math.max(answeredId, reply.getId());
    Batch batch = unanswered.get(reply.getId());
    if (batch == null) {
      return;
    }
    forget(batch);
    if (reply.getWrite().getResultsCount() != batch.countWrites()) {
      await(batch.refused(nowMs));
      return;
    }
    batch
        .line()
        .window
        .onAnswered(batch.bytes(), nowMs - batch.sentMs(), !batch.line().queued.isEmpty(), nowMs);
    List<Written> results = ages.corrected(reply.getWrite(), batch.sentMs(), nowMs);
    int from = 0;
    for (Unconfirmed step : batch.steps()) {
      int to = from + step.writes().size();
      if (step.wanted()) {
        onWritten.accept(step.stepped(), results.subList(from, to));
      }
      from = to;
    }
  }

  List<Requests> poll(long nowMs) {
    var out = new ArrayList<Requests>();
    if (!connected) {
      return out;
    }
    if (reconnected) {
      reconnected = false;
      List.copyOf(unanswered.values()).forEach(batch -> resend(batch, FIRST_RESEND_MS, nowMs, out));
    }
    sendQueued(arrivals, nowMs, out);
    while (!awaited.isEmpty() && awaited.first().resendAtMs() <= nowMs) {
      Batch batch = awaited.removeFirst();
      batch.line().copiesBytes -= batch.copyBytes();
      batch.line().late.add(batch);
    }
    lines.forEach(line -> sendLate(line, nowMs, out));
    // Arrivals again, since a resend makes room when it leaves out the steps of stopped jobs.
    lines.forEach(line -> sendQueued(line, nowMs, out));
    boolean isIdle = out.isEmpty() && unanswered.isEmpty() && nowMs - sentMs >= PROBE_EVERY_MS;
    if (isIdle || (nowMs >= askAtMs && hasDoubt())) {
      askAtMs = nowMs + FIRST_RESEND_MS;
      out.add(message(++lastId, WriteRequest.newBuilder()));
    }
    if (!out.isEmpty()) {
      sentMs = nowMs;
      unheardSinceMs = Math.min(unheardSinceMs, nowMs);
    }
    return out;
  }

  boolean isReachable(long nowMs) {
    return connected && unheardSinceMs > nowMs - UNREACHABLE_AFTER_MS;
  }

  long nextResendMs() {
    if (!connected) {
      return Long.MAX_VALUE;
    }
    long dueMs = awaited.isEmpty() ? Long.MAX_VALUE : awaited.first().resendAtMs();
    for (Line line : lines) {
      if (!line.queued.isEmpty() && line.window.hasRoom()) {
        dueMs = Math.min(dueMs, line.gatherUntilMs);
      }
    }
    return hasDoubt() ? Math.min(dueMs, askAtMs) : dueMs;
  }

  /** Whether a late batch may be lost or only slow. The answer to an empty request will tell. */
  private boolean hasDoubt() {
    return lines.stream()
        .anyMatch(line -> !line.late.isEmpty() && !isOvertaken(line.late.getFirst()));
  }

  private boolean isOvertaken(Batch batch) {
    return answeredId > batch.latestId();
  }

  /** Whether a whole batch of that line already waits for room in its window. */
  boolean isBackedUp(StepLine line) {
    return !line(line).window.hasRoom() && line(line).queued.size() >= BATCH_WRITES;
  }

  private Line line(StepLine line) {
    return switch (line) {
      case ARRIVALS -> arrivals;
      case PERIODIC -> periodic;
      case AWAITING -> awaiting;
    };
  }

  private void sendQueued(Line line, long nowMs, List<Requests> out) {
    while (!line.queued.isEmpty() && line.window.hasRoom() && !line.isGathering(nowMs)) {
      line.gatherUntilMs = nowMs + GATHER_MS;
      var steps = new ArrayList<Unconfirmed>();
      int bytes = 0;
      int writes = 0;
      while (!line.queued.isEmpty() && writes < BATCH_WRITES && bytes < BATCH_BYTES) {
        Unconfirmed step = line.queued.pollFirstEntry().getValue();
        steps.add(step);
        for (Write write : step.writes()) {
          writes++;
          bytes += write.getSerializedSize();
        }
      }
      send(line, ++lastId, steps, nowMs, FIRST_RESEND_MS, nowMs, out);
    }
  }

  private void sendLate(Line line, long nowMs, List<Requests> out) {
    while (!line.late.isEmpty()
        && isOvertaken(line.late.getFirst())
        && line.copiesBytes < COPIES_BYTES) {
      Batch batch = line.late.getFirst();
      resend(batch, Math.min(2 * batch.waitMs(), LONGEST_RESEND_MS), nowMs, out);
    }
  }

  /** Results go by position, so a batch keeps its id only while it keeps all of its steps. */
  private void resend(Batch batch, long waitMs, long nowMs, List<Requests> out) {
    forget(batch);
    List<Unconfirmed> steps = batch.steps().stream().filter(Unconfirmed::wanted).toList();
    if (steps.size() == batch.steps().size()) {
      send(batch.line(), batch.id(), steps, batch.sentMs(), waitMs, nowMs, out);
    } else {
      send(batch.line(), ++lastId, steps, nowMs, waitMs, nowMs, out);
    }
  }

  private void send(
      Line line,
      long id,
      List<Unconfirmed> steps,
      long firstSentMs,
      long waitMs,
      long nowMs,
      List<Requests> out) {
    if (steps.isEmpty()) {
      return;
    }
    var writes = WriteRequest.newBuilder().setArrivals(line != periodic);
    steps.forEach(step -> writes.addAllWrites(step.writes()));
    Requests message = message(id, writes);
    long lateMs = nowMs + (isLossless ? BACKSTOP_MS : waitMs);
    await(
        new Batch(
            line, id, steps, message.getSerializedSize(), firstSentMs, lastId, waitMs, lateMs));
    out.add(message);
  }

  private void await(Batch batch) {
    unanswered.put(batch.id(), batch);
    batch.line().unanswered.put(batch.id(), batch);
    awaited.add(batch);
    batch.line().copiesBytes += batch.copyBytes();
    batch.line().window.take(batch.bytes());
  }

  private Requests message(long id, WriteRequest.Builder writes) {
    var request = Request.newBuilder().setId(id).setWrite(writes.setWorker(worker));
    return Requests.newBuilder().addRequests(mark.showIn(request)).build();
  }

  private void forget(Batch batch) {
    unanswered.remove(batch.id());
    batch.line().unanswered.remove(batch.id());
    batch.line().late.remove(batch);
    if (awaited.remove(batch)) {
      batch.line().copiesBytes -= batch.copyBytes();
    }
    batch.line().window.release(batch.bytes());
  }
}
