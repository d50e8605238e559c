package custody.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import custody.api.Calls;
import custody.api.Limits;
import custody.api.Refusal;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.Site;
import custody.api.Texts;
import custody.transport.Dialer;
import custody.transport.Intake;
import custody.transport.LeaderStream;
import custody.transport.Trust;
import io.grpc.Status;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls to one site, on one stream to its leader. Any thread may submit a call; everything else
 * happens on the stream's thread.
 *
 * <p>A stream loses nothing, so a call goes again only after a refusal, or on a new stream. A
 * second copy would add to an overload, and could take effect after the first was answered with a
 * no. Each message names its stream, so that the leader drops what arrives late on an earlier one.
 * Calls that go again on a new stream, or after a doubt, keep their order.
 *
 * <p>Each call tells the leader when it expires, so that no change begins after it has timed out.
 *
 * <p>Every limit is for each destination, so that moves to a dark zone hold up no others.
 */
final class Session implements LeaderStream.Handler<Replies> {
  private static final LeaderStream.Timing TIMING =
      new LeaderStream.Timing(Duration.ofMillis(250), Duration.ofSeconds(1));
  // The leader reads a message whole, while its other streams and its log wait.
  private static final int BATCH_CALLS = 256;
  private static final int BATCH_BYTES = 1 << 20;
  // Each call counts for this much beside its request, so one bound limits their number too.
  private static final int CALL_OVERHEAD_BYTES = 512;
  private static final long MAX_PENDING_BYTES = 512 << 20;
  private static final long CROWDED_BYTES = 256 * CALL_OVERHEAD_BYTES;
  private static final long SWEEP_MILLIS = 50;
  private static final long FIRST_BACKOFF_NANOS = MILLISECONDS.toNanos(50);
  private static final int MAX_DOUBLINGS = 5;
  // For each destination and sweep, beside two for each of its moves that was answered meanwhile.
  private static final int MOVES_TRIED_AGAIN = 32;
  // A call that is doubted again and again holds up the rest for only this part of its time.
  private static final int DOUBTS_PER_TIMEOUT = 10;

  private enum Place {
    QUEUED,
    ON_STREAM,
    BACKING_OFF
  }

  private static final class Call {
    final CompletableFuture<Reply> result = new CompletableFuture<>();
    final Request request;
    final Duration timeout;
    final long madeNanos = System.nanoTime();
    final long deadlineNanos;
    final boolean waitOutOverload;
    Place place = Place.QUEUED;
    // A copy went on an earlier stream, and may have taken effect whatever this one's is told.
    boolean hasStrayCopy;
    int overloads;
    String whyRefused = "";
    long resendNanos;
    @Nullable Long firstDoubtedNanos;

    Call(Request request, Duration timeout, boolean waitOutOverload) {
      this.request = request;
      this.timeout = timeout;
      this.deadlineNanos = madeNanos + Math.min(NANOSECONDS.convert(timeout), Long.MAX_VALUE / 2);
      this.waitOutOverload = waitOutOverload;
    }

    /** A move's patience counts from when the call was made, however often it is sent. */
    Request toSend() {
      Duration waited = Duration.ofNanos(System.nanoTime() - madeNanos);
      return request.getMove().getPatienceMs() == 0 || waited.toMillis() == 0
          ? request
          : request.toBuilder().setMove(Mover.after(waited, request.getMove())).build();
    }

    boolean mayTakeEffect() {
      return place == Place.ON_STREAM || hasStrayCopy;
    }

    String destination() {
      return Unread.destination(request);
    }

    int bytes() {
      return request.getSerializedSize() + CALL_OVERHEAD_BYTES;
    }
  }

  private final String site;
  private final Dialer dialer;
  private final Supplier<CompletableFuture<?>> askOthers;
  private final LeaderStream<Requests, Replies> stream;
  private final CompletableFuture<Boolean> firstConnected = new CompletableFuture<>();
  private final long client = new SecureRandom().nextLong() | 1;
  private final AtomicLong lastId = new AtomicLong();
  private final Intake<String> room = new Intake<>(MAX_PENDING_BYTES);
  private final Queue<Call> submitted = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean admitting = new AtomicBoolean();

