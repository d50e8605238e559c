package custody.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import custody.api.Caller;
import custody.api.Limits;
import custody.transport.quic.Methods;
import custody.transport.quic.QuicListener;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A gRPC server behind mutual TLS, whose streams are served over QUIC too, on the UDP port of the
 * same number. Services run on the sockets' threads, and must not block.
 */
public final class Listener implements AutoCloseable {
  /** The trailer in which a replica that does not lead names the one that does. */
  public static final Metadata.Key<String> LEADER =
      Metadata.Key.of("custody-leader", Metadata.ASCII_STRING_MARSHALLER);

  /** The header that asks a replica to hold a stream, unanswered, until it leads. */
  public static final Metadata.Key<String> STANDBY =
      Metadata.Key.of("custody-standby", Metadata.ASCII_STRING_MARSHALLER);

  /** The header in which a leader that accepts a stream gives its term. */
  public static final Metadata.Key<String> TERM =
      Metadata.Key.of("custody-term", Metadata.ASCII_STRING_MARSHALLER);

  private static final Context.Key<Caller> CALLER = Context.key("caller");
  // A cut leaves sockets that never close. Pings find them.
  private static final int PING_AFTER_SECONDS = 20;
  private static final int PING_TIMEOUT_SECONDS = 20;
  private static final int CALLS_PER_CONNECTION = 1024;

  /** More than all the workers and replicas that may dial at once. */
  private static final int MOST_STRANGERS = 8192;

  /**
   * How a replica listens.
   *
   * @param route where it relays UDP, datagrams arrive through the relay and answers go back by it
   * @param loops run the TCP sockets
   * @param siblings gives the handler for a socket from {@link Dialer#connectSibling}, or null to
   *     refuse its caller
   * @param dialer the same process's, if it has one. The two then share their QUIC connections.
   */
  public record Options(
      Route route,
      EventLoopGroup loops,
      Function<Caller, @Nullable ChannelHandler> siblings,
      @Nullable Dialer dialer) {
    static final Options DEFAULT = new Options(Route.DIRECT, Network.LOOPS, _ -> null, null);
  }

  private final Server server;
  private final Connections connections;

  private final @Nullable QuicListener udp;

  private Listener(Server server, @Nullable QuicListener udp, Connections connections) {
    this.server = server;
    this.udp = udp;
    this.connections = connections;
  }

  /**
   * Listens until closed.
   *
   * @throws UncheckedIOException if the address is taken or is not this machine's
   */
  public static Listener start(
      String address,
      Credentials credentials,
      Directory directory,
      List<ServerServiceDefinition> services) {
    return start(address, credentials, directory, services, Options.DEFAULT);
  }

  public static Listener start(
      String address,
      Credentials credentials,
      Directory directory,
      List<ServerServiceDefinition> services,
      Options options) {
    // The JVM allows as much memory for buffers as for its heap.
    return start(
        address, credentials, directory, services, options, Runtime.getRuntime().maxMemory() / 3);
  }

