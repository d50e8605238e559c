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
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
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
 * The version that replicas state to one another as each stream opens. The newer end decides
 * whether it can work with the older. Clients and workers state none.
 */
public final class Protocol {
  public static final int VERSION = 2;

  /** Releases up to 0.2.0 state nothing, which counts as 0. */
  private static final int OLDEST = 2;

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

  /** For a replica's calls to a site. An old one accepts any stream, so this end must end it. */
  record Towards(String site) implements ClientInterceptor {
    @Override
    public <O, I> ClientCall<O, I> interceptCall(
        MethodDescriptor<O, I> method, CallOptions options, Channel next) {
      ClientCall<O, I> call = next.newCall(method, options);
      return isUnary(method)
          ? call
          : new SimpleForwardingClientCall<>(call) {
            @Override
            public void start(ClientCall.Listener<I> listener, Metadata headers) {
              super.start(new Answers<>(site, call, listener), stated(headers));
            }
          };
    }
  }

  private static final class Answers<I> extends SimpleForwardingClientCallListener<I> {
    private final String site;
    private final ClientCall<?, I> call;
    private @Nullable Status refusal;

    Answers(String site, ClientCall<?, I> call, ClientCall.Listener<I> listener) {
      super(listener);
      this.site = site;
      this.call = call;
    }

    @Override
    public void onHeaders(Metadata headers) {
      refusal = refusal(site, headers);
      if (refusal == null) {
        super.onHeaders(headers);
      } else {
        call.cancel(refusal.getDescription(), null);
      }
    }

    @Override
    public void onMessage(I message) {
      if (refusal == null) {
        super.onMessage(message);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      super.onClose(requireNonNullElse(refusal, status), trailers);
    }
  }

  private static boolean isUnary(MethodDescriptor<?, ?> method) {
    return method.getType() == MethodDescriptor.MethodType.UNARY;
  }

  private static Metadata stated(Metadata headers) {
    headers.put(HEADER, Integer.toString(VERSION));
    return headers;
  }

  private static @Nullable Status refusal(String site, Metadata headers) {
    int theirs = requireNonNullElse(Ints.tryParse(nullToEmpty(headers.get(HEADER))), 0);
    if (theirs >= OLDEST) {
      return null;
    }
    String why =
        "a replica of %s speaks protocol %d (0 is release 0.2.0 or earlier), and %d is needed: upgrade it. Until then it is cut off"
            .formatted(site, theirs, OLDEST);
    if (LOGGED.asMap().putIfAbsent(site, true) == null) {
      LoggerFactory.getLogger(Protocol.class).warn("Refusing streams, since {}", why);
    }
    return Status.FAILED_PRECONDITION.withDescription(why);
  }
}