  private final Map<Long, Call> pending = new LinkedHashMap<>();
  private final Map<String, Deque<Call>> unsent = new HashMap<>();
  private final Multiset<String> answeredSinceSweep = HashMultiset.create();
  private final FailedDials failedDials = new FailedDials();
  private Unread unread = new Unread();
  private StreamClock clock = new StreamClock(System.nanoTime());
  private @Nullable Site dialledAs;
  private @Nullable CompletableFuture<?> othersAnswers;
  private long streams;
  private long lastSentId;
  // The leader has doubted a call, and its refusals of those behind it have yet to come.
  private boolean isDoubted;
  private boolean sweeping;
  private volatile boolean closed;
  private volatile boolean isRejected;
  private volatile boolean isConnected;

  /** {@code askOthers} has other sites asked for a newer description of this one. */
  Session(String site, Dialer dialer, Supplier<CompletableFuture<?>> askOthers) {
    this.askOthers = askOthers;
    this.dialledAs = dialer.directory().site(site);
    this.site = site;
    this.dialer = dialer;
    this.stream = new LeaderStream<>(dialer, site, SessionGrpc.getOpenMethod(), TIMING, this);
    stream.keepStandbys();
    stream.start();
  }

  CompletableFuture<Boolean> connected() {
    return firstConnected.copy();
  }

  /**
   * Completes with any reply, refusals included.
   *
   * @param waitOutOverload whether to send the call again after a refusal for overload
   */
  CompletableFuture<Reply> submit(Request request, Duration timeout, boolean waitOutOverload) {
    var numbered = request.toBuilder().setId(lastId.incrementAndGet()).build();
    var call = new Call(numbered, timeout, waitOutOverload);
    if (call.bytes() > Limits.MESSAGE_BYTES) {
      return CompletableFuture.failedFuture(
          CustodyException.refused(
              Status.Code.INVALID_ARGUMENT,
              "the request is over the limit of 16 MiB, and a job's state may be 4 MiB: send less"));
    }
    if (Texts.hasHalfCharacter(request)) {
      return CompletableFuture.failedFuture(
          CustodyException.refused(
              Status.Code.INVALID_ARGUMENT,
              "the request has text with half of a character: cut text between characters"));
    }
    if (!room.take(call.destination(), call.bytes())) {
      return CompletableFuture.completedFuture(refusalOf(call));
    }
    submitted.add(call);
    if (!admitting.getAndSet(true)) {
      admitSoon();
    }
    return call.result;
  }

  /** Whether it has no stream and a replica has refused its certificate: another may do better. */
  boolean isRejected() {
    return isRejected;
  }

  /** For any thread. */
  boolean isConnected() {
    return isConnected;
  }

  boolean uses(Dialer other) {
    return dialer == other;
  }

  void close() {
    closed = true;
    stream.close();
    firstConnected.cancel(false);
    stream.executor().execute(this::admit);
  }

  @Override
  public void onConnected() {
    isConnected = true;
    failedDials.clear();
    isRejected = false;
    unread = new Unread();
    clock = new StreamClock(System.nanoTime());
    for (Call call : pending.values()) {
      call.hasStrayCopy |= call.place == Place.ON_STREAM;
      call.place = Place.QUEUED;
    }
    startOver();
    flush();
    firstConnected.complete(true);
  }

  /** Takes the next stream number, and lines the calls up in the order in which they were made. */
  private void startOver() {
    streams++;
    isDoubted = false;
    unsent.clear();
    for (Call call : pending.values()) {
      if (call.place == Place.QUEUED) {
        lineOf(call).add(call);
      }
    }
  }

