package custody.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The directory that holds a federation file, and the keys of the sites managed from here. */
public class HomeDirectory {
  @Option(
      names = "--home",
      paramLabel = "DIR",
      defaultValue = "${env:CUSTODY_HOME:-.custody}",
      description = "Holds the federation file and keys. Default: $CUSTODY_HOME, or .custody.")
  Path directory;

  public Path directory() {
    return directory;
  }

  public Path site(String name) {
    return directory.resolve(name);
  }
}
