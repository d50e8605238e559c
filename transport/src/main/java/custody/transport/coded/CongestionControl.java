package custody.transport.coded;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The congestion rule: a link sends as fast as its datagrams have lately arrived, a little slower
 * while they meet a queue, and a little faster while they meet none. Ordinary loss does not slow
 * it. journal/filling-the-link.md compares this with the other rules that were tried.
 *
 * <p>The rate is what the link may send while it has the {@link Crowd}'s turn to itself. Rates are
 * in bytes a microsecond.
 */
final class CongestionControl {
  static final double MBIT = 1 / 8.0;

  /** It gets 1 MiB across in 45 ms. */
  private static final double FIRST_RATE = 200 * MBIT;

  private static final double LEAST_RATE = 0.2 * MBIT;
  private static final double MOST_RATE = 4000 * MBIT;

  /** A sample spans at least this time, and this many datagrams. */
  static final long SAMPLE_US = 200_000;

  private static final int SAMPLE_DATAGRAMS = 32;

  /**
   * The queue that a rise in the rate may build before it is heard of. It doubles from the least to
   * the most, for as long as the rises find no queue. A rate far below the first may double.
   */
  private static final long LEAST_RISK_US = 4000;

  private static final long MOST_RISK_US = 80_000;

  private static final double MOST_HASTE = 4;

  /** A queue is drained as if it were this much longer, so that it empties and is measured anew. */
  private static final long MARGIN_US = 10_000;

  /** TCP keeps a queue whatever we do, so delay alone leaves a link this much of its best rate. */
  private static final double LEAST_SHARE = 0.4;

  private static final double LEAST_GAIN = 0.75;

  /**
   * Sending that is briefer than this, such as a worker's burst of payments, may only have met
   * another sender's overflow or a stall. So it leaves the link at least the following share of its
   * rate. Beside a backlog, a rate that has fallen too far hardly rises again.
   */
  private static final long BRIEF_US = 40_000;

  private static final double LEAST_BRIEF_GAIN = 0.5;

  /** A rate that has gone unused for this long is forgotten. */
  private static final long REMEMBERED_US = 5_000_000;

  private final Crowd crowd;
  private final LossModel losses;
  private final Deque<Progress> reports = new ArrayDeque<>();
  private double rate = FIRST_RATE;
  private double riskUs = MOST_RISK_US;
  private double bestRate;
  private boolean hasMetLimit;
  private long judgedAt = -REMEMBERED_US;
  private long forgottenAt = Long.MIN_VALUE;

  CongestionControl(Crowd crowd, LossModel losses) {
    this.crowd = crowd;
    this.losses = losses;
  }

  double rate(long now) {
    if (isForgotten(now)) {
      rate = FIRST_RATE;
      riskUs = MOST_RISK_US;
      bestRate = 0;
      hasMetLimit = false;
    }
    double nearest = crowd.nearestRate(now);
    if (hasMetLimit || nearest == 0) {
      return rate;
    }
    // Links mostly share one uplink, and the nearest is the first to hear what that carries. But
    // its own route may be the narrow one, so it can at most halve another link's first rate.
    return Math.max(nearest, isForgotten(now) ? FIRST_RATE / 2 : rate);
  }

  private boolean isForgotten(long now) {
    return now - judgedAt >= REMEMBERED_US;
  }

  /** The link began among others that it did not know of. Together they brought in this rate. */
  void onJoining(double intake, long now) {
    rate = Math.clamp(0.8 * intake, LEAST_RATE, MOST_RATE);
    bestRate = rate;
    hasMetLimit = true;
    riskUs = LEAST_RISK_US;
    judgedAt = now;
    restart();
  }

  /** The link may have widened, so nothing that was found or sent until now counts. */
  void forget(long now) {
    judgedAt = now - REMEMBERED_US;
    forgottenAt = now;
    restart();
  }

  /** What was sent until now says nothing of the rate. */
  void restart() {
    reports.clear();
  }

