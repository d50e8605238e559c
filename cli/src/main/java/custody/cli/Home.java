package custody.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a command finds the federation. */
public final class Home extends HomeDirectory {
  @Option(
      names = "--federation",
      paramLabel = "FILE",
      description = "Default: federation.json in the home directory.")
  @Nullable Path federation;

  /** Where the federation file is, or is to be written. */
  public Path federationPath() {
    return federation != null ? federation : directory().resolve("federation.json");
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
