package custody.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher chooses a server's compilers by the machine's cores. */
class CompilerFlagsIT {
  private static final String OPTIMIZE_EARLY = "-XX:Tier4InvocationThreshold=1000";
  private static final String NEVER_OPTIMIZE = "-XX:TieredStopAtLevel=1";
  private static final String NO_PRACTICE = "custody.practice = off";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"node", "worker", "sink"})
  void withThreeCoresEveryServerWarmsUp(String server) {
    assertThat(flags(server, 3))
        .contains(OPTIMIZE_EARLY)
        .doesNotContain(NEVER_OPTIMIZE, NO_PRACTICE);
  }

  @Test
  void withTwoCoresAZonesReplicaHasOnlyTheQuickCompiler() {
    assertThat(flags("node", 2)).contains(NEVER_OPTIMIZE, NO_PRACTICE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker", "sink"})
  void withTwoCoresTheOthersOptimizeAtTheUsualPace(String server) {
    assertThat(flags(server, 2))
        .contains(NO_PRACTICE)
        .doesNotContain(OPTIMIZE_EARLY, NEVER_OPTIMIZE);
  }

  private String flags(String server, int cores) {
    String script =
        """
        nproc() { echo %d; }
        export -f nproc
        export CUSTODY_JAVA_OPTS='-XX:+PrintCommandLineFlags -XshowSettings:properties'
        custody %s --help 2>&1
        """
            .formatted(cores, server);
    return Custody.in(directory).script(script).exits(0).out();
  }
}
