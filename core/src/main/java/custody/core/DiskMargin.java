package custody.core;

/**
 * The free disk that a site keeps in hand. A replica whose disk is full exits, and equal disks fill
 * together, so a leader refuses work before that.
 */
public final class DiskMargin {
  /** Below this a site takes nothing new: no job, copy or instruction. */
  public static final long FOR_NEW_WORK = 768L << 20;

  /**
   * Below this it also puts off the upkeep of the jobs that it has: checkpoints, takeovers and
   * payments. The rest is for what settles or frees something, and for the log's and the rows'
   * compactions, which are bounded.
   */
  public static final long FOR_UPKEEP = 384L << 20;

  private DiskMargin() {}
}