  static Listener start(
      String address,
      Credentials credentials,
      Directory directory,
      List<ServerServiceDefinition> services,
      Options options,
      long bufferBytes) {
    // A socket that is sorted on one thread must stay there.
    EventLoop loop = options.loops().next();
    var guarded = guard(services, directory);
    var tls =
        Network.tls(
            SslContextBuilder.forServer(credentials.keyManager())
                .trustManager(directory.trust().ofClients())
                .clientAuth(ClientAuth.REQUIRE));
    var local = Addresses.resolve(address);
    var connections = new Connections(credentials, directory);
    var buffers = new Buffers(bufferBytes, connections);
    var origins = new Origins();
    Dialer dialer = options.dialer();
    Methods streams = dialer == null ? new Methods() : dialer.udp().served();
    streams.add(guarded);
    var server =
        NettyServerBuilder.forAddress(local)
            .bossEventLoopGroup(loop)
            .workerEventLoopGroup(loop)
            .channelFactory(() ->
                acceptInto(
                    connections,
                    buffers,
                    origins,
                    grpc ->
                        new BareSockets.Sorter(
                            tls, directory.trust(), options.siblings(), streams, grpc)))
            .withOption(ChannelOption.SO_REUSEADDR, true)
            .withChildOption(ChannelOption.ALLOCATOR, Network.BUFFERS)
            .sslContext(tls)
            .flowControlWindow(Network.WINDOW_BYTES)
            .maxInboundMessageSize(Limits.MESSAGE_BYTES)
            .maxConcurrentCallsPerConnection(CALLS_PER_CONNECTION)
            .keepAliveTime(PING_AFTER_SECONDS, SECONDS)
            .keepAliveTimeout(PING_TIMEOUT_SECONDS, SECONDS)
            .permitKeepAliveTime(1, SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .executor(Listener::runCallOrHandshake)
            .addStreamTracerFactory(buffers.meters())
            .addServices(guarded)
            .addServices(guard(List.of(new Gauge().bindService()), directory))
            .intercept(origins)
            .build();
    try {
      server.start();
      // Nobody can know a port that the kernel has just picked, and its UDP twin may be taken.
      QuicListener udp =
          local.getPort() == 0 || !UdpPeers.isAvailable()
              ? null
              : new QuicListener(
                  local,
                  Network.BUFFERS,
                  RelayedDatagrams.on(options.route()),
                  credentials.keyManager(),
                  directory.trust().ofClients(),
                  streams,
                  session -> dialer == null ? null : dialer.udp().callerOf(session),
                  connections::add);
      return new Listener(server, udp, connections);
    } catch (IOException e) {
      server.shutdownNow();
      connections.close();
      throw cannotListen(address, e);
    }
  }

  static List<ServerServiceDefinition> guard(
      List<ServerServiceDefinition> services, Directory directory) {
    return services.stream()
        .map(it ->
            ServerInterceptors.intercept(
                it, CallMeter::attach, Protocol::accept, new Identify(directory.trust())))
        .toList();
  }

  /** Who made the call that this thread is serving. */
  public static Caller caller() {
    return Objects.requireNonNull(CALLER.get(), "not inside a call");
  }

  /** Where that call came from. */
  public static Origin origin() {
    return Origins.current();
  }

  /**
   * Runs the action for that call, which must be unary, once its caller is known to be still
   * waiting. That can take a round trip. If the caller has given up, the action never runs.
   */
  public static void ifStillWaiting(Runnable action) {
    Origins.ifStillWaiting(action);
  }

  /** How a leader ends a call that may be a late copy. A caller that is still there repeats it. */
  public static StatusRuntimeException repeatAt(String ownAddress) {
    return Status.UNAVAILABLE
        .withDescription(
            "this may be a late copy of a call that was answered or given up: send it again")
        .asRuntimeException(notLeader(ownAddress).getTrailers());
  }

  /** How a replica that does not lead ends a call. The address is empty if it knows no leader. */
  public static StatusRuntimeException notLeader(String leaderAddress) {
    var trailers = new Metadata();
    trailers.put(LEADER, leaderAddress);
    return Status.UNAVAILABLE
        .withDescription(
            leaderAddress.isEmpty()
                ? "this replica knows of no leader: try again"
                : "this replica does not lead: ask " + leaderAddress)
        .asRuntimeException(trailers);
  }

  /** The address given to {@link #notLeader}, or null for any other failure. */
  public static @Nullable String leaderNamedBy(Throwable failure) {
    var trailers = Status.trailersFromThrowable(failure);
    return trailers == null ? null : trailers.get(LEADER);
  }

  /** Explains a failure to bind. */
  public static UncheckedIOException cannotListen(String address, IOException failure) {
    return new UncheckedIOException(
        "cannot listen on %s (%s): stop whatever uses it, or give this replica another address"
            .formatted(address, Throwables.getRootCause(failure).getMessage()),
        failure);
  }

  /** Where its site's workers call from, whose certificates are not from the newest authority. */
  public List<String> outdatedWorkers() {
    return connections.outdatedWorkers();
  }

  public int port() {
    return server.getPort();
  }

  /** Ends every call, and returns once the port is free. */
  @Override
  public void close() {
    server.shutdownNow();
    connections.close();
    if (udp != null) {
      udp.close();
    }
    try {
      server.awaitTermination(5, SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static ServerChannel acceptInto(
      Connections connections,
      Buffers buffers,
      Origins origins,
      Function<Consumer<Channel>, ChannelHandler> newSorter) {
    var socket = Network.newServerSocket();
    var strangers = new Strangers(MOST_STRANGERS);
    socket
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                Channel caller = connections.add(buffers.watch(origins.add((Channel) accepted)));
                caller.config().setAllocator(Network.BUFFERS);
                caller.pipeline().addLast(newSorter.apply(context::fireChannelRead));
                var _ = socket.eventLoop().register(caller);
                strangers.add(caller);
              }
            });
    return socket;
  }

  /** gRPC gives one executor both its calls and the slow parts of its handshakes. */
  private static void runCallOrHandshake(Runnable task) {
    if (task.getClass().getNestHost() == SslHandler.class) {
      Network.HANDSHAKES.execute(task);
    } else {
      task.run();
    }
  }

  // On every call, since a resumed TLS session skips the handshake's check.
  private record Identify(Trust trust) implements ServerInterceptor {
    @Override
    public <I, O> ServerCall.Listener<I> interceptCall(
        ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
      try {
        var session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
        var caller = trust.identify(Objects.requireNonNull(session));
        return Contexts.interceptCall(
            Context.current().withValue(CALLER, caller), call, headers, next);
      } catch (CertificateException e) {
        Denials.log(String.valueOf(e.getMessage()));
        call.close(Status.UNAUTHENTICATED.withDescription(e.getMessage()), new Metadata());
        return new ServerCall.Listener<>() {};
      }
    }
  }
}
