package custody.core;

/**
 * The disk that a site's leader may still use, once all that it has submitted is in the log. A
 * replica whose disk is full exits, and equal disks fill together, so a leader keeps a margin.
 */
public record DiskRoom(Host host, Proposals<?> proposals) {
  /** Compactions of the log and of the rows are bounded, so this need not grow with the data. */
  public static final long MARGIN_BYTES = 768L << 20;

  /** For new jobs, copies and instructions. It may be negative. */
  public long forNewWork() {
    return freeBytes() - host.diskMarginBytes();
  }

  /**
   * For the jobs that the site has: checkpoints, takeovers and payments. They may use half of the
   * margin. The rest is for what ends a move or frees something, which is never refused.
   */
  public long forUpkeep() {
    return freeBytes() - host.diskMarginBytes() / 2;
  }

  private long freeBytes() {
    return host.freeDiskBytes() - proposals.unappliedBytes();
  }
}
