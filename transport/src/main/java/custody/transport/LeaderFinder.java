package custody.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.MessageLite;
import custody.transport.quic.QuicCall;
import io.grpc.MethodDescriptor;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes all of a stream's calls to a site's replicas, on either carrier, until one accepts.
 *
 * <p>Each replica holds a call until it leads ({@link HeldCalls}). Over QUIC that is enough, since
 * a call there outlasts a cut. A TCP connection may not, so over gRPC a stream that misses its
 * leader also dials afresh ({@link LeaderSearch}). Confined to its stream's thread.
 */
final class LeaderFinder<O extends MessageLite, I extends MessageLite> {
  /** How long the stream has been without a word from its leader. */
  enum Silence {
    NONE,
    /** An answer is late. */
    OVERDUE,
    /** It is time to look for a replacement, or the stream has no leader. */
    SUSPECT
  }

  private static final long KNOCK_NANOS = MILLISECONDS.toNanos(150);

  private final Dialer dialer;
  private final String site;
  private final MethodDescriptor<O, I> method;
  private final EventLoop loop;
  private final Attempt.Events<O, I> events;
  private final Supplier<List<String>> replicas;
  private final BooleanSupplier isOnDetour;
  private final HeldCalls<O, I> quicStandbys;
  private final HeldCalls<O, I> grpcStandbys;
  private final FollowerQuestions<O, I> questions =
      new FollowerQuestions<>(address -> callByQuic(address, false));
  private final LeaderSearch<O, I> search;
  private boolean mayUseQuic;
  private long knockedNanos = System.nanoTime();

  LeaderFinder(
      Dialer dialer,
      String site,
      MethodDescriptor<O, I> method,
      EventLoop loop,
      Attempt.Events<O, I> events,
      Supplier<List<String>> replicas,
      BooleanSupplier isOnDetour) {
    this.dialer = dialer;
    this.site = site;
    this.method = method;
    this.loop = loop;
    this.events = events;
    this.replicas = replicas;
    this.isOnDetour = isOnDetour;
    quicStandbys = new HeldCalls<>(dialer.patience(), address -> callByQuic(address, true));
    grpcStandbys = new HeldCalls<>(dialer.patience(), this::holdByGrpc);
    mayUseQuic = dialer.udp().mayReach(site);
    search = new LeaderSearch<>(replicas, this::newByGrpc, grpcStandbys::covers, this::udpReaches);
    search.setFallback(mayUseQuic);
  }

  void avoidUdp() {
    mayUseQuic = false;
    search.setFallback(false);
  }

  void hurry() {
    search.hurry();
  }

  /** Takes note of where the leader is said to be, without calling. */
  void expect(String leader) {
    search.expect(leader);
  }

  /** The stream's owner says where the leader is. */
  void onHint(String leader, boolean isNews, long now) {
    if (isNews && usesQuic()) {
      questions.ask(leader);
    }
    search.narrowTo(leader, now);
  }

  /** A follower says where the leader is. */
  void onNamed(String leader, long now) {
    if (search.active()) {
      search.follow(leader, now);
    }
  }

  /** Does what is due, and returns the nanoseconds until more is. */
  long tick(@Nullable Attempt<O, I> current, Silence silence, boolean keepsStandbys, long now) {
    long sleep = usesQuic() ? tickQuic(current, silence != Silence.NONE, now) : Long.MAX_VALUE;
    if (current != null && current.isGrpc()) {
      if (keepsStandbys && silence != Silence.NONE) {
        sleep = Math.min(sleep, knock(current, now));
      }
      if (silence != Silence.SUSPECT) {
        List<String> followers = keepsStandbys ? allBut(current) : List.of();
        sleep = Math.min(sleep, grpcStandbys.tick(followers, false, now));
      } else if (!search.active()) {
        // A leader that only has nothing to say answers this before it can accept another stream.
        current.prod();
      }
    }
    if (silence == Silence.SUSPECT) {
      search.begin(now);
    }
    return Math.min(sleep, search.tick(now));
  }

  private long tickQuic(@Nullable Attempt<O, I> current, boolean wantsLeader, long now) {
    if (wantsLeader) {
      questions.begin(/* atOnce= */ current != null, now);
    } else {
      questions.end();
    }
    if (questions.takeRound(now)) {
      askFollowers(current);
      QuicCall call = current == null ? null : current.quic();
      if (call != null) {
        // The link expects no report of what it took for a reply, so it may not miss the leader.
        call.probe();
      }
    }
    List<String> called;
    if (current != null && !current.isGrpc()) {
      called = allBut(current);
    } else {
      // Where UDP is blocked each call means endless dials, and one is enough to see it return.
      called = current == null || wantsLeader ? replicas.get() : List.of(current.address);
    }
    return Math.min(questions.nanosUntilRound(now), quicStandbys.tick(called, wantsLeader, now));
  }

