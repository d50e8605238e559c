package custody.transport;

import static custody.transport.Fixture.firstReply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Replies;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.ZoneGrpc;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plain gRPC, which states no version, stands for a release that is too old. */
class ProtocolTest {
  @TempDir Path home;

  @Test
  void anOldReplicasStreamIsRefusedAndAnOldWorkersIsNot() throws Exception {
    try (var sites = new Fixture(home)) {
      sites.startReplica(3);
      assertThatThrownBy(() -> firstReply(dialPlainly(sites, "z02/replica-1")))
          .hasMessageStartingWith("FAILED_PRECONDITION: a replica of z02 speaks protocol 0");
      assertThat(sites.accepted).hasValue(0);
      assertThat(firstReply(dialPlainly(sites, "z02/worker"))).isNotNull();
      assertThat(firstReply(dial(sites, "z02/replica-1"))).isNotNull();
    }
  }

  private static ManagedChannel dial(Fixture sites, String as) {
    return sites.dialer(as, Route.DIRECT).dial("z01", sites.leader);
  }

  private static ManagedChannel dialPlainly(Fixture sites, String as) {
    var tls =
        SslContextBuilder.forClient()
            .keyManager(sites.credentials(as).keyManager())
            .trustManager(sites.directory.trust().ofReplicas("z01"));
    return NettyChannelBuilder.forAddress(Addresses.resolve(sites.leader))
        .sslContext(Network.tls(tls))
        .build();
  }

  @ParameterizedTest
  @ValueSource(strings = {"z01/operator", "z01/worker", "z02/worker", "z02/replica-1"})
  void noStreamRunsToALeaderBefore050(String holder) throws Exception {
    assertThat(firstEventAtEarlierRelease(holder, /* hasGetSites= */ false))
        .contains("before 0.5.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"z01/operator", "z02/worker"})
  void oneRunsToALeaderOf050(String holder) throws Exception {
    assertThat(firstEventAtEarlierRelease(holder, /* hasGetSites= */ true)).isEqualTo("connected");
  }

  /** The leader accepts every stream, and states no version that tells its release. */
  private String firstEventAtEarlierRelease(String holder, boolean hasGetSites) throws Exception {
    try (var sites = new Fixture(home)) {
      var tls = SslContextBuilder.forServer(sites.credentials("z01/replica-3").keyManager());
      var builder =
          NettyServerBuilder.forAddress(Addresses.resolve(sites.leader))
              .sslContext(Network.tls(tls))
              .addService(
                  new SessionGrpc.SessionImplBase() {
                    @Override
                    public StreamObserver<Requests> open(StreamObserver<Replies> caller) {
                      caller.onNext(Replies.getDefaultInstance());
                      return new StreamObserver<>() {
                        @Override
                        public void onNext(Requests requests) {}

                        @Override
                        public void onError(Throwable gone) {}

                        @Override
                        public void onCompleted() {}
                      };
                    }
                  });
      Server leader =
          (hasGetSites ? builder.addService(new ZoneGrpc.ZoneImplBase() {}) : builder)
              .build()
              .start();
      var first = new CompletableFuture<String>();
      var handler =
          new LeaderStream.Handler<Replies>() {
            @Override
            public void onConnected() {
              first.complete("connected");
            }

            @Override
            public void onAttemptFailed(String address, Status status) {
              if (Protocol.isTooOld(status)) {
                first.complete(status.getDescription());
              }
            }

            @Override
            public void onMessage(Replies replies) {}

            @Override
            public void onDisconnected() {}
          };
      var timing = new LeaderStream.Timing(Duration.ZERO, Duration.ofMinutes(5));
      Dialer dialer = sites.dialer(holder, Route.DIRECT);
      try (var stream =
          new LeaderStream<>(dialer, "z01", SessionGrpc.getOpenMethod(), timing, handler)) {
        stream.start();
        return first.get(60, TimeUnit.SECONDS);
      } finally {
        leader.shutdownNow();
      }
    }
  }
}
