package custody.cli.e2e;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Shards;
import custody.api.Site;
import custody.drill.Ports;
import custody.keys.SiteDirectory;
import custody.keys.SiteKeys;
import custody.lineage.Descriptions;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the manual's examples as they are written. */
class ManualIT {
  private static final Pattern EXAMPLE = Pattern.compile("(?s)```sh\n(.*?)```");
  private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:\\d+");

  /** It rightly exits with 1 for as long as a replica lags, as one may on a busy machine. */
  private static final Pattern STATUS = Pattern.compile("(?m)^ *(custody status[^#\n]*)");

  @TempDir Path directory;

  @Test
  void everyExampleSucceedsInOrder() throws IOException {
    String examples =
        examplesIn("quick-start.md") + examplesIn("operating.md") + examplesIn("sites.md");
    assertThat(examples.strip()).startsWith("custody up");
    run(STATUS.matcher(examples).replaceAll("timeout 120 sh -c 'until $1; do sleep 1; done' "));
  }

  /** Its subject is the keys. Other tests open the data that earlier releases wrote. */
  @Test
  void theUpgradeSucceedsFromKeysAsTheLastReleaseMadeThem() throws IOException {
    Path home = directory.resolve(".custody");
    try (var ports = new Ports()) {
      var sites = new ArrayList<Site>();
      for (String name : List.of("sink", "z01", "z02")) {
        sites.add(foundUnsigned(new SiteDirectory(home.resolve(name)), name, ports));
      }
      Path federation = home.resolve("federation.json");
      FederationFile.write(federation, FederationFile.of(sites));
      Custody.in(directory)
          .run("node", "--dir", home.resolve("z01/replica-1"), "--federation", federation)
          .exits(2)
          .says("custody keys sign z01");

      run(examplesIn("upgrading.md") + "custody job create a --zone z01; custody move a --to z02");
    }
  }

  private static Site foundUnsigned(SiteDirectory keys, String name, Ports ports)
      throws IOException {
    Site site =
        SiteKeys.create(keys.path(), name, Stream.generate(ports::freeAddress).limit(3).toList());
    var old = site.toBuilder().setTlsAuthority(Descriptions.authorities(site));
    Files.delete(keys.lastNumberFile());
    if (Shards.isSink(name)) {
      Files.delete(keys.rootKey());
      old.clearRootKey();
    }
    FederationFile.writeSite(keys.path().resolve(SiteKeys.SITE), old.build());
    return old.build();
  }

  private static String examplesIn(String page) throws IOException {
    String text = Files.readString(Custody.ROOT.resolve("docs").resolve(page));
    return EXAMPLE.matcher(text).results().map(match -> match.group(1)).collect(joining());
  }

  private void run(String examples) throws IOException {
    Custody custody = Custody.in(directory);
    try (var ports = new Ports()) {
      String script = ADDRESS.matcher(examples).replaceAll(_ -> ports.freeAddress());
      custody.script("trap 'jobs -pr | xargs -r kill -KILL' EXIT\n" + script).exits(0);
    } finally {
      custody.run("down");
    }
  }
}
