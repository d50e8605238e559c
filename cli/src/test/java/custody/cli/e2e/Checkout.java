package custody.cli.e2e;

import custody.drill.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A built checkout of this repository. */
record Checkout(Path root) {
  static final Checkout CURRENT = new Checkout(Custody.ROOT);

  private static final String LAST_RELEASE = "b6e5f822";

  /** Builds it from this repository's history, unless CUSTODY_0_3_1 names one. */
  static Checkout ofLastRelease(Path scratch) {
    String given = System.getenv("CUSTODY_0_3_1");
    var script = new Custody(Custody.ROOT.resolve("lab/release/build"), scratch);
    return new Checkout(Path.of(given != null ? given : script.ok(LAST_RELEASE).out().strip()));
  }

  Custody in(Path directory) {
    return new Custody(root.resolve("custody"), directory);
  }

  /** Call it after a command has run, since that makes the cache by which processes start fast. */
  Launcher launcher() throws IOException {
    Path lib = root.toRealPath().resolve("cli/target/lib");
    var flags = new ArrayList<>(List.of("-cp", lib.resolve("custody-cli.jar").toString()));
    try (var caches = Files.newDirectoryStream(lib, "custody-*.aot")) {
      caches.forEach(cache -> flags.addAll(Launcher.flagsForCache(cache.toString())));
    }
    Launcher own = Launcher.likeThisProcess();
    return new Launcher(own.java(), flags, own.otherVersion()).shortLived();
  }
}
