package custody.simulator;

import static custody.simulator.Simulation.LAST_RELEASE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import custody.core.Committed;
import custody.core.Format;
import custody.promises.Promise;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Seeds whose sites have not been finalized. {@code -Dold.replay=SEED} prints one seed's events.
 * Building the last release downloads its libraries.
 */
@Tag("downloads")
class OldFormatSimulationTest {
  /** The last release's replicas run beside this build's until the site is finalized. */
  @ParameterizedTest
  @CsvSource({"4, 2001, 60", "6, 1001, 120", "7, 3001, 120"})
  void theyKeepEveryPromiseAndTheLastReleaseMakesTheSameRowsOfTheirLogs(
      int format, long firstSeed, int seeds) throws Exception {
    try (URLClassLoader release = loadLastRelease()) {
      assertThat(release.loadClass(Committed.class.getName()).getField("FORMAT").getInt(null))
          .isEqualTo(LAST_RELEASE.number());
      @SuppressWarnings("unchecked")
      var old =
          (BiFunction<String, List<byte[]>, Map<String, String>>)
              release.loadClass(Follower.class.getName()).getConstructor().newInstance();

      runSeeds(
          firstSeed,
          seeds,
          new Format(format),
          site -> {
            List<byte[]> log = logUntilFinalized(site);
            MapDifference<String, String> rows =
                Maps.difference(old.apply(site.name, log), new Follower().apply(site.name, log));
            Promise.REPLICAS_AGREE.require(
                rows.areEqual(),
                "the last release's rows of %s and this build's are %s",
                site.name,
                rows);
          });
    }
  }

  private static void runSeeds(
      long first, int count, Format format, Consumer<SimulatedSite<?>> lastCheck) {
    long replayed = Long.getLong("old.replay", 0);
    for (long seed = first; seed < first + count; seed++) {
      Simulation.Result result =
          Simulation.run(seed, format, seed == replayed ? System.out::println : null, lastCheck);
      if (result.violation() != null) {
        throw new AssertionError("replay it with -Dold.replay=" + seed, result.violation());
      }
    }
  }

  private static List<byte[]> logUntilFinalized(SimulatedSite<?> site) {
    return site.backUp().log().stream()
        .map(Committed::new)
        .takeWhile(entry ->
            entry.commands().stream().allMatch(it -> it.getUseFormat() <= LAST_RELEASE.number()))
        .map(entry -> entry.bytes().toByteArray())
        .toList();
  }

  private static URLClassLoader loadLastRelease() throws IOException, InterruptedException {
    var urls = new ArrayList<URL>();
    try (var jars = Files.newDirectoryStream(lastRelease().resolve("cli/target/lib"), "*.jar")) {
      for (Path jar : jars) {
        urls.add(jar.toUri().toURL());
      }
    }
    urls.add(Follower.class.getProtectionDomain().getCodeSource().getLocation());
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  private static Path lastRelease() throws IOException, InterruptedException {
    String given = System.getenv("CUSTODY_0_5_0");
    if (given != null) {
      return Path.of(given);
    }
    Process build = new ProcessBuilder("../release/build").redirectError(Redirect.INHERIT).start();
    String checkout = new String(build.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(build.waitFor()).as("the exit status of lab/release/build").isZero();
    return Path.of(checkout);
  }
}
