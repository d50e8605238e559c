package custody.transport;

import custody.lineage.Ed25519;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.handler.ssl.OpenSsl;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;

/** What makes a process's first connection slow, in parts that threads can do at once. */
public final class HeadStart {
  private HeadStart() {}

  /** Loads BoringSSL. */
  public static void tls() {
    var _ = OpenSsl.isAvailable();
  }

  /** The JDK fills a table for P-256 on first use, as in checking a certificate. */
  public static void curve() {
    try {
      var generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      var _ = generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has P-256", e);
    }
  }

  /** Loads AWS-LC, which then checks certificates too, so that {@link #curve} is not needed. */
  public static void signatures() {
    Trust.checkSignaturesWith(Ed25519.provider());
  }

  /** Loads the network threads and gRPC. A channel dials nobody until it has a call. */
  public static void channels() {
    NettyChannelBuilder.forAddress("localhost", 1)
        .eventLoopGroup(Network.LOOPS)
        .channelFactory(Network::newSocket)
        .usePlaintext()
        .build()
        .shutdownNow();
  }
}