  private void askFollowers(@Nullable Attempt<O, I> current) {
    List<Attempt<O, I>> held = quicStandbys.calls();
    List<Attempt<O, I>> connected = held.stream().filter(it -> it.health() != null).toList();
    // A leader that has yet to be dialled must not seem deaf.
    if (connected.stream().anyMatch(it -> !questions.awaits(it.address))
        && held.stream().noneMatch(this::isConnecting)
        && dialer.udp().mayAskFollowers()) {
      connected.forEach(it -> questions.ask(it.address));
      if (current != null && !current.isGrpc()) {
        current.prod();
      }
    }
  }

  /**
   * While the leader is silent, sends it and its followers heartbeats: a leader hands over to a
   * follower that hears sites which it does not. Returns the nanoseconds until the next.
   */
  private long knock(Attempt<O, I> leader, long now) {
    if (now - knockedNanos >= KNOCK_NANOS) {
      knockedNanos = now;
      leader.prod();
      grpcStandbys.calls().forEach(Attempt::prod);
    }
    return knockedNanos + KNOCK_NANOS - now;
  }

  boolean isStandby(Attempt<O, I> attempt) {
    return quicStandbys.holds(attempt) || grpcStandbys.holds(attempt);
  }

  /** The stream takes this attempt over, and now runs on it. */
  void onAccepted(Attempt<O, I> leader, long now) {
    search.found(leader);
    search.setFallback(!leader.isGrpc());
    questions.release(leader);
    questions.clear();
    grpcStandbys.found(leader, now);
    grpcStandbys.discardIf(it -> !leader.isGrpc() || it.address.equals(leader.address));
    quicStandbys.found(leader, now);
    // Dials to other sites' leaders must not wait behind these.
    quicStandbys.discardIf(this::isConnecting);
  }

  /** The present stream has spoken. */
  void onHeard(Attempt<O, I> current) {
    questions.end();
    if (search.active()) {
      search.end();
      search.setFallback(!current.isGrpc());
    }
  }

  /** A replica has said that it does not lead. */
  void onRefused(Attempt<O, I> attempt, long now) {
    if (!attempt.isGrpc() || !search.active()) {
      discard(attempt);
      return;
    }
    // It answers here and not by UDP, so the leader that it names is likely to do the same.
    search.setFallback(false);
    search.keepOnly(attempt);
    long pauseNanos = search.askAgainNanos(now, attempt.answerNanos());
    var _ = loop.schedule(attempt::ask, pauseNanos, NANOSECONDS);
  }

  /** Never ask twice on a failed channel: that would wait out gRPC's backoff. */
  void discard(Attempt<O, I> attempt) {
    quicStandbys.discardIf(attempt::equals);
    grpcStandbys.discardIf(attempt::equals);
    questions.discard(attempt);
    search.discard(attempt);
  }

  /** A detour begins. */
  void leaveQuic() {
    quicStandbys.clear();
    questions.clear();
    search.end();
    search.setFallback(false);
  }

  void close() {
    leaveQuic();
    grpcStandbys.clear();
  }

  private boolean usesQuic() {
    return mayUseQuic && !isOnDetour.getAsBoolean();
  }

  private boolean udpReaches(String address) {
    return !isOnDetour.getAsBoolean() && dialer.udp().reaches(site, address);
  }

  private boolean isConnecting(Attempt<O, I> byQuic) {
    return byQuic.health() == null && udpReaches(byQuic.address);
  }

  private List<String> allBut(Attempt<O, I> current) {
    var others = new ArrayList<>(replicas.get());
    others.remove(current.address);
    return others;
  }

  private Attempt<O, I> newByGrpc(String address) {
    return new Attempt<>(
        site,
        address,
        onReached -> new Connection.Grpc(dialer.dial(site, address, loop, onReached)),
        method,
        loop,
        events);
  }

  private Attempt<O, I> holdByGrpc(String address) {
    Attempt<O, I> standby = newByGrpc(address);
    standby.startAsStandby();
    return standby;
  }

  private Attempt<O, I> callByQuic(String address, boolean asStandby) {
    var attempt =
        new Attempt<>(
            site, address, _ -> dialer.udp().connection(site, address), method, loop, events);
    attempt.startNow(asStandby);
    return attempt;
  }
}
