package custody.transport;

import custody.api.Shards;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a process follow replaced replicas and authorities when no log can tell it of them. */
public final class FederationWatch {
  private static final Logger LOG = LoggerFactory.getLogger(FederationWatch.class);

  private final Path file;
  private final Directory directory;
  private final Predicate<String> isWatched;
  private @Nullable String lastText;
  private String lastComplaint = "";

  public FederationWatch(Path file, Directory directory, Predicate<String> isWatched) {
    this.file = file;
    this.directory = directory;
    this.isWatched = isWatched;
  }

  /** Refreshes every second, until the thread that is returned is interrupted. */
  public Thread follow() {
    return Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Thread.sleep(Duration.ofSeconds(1));
          refresh();
        }
      } catch (InterruptedException _) {
        // Its owner has closed.
      }
    });
  }

  /**
   * Learns the watched sites' newer versions, if the file has changed since it was last read whole.
   */
  public void refresh() {
    try {
      // A file's time proves nothing, since whatever copies it may set that.
      String text = KeyFiles.read(file);
      if (!text.equals(lastText)) {
        Shards.sitesIn(FederationFile.read(file)).stream()
            .filter(site -> isWatched.test(site.getName()))
            .forEach(directory::learn);
        lastText = text;
      }
      lastComplaint = "";
    } catch (IllegalArgumentException | UncheckedIOException e) {
      String complaint = String.valueOf(e.getMessage());
      if (!complaint.equals(lastComplaint)) {
        LOG.warn("Keeping the federation as it was: {}", complaint);
      }
      lastComplaint = complaint;
    }
  }
}