  @Override
  public void onMessage(Replies replies) {
    long now = System.nanoTime();
    if (replies.hasClockMs()) {
      clock.onReading(replies.getClockMs(), now);
    }
    for (Reply reply : replies.getRepliesList()) {
      Call call = pending.get(reply.getId());
      if (reply.getId() == Unread.MARK.getId()) {
        unread.onMarkRead(now);
      } else if (reply.getRefusal().getAskAgain()) {
        onDoubted(reply.getId(), now);
      } else if (call != null && !backOff(call, reply, now)) {
        pending.remove(reply.getId());
        answeredSinceSweep.add(call.destination());
        String denial = call.hasStrayCopy ? denialIn(call.request, reply) : null;
        if (denial == null) {
          answer(call, reply);
        } else {
          fail(
              call,
              Status.Code.UNAVAILABLE,
              "the call may have taken effect: its first answer was lost, and %s told its repeat: %s"
                  .formatted(site, denial));
        }
      }
    }
    flush();
  }

  /** The leader turns away all that follows a doubted call, until the stream's number goes up. */
  private void onDoubted(long id, long now) {
    Call call = pending.get(id);
    if (call != null) {
      call.place = Place.QUEUED;
      if (!isDoubted) {
        giveUpIfDoubtedForLong(call, now);
      }
    }
    isDoubted = true;
    if (id == lastSentId) {
      startOver();
    }
  }

  private void giveUpIfDoubtedForLong(Call call, long now) {
    if (call.firstDoubtedNanos == null) {
      call.firstDoubtedNanos = now;
    } else if (now - call.firstDoubtedNanos
        > NANOSECONDS.convert(call.timeout) / DOUBTS_PER_TIMEOUT) {
      pending.remove(call.request.getId());
      fail(
          call,
          Status.Code.RESOURCE_EXHAUSTED,
          "another caller keeps making the same call, so %s cannot tell this one from a late copy: stop that caller, or try again"
              .formatted(site));
    }
  }

  /** A reply's word that the call changed nothing, if an earlier copy could be the reason. */
  private static @Nullable String denialIn(Request request, Reply reply) {
    return switch (reply.getResultCase()) {
      // A create or a move that has taken effect is known by its repeat.
      case REFUSAL ->
          Calls.changes(request) && !request.hasCreateJob() && !request.hasMove()
              ? reply.getRefusal().getMessage()
              : null;
      case ABORT ->
          reply.getAbort().getCalledOff() || reply.getAbort().getReclaiming()
              ? null
              : "the job has no move to abort";
      case RETRY_JOB -> reply.getRetryJob().getRetried() ? null : "the job is not failed";
      default -> null;
    };
  }

  @Override
  public void onHeard() {
    long now = System.nanoTime();
    if (clock.isTimeToAsk(now) && stream.send(Requests.newBuilder().setAskClock(true).build())) {
      clock.onAsked(now);
    }
  }

  @Override
  public void onDisconnected() {
    isConnected = false;
  }

  @Override
  public void onAttemptFailed(String address, Status status) {
    failedDials.add(address, status);
    isRejected = stream.address() == null && failedDials.hasRejection();
  }

  /** A caller with many calls open is after throughput, so its calls wait to share a message. */
  @SuppressWarnings("FutureReturnValueIgnored") // Admitting cannot fail.
  private void admitSoon() {
    if (MAX_PENDING_BYTES - room.freeBytes() < CROWDED_BYTES) {
      stream.executor().execute(this::admit);
    } else {
      dialer.scheduler().schedule(() -> stream.executor().execute(this::admit), 1, MILLISECONDS);
    }
  }

  /** Brings what other threads have submitted onto the stream's thread. */
  private void admit() {
    admitting.set(false);
    long now = System.nanoTime();
    for (Call call; (call = submitted.poll()) != null; ) {
      if (!call.waitOutOverload
          && stream.address() != null
          && unread.isTooMuch(call.destination(), now)) {
        answer(call, refusalOf(call));
      } else {
        pending.put(call.request.getId(), call);
        lineOf(call).add(call);
      }
    }
    if (closed) {
      failAll(Status.Code.CANCELLED, "the client was closed before " + site + " answered");
    }
    flush();
    scheduleSweep();
  }

