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
  void outputThatCannotBeWrittenIsAFailure() {
    Custody.in(directory).script("custody completion >/dev/full").exits(1).says("incomplete");
  }

  @Test
  void withNoClusterItSaysHowToGetOne() {
    Custody.in(directory).run("status").exits(2).says("custody up", "--home");
  }

  @Test
  void anOptionBeforeASubcommandIsNotDropped() {
    Custody.in(directory)
        .run("drain", "--dry-run", "cancel", "z01")
        .exits(2)
        .says("after `custody drain cancel`");
  }

  @Test
  void anUnknownCommandIsBadInput() {
    Custody.in(directory).run("hlep").exits(2).says("hlep", "custody --help");
  }
}
