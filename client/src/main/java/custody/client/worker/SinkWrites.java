package custody.client.worker;

import custody.api.Limits;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.api.Written;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Batches writes for one shard of the sink, and sends each batch again until it is answered. */
final class SinkWrites {
  static final long FIRST_RESEND_MS = 750;
  static final long LONGEST_RESEND_MS = 3000;

  /** Small batches keep the sink's log entries short, so that advances can pass between them. */
  static final int BATCH_WRITES = Limits.WRITES_PER_REQUEST / 5;

  static final int BATCH_BYTES = 256 << 10;

  /** No new batch leaves while this much is unanswered. Periodic steps may fill only a quarter. */
  static final int WINDOW_BYTES = 4 << 20;

  /**
   * No late batch is sent again while this much of copies is out: a slow sink must not get more.
   */
  static final int COPIES_BYTES = 256 << 10;

  /** A computed step that the sink has yet to confirm. */
  record Unconfirmed(Run run, Step step, Write write) {
    boolean wanted() {
      return run.phase == Run.Phase.PAYING;
    }
  }

  private record Batch(long id, List<Unconfirmed> steps, int bytes, long waitMs, long resendAtMs) {
    int copyBytes() {
      return waitMs > FIRST_RESEND_MS ? bytes : 0;
    }
  }

  private static final Comparator<Batch> BY_DUE =
      Comparator.comparingLong(Batch::resendAtMs).thenComparingLong(Batch::id);

  private final String worker;
  private final SequencedMap<Run, Unconfirmed> arrivals = new LinkedHashMap<>();
  private final SequencedMap<Run, Unconfirmed> periodic = new LinkedHashMap<>();
  private final Map<Long, Batch> unanswered = new HashMap<>();
  private final TreeSet<Batch> awaited = new TreeSet<>(BY_DUE);
  private final TreeSet<Batch> late = new TreeSet<>(BY_DUE);
  private int unansweredBytes;
  private int copiesBytes;
  private long lastId;
  private boolean connected;
  private boolean reconnected;

  SinkWrites(String worker) {
    this.worker = worker;
  }

  void add(Run run, Step step) {
    Write write =
        Write.newBuilder()
            .setJob(run.job)
            .setEpoch(run.epoch)
            .setOpening(run.opening)
            .setStep(run.step + 1)
            .addAllEffects(step.effects())
            .build();
    queueOf(run).put(run, new Unconfirmed(run, step, write));
  }

  void cancel(Run run) {
    queueOf(run).remove(run);
  }

  void onConnected() {
    connected = true;
    reconnected = true;
  }

  void onDisconnected() {
    connected = false;
  }

  /** Passes on each result that is still wanted. A refusal counts as silence: the batch waits. */
  void onReply(Reply reply, BiConsumer<Unconfirmed, Written> onWritten) {
    Batch batch = unanswered.get(reply.getId());
    if (batch == null || reply.getWrite().getResultsCount() != batch.steps().size()) {
      return;
    }
    forget(batch);
    for (int i = 0; i < batch.steps().size(); i++) {
      Unconfirmed step = batch.steps().get(i);
      if (step.wanted()) {
        onWritten.accept(step, reply.getWrite().getResults(i));
      }
    }
  }

  List<Requests> poll(long nowMs) {
    var out = new ArrayList<Requests>();
    if (!connected) {
      return out;
    }
    if (reconnected) {
      reconnected = false;
      Stream.concat(late.stream(), awaited.stream())
          .toList()
          .forEach(batch -> resend(batch, FIRST_RESEND_MS, nowMs, out));
    }
    sendQueued(arrivals, WINDOW_BYTES, nowMs, out);
    while (nextResendMs() <= nowMs) {
      Batch batch = awaited.removeFirst();
      copiesBytes -= batch.copyBytes();
      late.add(batch);
    }
    while (!late.isEmpty() && copiesBytes < COPIES_BYTES) {
      Batch batch = late.first();
      resend(batch, Math.min(2 * batch.waitMs(), LONGEST_RESEND_MS), nowMs, out);
    }
    // Again, since a resend makes room when it leaves out the steps of stopped jobs.
    sendQueued(arrivals, WINDOW_BYTES, nowMs, out);
    sendQueued(periodic, WINDOW_BYTES / 4, nowMs, out);
    return out;
  }

  long nextResendMs() {
    return connected && !awaited.isEmpty() ? awaited.first().resendAtMs() : Long.MAX_VALUE;
  }

  private SequencedMap<Run, Unconfirmed> queueOf(Run run) {
    return run.arriving ? arrivals : periodic;
  }

  private void sendQueued(
      SequencedMap<Run, Unconfirmed> queue, int window, long nowMs, List<Requests> out) {
    while (!queue.isEmpty() && unansweredBytes < window) {
      var steps = new ArrayList<Unconfirmed>();
      int bytes = 0;
      while (!queue.isEmpty() && steps.size() < BATCH_WRITES && bytes < BATCH_BYTES) {
        Unconfirmed step = queue.pollFirstEntry().getValue();
        steps.add(step);
        bytes += step.write().getSerializedSize();
      }
      send(++lastId, steps, FIRST_RESEND_MS, nowMs, out);
    }
  }

  /** Results go by position, so a batch keeps its id only while it keeps all of its steps. */
  private void resend(Batch batch, long waitMs, long nowMs, List<Requests> out) {
    forget(batch);
    List<Unconfirmed> steps = batch.steps().stream().filter(Unconfirmed::wanted).toList();
    send(steps.size() == batch.steps().size() ? batch.id() : ++lastId, steps, waitMs, nowMs, out);
  }

  private void send(long id, List<Unconfirmed> steps, long waitMs, long nowMs, List<Requests> out) {
    if (steps.isEmpty()) {
      return;
    }
    var writes =
        WriteRequest.newBuilder().setWorker(worker).setArrivals(steps.getFirst().run().arriving);
    steps.forEach(step -> writes.addWrites(step.write()));
    Requests message =
        Requests.newBuilder().addRequests(Request.newBuilder().setId(id).setWrite(writes)).build();
    var batch = new Batch(id, steps, message.getSerializedSize(), waitMs, nowMs + waitMs);
    unanswered.put(id, batch);
    awaited.add(batch);
    copiesBytes += batch.copyBytes();
    unansweredBytes += batch.bytes();
    out.add(message);
  }

  private void forget(Batch batch) {
    unanswered.remove(batch.id());
    late.remove(batch);
    if (awaited.remove(batch)) {
      copiesBytes -= batch.copyBytes();
    }
    unansweredBytes -= batch.bytes();
  }
}
