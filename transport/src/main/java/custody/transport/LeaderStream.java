package custody.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.MessageLite;
import custody.api.Caller;
import custody.api.Limits;
import custody.api.Member;
import custody.api.Site;
import custody.transport.LeaderFinder.Silence;
import custody.transport.coded.CodedLink;
import custody.transport.quic.QuicCall;
import custody.transport.tcp.TcpRoute;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A stream to a site's leader that heals itself. It promises no delivery: after each {@code
 * onConnected} the owner sends again whatever is unanswered. Between sites it runs over QUIC
 * wherever enough UDP gets through, and there small messages overtake big ones. Thread-safe.
 */
public final class LeaderStream<O extends MessageLite, I extends MessageLite>
    implements AutoCloseable {
  /**
   * Called in order on one network thread, so it must not block. Heartbeats are not passed on. If
   * it fails over a message the stream is replaced, since the rest of that message is lost.
   */
  public interface Handler<I> {
    void onConnected();

    void onMessage(I message);

    /** Anything has arrived, be it only a heartbeat or part of a message. */
    default void onHeard() {}

    /** The stream has ended or is being replaced. Silence alone does not cause this. */
    void onDisconnected();

    /** Why one replica did not take the stream. The search goes on. */
    default void onAttemptFailed(String address, Status status) {}
  }

  /**
   * A stream on which nothing has moved for {@code suspectAfter} looks for a replacement. With a
   * zero {@code heartbeat} it sends none, and counts silence only from a message that it has sent.
   *
   * @param mostSlack how much longer it may wait, after a silence that the same leader ended
   */
  public record Timing(Duration heartbeat, Duration suspectAfter, Duration mostSlack) {
    public Timing(Duration heartbeat, Duration suspectAfter) {
      this(heartbeat, suspectAfter, Duration.ofSeconds(4));
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(LeaderStream.class);

  private final Dialer dialer;
  private final String site;
  private final MethodDescriptor<O, I> method;
  private final Handler<I> handler;
  private final O heartbeat;
  private final EventLoop loop;
  private final AtomicBoolean hurried = new AtomicBoolean();
  private final Heartbeats heartbeats;
  private final LeaderFinder<O, I> finder;
  private final Detour detour = new Detour(System.nanoTime());
  private volatile @Nullable Attempt<O, I> current;

  /** Of the current attempt, once it has been used. */
  private volatile @Nullable TcpRoute<O, I> bulk;

  private volatile boolean closed;
  private String hinted = "";
  private boolean onlyHinted;
  private @Nullable Site described;
  private List<String> listed = List.of();
  private boolean started;
  private volatile boolean keepsStandbys;
  private @Nullable Future<?> timer;

  public LeaderStream(
      Dialer dialer,
      String site,
      MethodDescriptor<O, I> method,
      Timing timing,
      Handler<I> handler) {
    this.dialer = dialer;
    this.loop = dialer.loopFor(site);
    this.site = site;
    this.method = method;
    this.handler = handler;
    this.heartbeat = method.parseRequest(InputStream.nullInputStream());
    this.heartbeats = new Heartbeats(timing, dialer.patience());
    this.finder =
        new LeaderFinder<>(
            dialer, site, method, loop, new Events(), this::replicas, detour::isTaken);
  }

  /** For a stream that is wanted only where UDP is known to fail. Call it before any other. */
  public void avoidUdp() {
    finder.avoidUdp();
  }

  public void start() {
    loop.execute(() -> {
      started = true;
      tick();
    });
  }

  /**
   * Work waits for this stream, so its dials go before others'. Only the first call counts, or the
   * dials to sites that are down could keep the rest waiting for ever.
   */
  public void hurry() {
    if (!hurried.getAndSet(true)) {
      loop.execute(finder::hurry);
    }
  }

  /**
   * Spends a gRPC connection on each follower, so as to learn of a new leader at once. QUIC always
   * does.
   */
  public void keepStandbys() {
    if (!keepsStandbys) {
      keepsStandbys = true;
      loop.execute(this::tickIfStarted);
    }
  }

  /** Whether it has standbys, and so is worth keeping ready elsewhere too. */
  public boolean hasStandbys() {
    return keepsStandbys || isOverQuic();
  }

  /** Whether to call only where the last {@link #hint} points. */
  public void callOnlyHinted(boolean only) {
    loop.execute(() -> {
      onlyHinted = only;
      tickIfStarted();
    });
  }

  /** Returns false, and drops the message, if there is no stream or too much is buffered. */
  public boolean send(O message) {
    return send(message, false);
  }

  /**
   * The same, but over QUIC the message waits until this process has nothing else to send. The
   * caller bounds how much waits.
   */
  public boolean sendInBackground(O message) {
    return send(message, true);
  }

  /**
   * The same, for big messages that may arrive twice. They go by {@linkplain TcpRoute TCP} as far
   * as that carries them, and so may their answers.
   */
  public boolean sendInBulk(O message) {
    var attempt = current;
    QuicCall quic = attempt == null ? null : attempt.quic();
    if (attempt == null || quic == null || message.getSerializedSize() > Limits.MESSAGE_BYTES) {
      return sendInBackground(message);
    }
    loop.execute(() -> {
      if (attempt == current) {
        bulkRoute(attempt, quic).send(message);
      }
    });
    return !closed;
  }

  private TcpRoute<O, I> bulkRoute(Attempt<O, I> attempt, QuicCall quic) {
    var route = bulk;
    if (route == null) {
      route =
          new TcpRoute<>(
              site,
              quic,
              method,
              Protocol.stated(new Metadata()),
              socket -> dialer.connectBulk(site, attempt.address, socket),
              answer -> loop.execute(() -> onBulkAnswer(attempt, answer)));
      bulk = route;
    }
    return route;
  }

  private void onBulkAnswer(Attempt<O, I> attempt, I answer) {
    if (attempt == current) {
      pass(answer);
    }
  }

  private void pass(I message) {
    if (!tell(() -> handler.onMessage(message))) {
      disconnect();
      tick();
    }
  }

  private boolean send(O message, boolean inBackground) {
    var attempt = current;
    int bytes = message.getSerializedSize();
    if (bytes > Limits.MESSAGE_BYTES) {
      LOG.error("Dropping a message of {} bytes for {}: it is over the limit", bytes, site);
      return false;
    }
    if (attempt == null || closed) {
      return false;
    }
    QuicCall background = inBackground ? attempt.quic() : null;
    if (background == null && !attempt.reserve(bytes)) {
      return false;
    }
    loop.execute(() -> {
      if (background == null) {
        attempt.write(message);
      } else {
        background.sendInBackground(message);
      }
      dialer.carriers().countMessage(attempt);
      if (attempt == current && background == null && heartbeats.sent(System.nanoTime())) {
        tick();
      }
    });
    return true;
  }

  /**
   * Runs the action once nothing that is sent later can overtake what has been sent until now. It
   * runs on a network thread, and perhaps never if the stream is replaced first.
   */
  public void afterDelivery(Runnable action) {
    var attempt = current;
    loop.execute(attempt == null ? action : () -> attempt.afterDelivery(action));
  }

  /** Says where the leader is thought to be. The present stream stays until that one accepts. */
  public void hint(String address) {
    loop.execute(() -> {
      if (closed || address.equals(address()) || !isAddress(address)) {
        return;
      }
      boolean isNews = !address.equals(hinted);
      hinted = address;
      if (started) {
        finder.onHint(address, isNews, System.nanoTime());
        tick();
      } else {
        finder.expect(address);
      }
    });
  }

  /** The address of the replica that has accepted the stream, if any has. */
  public @Nullable String address() {
    var attempt = current;
    return attempt == null ? null : attempt.address;
  }

  public boolean isOverQuic() {
    var attempt = current;
    return attempt != null && !attempt.isGrpc();
  }

  /** What the link has shown of itself. Null unless the stream is open, and over QUIC. */
  public CodedLink.@Nullable Health health() {
    var attempt = current;
    return attempt == null ? null : attempt.health();
  }

  /** What waits to be sent. Null unless the stream is open, and over QUIC. */
  public CodedLink.@Nullable Unsent unsent() {
    var attempt = current;
    return attempt == null ? null : attempt.unsent();
  }

  /** As {@link #afterDelivery}, for what was {@linkplain #sendInBulk sent in bulk} too. */
  public void afterBulkDelivery(Runnable action) {
    loop.execute(() -> {
      if (bulk == null) {
        afterDelivery(action);
      } else {
        bulk.afterDelivery(() -> afterDelivery(action));
      }
    });
  }

  /** As {@link TcpRoute#hasUnsent}. Over gRPC that is not known. */
  public boolean hasUnsentBulk() {
    var route = bulk;
    return route != null && route.hasUnsent();
  }

  /** As {@link TcpRoute#transitMs}. */
  public int bulkTransitMs() {
    var route = bulk;
    return route == null ? 0 : route.transitMs();
  }

  /** The thread that calls the handler. */
  public Executor executor() {
    return loop;
  }

  /** The handler gets no further call, though one may be under way. */
  @Override
  public void close() {
    closed = true;
    loop.execute(this::tick);
  }

  private void tickIfStarted() {
    if (started) {
      tick();
    }
  }

  /** Does whatever is due, and sleeps until more is. */
  private void tick() {
    if (timer != null) {
      timer.cancel(false);
    }
    if (closed || dialer.isClosed()) {
      closed = true;
      finder.close();
      disconnect();
      return;
    }
    long now = System.nanoTime();
    leaveIfLagging(now);
    var attempt = current;
    long sleep = attempt == null ? Long.MAX_VALUE : watch(attempt, now);
    Silence silence = silence(now);
    detour.tick(silence == Silence.NONE, now);
    sleep = Math.min(sleep, detour.nanosUntilLook(now));
    sleep = Math.min(sleep, finder.tick(attempt, silence, keepsStandbys, now));
    timer = sleep == Long.MAX_VALUE ? null : loop.schedule(this::tick, sleep, NANOSECONDS);
  }

  private Silence silence(long now) {
    if (current == null || heartbeats.nanosUntilSuspect(now) <= 0) {
      return Silence.SUSPECT;
    }
    return heartbeats.nanosUntilOverdue(now) <= 0 ? Silence.OVERDUE : Silence.NONE;
  }

  /** Keeps up the present stream, and returns the nanoseconds until that is due again. */
  private long watch(Attempt<O, I> present, long now) {
    if (heartbeats.nanosUntilHeartbeat(now) <= 0) {
      present.write(heartbeat);
      heartbeats.beat(now);
    }
    long overdue = heartbeats.nanosUntilOverdue(now);
    long suspect = heartbeats.nanosUntilSuspect(now);
    long sleep = heartbeats.nanosUntilHeartbeat(now);
    if (suspect > 0) {
      sleep = Math.min(sleep, overdue > 0 ? overdue : suspect);
    }
    return sleep;
  }

  /** Compares a link that lags with gRPC, and leaves it once it has lost. */
  private void leaveIfLagging(long now) {
    var present = current;
    CodedLink.Health health = health();
    if (present == null || health == null || !health.lags()) {
      return;
    }
    long rate = health.laggingBytesPerSecond();
    if (detour.isDue(rate, now)) {
      takeDetour(present, now);
    } else if (detour.isSpeedTestDue(now) && dialer.udp().mayGauge()) {
      detour.onSpeedTest(now);
      Runnable noteWin = () -> loop.execute(() -> detour.onWon(rate, System.nanoTime()));
      Gauge.race(
          dialer.dial(site, present.address, loop, () -> {}),
          health,
          () -> present.afterFreshStart(noteWin));
    }
  }

  private void takeDetour(Attempt<O, I> loser, long now) {
    LOG.info("Using gRPC to {} for a while, since it has proved much faster than UDP", site);
    detour.take(now);
    finder.leaveQuic();
    disconnect();
    dialer.udp().hangUp(site, loser.address);
  }

  private List<String> replicas() {
    Site known = dialer.directory().site(site);
    if (known != null && !known.equals(described)) {
      described = known;
      listed =
          known.getReplicasList().stream()
              .map(Member::getAddress)
              .filter(LeaderStream::isAddress)
              .toList();
    }
    List<String> usual = onlyHinted ? List.of() : listed;
    return hinted.isEmpty() || usual.contains(hinted)
        ? usual
        : Stream.concat(usual.stream(), Stream.of(hinted)).toList();
  }

  private static boolean isAddress(String address) {
    try {
      Addresses.parse(address);
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** Returns false if the handler failed. */
  @CanIgnoreReturnValue
  private boolean tell(Runnable callback) {
    try {
      if (!closed) {
        callback.run();
      }
      return true;
    } catch (RuntimeException e) {
      LOG.error("The handler of the stream to {} failed", site, e);
      return false;
    }
  }

  private void disconnect() {
    var attempt = current;
    if (attempt != null) {
      current = null;
      attempt.close();
      if (bulk != null) {
        bulk.close();
        bulk = null;
      }
      dialer.carriers().remove(attempt);
      tell(handler::onDisconnected);
    }
  }

  /** A leader that was paused or cut off accepts streams until it hears of its successor. */
  private boolean isStaleStandby(Attempt<O, I> attempt) {
    var present = current;
    return present != null && attempt.term() < present.term() && finder.isStandby(attempt);
  }

  private void switchTo(Attempt<O, I> leader, long now) {
    var old = current;
    if (old != null && old.address.equals(leader.address) && old.term() == leader.term()) {
      // The leader was there all along, so the old stream may only have been slow.
      heartbeats.heard(now);
    } else {
      heartbeats.restart(now);
    }
    disconnect();
    finder.onAccepted(leader, now);
    hinted = leader.address;
    current = leader;
    dialer.carriers().add(leader, site);
    tick();
    tell(handler::onConnected);
  }

  private void keep(Attempt<O, I> present, long now) {
    boolean wasIdle = heartbeats.isIdle();
    heartbeats.heard(now);
    finder.onHeard(present);
    if (!wasIdle && heartbeats.isIdle()) {
      // Or its timer would wake the thread for nothing.
      tick();
    }
  }

  private final class Events implements Attempt.Events<O, I> {
    @Override
    public void onHeard(Attempt<O, I> attempt, I message) {
      long now = System.nanoTime();
      if (isStaleStandby(attempt)) {
        finder.discard(attempt);
        tick();
        return;
      }
      if (attempt != current) {
        switchTo(attempt, now);
      } else {
        keep(attempt, now);
      }
      tell(handler::onHeard);
      if (!message.equals(message.getDefaultInstanceForType())) {
        dialer.carriers().countMessage(attempt);
        pass(message);
      }
    }

    @Override
    public void onProgress(Attempt<O, I> attempt) {
      if (attempt == current) {
        keep(attempt, System.nanoTime());
        tell(handler::onHeard);
      }
    }

    @Override
    public void onEnded(Attempt<O, I> attempt, Status status, @Nullable String leader) {
      Caller.Role role = dialer.credentials().caller().role();
      if (Protocol.isTooOld(status) && (role == Caller.Role.PEER || role == Caller.Role.WORKER)) {
        Protocol.logTooOld(site);
      }
      if (attempt.isGrpc() && finder.isStandby(attempt)) {
        // Only the search's failures say why the stream has no leader.
        finder.discard(attempt);
        tick();
        return;
      }
      long now = System.nanoTime();
      if (attempt == current) {
        disconnect();
      } else if (leader != null) {
        finder.onRefused(attempt, now);
      } else {
        finder.discard(attempt);
      }
      tell(() -> handler.onAttemptFailed(attempt.address, status));
      boolean isNamed = leader != null && isAddress(leader);
      hinted = isNamed ? requireNonNull(leader) : hinted;
      tick();
      if (isNamed) {
        finder.onNamed(hinted, now);
      }
    }
  }
}
