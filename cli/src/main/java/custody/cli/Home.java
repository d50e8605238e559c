package custody.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The directory that holds the federation file, and the keys of the sites managed from here. */
public final class Home {
  @Option(
      names = "--home",
      paramLabel = "DIR",
      defaultValue = "${env:CUSTODY_HOME:-.custody}",
      description = "Where the federation file and keys are. Default: $$CUSTODY_HOME, or .custody.")
  Path directory = Path.of(".custody");

  @Option(
      names = "--federation",
      paramLabel = "FILE",
      description = "The federation file. Default: federation.json in the home directory.")
  @Nullable Path federation;

  public Path directory() {
    return directory;
  }

  public Path site(String name) {
    return directory.resolve(name);
  }

  /** Where the federation file is, or is to be written. */
  public Path federationPath() {
    return federation != null ? federation : directory.resolve("federation.json");
  }

  /** The federation file, which exists. */
  public Path federationFile() {
    if (!Files.exists(federationPath())) {
      throw Failure.badInput(
          "there is no federation file at %s. Start a local cluster with `custody up`, or name yours with --home DIR or --federation FILE",
          federationPath());
    }
    return federationPath();
  }
}