  private Deque<Call> lineOf(Call call) {
    return unsent.computeIfAbsent(call.destination(), _ -> new ArrayDeque<>());
  }

  /** Sends whatever may go, in as few messages as it fits. */
  private void flush() {
    while (!unsent.isEmpty() && !isDoubted && stream.address() != null) {
      List<Call> batch = takeBatch(System.nanoTime());
      if (batch.isEmpty()) {
        return;
      }
      var requests = Requests.newBuilder().setClient(client).setStream(streams);
      for (Call call : batch) {
        requests.addRequests(call.toSend()).addExpiresMs(clock.expiresMs(call.deadlineNanos));
      }
      Requests message = unread.marked(requests);
      if (!stream.send(message)) {
        batch.reversed().forEach(call -> lineOf(call).addFirst(call));
        return;
      }
      unread.onSent(message, System.nanoTime());
      batch.forEach(call -> call.place = Place.ON_STREAM);
      lastSentId = batch.getLast().request.getId();
    }
  }

  /** Takes calls in the order in which they were made, but for those that are held back. */
  private List<Call> takeBatch(long now) {
    var open =
        new PriorityQueue<Deque<Call>>(
            Comparator.comparingLong(line -> line.element().request.getId()));
    unsent.forEach((destination, line) -> {
      boolean canWait = line.element().waitOutOverload && unread.hasEnough(destination);
      if (!canWait && !unread.isTooMuch(destination, now)) {
        open.add(line);
      }
    });
    var batch = new ArrayList<Call>();
    int bytes = 0;
    while (!open.isEmpty() && batch.size() < BATCH_CALLS) {
      Deque<Call> line = open.remove();
      if (!batch.isEmpty() && bytes + line.element().bytes() > BATCH_BYTES) {
        break;
      }
      Call call = line.remove();
      if (line.isEmpty()) {
        unsent.remove(call.destination());
      } else {
        open.add(line);
      }
      if (!call.result.isDone()) {
        batch.add(call);
        bytes += call.bytes();
      }
    }
    return batch;
  }

