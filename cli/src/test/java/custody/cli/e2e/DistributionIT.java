package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import custody.cli.Manual;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistributionIT {
  private static final String NAME = "custody-" + System.getProperty("custody.version");

  @TempDir static Path directory;
  private static Path unpacked;
  private static Custody custody;

  @BeforeAll
  static void unpack() throws IOException {
    Path place = Files.createDirectory(directory.resolve("any where"));
    new Custody(Path.of("tar"), place)
        .ok("xzf", Custody.ROOT.resolve("cli/target/" + NAME + ".tar.gz"));
    unpacked = place.resolve(NAME);
    custody = new Custody(unpacked.resolve("bin/custody"), directory);
  }

  @Test
  void theDemoPassesWithNoCheckoutAndLeavesNothingBehind() {
    custody
        .ok("demo")
        .says(
            "got SIGKILL",
            "The link heals",
            "z03 runs all 600",
            "none doubled",
            "Every check passed");

    assertThat(processes()).isEmpty();
    for (String cache : List.of("custody-", "commands-")) {
      assertThat(unpacked.resolve("lib"))
          .as(() -> contentOf(unpacked.resolve("lib/cache.log").toFile()))
          .isDirectoryContaining(file ->
              file.toString().matches(".*/" + cache + "[^/]*\\.aot") && file.toFile().length() > 0);
    }
  }

  @Test
  void aDemoThatFailsKeepsItsLogsButNoKeys(@TempDir Path temporary) throws IOException {
    // This is over the limit of a zone's heap, so no zone starts.
    new Custody(Path.of("env"), directory)
        .run(
            "CUSTODY_AOT=off",
            "CUSTODY_JAVA_OPTS=-Xms2g -Djava.io.tmpdir=" + temporary,
            unpacked.resolve("bin/custody"),
            "demo")
        .exits(1)
        .says(temporary + "/custody-demo");

    try (Stream<Path> left = Files.walk(temporary).filter(Files::isRegularFile)) {
      assertThat(left).isNotEmpty().allMatch(file -> file.getParent().endsWith("logs"));
    }
  }

  @Test
  void anInterruptedDemoLeavesNoProcess() {
    try (Custody.Running demo = custody.start("demo")) {
      eventually(() -> assertThat(demo.out()).contains("2. Create"));
      assertThat(processes()).hasSizeGreaterThan(15);
      assertThat(processes())
          .as("replicas share the installed native libraries")
          .filteredOn(process -> process.info().commandLine().orElse("").contains("Main node"))
          .isNotEmpty()
          .allSatisfy(replica ->
              assertThat(Path.of("/proc/" + replica.pid() + "/maps"))
                  .content()
                  .contains(
                      "lib/native/libamazon",
                      "lib/native/libnetty_tcnative",
                      "lib/native/libnetty_quiche"));
      demo.terminate();
      eventually(() -> assertThat(processes()).isEmpty());
    }
  }

  @Test
  void itCompletesCommandsInBash() {
    String script =
        "source \"$0\"; COMP_WORDS=(custody drain reo) COMP_CWORD=2 COMP_LINE='custody drain reo'; _complete_custody; echo \"${COMPREPLY[@]}\"";
    new Custody(Path.of("bash"), directory)
        .ok("-c", script, unpacked.resolve("completion/custody.bash"))
        .says("reopen");
  }

  @Test
  void itHasTheManualAndTheUnits() throws IOException {
    for (String file :
        List.of(
            "README.md",
            "LICENSE",
            "docs/deploying.md",
            "deploy/alerts.yml",
            "deploy/systemd/custody-node@.service",
            "api/src/main/protobuf/custody/v1/federation.proto",
            "javadoc/custody/client/worker/Job.html",
            "javadoc/custody/client/CustodyClient.html")) {
      assertThat(unpacked.resolve(file)).isNotEmptyFile();
    }
    assertThat(unpacked.resolve("licences/THIRD-PARTY.txt"))
        .content()
        .contains("rocksdbjni", "picocli");
    assertThat(Manual.brokenLinks(unpacked, "docs")).isEmpty();
  }

  /** On systemd's scale, a unit with no restrictions has 9.6. */
  @Tag("systemd")
  @ParameterizedTest
  @ValueSource(strings = {"node@", "sink@", "worker@", "deliver", "targets"})
  void itsUnitsHaveAnExposureOfAtMostTwo(String name) throws IOException {
    Path unit = unpacked.resolve("deploy/systemd/custody-" + name + ".service");
    Programs.run(directory, "systemd-analyze", "security", "--offline=true", "--threshold=20", unit)
        .exits(0);
  }

  private static List<ProcessHandle> processes() {
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().orElse("").contains(unpacked.toString()))
        .toList();
  }
}