  /**
   * Takes in a report. Returns whether the link may be losing datagrams because it sends too fast.
   *
   * @param queueUs the queue that datagrams meet, or 0
   */
  boolean onReport(Sample news, long queueUs, long roundTripUs, long now) {
    if (news.end().sent().at() < forgottenAt) {
      restart();
    }
    Sample sample = extend(news);
    if (sample.sent() < SAMPLE_DATAGRAMS / 4) {
      return news.isMostlyPaced() && losses.isHeavy(news);
    }
    judge(sample, queueUs, feedbackUs(roundTripUs), now);
    return sample.isMostlyPaced() && losses.isHeavy(sample);
  }

  /** How long a change in the rate takes to show in a sample. */
  static long feedbackUs(long roundTripUs) {
    return roundTripUs + SAMPLE_US * 3 / 4;
  }

  private void judge(Sample sample, long queueUs, long feedbackUs, long now) {
    boolean overflows = losses.isOverflow(sample);
    boolean isLimited = overflows || queueUs > 0;
    double unlost =
        isLimited ? Math.min(1, sample.arrivedShareOfBytes() / (1 - losses.usualShare())) : 1;
    double carried = isLimited ? unlost / sample.stretch() : 1;
    if (carried <= 0 || 2 * sample.busyUs() < carried * Math.max(SAMPLE_US, sample.sentUs())) {
      // A trickle shows nothing of a higher rate, and is not what fills a queue.
      return;
    }
    crowd.onArrivals(this, sample.arrivalRate(), now);
    double gain;
    if (isLimited) {
      hasMetLimit = true;
      riskUs = LEAST_RISK_US;
      long excessUs = queueUs + (overflows ? MOST_RISK_US : MARGIN_US);
      gain = Math.max(LEAST_GAIN, 1 - excessUs / (2.0 * feedbackUs));
    } else {
      gain = rise(sample, feedbackUs, now);
    }
    double arrivalRate = sample.rate() * carried;
    boolean hasNarrowed = overflows && carried < 0.5;
    bestRate = hasNarrowed ? arrivalRate : Math.max(bestRate, arrivalRate);
    double kept = Math.min(LEAST_SHARE * bestRate, sample.rate() * unlost);
    if (sample.busyUs() < BRIEF_US) {
      kept = Math.max(kept, Math.min(rate, LEAST_BRIEF_GAIN * sample.rate()));
    }
    rate = Math.clamp(Math.max(arrivalRate * gain, kept), LEAST_RATE, MOST_RATE);
    judgedAt = now;
    crowd.onRate(rate, feedbackUs, now);
  }

  private double rise(Sample sample, long feedbackUs, long now) {
    // The process's slower links rise faster, so that those which share an uplink grow alike.
    double behind = crowd.meanArrivalRate() / Math.max(Double.MIN_NORMAL, sample.arrivalRate());
    double haste = hasMetLimit ? Math.clamp(Math.pow(behind, 4), 1 / MOST_HASTE, MOST_HASTE) : 1;
    double mostRiskUs = (double) (sample.rate() < FIRST_RATE / 2 ? feedbackUs : MOST_RISK_US);
    double doublings = isForgotten(now) ? 0 : Math.min(1, haste) * (now - judgedAt) / feedbackUs;
    riskUs = Math.min(mostRiskUs, riskUs * Math.pow(2, Math.min(1, doublings)));
    return 1 + Math.min(mostRiskUs, riskUs * haste) / feedbackUs;
  }

  /** The sample that ends with this report. It begins after any pause in sending. */
  private Sample extend(Sample news) {
    if (news.sentUs() - news.busyUs() > SAMPLE_US) {
      reports.clear();
    }
    reports.add(news.end());
    Progress start = reports.removeFirst();
    while (!reports.isEmpty() && isEnough(new Sample(reports.getFirst(), news.end()))) {
      start = reports.removeFirst();
    }
    reports.addFirst(start);
    return new Sample(start, news.end());
  }

  private static boolean isEnough(Sample sample) {
    return sample.sentUs() >= SAMPLE_US && sample.sent() >= SAMPLE_DATAGRAMS;
  }
}
