package custody.transport;

import static custody.transport.Fixture.firstReply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
