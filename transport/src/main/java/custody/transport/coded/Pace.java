package custody.transport.coded;

/**
 * The rate rule. It holds a belief of the rate of the narrowest link on the way, of which each
 * backlog takes an equal share. Ordinary loss does not lower it: only a queue or an overflow does.
 */
final class Pace {
  static final double MBIT = 1 / 8.0;

  /** A default socket buffer holds 10 ms of this, and it gets 1 MiB across in 45. */
  private static final double FIRST_RATE = 200 * MBIT;

  private static final double LEAST_RATE = 0.2 * MBIT;
  private static final double MOST_RATE = 2000 * MBIT;

  /** What may be sent blind, into a link that may be narrow. */
  private static final long FIRST_FLIGHT_BYTES = 2 << 20;

  /** With the urgent messages it is under QUIC's window, or not even a probe could leave. */
  private static final int MOST_FLIGHT_BYTES = 16 << 20;

  /** The rest of a narrow link is left to small messages, and to other people's flows. */
  private static final double SHARE = 0.88;

  private static final int MANY = 8;
  private static final long QUEUE_US = 25_000;
  private static final long SAMPLE_US = 50_000;
  private static final int SAMPLE_DATAGRAMS = 24;
  private static final long LEAST_TRUST_US = 2_000_000;
  private static final long MOST_TRUST_US = 600_000_000;
  private static final long MOST_HOLD_US = 20_000_000;

  private final LossModel losses;
  private double rate = FIRST_RATE;
  private double step = 1;
  private double flightBytes = FIRST_FLIGHT_BYTES;
  private double measuredRate;
  private boolean wasRaised = true;
  private int warnings;
  private long queuedUs;
  private long trustUs = LEAST_TRUST_US;
  private long holdUntil;
  private long forgetAt;
  private long changedAt;
  private Progress sampleStart = Progress.NONE;
  private long sampleQueueUs = Long.MAX_VALUE;

  Pace(LossModel losses) {
    this.losses = losses;
  }

  double rate(long now) {
    if (now >= forgetAt) {
      forgetAt = now + trustUs;
      rate = FIRST_RATE;
      step = 1;
      measuredRate = 0;
      flightBytes = FIRST_FLIGHT_BYTES;
      wasRaised = true;
      warnings = 0;
    }
    return rate;
  }

  /** Many backlogs that begin together would overshoot together, and hear of it late. */
  void onCrowd(int crowd) {
    if (crowd >= MANY && rate == FIRST_RATE) {
      rate = 0.35 * FIRST_RATE;
    }
  }

  /** How much may be unreported. */
  double windowBytes(long roundTripUs) {
    return Math.min(Math.min(flightBytes, MOST_FLIGHT_BYTES), rate * (1.5 * roundTripUs + 150_000));
  }

  /** What was sent until now says nothing of the rate, since the link was cut. */
  void restart(long now) {
    changedAt = now;
  }

  /**
   * Takes in a report.
   *
   * @param queueUs by how much its round trip was over the least
   * @param crowd among how many backlogs the pace is divided now
   */
  void onReport(Progress last, Progress latest, long queueUs, int crowd, long now) {
    flightBytes += 3.0 * crowd * (latest.bytes() - last.bytes());
    // Datagrams that were sent before we knew of a crowd overflowed for that reason.
    if (sampleStart.sent().at() < changedAt || 2 * sampleStart.sent().crowd() < crowd) {
      startSample(latest);
      return;
    }
    sampleQueueUs = Math.min(sampleQueueUs, queueUs);
    long sent = latest.sentSince(sampleStart);
    long lost = latest.lostSince(sampleStart);
    long sentUs = latest.sent().at() - sampleStart.sent().at();
    double usualLoss = losses.share();
    boolean isLossy = lost > (0.08 + 1.5 * usualLoss) * sent;
    // An overflow makes many gaps. A burst makes one, and so does a stall.
    boolean overflowed = isLossy && latest.gapsSince(sampleStart) >= 8 + 2 * usualLoss * sent;
    boolean lostARun = isLossy && lost >= 64;
    if (!overflowed && !lostARun && (isLossy || sentUs < SAMPLE_US || sent < SAMPLE_DATAGRAMS)) {
      return;
    }
    double sentBytes = latest.sent().bytes() - sampleStart.sent().bytes();
    double stretch = (latest.arrivedAt() - sampleStart.arrivedAt()) / (sentUs + 1.0);
    double arrived = (latest.bytes() - sampleStart.bytes()) / sentBytes / (1 - usualLoss);
    boolean wasFull = sentBytes > 0.7 * sentUs * rate / crowd;
    // A stall delays some reports, and a queue all of them. One that outlasts our cuts is not ours.
    queuedUs = wasFull && sampleQueueUs > QUEUE_US ? queuedUs + sentUs : 0;
    boolean stands = queuedUs > 2 * SAMPLE_US && stretch > (warnings < 3 ? 0.95 : 1.1);
    boolean grows = wasFull && queueUs > QUEUE_US / 2 && stretch > 1.15;
    boolean queued = crowd < MANY ? stands : grows || (queuedUs > 0 && warnings < 3);
    // A trickle of small messages is not what fills a link, and must not yield to what does.
    boolean mayBeOurs =
        2 * (latest.sent().pacedBytes() - sampleStart.sent().pacedBytes()) > sentBytes;
    if (mayBeOurs && (overflowed || queued || (lostARun && arrived < 0.2))) {
      slowDown(rate * Math.min(1, arrived) / Math.max(1, stretch), crowd, now);
    } else if (!isLossy) {
      // Parity for what an overflow loses would only add to it.
      losses.learn(sent, lost, latest.gapsSince(sampleStart));
      onClear(wasFull, sampleQueueUs < QUEUE_US / 2 && stretch < 1.08, crowd, now);
    }
    startSample(latest);
  }

  private void slowDown(double carried, int crowd, long now) {
    // A stall passes, but a narrow link gives the same finding again. Each probe of it costs its
    // other users, so the finding is then trusted for longer.
    boolean repeats = crowd >= MANY || Math.abs(carried - measuredRate) < 0.2 * measuredRate;
    if (wasRaised) {
      trustUs = repeats && crowd < MANY ? Math.min(4 * trustUs, MOST_TRUST_US) : LEAST_TRUST_US;
    }
    setRate(Math.max(SHARE * carried, warnings++ == 0 ? rate / 2 : 0), now);
    measuredRate = carried;
    holdUntil = repeats ? now + Math.min(trustUs / 2, MOST_HOLD_US) : now;
    forgetAt = now + (repeats ? 2 : 1) * trustUs;
    step = repeats ? 0.05 : 0.3;
    wasRaised = false;
  }

  private void onClear(boolean wasFull, boolean hasNoQueue, int crowd, long now) {
    if (sampleQueueUs < QUEUE_US) {
      warnings = 0;
    }
    if (wasFull) {
      forgetAt = Math.max(forgetAt, now + trustUs);
    }
    if (wasFull && hasNoQueue && now >= holdUntil) {
      setRate(rate * (1 + (crowd >= MANY ? step / 2 : step)), now);
      step = rate > 1.1 * measuredRate ? Math.min(1, 1.5 * step) : step;
      wasRaised = true;
    }
  }

  private void setRate(double wanted, long now) {
    rate = Math.clamp(wanted, LEAST_RATE, MOST_RATE);
    changedAt = now;
    queuedUs = 0;
  }

  private void startSample(Progress start) {
    sampleStart = start;
    sampleQueueUs = Long.MAX_VALUE;
  }
}
