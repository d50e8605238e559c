package custody.cli.e2e;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Site;
import custody.keys.SiteKeys;
import custody.transport.FederationFile;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FederationFileIT {
  @TempDir Path home;

  private Site create(String name) {
    return SiteKeys.create(home.resolve(name), name, List.of("a:1", "b:1", "c:1"));
  }

  @Test
  void anEditWaitsForAnotherProcessesAndKeepsIt() throws Exception {
    Site sink = create("sink");
    Site waiting = create("z01");
    Site meanwhile = create("z02");
    Path file = home.resolve("federation.json");
    Custody custody = Custody.in(home);
    custody.ok("federation", "add", "sink/site.json", "--federation", file);

    try (var channel = FileChannel.open(home.resolve(".federation.json.lock"), WRITE)) {
      var lock = channel.lock();
      try (var add = custody.start("federation", "add", "z01/site.json", "--federation", file)) {
        assertThat(add.process().waitFor(3, SECONDS)).isFalse();
        FederationFile.write(file, FederationFile.of(List.of(sink, meanwhile)));
        lock.release();
        add.await().exits(0);
      }
    }
    assertThat(FederationFile.read(file).getZonesList()).containsExactly(waiting, meanwhile);
  }
}
