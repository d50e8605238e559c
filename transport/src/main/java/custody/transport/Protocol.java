package custody.transport;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import custody.api.Caller;
import custody.api.GetSitesReply;
import custody.api.GetSitesRequest;
import custody.api.Shards;
import custody.api.SinkGrpc;
import custody.api.ZoneGrpc;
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
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The version that a replica states as a stream opens. It refuses a stream from a replica that it
 * cannot work with, and no process uses a stream to a leader of a release before 0.5.0. That one
 * would ignore fields of a call, and leave out fields of its answer.
 */
public final class Protocol {
  public static final int VERSION = 4;

  /** That of 0.5.0, and also of 0.4.0 and 0.4.1. A replica that states nothing counts as 0. */
  private static final int OLDEST = 3;

  private static final Status TOO_OLD =
      Status.UNIMPLEMENTED.withDescription(
          "it runs a release before 0.5.0, which this one cannot work with: upgrade it, as docs/upgrading.md says");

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
    if (isUnary(call.getMethodDescriptor())) {
      return next.startCall(call, headers);
    }
    Status refusal = caller.role() == Caller.Role.PEER ? refusal(caller.site(), headers) : null;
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

  /** Whether a stream failed because its leader is of a release before 0.5.0. */
  public static boolean isTooOld(Status failure) {
    return failure.getCode() == TOO_OLD.getCode();
  }

  /** Whether the headers with which a leader accepts a stream show that it is new enough. */
  static boolean showsNewRelease(Metadata headers) {
    return versionIn(headers) > OLDEST;
  }

  /**
   * Tells 0.5.0 from the releases before it, which state the same version but lack {@code
   * GetSites}. The call has no request, so gRPC itself ends it, however busy the leader is.
   *
   * @param verdict hears why the leader is too old, or OK
   */
  static void askRelease(String site, Channel leader, Executor thread, Consumer<Status> verdict) {
    ClientCall<GetSitesRequest, GetSitesReply> call =
        leader.newCall(
            Shards.isSink(site) ? SinkGrpc.getGetSitesMethod() : ZoneGrpc.getGetSitesMethod(),
            CallOptions.DEFAULT.withExecutor(thread));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            verdict.accept(
                switch (status.getCode()) {
                  case INTERNAL -> Status.OK;
                  case UNIMPLEMENTED -> TOO_OLD;
                  default -> Status.UNAVAILABLE.withDescription("it did not say what it runs");
                });
          }
        },
        new Metadata());
    call.halfClose();
  }

  /** For a replica or a worker, which would otherwise only seem to be cut off. */
  static void logTooOld(String site) {
    if (LOGGED.asMap().putIfAbsent(site, true) == null) {
      LoggerFactory.getLogger(Protocol.class)
          .warn("Not using {}: {}", site, TOO_OLD.getDescription());
    }
  }

  private static int versionIn(Metadata headers) {
    return requireNonNullElse(Ints.tryParse(nullToEmpty(headers.get(HEADER))), 0);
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
    int theirs = versionIn(headers);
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
