package baseline;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Open-loop moves from a seed. Both systems are given the same ones. */
public final class Traffic {
  /** Extra jobs that warm up a drain, so that the drained ones are untouched. */
  public static final int SPARE_JOBS = 5_000;

  public static final int SPARE_MOVES_PER_SECOND = 2_000;

  /**
   * A job that was drawn more recently is drawn again. Otherwise the hottest jobs would still be in
   * their last move, and half of the moves offered could not be made.
   */
  private static final double REST_SECONDS = 1;

  private static final int MAX_DRAWS = 1000;

  /** Takes each move, in order of time. The job goes {@code hops} zones along from where it is. */
  public interface Mover {
    void move(double atSeconds, int job, int hops);
  }

  private final int zones;
  private final Zipf zipf;
  private final SplittableRandom random;
  private final double[] drawnAt;
  private double nowSeconds;

  public Traffic(int zones, int jobs, double skew, long seed) {
    this.zones = zones;
    zipf = new Zipf(jobs, skew);
    random = new SplittableRandom(seed);
    drawnAt = new double[jobs];
    Arrays.fill(drawnAt, -REST_SECONDS);
  }

  /** Begins gently, so that the backlog of a cold start does not reach the measured time. */
  public void warmUp(int seconds, int perSecond, Mover mover) {
    offer(seconds / 2.0, perSecond / 4.0, mover);
    offer(seconds / 2.0, perSecond, mover);
  }

  /** Poisson arrivals, from where the last call ended. */
  public void offer(double seconds, double perSecond, Mover mover) {
    double end = nowSeconds + seconds;
    for (; nowSeconds < end; nowSeconds += random.nextExponential() / perSecond) {
      mover.move(nowSeconds, drawJob(), random.nextInt(1, zones));
    }
    nowSeconds = end;
  }

  private int drawJob() {
    int job = zipf.next(random);
    for (int draws = 1; draws < MAX_DRAWS && nowSeconds - drawnAt[job] < REST_SECONDS; draws++) {
      job = zipf.next(random);
    }
    drawnAt[job] = nowSeconds;
    return job;
  }
}
