package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import custody.core.log.PeerLeaders;
import custody.core.term.Lane;
import custody.keys.SiteKeys;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Route;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteStreamsTest {
  /** The leaders have no addresses, so nothing is dialled. */
  @Test
  void aFollowerLetsGoOfTheStreamsThatItNoLongerNeeds(@TempDir Path home) {
    var site = SiteKeys.create(home.resolve("z01"), "z01", List.of("127.0.0.1:7110"));
    var directory = new Directory(FederationFile.of(List.of(site)));
    try (var dialer =
            new Dialer(Credentials.load(home.resolve("z01/replica-1")), directory, Route.DIRECT);
        var streams = new SiteStreams(dialer, new NoSiblings())) {
      streams.keepReady(leaders("z02", "z03"));
      var kept = streams.lane("z02", Lane.EXPRESS);
      var dropped = streams.lane("z03", Lane.EXPRESS);

      streams.keepReady(leaders("z02"));

      assertThat(streams.lane("z02", Lane.EXPRESS)).isSameAs(kept);
      assertThat(streams.lane("z03", Lane.EXPRESS)).isNotSameAs(dropped);
    }
  }

  private static PeerLeaders leaders(String... zones) {
    var leaders = PeerLeaders.newBuilder();
    List.of(zones).forEach(zone -> leaders.putAddresses(zone, ""));
    return leaders.build();
  }
}
