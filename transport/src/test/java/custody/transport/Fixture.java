package custody.transport;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.Site;
import custody.loopback.Loopback;
import io.grpc.BindableService;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusException;
import io.grpc.stub.StreamObserver;
import io.netty.channel.ChannelHandler;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A zone "z01" of three echoing replicas, a zone "z02" and a sink. */
final class Fixture implements AutoCloseable {
  final Path home;
  final List<String> addresses = new ArrayList<>();
  final List<Site> sites;
  final Directory directory;
  final AtomicInteger heartbeats = new AtomicInteger();
  final AtomicInteger accepted = new AtomicInteger();

  /** For each replica that holds a standby call: accepts it, in the term given. */
  final Map<String, LongConsumer> standbys = new ConcurrentHashMap<>();

  final Semaphore standbysHeld = new Semaphore(0);
  final Semaphore standbysDropped = new Semaphore(0);
  volatile String leader;
  volatile boolean losesAcceptances;
  volatile Reply reply = Reply.getDefaultInstance();
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();

  Fixture(Path home) throws IOException, GeneralSecurityException {
    this.home = home;
    while (addresses.size() < 3) {
      addresses.add(Loopback.freeAddress());
    }
    leader = addresses.getLast();
    sites = List.of(found("z01"), found("z02"), found("sink"));
    directory = new Directory(FederationFile.of(sites));
  }

  private Site found(String name) throws GeneralSecurityException {
    var issuer = new Issuer();
    var site = Site.newBuilder().setName(name).setVersion(1).setTlsAuthority(issuer.pem());
    for (int number = 1; number <= addresses.size(); number++) {
      site.addReplicasBuilder().setNumber(number).setAddress(addresses.get(number - 1));
      issue(issuer, new Caller(name, Caller.Role.PEER, "replica-" + number));
    }
    for (var role : List.of(Caller.Role.WORKER, Caller.Role.OPERATOR, Caller.Role.AUDITOR)) {
      issue(issuer, new Caller(name, role, role.toString()));
    }
    return site.build();
  }

  void issue(Issuer issuer, Caller holder) throws GeneralSecurityException {
    issuer.issue(holder, home.resolve(holder.site()).resolve(holder.name()));
  }

  /** Revokes every certificate of the site. */
  Issuer replaceAuthority(String name) throws GeneralSecurityException {
    var issuer = new Issuer();
    Site site = Objects.requireNonNull(directory.site(name));
    directory.learn(
        site.toBuilder().setVersion(site.getVersion() + 1).setTlsAuthority(issuer.pem()).build());
    return issuer;
  }

  Credentials credentials(String path) {
    return Credentials.load(home.resolve(path));
  }

  Dialer dialer(String credentials, Route route) {
    return keep(new Dialer(credentials(credentials), directory, route));
  }

  Listener startReplica(int number) {
    return startReplica(number, Listener.Options.DEFAULT);
  }

  /** It shares its QUIC connections with the dialer. */
  Listener startReplica(int number, Dialer dialer) {
    return startReplica(
        number, new Listener.Options(Route.DIRECT, Network.LOOPS, _ -> null, dialer));
  }

  List<ServerServiceDefinition> guarded(BindableService service) {
    return Listener.guard(List.of(service.bindService()), directory);
  }

  private Listener startReplica(int number, Listener.Options options) {
    String address = addresses.get(number - 1);
    var credentials = credentials("z01/replica-" + number);
    return keep(
        Listener.start(
            address,
            credentials,
            directory,
            List.of(ServerInterceptors.intercept(new Echo(address), new HoldStandbys(address))),
            options));
  }

  /** Serves no calls, and hands each sibling's socket to a handler. */
  Listener startReplica(int number, Function<Caller, @Nullable ChannelHandler> siblings) {
    return keep(
        Listener.start(
            addresses.get(number - 1),
            credentials("z01/replica-" + number),
            directory,
            List.of(),
            new Listener.Options(Route.DIRECT, Network.LOOPS, siblings, null)));
  }

  BindableService echo(String address) {
    return new Echo(address);
  }

  /** Opens a session, and shuts the channel down. */
  static Replies firstReply(ManagedChannel channel) throws StatusException, InterruptedException {
    try {
      return SessionGrpc.newBlockingV2Stub(channel).withDeadlineAfter(60, SECONDS).open().read();
    } finally {
      channel.shutdownNow();
    }
  }

  <T extends AutoCloseable> T keep(T resource) {
    opened.push(resource);
    return resource;
  }

  static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    T item = queue.poll(30, SECONDS);
    assertThat(item).as("the next event").isNotNull();
    return item;
  }

  static void await(String what, BooleanSupplier condition) throws InterruptedException {
    for (int looks = 0; !condition.getAsBoolean(); looks++) {
      assertThat(looks).as("looks for " + what).isLessThan(6000);
      Thread.sleep(10);
    }
  }

  /**
   * On a busy machine a stream may begin on gRPC, and change over later. When this returns, its
   * handler has been told of that.
   */
  static void awaitQuic(LeaderStream<?, ?> stream) throws InterruptedException {
    await("QUIC", () -> supplyAsync(stream::isOverQuic, stream.executor()).join());
  }

  @Override
  public void close() throws Exception {
    while (!opened.isEmpty()) {
      opened.pop().close();
    }
  }

  private final class HoldStandbys implements ServerInterceptor {
    private final String address;

    HoldStandbys(String address) {
      this.address = address;
    }

    @Override
    public <I, O> ServerCall.Listener<I> interceptCall(
        ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
      if (!headers.containsKey(Listener.STANDBY) || address.equals(leader)) {
        return next.startCall(
            new SimpleForwardingServerCall<>(call) {
              @Override
              public void sendHeaders(Metadata acceptance) {
                acceptance.put(custody.transport.Listener.TERM, "1");
                super.sendHeaders(acceptance);
              }
            },
            headers);
      }
      standbys.put(
          address,
          term -> {
            var acceptance = new Metadata();
            acceptance.put(Listener.TERM, Long.toString(term));
            call.sendHeaders(acceptance);
            call.sendMessage(
                call.getMethodDescriptor().parseResponse(InputStream.nullInputStream()));
          });
      standbysHeld.release();
      return new ServerCall.Listener<>() {
        @Override
        public void onCancel() {
          standbysDropped.release();
        }
      };
    }
  }

  private final class Echo extends SessionGrpc.SessionImplBase {
    private final String address;

    Echo(String address) {
      this.address = address;
    }

    @Override
    public StreamObserver<Requests> open(StreamObserver<Replies> out) {
      boolean leads = address.equals(leader);
      if (leads) {
        accepted.incrementAndGet();
        if (!losesAcceptances) {
          out.onNext(Replies.getDefaultInstance());
        }
      } else {
        out.onError(Listener.notLeader(leader));
      }
      return new StreamObserver<>() {
        @Override
        public void onNext(Requests requests) {
          if (requests.getRequestsCount() == 0) {
            heartbeats.incrementAndGet();
          }
          var replies = Replies.newBuilder();
          requests
              .getRequestsList()
              .forEach(it -> replies.addReplies(reply.toBuilder().setId(it.getId())));
          out.onNext(replies.build());
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
