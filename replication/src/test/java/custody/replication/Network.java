package custody.replication;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** A TCP relay for each pair of replicas. A connection that a cut touches goes silent for good. */
final class Network implements Closeable {
  enum Kind {
    FRAMES,
    CALLS
  }

  private record Route(int from, int to, Kind kind) {}

  /** All that calls have carried, which is mostly copies. */
  final AtomicLong callBytes = new AtomicLong();

  /** How often a call has been made to a replica that was not running. */
  final AtomicLong refusedCalls = new AtomicLong();

  /** Calls are cut off, again and again, once they have carried this much in all. */
  volatile long lastCallByte = Long.MAX_VALUE;

  /** A call's connection breaks once it has carried this much in one direction. */
  volatile long bytesPerCall = Long.MAX_VALUE;

  volatile long callBytesPerSecond = Long.MAX_VALUE;

  private final String name = UUID.randomUUID().toString();
  private final Map<Integer, Map<Kind, Integer>> ports = new ConcurrentHashMap<>();
  private final Map<Route, ServerSocket> relays = new ConcurrentHashMap<>();
  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Integer> isolated = ConcurrentHashMap.newKeySet();
  private final Set<Integer> muffled = ConcurrentHashMap.newKeySet();
  private final Set<Set<Integer>> cuts = ConcurrentHashMap.newKeySet();

  /** A name that stays the same across restarts, while the real port changes. */
  String address(int number) {
    return name + ":" + number;
  }

  int port(int from, String address, Kind kind) {
    var route = new Route(from, Integer.parseInt(address.substring(name.length() + 1)), kind);
    return relays.computeIfAbsent(route, this::listen).getLocalPort();
  }

  void serve(int number, int framePort, int callPort) {
    ports.put(number, Map.of(Kind.FRAMES, framePort, Kind.CALLS, callPort));
  }

  void unserve(int number) {
    ports.remove(number);
  }

  void isolate(int number) {
    isolated.add(number);
  }

  /** Cuts its frames, and lets its calls through. */
  void muffle(int number) {
    muffled.add(number);
  }

  boolean isIsolated(int number) {
    return isolated.contains(number);
  }

  void rejoin(int number) {
    isolated.remove(number);
  }

  void cut(int a, int b) {
    cuts.add(Set.of(a, b));
  }

  void heal() {
    isolated.clear();
    cuts.clear();
  }

  @Override
  public void close() throws IOException {
    for (Closeable socket : sockets) {
      socket.close();
    }
  }

  private boolean isCut(Route route) {
    return isolated.contains(route.from)
        || isolated.contains(route.to)
        || (route.kind == Kind.FRAMES
            && (muffled.contains(route.from) || muffled.contains(route.to)))
        || cuts.contains(Set.of(route.from, route.to));
  }

  private ServerSocket listen(Route route) {
    try {
      var relay = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
      sockets.add(relay);
      Thread.startVirtualThread(() -> accept(relay, route));
      return relay;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void accept(ServerSocket relay, Route route) {
    try {
      while (true) {
        Socket caller = relay.accept();
        Thread.startVirtualThread(() -> connect(caller, route));
      }
    } catch (IOException _) {
      // The network has been closed.
    }
  }

  private void connect(Socket caller, Route route) {
    Integer port = ports.getOrDefault(route.to, Map.of()).get(route.kind);
    try (caller;
        Socket callee = port == null ? null : new Socket(InetAddress.getLoopbackAddress(), port)) {
      if (callee != null) {
        sockets.add(caller);
        sockets.add(callee);
        var lost = new AtomicBoolean();
        Thread back = Thread.startVirtualThread(() -> pump(callee, caller, route, lost));
        pump(caller, callee, route, lost);
        back.join();
      } else if (route.kind == Kind.CALLS) {
        refusedCalls.incrementAndGet();
      }
    } catch (IOException | InterruptedException _) {
      // The callee has stopped, and the caller's socket is closed to say so.
    }
  }

  private boolean mayCarry(int bytes) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(bytes).dividedBy(callBytesPerSecond));
    return callBytes.get() < lastCallByte && callBytes.addAndGet(bytes) > 0;
  }

  private void pump(Socket from, Socket to, Route route, AtomicBoolean lost) {
    byte[] buffer = new byte[64 << 10];
    try {
      to.setTcpNoDelay(true);
      long carried = 0;
      for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
        if (isCut(route) || lost.get()) {
          lost.set(true);
        } else if (route.kind == Kind.CALLS
            && ((carried += count) > bytesPerCall || !mayCarry(count))) {
          break;
        } else {
          to.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException _) {
      // A reset ends the connection as a close does.
    }
    try {
      if (!isCut(route) && !lost.get()) {
        to.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
