package custody.cli.e2e;

import static com.google.common.io.Files.fileTraverser;
import static custody.cli.e2e.Cluster.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Standby copies on real processes, as an operator sees them and as their disks hold them. */
class StandbyCopiesIT {
  private static final List<String> SITES = List.of("z01", "z02", "z03", "sink");

  /** Random, so that no compression hides it. */
  private static final int NEEDLE_BYTES = 32;

  /** What a replica allows itself, which is a minute less than the manual promises. */
  private static final Duration LONGEST_ERASURE = Duration.ofMinutes(4);

  @AutoClose private final Cluster cluster = Cluster.up();
  private final Map<String, String> needles = new TreeMap<>();

  @Test
  void noDiskHasAStateThatItsZoneMayNotHoldOrNoLongerNeeds() throws IOException {
    cluster.ok("policy", "set", "z03", "--stay", "labels.region == 'us'");
    cluster.ok("policy", "set", "z01", "--leave", "labels.region != 'ch'");
    create("small", "eu", 100).exits(0);
    create("big", "eu", 2 << 20).exits(0);
    cluster.run("standby", "set", "z01", "--in", "z01").exits(2).says("its own standby");
    cluster.run("standby", "set", "z01", "--in", "z09").exits(2).says("z09");
    cluster.ok("standby", "set", "z01", "--in", "z02", "--takeover-after", "1h").says("no order");
    cluster.ok("standby", "set", "z01", "--in", "z02,z03").says("no order");
    create("ended", "eu", 20_000, "--wait-for-copy").exits(0).says("Its copy is in z02");
    create("swiss", "ch", 100, "--wait-for-copy").exits(1).says("Created swiss", "leave rule");
    create("moved", "us", 5000).exits(0);
    assertThat(cluster.ok("standby", "show", "z01", "--wait").out())
        .containsPattern("Protected +4")
        .containsPattern("Forbidden in every standby +1");
    eventually(() -> cluster.run("status").says("Standby copies protect 4 of 5 jobs."));
    eventually(
        () -> assertThat(cluster.ok("job", "show", "big").out()).containsPattern("Standby +z02"));
    assertThat(searchDisks())
        .contains("small in z02", "big in z02", "ended in z02", "swiss in z01")
        .doesNotContain(
            "small in z03", "big in z03", "ended in z03", "swiss in z02", "swiss in z03");

    cluster.ok("standby", "set", "z02", "--in", "z03");
    cluster.ok("move", "moved", "--to", "z02");
    cluster.ok("job", "retire", "ended");
    cluster
        .ok("standby", "set", "z01", "--in", "z03", "--takeover-after", "never")
        .says("needs an order");
    eventually(() -> {
      assertThat(storedCopies("z01")).isEmpty();
      assertThat(storedCopies("z02")).isEmpty();
      assertThat(storedCopies("z03")).containsExactly("z02");
    });
    assertThat(cluster.ok("lineage", "visits", "small", "--zone", "z02").out()).contains("standby");
    cluster.ok("lineage", "departures", "z01").says("moved");
    cluster.ok("audit");

    Awaitility.await()
        .pollInSameThread()
        .pollInterval(Duration.ofSeconds(1))
        .atMost(LONGEST_ERASURE)
        .untilAsserted(() ->
            assertThat(searchDisks())
                .containsExactlyInAnyOrder(
                    "small in z01", "big in z01", "swiss in z01", "moved in z02", "moved in z03"));
  }

  /** No worker has its kind, so its state never changes. */
  private Result create(String job, String region, int bytes, String... options)
      throws IOException {
    var state = new byte[bytes];
    new Random(job.hashCode()).nextBytes(state);
    needles.put(job, new String(state, 0, NEEDLE_BYTES, ISO_8859_1));
    Path file = Files.write(cluster.file(job), state);
    var command =
        Stream.of(
            "job",
            "create",
            job,
            "--zone",
            "z01",
            "--kind",
            "idle",
            "--label",
            "region=" + region,
            "--state-file",
            file.toString());
    return cluster.run(Stream.concat(command, Stream.of(options)).toArray());
  }

  private Set<String> storedCopies(String zone) {
    return cluster
        .ok("standby", "show", zone, "--json")
        .json()
        .getAsJsonObject("stored_copies")
        .keySet();
  }

  private Set<String> searchDisks() throws IOException {
    var found = new TreeSet<String>();
    for (String site : SITES) {
      for (File file : filesOf(site)) {
        try {
          String bytes = Files.readString(file.toPath(), ISO_8859_1);
          Maps.filterValues(needles, bytes::contains)
              .keySet()
              .forEach(job -> found.add(job + " in " + site));
        } catch (NoSuchFileException _) {
          // Its replica has just deleted it.
        }
      }
    }
    return found;
  }

  private Iterable<File> filesOf(String site) {
    return Iterables.filter(
        fileTraverser().breadthFirst(cluster.home().resolve(site).toFile()), File::isFile);
  }
}
