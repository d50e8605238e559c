package custody.server;

import com.google.protobuf.MessageLite;
import custody.api.Caller;
import custody.transport.Listener;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.function.Consumer;

/**
 * Reports which other sites' replicas get through to this one. A follower hears those that cannot
 * hear its leader: they ask it for the leader, or send heartbeats on their standbys.
 */
record Hearing(String ownSite, Consumer<String> onHeard) implements ServerInterceptor {
  @Override
  public <I, O> ServerCall.Listener<I> interceptCall(
      ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
    Caller caller = Listener.caller();
    if (caller.role() != Caller.Role.PEER || caller.site().equals(ownSite)) {
      return next.startCall(call, headers);
    }
    var watched = new Watched<>(call);
    if (headers.containsKey(Listener.STANDBY)) {
      call.request(1);
    } else {
      onHeard.accept(caller.site());
    }
    return new SimpleForwardingServerCallListener<>(next.startCall(watched, headers)) {
      @Override
      public void onMessage(I message) {
        onHeard.accept(caller.site());
        if (!watched.isRead && ((MessageLite) message).getSerializedSize() == 0) {
          call.request(1);
        } else {
          super.onMessage(message);
        }
      }
    };
  }

  private static final class Watched<I, O> extends SimpleForwardingServerCall<I, O> {
    /** Whether the handler has asked for a message, as it does once this replica leads. */
    volatile boolean isRead;

    Watched(ServerCall<I, O> call) {
      super(call);
    }

    @Override
    public void request(int messages) {
      isRead = true;
      super.request(messages);
    }
  }
}
