package custody.transport;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.netty.channel.Channel;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Gives each gRPC call the {@link Origin} and the {@link Presence} of its socket. */
final class Origins implements ServerInterceptor {
  private record Socket(Origin origin, Presence presence) {}

  private record Arrival(Socket socket, long sentSinceNanos) {}

  private static final Context.Key<Arrival> ARRIVAL = Context.key("arrival");

  private final Map<SocketAddress, Socket> byCaller = new ConcurrentHashMap<>();

  /** Of the call that this thread is serving. */
  static Origin current() {
    Arrival arrival = ARRIVAL.get();
    return arrival == null ? Origin.now() : arrival.socket().origin();
  }

  /** Only streams come over QUIC, so a unary call that has no socket has lost it. */
  static void ifStillWaiting(Runnable action) {
    Arrival arrival = ARRIVAL.get();
    if (arrival != null) {
      arrival.socket().presence().ifStillWaiting(arrival.sentSinceNanos(), action);
    }
  }

  /** gRPC closes a socket by telling the caller to dial again, and lets its open calls finish. */
  @SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for a socket to close.
  Channel add(Channel socket) {
    SocketAddress caller = socket.remoteAddress();
    if (caller != null) {
      var origin = new Origin(socket.id(), System.nanoTime(), socket::close);
      var known = new Socket(origin, new Presence(socket));
      byCaller.put(caller, known);
      socket.closeFuture().addListener(_ -> byCaller.remove(caller, known));
    }
    return socket;
  }

  @Override
  public <I, O> ServerCall.Listener<I> interceptCall(
      ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
    SocketAddress caller = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
    Socket socket = caller == null ? null : byCaller.get(caller);
    if (socket == null) {
      return next.startCall(call, headers);
    }
    var arrival = new Arrival(socket, socket.presence().sinceNanos());
    return Contexts.interceptCall(
        Context.current().withValue(ARRIVAL, arrival), call, headers, next);
  }
}
