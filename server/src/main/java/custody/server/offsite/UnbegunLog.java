package custody.server.offsite;

import custody.core.offsite.LogFiles;
import custody.core.offsite.Offsite;
import java.io.IOException;

/**
 * Finds out that no shard has begun an off-site log. Data from before off-site logs is true only if
 * that is so, and a leader of 0.3.1 does not look.
 */
public final class UnbegunLog {
  private final Offsite offsite;
  private final String shard;
  private volatile boolean hasAsked;
  private volatile boolean isShown;

  public UnbegunLog(Offsite offsite, String shard) {
    this.offsite = offsite;
    this.shard = shard;
  }

  /** Whether the log has been seen to be empty. It looks on another thread, until it can tell. */
  public boolean isShown() {
    if (!hasAsked) {
      hasAsked = true;
      offsite.run(this::isEmpty, empty -> isShown = empty, _ -> hasAsked = false);
    }
    return isShown;
  }

  private boolean isEmpty() throws IOException {
    var files = new LogFiles(offsite.storage());
    var _ = files.id(shard);
    return files.last() == null;
  }
}
