package custody.transport;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import custody.api.Caller;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The version that replicas state to one another as each stream opens. A replica refuses a stream
 * from a release that it cannot work with. Clients and workers state none.
 */
public final class Protocol {
  public static final int VERSION = 3;

  /** That of 0.4.0 and 0.4.1. A replica that states nothing counts as 0. */
  private static final int OLDEST = 3;

  private static final Metadata.Key<String> HEADER =
      Metadata.Key.of("custody-protocol", Metadata.ASCII_STRING_MARSHALLER);

  /** A refused stream is dialled again many times a second. */
  private static final Cache<String, Boolean> LOGGED =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

  private Protocol() {}

  /** Starts a call that has come in, unless it is a stream from a replica that is too old. */
  static <I, O> ServerCall.Listener<I> accept(
      ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
    Caller caller = Listener.caller();
    if (caller.role() != Caller.Role.PEER || isUnary(call.getMethodDescriptor())) {
      return next.startCall(call, headers);
    }
    Status refusal = refusal(caller.site(), headers);
    if (refusal != null) {
      call.close(refusal, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void sendHeaders(Metadata own) {
            super.sendHeaders(stated(own));
          }
        },
        headers);
  }

  /** For a replica's calls to any site. */
  static final class Stating implements ClientInterceptor {
    @Override
    public <O, I> ClientCall<O, I> interceptCall(
        MethodDescriptor<O, I> method, CallOptions options, Channel next) {
      ClientCall<O, I> call = next.newCall(method, options);
      return isUnary(method)
          ? call
          : new SimpleForwardingClientCall<>(call) {
            @Override
            public void start(ClientCall.Listener<I> listener, Metadata headers) {
              super.start(listener, stated(headers));
            }
          };
    }
  }

  private static boolean isUnary(MethodDescriptor<?, ?> method) {
    return method.getType() == MethodDescriptor.MethodType.UNARY;
  }

  static Metadata stated(Metadata headers) {
    headers.put(HEADER, Integer.toString(VERSION));
    return headers;
  }

  private static @Nullable Status refusal(String site, Metadata headers) {
    int theirs = requireNonNullElse(Ints.tryParse(nullToEmpty(headers.get(HEADER))), 0);
    if (theirs >= OLDEST) {
      return null;
    }
    String why =
        "a replica of %s speaks protocol %d, and %d is needed: upgrade it. Until then it is cut off"
            .formatted(site, theirs, OLDEST);
    if (LOGGED.asMap().putIfAbsent(site, true) == null) {
      LoggerFactory.getLogger(Protocol.class).warn("Refusing streams, since {}", why);
    }
    return Status.FAILED_PRECONDITION.withDescription(why);
  }
}
