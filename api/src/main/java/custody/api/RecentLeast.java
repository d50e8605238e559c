package custody.api;

/**
 * The least of the samples in the last span or two. Of round trips, it leaves out a passing queue,
 * yet follows a route that has grown longer.
 */
public final class RecentLeast {
  private final long span;
  private long earlier;
  private long least;
  private long spanBeganAt = Long.MIN_VALUE / 2;

  /** The guess stands until the first sample. */
  public RecentLeast(long span, long guess) {
    this.span = span;
    this.earlier = guess;
    this.least = guess;
  }

  public void add(long sample, long now) {
    if (now - spanBeganAt >= span) {
      earlier = now - spanBeganAt < 2 * span ? least : sample;
      least = sample;
      spanBeganAt = now;
    }
    least = Math.min(least, sample);
  }

  public long get() {
    return Math.min(earlier, least);
  }
}
