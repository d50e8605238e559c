package custody.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.MessageLite;
import custody.api.Limits;
import custody.api.Member;
import custody.transport.coded.CodedLink;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A stream to a site's leader that heals itself. It promises no delivery: after each {@code
 * onConnected} the owner sends again whatever is unanswered. Between sites it runs over QUIC
 * wherever UDP gets through, and there small messages overtake big ones. Thread-safe.
 */
public final class LeaderStream<O extends MessageLite, I extends MessageLite>
    implements AutoCloseable {
  /** Called in order on one network thread, so it must not block. Heartbeats are not passed on. */
  public interface Handler<I> {
    void onConnected();

    void onMessage(I message);

    /** Anything has arrived, be it only a heartbeat. */
    default void onHeard() {}

    /** The stream has ended or is being replaced. Silence alone does not cause this. */
    void onDisconnected();

    /** Why one replica did not take the stream. The search goes on. */
    default void onAttemptFailed(String address, Status status) {}
  }

  /**
   * A stream that has heard nothing for {@code suspectAfter} looks for a replacement. With a zero
   * {@code heartbeat} it sends none, and counts silence only from a message that it has sent.
   */
  public record Timing(Duration heartbeat, Duration suspectAfter) {}

  private static final Logger LOG = LoggerFactory.getLogger(LeaderStream.class);

  private static final long UPGRADE_NANOS = SECONDS.toNanos(5);

  private final Dialer dialer;
  private final String site;
  private final MethodDescriptor<O, I> method;
  private final Handler<I> handler;
  private final O heartbeat;
  private final EventLoop loop;
  private final Events events = new Events();
  private final AtomicBoolean hurried = new AtomicBoolean();
  private final Pulse pulse;
  private final Standbys<O, I> standbys;
  private final LeaderSearch<O, I> search;
  private volatile @Nullable Attempt<O, I> current;
  private volatile boolean closed;
  private @Nullable Attempt<O, I> upgrade;
  private boolean started;
  private boolean keepsStandbys;
  private @Nullable Future<?> timer;

  public LeaderStream(
      Dialer dialer,
      String site,
      MethodDescriptor<O, I> method,
      Timing timing,
      Handler<I> handler) {
    this.dialer = dialer;
    this.loop = dialer.nextLoop();
    this.site = site;
    this.method = method;
    this.handler = handler;
    this.heartbeat = method.parseRequest(InputStream.nullInputStream());
    this.pulse = new Pulse(timing);
    this.standbys = new Standbys<>(this::replicas, this::dial);
    this.search =
        new LeaderSearch<>(this::replicas, this::dial, standbys::covers, dialer.udp()::isBusy);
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
      loop.execute(search::hurry);
    }
  }

  /** Whether to spend a connection on each follower, so as to learn of a new leader at once. */
  public void keepStandbys(boolean keep) {
    loop.execute(() -> {
      keepsStandbys = keep;
      if (!keep) {
        standbys.clear();
      } else if (started) {
        tick();
      }
    });
  }

  /** Returns false, and drops the message, if there is no stream or too much is buffered. */
  public boolean send(O message) {
    var attempt = current;
    int bytes = message.getSerializedSize();
    if (bytes > Limits.MESSAGE_BYTES) {
      LOG.error("Dropping a message of {} bytes for {}: it is over the limit", bytes, site);
      return false;
    }
    if (attempt == null || closed || !attempt.reserve(bytes)) {
      return false;
    }
    loop.execute(() -> {
      attempt.write(message);
      dialer.carriers().countMessage(attempt);
      if (attempt == current && pulse.sent(bytes, System.nanoTime())) {
        tick();
      }
    });
    return true;
  }

  /** Says where the leader is thought to be. The present stream stays until that one accepts. */
  public void hint(String address) {
    loop.execute(() -> {
      if (closed || !isAddress(address) || address.equals(address())) {
        return;
      }
      if (started) {
        search.narrowTo(address, System.nanoTime());
        tick();
      } else {
        search.expect(address);
      }
    });
  }

  /** The address of the replica that has accepted the stream, if any has. */
  public @Nullable String address() {
    var attempt = current;
    return attempt == null ? null : attempt.address;
  }

  /** What the link has shown of itself. Null unless the stream is open, and over QUIC. */
  public CodedLink.@Nullable Health health() {
    var attempt = current;
    return attempt == null ? null : attempt.health();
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

  /** Does whatever is due, and sleeps until more is. */
  private void tick() {
    if (timer != null) {
      timer.cancel(false);
    }
    var attempt = current;
    if (closed || dialer.isClosed()) {
      closed = true;
      search.end();
      standbys.clear();
      disconnect();
      return;
    }
    long now = System.nanoTime();
    long sleep = Long.MAX_VALUE;
    if (attempt != null) {
      if (pulse.nanosUntilHeartbeat(now) <= 0) {
        attempt.write(heartbeat);
        pulse.beat(now);
      }
      sleep = pulse.nanosUntilHeartbeat(now);
      if (keepsStandbys) {
        long overdue = pulse.nanosUntilOverdue(now);
        sleep = Math.min(sleep, overdue > 0 ? overdue : standbys.knock(attempt, now));
      }
    }
    if (attempt == null || pulse.nanosUntilSuspect(now) <= 0) {
      search.begin(now);
    } else {
      sleep = Math.min(sleep, Math.min(pulse.nanosUntilSuspect(now), tryUdp(attempt, now)));
      if (keepsStandbys) {
        sleep = Math.min(sleep, standbys.tick(attempt.address, now));
      }
    }
    sleep = Math.min(sleep, search.tick(now));
    timer = sleep == Long.MAX_VALUE ? null : loop.schedule(this::tick, sleep, NANOSECONDS);
  }

  private List<String> replicas() {
    var known = dialer.directory().site(site);
    return known == null
        ? List.of()
        : known.getReplicasList().stream()
            .map(Member::getAddress)
            .filter(LeaderStream::isAddress)
            .toList();
  }

  private Attempt<O, I> dial(String address) {
    return new Attempt<>(
        address,
        onReached ->
            dialer.udp().isPromising(site, address)
                ? dialer.udp().dial(site, address, onReached)
                : new Connection.Grpc(dialer.dial(site, address, loop, onReached)),
        method,
        loop,
        events);
  }

  /** While the stream is on gRPC for want of UDP, tries UDP again. Returns when to do so next. */
  private long tryUdp(Attempt<O, I> present, long now) {
    if (present.health() != null || !dialer.udp().mayReach(site)) {
      return Long.MAX_VALUE;
    }
    if (upgrade == null || now - upgrade.dialledNanos >= UPGRADE_NANOS) {
      endUpgrade();
      String address = present.address;
      upgrade =
          new Attempt<>(
              address,
              onReached -> dialer.udp().dial(site, address, onReached),
              method,
              loop,
              events);
      upgrade.start();
    }
    return upgrade.dialledNanos + UPGRADE_NANOS - now;
  }

  private void endUpgrade() {
    if (upgrade != null) {
      upgrade.close();
      upgrade = null;
    }
  }

  private static boolean isAddress(String address) {
    try {
      Addresses.parse(address);
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private void tell(Runnable callback) {
    try {
      if (!closed) {
        callback.run();
      }
    } catch (RuntimeException e) {
      LOG.error("The handler of the stream to {} failed", site, e);
    }
  }

  private void disconnect() {
    var attempt = current;
    if (attempt != null) {
      current = null;
      attempt.close();
      dialer.carriers().remove(attempt);
      endUpgrade();
      tell(handler::onDisconnected);
    }
  }

  /** A leader that was paused or cut off accepts streams until it hears of its successor. */
  private boolean isStaleStandby(Attempt<O, I> attempt) {
    var present = current;
    return present != null && attempt.term() < present.term() && standbys.contains(attempt);
  }

  private final class Events implements Attempt.Events<O, I> {
    @Override
    public void onHeard(Attempt<O, I> attempt, I message) {
      long now = System.nanoTime();
      if (isStaleStandby(attempt)) {
        standbys.discard(attempt.address);
        return;
      }
      if (attempt != current) {
        upgrade = attempt == upgrade ? null : upgrade;
        disconnect();
        search.found(attempt);
        standbys.found(attempt, now);
        pulse.restart(now);
        current = attempt;
        dialer.carriers().add(attempt, site);
        tick();
        tell(handler::onConnected);
      } else {
        pulse.heard(now);
        if (search.active()) {
          search.end();
        }
      }
      tell(handler::onHeard);
      if (!message.equals(message.getDefaultInstanceForType())) {
        dialer.carriers().countMessage(attempt);
        tell(() -> handler.onMessage(message));
      }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A closed attempt ignores ask().
    public void onEnded(Attempt<O, I> attempt, Status status, @Nullable String leader) {
      if (standbys.contains(attempt)) {
        standbys.discard(attempt.address);
        return;
      } else if (attempt == upgrade) {
        attempt.close();
        return;
      }
      long now = System.nanoTime();
      if (attempt == current) {
        disconnect();
      } else if (leader != null && search.active()) {
        search.keepOnly(attempt);
        loop.schedule(attempt::ask, search.askAgainNanos(now, attempt.answerNanos()), NANOSECONDS);
      } else {
        // Never ask twice on a failed channel: that would wait out gRPC's backoff.
        search.discard(attempt);
        if (attempt.isGrpc() && !attempt.reached()) {
          dialer.udp().onRefused(site, attempt.address);
        }
      }
      tell(() -> handler.onAttemptFailed(attempt.address, status));
      tick();
      if (leader != null && isAddress(leader) && search.active()) {
        search.follow(leader, now);
      }
    }
  }
}
