package custody.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.PeersGrpc;
import custody.core.leader.ZoneLeader;
import custody.core.term.Lane;
import custody.transport.Dialer;
import custody.transport.LeaderStream;
import custody.transport.Network;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * An experiment: carries the states that go ahead over several TCP connections to each zone, all
 * paced by one clock. It is told its rate, and assumes that the kernel uses BBR. Thread-safe.
 */
final class AheadOverTcp implements AutoCloseable {
  /** In bytes a nanosecond. With 0 the coded link carries the states. */
  private static final double RATE = Integer.getInteger("custody.ahead.mbit", 0) / 8000.0;

  /** The coded link carries them for this long first, so that one drain can compare the two. */
  private static final long AFTER_NANOS = Long.getLong("custody.ahead.after_s", 0) * 1_000_000_000;

  private static final int CONNECTIONS = Integer.getInteger("custody.ahead.connections", 16);
  private static final int UNANSWERED_BYTES_A_CONNECTION = 3 << 20;
  private static final long CATCH_UP_NANOS = 5_000_000;

  /** A call may wait seconds behind others in its connection. */
  private static final LeaderStream.Timing TIMING =
      new LeaderStream.Timing(Duration.ZERO, Duration.ofSeconds(15));

  private final Dialer dialer;
  private final Consumer<Consumer<ZoneLeader>> tell;

  /** The zone whose turn it is comes first. */
  private final SequencedMap<String, Route> routes = new LinkedHashMap<>();

  private @Nullable Future<?> clock;
  private long beginsAtNanos;
  private long freeAtNanos;
  private boolean hasBegun;

  private static final class Route {
    final List<Connection> connections = new ArrayList<>();
    final Queue<PeerCall> waiting = new ArrayDeque<>();
    String address = "";

    @Nullable Connection emptiest() {
      Connection best = null;
      for (Connection each : connections) {
        if (each.isOpen && each.bytes < (best == null ? UNANSWERED_BYTES_A_CONNECTION : best.bytes)) {
          best = each;
        }
      }
      return best;
    }
  }

  private final class Connection implements LeaderStream.Handler<PeerAnswer> {
    final String zone;
    final LeaderStream<PeerCall, PeerAnswer> stream;
    final Map<Long, Integer> bytesById = new HashMap<>();
    long bytes;
    boolean isOpen;

    Connection(String zone) {
      this.zone = zone;
      stream =
          new LeaderStream<>(
              dialer, zone, PeersGrpc.getLinkMethod(), TIMING, this, Network.sharedLoop());
      stream.avoidUdp();
    }

    @Override
    public void onConnected() {
      synchronized (AheadOverTcp.this) {
        isOpen = true;
      }
    }

    @Override
    public void onMessage(PeerAnswer answer) {
      synchronized (AheadOverTcp.this) {
        Integer answered = bytesById.remove(answer.getId());
        bytes -= answered == null ? 0 : answered;
      }
      tell.accept(leader -> leader.onPeerAnswer(zone, answer));
    }

    @Override
    public void onDisconnected() {
      synchronized (AheadOverTcp.this) {
        if (bytes > 0) {
          LoggerFactory.getLogger(AheadOverTcp.class).info("Lost states sent ahead to {}", zone);
          tell.accept(leader -> leader.onPeerConnected(zone, Lane.AHEAD));
        }
        isOpen = false;
        bytes = 0;
        bytesById.clear();
      }
    }
  }

  AheadOverTcp(Dialer dialer, Consumer<Consumer<ZoneLeader>> tell) {
    this.dialer = dialer;
    this.tell = tell;
  }

  /** Returns false if the call must go another way. */
  synchronized boolean send(String zone, @Nullable String leader, PeerCall call) {
    if (RATE == 0 || leader == null) {
      return false;
    }
    if (clock == null) {
      freeAtNanos = System.nanoTime();
      beginsAtNanos = freeAtNanos + AFTER_NANOS;
      clock = Network.sharedLoop().scheduleWithFixedDelay(this::tick, 1, 1, MILLISECONDS);
    }
    Route route = routes.computeIfAbsent(zone, _ -> new Route());
    if (!leader.equals(route.address)) {
      route.address = leader;
      route.connections.forEach(connection -> connection.stream.hint(leader));
    }
    while (route.connections.size() < CONNECTIONS) {
      route.connections.add(new Connection(zone));
      route.connections.getLast().stream.hint(leader);
      route.connections.getLast().stream.start();
    }
    if (unansweredBytes(zone) < 0) {
      return false;
    }
    // A connection loses no single call, and a fence would overtake those on the others.
    return call.hasFence() || route.waiting.add(call);
  }

  /** What has been given to the zone's connections, or -1 if they do not carry its states. */
  synchronized long unansweredBytes(String zone) {
    Route route = routes.get(zone);
    return route == null
            || System.nanoTime() < beginsAtNanos
            || route.connections.stream().noneMatch(it -> it.isOpen)
        ? -1
        : route.connections.stream().mapToLong(it -> it.bytes).sum();
  }

  private synchronized void tick() {
    long now = System.nanoTime();
    freeAtNanos = Math.max(freeAtNanos, now - CATCH_UP_NANOS);
    for (int idle = 0; freeAtNanos <= now && idle < routes.size(); idle++) {
      var turn = routes.pollFirstEntry();
      routes.putLast(turn.getKey(), turn.getValue());
      PeerCall call = turn.getValue().waiting.peek();
      Connection connection = call == null ? null : turn.getValue().emptiest();
      if (call != null && connection != null && connection.stream.send(call)) {
        turn.getValue().waiting.remove();
        connection.bytesById.put(call.getId(), call.getSerializedSize());
        connection.bytes += call.getSerializedSize();
        freeAtNanos += (long) (call.getSerializedSize() / RATE);
        idle = -1;
        if (!hasBegun) {
          hasBegun = true;
          LoggerFactory.getLogger(AheadOverTcp.class).info("States now go ahead over TCP");
        }
      }
    }
  }

  @Override
  public synchronized void close() {
    if (clock != null) {
      clock.cancel(false);
    }
    routes.values().forEach(route -> route.connections.forEach(it -> it.stream.close()));
  }
}
