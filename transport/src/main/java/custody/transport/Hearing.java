package custody.transport;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.MessageLite;
import custody.api.Caller;
import custody.transport.quic.QuicListener;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports which callers are in touch with this replica, both ways: each other site's replicas, and
 * each site's workers. A follower hears those that cannot hear its leader: they ask it for the
 * leader, or send heartbeats on their standbys.
 *
 * @param onStandby takes a caller that is within reach, but has a leader and so will be silent
 */
public record Hearing(String ownSite, Consumer<String> onHeard, Consumer<String> onStandby)
    implements ServerInterceptor {
  @Override
  public <I, O> ServerCall.Listener<I> interceptCall(
      ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
    String party = partyOf(Listener.caller());
    if (party == null) {
      return next.startCall(call, headers);
    }
    // TCP soon stops sending to an end that it cannot hear. Datagrams keep coming.
    BooleanSupplier isDeaf =
        requireNonNullElse(call.getAttributes().get(QuicListener.IS_SILENT), () -> false);
    Runnable hear =
        () -> {
          if (!isDeaf.getAsBoolean()) {
            onHeard.accept(party);
          }
        };
    var watched = new Watched<>(call);
    if (headers.containsKey(Listener.STANDBY)) {
      call.request(1);
      if (!isDeaf.getAsBoolean()) {
        onStandby.accept(party);
      }
    } else {
      hear.run();
    }
    return new SimpleForwardingServerCallListener<>(next.startCall(watched, headers)) {
      @Override
      public void onMessage(I message) {
        hear.run();
        if (!watched.isRead && ((MessageLite) message).getSerializedSize() == 0) {
          call.request(1);
        } else {
          super.onMessage(message);
        }
      }
    };
  }

  /** Null for callers that have no bearing on who leads. */
  private @Nullable String partyOf(Caller caller) {
    return switch (caller.role()) {
      case PEER -> caller.site().equals(ownSite) ? null : caller.site();
      case WORKER -> "the workers of " + caller.site();
      case OPERATOR, AUDITOR, SENDER -> null;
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
