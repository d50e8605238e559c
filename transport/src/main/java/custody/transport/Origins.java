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
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Gives each gRPC call the {@link Origin} of its socket. */
final class Origins implements ServerInterceptor {
  private static final Context.Key<Origin> ORIGIN = Context.key("origin");

  private final Map<SocketAddress, Origin> byCaller = new ConcurrentHashMap<>();

  /** Of the call that this thread is serving. */
  static Origin current() {
    return Objects.requireNonNullElseGet(ORIGIN.get(), Origin::now);
  }

  /** gRPC closes a socket by telling the caller to dial again, and lets its open calls finish. */
  @SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for a socket to close.
  Channel add(Channel socket) {
    SocketAddress caller = socket.remoteAddress();
    if (caller != null) {
      var origin = new Origin(socket.id(), System.nanoTime(), socket::close);
      byCaller.put(caller, origin);
      socket.closeFuture().addListener(_ -> byCaller.remove(caller, origin));
    }
    return socket;
  }

  @Override
  public <I, O> ServerCall.Listener<I> interceptCall(
      ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
    SocketAddress caller = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
    Origin origin = caller == null ? null : byCaller.get(caller);
    return origin == null
        ? next.startCall(call, headers)
        : Contexts.interceptCall(Context.current().withValue(ORIGIN, origin), call, headers, next);
  }
}
