package custody.transport.coded;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The congestion rule: send as fast as datagrams have lately arrived, a little slower while they
 * meet a queue, and a little faster while they meet none. Ordinary loss does not slow it. It sets
 * the {@link Uplink}'s rate, and each route's ceiling. journal/filling-the-link.md compares it with
 * the other rules that were tried.
 *
 * <p>Rates are in bytes a microsecond.
 */
final class CongestionControl {
  static final double MBIT = 1 / 8.0;

  /** It gets 1 MiB across in 45 ms. */
  static final double FIRST_RATE = 200 * MBIT;

  private static final double LEAST_RATE = 0.2 * MBIT;

  /** A sample spans at least this time, and this many datagrams. */
  static final long SAMPLE_US = 200_000;

  static final int SAMPLE_DATAGRAMS = 32;

  /**
   * The queue that a rise in the rate may build before it is heard of. It doubles from the least to
   * the most, for as long as the rises find no queue. A rate far below the first may double.
   */
  private static final long LEAST_RISK_US = 4000;

  private static final long MOST_RISK_US = 80_000;

  /** A limit that has been passed by this much was a passing one, such as a cold receiver. */
  private static final double GONE_LIMIT = 1.5;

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
  static final long REMEMBERED_US = 5_000_000;

  private final boolean isUplink;
  private final LossModel losses;
  private final Deque<Progress> reports = new ArrayDeque<>();
  private Sample sample = new Sample(Progress.NONE, Progress.NONE);
  private double rate = FIRST_RATE;
  private double riskUs = MOST_RISK_US;
  private double bestRate;
  private double limitRate;
  private boolean hasQueue;
  private boolean hasMetLimit;
  private long judgedAt = -REMEMBERED_US;
  private long forgottenAt = Long.MIN_VALUE;

  static CongestionControl ofUplink(LossModel losses) {
    return new CongestionControl(losses, true);
  }

  static CongestionControl ofRoute(LossModel losses) {
    return new CongestionControl(losses, false);
  }

  private CongestionControl(LossModel losses, boolean isUplink) {
    this.isUplink = isUplink;
    this.losses = losses;
  }

  double rate(long now) {
    if (isForgotten(now)) {
      rate = FIRST_RATE;
      riskUs = MOST_RISK_US;
      bestRate = 0;
      limitRate = 0;
      hasMetLimit = false;
    }
    return rate;
  }

  /** If not, the rate is only the most that has been tried. */
  boolean hasMetLimit() {
    return hasMetLimit;
  }

  /** The limit that it has met was not its own. */
  void liftLimit() {
    hasMetLimit = false;
  }

  void raiseTo(double least) {
    rate = Math.max(rate, least);
  }

  private boolean isForgotten(long now) {
    return now - judgedAt >= REMEMBERED_US;
  }