  /** Returns whether the reply only puts the call off, so that it will go again. */
  private boolean backOff(Call call, Reply reply, long now) {
    Refusal.Code code = reply.getRefusal().getCode();
    if (code == Refusal.Code.DEADLINE_EXCEEDED) {
      call.hasStrayCopy = true;
      clock.doubt(now);
    } else if (code == Refusal.Code.RESOURCE_EXHAUSTED) {
      unread.onOverload(call.destination(), now);
    } else {
      return false;
    }
    call.whyRefused = reply.getRefusal().getMessage();
    // While another copy may yet take effect, "this changed nothing" would be a lie.
    if (!call.waitOutOverload && !call.hasStrayCopy) {
      return false;
    }
    call.place = Place.BACKING_OFF;
    long backoff = FIRST_BACKOFF_NANOS << Math.min(call.overloads++, MAX_DOUBLINGS);
    call.resendNanos = now + ThreadLocalRandom.current().nextLong(backoff / 2, backoff);
    return true;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The sweep ends itself when nothing is pending.
  private void scheduleSweep() {
    if (!sweeping && !pending.isEmpty()) {
      sweeping = true;
      dialer
          .scheduler()
          .schedule(() -> stream.executor().execute(this::sweep), SWEEP_MILLIS, MILLISECONDS);
    }
  }

  /** Ends the calls that are out of time, and queues those that are due to go again. */
  private void sweep() {
    sweeping = false;
    failAllIfRejected();
    long now = System.nanoTime();
    ListMultimap<String, Call> due = ArrayListMultimap.create();
    for (var calls = pending.values().iterator(); calls.hasNext(); ) {
      Call call = calls.next();
      if (call.result.isDone() || now - call.deadlineNanos >= 0) {
        calls.remove();
        expire(call);
      } else if (call.place == Place.BACKING_OFF && now - call.resendNanos >= 0) {
        due.put(call.destination(), call);
      }
    }
    Multimaps.asMap(due).forEach(this::tryAgain);
    answeredSinceSweep.clear();
    unsent.values().forEach(line -> line.removeIf(call -> call.result.isDone()));
    unsent.values().removeIf(Deque::isEmpty);
    flush();
    scheduleSweep();
  }

  /**
   * Refused moves go again about as fast as room is made, those longest due first. The leader reads
   * all callers in one line, which a whole flood's repeats would keep full.
   */
  private void tryAgain(String destination, List<Call> due) {
    int most = MOVES_TRIED_AGAIN + 2 * answeredSinceSweep.count(destination);
    List<Call> chosen =
        destination.isEmpty() || due.size() <= most
            ? due
            : due.stream()
                .collect(Comparators.least(most, Comparator.comparingLong(it -> it.resendNanos)));
    for (Call call : chosen) {
      call.place = Place.QUEUED;
      lineOf(call).add(call);
    }
  }

  private void failAllIfRejected() {
    Site known = dialer.directory().site(site);
    if (known == null || stream.address() != null) {
      return;
    } else if (!known.equals(dialledAs)) {
      dialledAs = known;
      failedDials.clear();
      othersAnswers = null;
    }
    Status reason = failedDials.rejectionByAll(known);
    if (reason != null && !awaitsNews(reason)) {
      othersAnswers = null;
      failAll(reason.getCode(), "cannot use " + site + ": " + reason.getDescription());
    }
  }

  /** A site that has just rotated its authority cannot tell this client so itself. */
  private boolean awaitsNews(Status rejection) {
    if (!String.valueOf(rejection.getDescription()).contains(Trust.NEWER_AUTHORITY)
        || pending.values().stream().allMatch(call -> call.request.hasGetSites())) {
      return false;
    } else if (othersAnswers == null) {
      othersAnswers = askOthers.get();
    }
    return !othersAnswers.isDone() || !Objects.equals(dialledAs, dialer.directory().site(site));
  }

  private void expire(Call call) {
    String within = " within %.1f s".formatted(call.timeout.toMillis() / 1000.0);
    if (stream.address() == null) {
      fail(
          call,
          Status.Code.UNAVAILABLE,
          "cannot reach a leader of %s%s (%s): check that its replicas are running"
              .formatted(site, within, failedDials.describe()));
    } else if (call.mayTakeEffect()) {
      String earlier = call.whyRefused.isEmpty() ? "" : " (it had said: " + call.whyRefused + ")";
      fail(
          call,
          Status.Code.DEADLINE_EXCEEDED,
          "%s did not answer%s%s: the call %sis safe to repeat"
              .formatted(
                  site,
                  within,
                  earlier,
                  Calls.changes(call.request) ? "may have taken effect, and " : ""));
    } else {
      fail(
          call,
          Status.Code.RESOURCE_EXHAUSTED,
          call.whyRefused.isEmpty()
              ? site + " is overloaded, and found no room" + within + ": send less"
              : site + " did not take the call" + within + ": " + call.whyRefused);
    }
  }

  private void failAll(Status.Code code, String message) {
    var calls = List.copyOf(pending.values());
    pending.clear();
    unsent.clear();
    calls.forEach(call -> fail(call, code, message));
  }

  private void answer(Call call, Reply reply) {
    room.giveBack(call.destination(), call.bytes());
    call.result.complete(reply);
  }

  private Reply refusalOf(Call unsentCall) {
    var refusal =
        Refusal.newBuilder()
            .setCode(Refusal.Code.RESOURCE_EXHAUSTED)
            .setMessage("too many calls are waiting for " + site + "; try again shortly");
    return Reply.newBuilder().setId(unsentCall.request.getId()).setRefusal(refusal).build();
  }

  private void fail(Call call, Status.Code code, String message) {
    room.giveBack(call.destination(), call.bytes());
    call.result.completeExceptionally(
        call.mayTakeEffect()
            ? CustodyException.unanswered(code, message)
            : CustodyException.refused(code, message));
  }
}
