package custody.cli.e2e;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageIT {
  @TempDir Path directory;

  @Test
  void saysItsVersion() {
    Custody.in(directory).ok("--version").says("custody " + System.getProperty("custody.version"));
  }

  @Test
  void anUnknownCommandIsBadInput() {
    Custody.in(directory).run("hlep").exits(2).says("hlep", "custody --help");
  }
}
