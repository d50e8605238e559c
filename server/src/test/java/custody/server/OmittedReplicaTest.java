package custody.server;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import custody.drill.Ports;
import custody.keys.SiteDirectory;
import custody.keys.SiteKeys;
import custody.transport.FederationFile;
import custody.transport.Route;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The federation file omits a replica whose removal has yet to happen. */
class OmittedReplicaTest {
  private static final List<String> SITES = List.of("z01", "sink");

  @TempDir Path home;
  @AutoClose private final Ports ports = new Ports();
  private final List<Server> running = new ArrayList<>();

  @AfterEach
  void stop() {
    running.forEach(Server::close);
    running.clear();
  }

  /** After a cold start the others wait for it, and its successor never comes. */
  @ParameterizedTest
  @ValueSource(strings = {"z01", "sink"})
  void itStartsWhileItsSiteCountsIt(String site) {
    createSites();
    runAndStop(site);
    omitFirstAndStartOthers(site, ports.freeAddress());

    assertThatCode(() -> start(site, 1)).doesNotThrowAnyException();

    awaitReady();
  }

  /** Its successor is even to have the address by which Raft knows it. */
  @Test
  void itListensAtItsPresentAddress() {
    createSites();
    runAndStop("sink");
    String first = new SiteDirectory(home.resolve("sink")).site().getReplicas(0).getAddress();
    List<String> moved = Stream.generate(ports::freeAddress).limit(3).toList();
    SiteKeys.readdress(home.resolve("sink"), moved);
    runAndStop("sink");
    omitFirstAndStartOthers("sink", first);
    HostAndPort present = HostAndPort.fromString(moved.getFirst());

    assertThatCode(() -> start("sink", 1)).doesNotThrowAnyException();

    assertThatCode(() -> new Socket(present.getHost(), present.getPort()).close())
        .doesNotThrowAnyException();
    awaitReady();
  }

  private void createSites() {
    for (String name : SITES) {
      SiteKeys.create(
          home.resolve(name), name, Stream.generate(ports::freeAddress).limit(3).toList());
    }
  }

  private void runAndStop(String site) {
    writeFile();
    List.of(1, 2, 3).forEach(number -> start(site, number));
    awaitReady();
    stop();
  }

  private void omitFirstAndStartOthers(String site, String newcomer) {
    SiteKeys.removeReplicas(home.resolve(site), Set.of(1));
    SiteKeys.addReplicas(home.resolve(site), List.of(newcomer));
    writeFile();
    List.of(2, 3).forEach(number -> start(site, number));
  }

  private Path file() {
    return home.resolve("federation.json");
  }

  private void writeFile() {
    FederationFile.write(
        file(),
        FederationFile.of(
            SITES.stream().map(name -> new SiteDirectory(home.resolve(name)).site()).toList()));
  }

  private void start(String site, int number) {
    Path directory = home.resolve(site, SiteDirectory.replicaName(number));
    running.add(Server.start(new ServerConfig(directory, file(), Map.of(), Route.DIRECT)));
  }

  private void awaitReady() {
    await().atMost(Duration.ofMinutes(1)).until(() -> running.stream().allMatch(Server::isReady));
  }
}
