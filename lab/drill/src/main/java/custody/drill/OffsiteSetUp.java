package custody.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** Gives a new cluster its off-site log, with the command that an operator would use. */
final class OffsiteSetUp {
  private OffsiteSetUp() {}

  static void run(ClusterLayout layout, ClusterPlan plan, Launcher launcher) throws IOException {
    String named = plan.settings().get(ClusterPlan.OFFSITE);
    String location = named == null ? Files.createDirectory(layout.offsite()).toString() : named;
    var command = new ArrayList<>(launcher.java());
    command.addAll(launcher.shortLived().jvmFlags());
    command.addAll(
        List.of(
            Launcher.MAIN_CLASS,
            "ledger",
            "init-offsite",
            location,
            "--federation=" + layout.federationFile()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new DrillException("Cannot make the off-site log. " + output.strip());
    }
  }
}