  /** The link began among others that it did not know of. Together they brought in this rate. */
  void onJoining(double intake, long now) {
    rate = Math.max(0.8 * intake, LEAST_RATE);
    bestRate = rate;
    limitRate = Math.max(intake, LEAST_RATE);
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

  /** Takes in a report. The sample then ends with it, and begins after any pause in sending. */
  void extend(Sample news) {
    if (news.end().sent().at() < forgottenAt || followsPause(news)) {
      restart();
    }
    reports.add(news.end());
    Progress start = reports.removeFirst();
    while (!reports.isEmpty() && isEnough(new Sample(reports.getFirst(), news.end()))) {
      start = reports.removeFirst();
    }
    reports.addFirst(start);
    sample = new Sample(start, news.end());
  }

  /** Small messages keep an uplink from ever being quite idle. */
  private boolean followsPause(Sample news) {
    return news.sentUs() - news.busyUs() > SAMPLE_US
        || (isUplink
            && isEnough(sample)
            && 4 * sample.busyUs() < sample.sentUs()
            && 2 * news.busyUs() > news.sentUs());
  }

  private static boolean isEnough(Sample sample) {
    return sample.sentUs() >= SAMPLE_US && sample.sent() >= SAMPLE_DATAGRAMS;
  }

  private boolean isTooShort() {
    return sample.sent() < SAMPLE_DATAGRAMS / 4;
  }

  /** Whether the link may be losing datagrams because it sends too fast. */
  boolean mayOverflow(Sample news) {
    Sample judged = isTooShort() ? news : sample;
    return judged.isMostlyPaced() && losses.isHeavy(judged);
  }

  /**
   * Sets the rate by the sample.
   *
   * @param queueUs the queue that all recent datagrams have met
   * @param latestUs the queue that the newest has met. It may be only a stall, so it takes back a
   *     rise, and no more.
   */
  void judge(long queueUs, long latestUs, long roundTripUs, long now) {
    if (isTooShort()) {
      return;
    }
    boolean overflows = losses.isOverflow(sample);
    hasQueue = queueUs >= (hasQueue ? QueueDelay.EMPTY_US : QueueDelay.LEAST_QUEUE_US);
    boolean isLimited = overflows || hasQueue;
    double unlost = Math.min(1, sample.arrivedShareOfBytes() / (1 - losses.usualShare()));
    double carried = isLimited ? unlost / sample.stretch() : 1;
    if (carried <= 0 || 2 * sample.busyUs() < carried * Math.max(SAMPLE_US, sample.sentUs())) {
      // A trickle shows nothing of a higher rate, and is not what fills a queue.
      return;
    }
    // This is how long a change in the rate takes to show in a sample.
    long feedbackUs = roundTripUs + SAMPLE_US * 3 / 4;
    double arrivalRate = sample.rate() * carried;
    boolean hasNarrowed = overflows && carried < 0.5;
    bestRate = hasNarrowed ? arrivalRate : Math.max(bestRate, arrivalRate);
    if (isLimited) {
      hasMetLimit = true;
      limitRate = arrivalRate;
      fall(queueUs + (overflows ? MOST_RISK_US : MARGIN_US), unlost, feedbackUs);
    } else if (latestUs < QueueDelay.LEAST_QUEUE_US) {
      rise(unlost, feedbackUs, now);
    } else if (isUplink) {
      rate = Math.min(rate, sample.rate());
    }
    judgedAt = now;
  }

  private void fall(long excessUs, double unlost, long feedbackUs) {
    double gain = Math.max(LEAST_GAIN, 1 - excessUs / (2.0 * feedbackUs));
    double kept = Math.min(LEAST_SHARE * bestRate, sample.rate() * unlost);
    if (sample.busyUs() < BRIEF_US) {
      kept = Math.max(kept, Math.min(rate, LEAST_BRIEF_GAIN * sample.rate()));
    }
    rate = Math.max(LEAST_RATE, Math.max(limitRate * gain, kept));
    riskUs = LEAST_RISK_US;
  }

  private void rise(double unlost, long feedbackUs, long now) {
    double mostRiskUs = (double) (sample.rate() < FIRST_RATE / 2 ? feedbackUs : MOST_RISK_US);
    double doublings = isForgotten(now) ? 0 : (now - judgedAt) / (double) feedbackUs;
    riskUs = Math.min(mostRiskUs, riskUs * Math.pow(2, Math.min(1, doublings)));
    if (hasMetLimit && sample.rate() > GONE_LIMIT * limitRate) {
      riskUs = mostRiskUs;
      hasMetLimit = sample.rate() < FIRST_RATE / 2;
    }
    double gain = 1 + riskUs / feedbackUs;
    // An uplink's rate rests on what has arrived, or a pause in a drain would end in a flood.
    rate = isUplink ? Math.max(rate, gain * unlost * sample.meanRate()) : gain * sample.rate();
    if (sample.rate() < limitRate && rate > limitRate) {
      // It is passing the rate at which it last met a queue.
      riskUs = LEAST_RISK_US;
    }
  }
}
