package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Site;
import custody.drill.Ports;
import custody.keys.SiteKeys;
import custody.server.http.HttpListener;
import custody.server.http.Response;
import custody.transport.Addresses;
import custody.transport.Credentials;
import custody.transport.FederationFile;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real Prometheus, set up as the manual says, scrapes a z01 that speaks in z02's name. */
@Tag("promtool")
class ForgedMetricsIT {
  @AutoClose private final Ports ports = new Ports();
  private final Path home;
  private final List<Site> sites;
  private final String prometheus = ports.freeAddress();

  ForgedMetricsIT(@TempDir Path home) throws IOException {
    this.home = home;
    sites =
        Stream.of("z01", "z02", "sink")
            .map(name -> SiteKeys.create(home.resolve(name), name, List.of(ports.freeAddress())))
            .toList();
    FederationFile.write(home.resolve("federation.json"), FederationFile.of(sites));
    writeTargets();
    Files.createSymbolicLink(home.resolve("auditor"), home.resolve("sink/auditor"));
  }

  @Test
  void aSiteCannotGiveItsMetricsAnothersName() throws IOException {
    try (var _ = forgerAt(sites.get(0));
        var running = new Prometheus(home, prometheus)) {
      eventually(() -> assertThat(running.query("custody_replica_leading")).isNotEmpty());
      assertThat(running.query("custody_replica_leading{site='z01',exported_site=''}")).hasSize(1);
      assertThat(running.query("up{site='z01',job='custody'}")).hasSize(1);
    }
  }

  /** Its authority can certify any host, so it has given itself a certificate for z02's. */
  @Test
  void norIsItBelievedAtAnothersHost() throws IOException {
    List<String> elsewhere =
        List.of(sites.get(1).getReplicas(0).getAddress().replace("127.0.0.1", "127.0.0.2"));
    Site z02 = SiteKeys.readdress(home.resolve("z02"), elsewhere);
    FederationFile.write(
        home.resolve("federation.json"),
        FederationFile.of(List.of(sites.get(0), z02, sites.get(2))));
    writeTargets();
    var _ = SiteKeys.readdress(home.resolve("z01"), elsewhere);

    assertIsNotBelievedAt(z02);
  }

  @Test
  void norAtAnothersPortOnAHostThatTheyShare() throws IOException {
    assertIsNotBelievedAt(sites.get(1));
  }

  private void assertIsNotBelievedAt(Site z02) throws IOException {
    try (var _ = forgerAt(z02);
        var running = new Prometheus(home, prometheus)) {
      eventually(() -> assertThat(running.query("up{site='z02'}")).isNotEmpty());
      assertThat(running.query("up{site='z02'} == 1")).isEmpty();
    }
  }

  private void writeTargets() {
    Custody.in(home).ok("federation", "targets", "targets", "--federation", "federation.json");
  }

  private HttpListener forgerAt(Site site) throws IOException {
    var keys = Credentials.load(home.resolve("z01/replica-1")).keyManager();
    return new HttpListener(
        Addresses.https(site.getReplicas(0).getAddress()),
        SslContextBuilder.forServer(keys)
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .clientAuth(ClientAuth.REQUIRE)
            .sslProvider(SslProvider.JDK)
            .build(),
        _ -> Response.of("text/plain; version=0.0.4", "custody_replica_leading{site=\"z02\"} 1\n"));
  }
}
