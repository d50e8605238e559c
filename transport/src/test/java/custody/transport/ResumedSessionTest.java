package custody.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Replies;
import io.grpc.StatusException;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Netty hands out TLS 1.3 tickets even with its session cache off, and a ticket skips the check.
 */
class ResumedSessionTest {
  @Test
  void aRevokedHolderWhoResumesASessionIsRefused(@TempDir Path home) throws Exception {
    try (var sites = new Fixture(home)) {
      sites.startReplica(3);
      var builder =
          SslContextBuilder.forClient()
              .keyManager(sites.credentials("z02/operator").keyManager())
              .trustManager(sites.directory.trust().ofReplicas("z01"));
      SslContext resuming = GrpcSslContexts.configure(builder, SslProvider.JDK).build();
      assertThat(firstReply(sites.leader, resuming)).isNotNull();

      sites.replaceAuthority("z02");

      // A refused handshake would be UNAVAILABLE.
      assertThatThrownBy(() -> firstReply(sites.leader, resuming))
          .hasMessageStartingWith("UNAUTHENTICATED: the certificate of z02/operator");
    }
  }

  private static Replies firstReply(String address, SslContext tls)
      throws StatusException, InterruptedException {
    return Fixture.firstReply(
        NettyChannelBuilder.forAddress(Addresses.resolve(address)).sslContext(tls).build());
  }
}
