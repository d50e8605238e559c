package custody.transport.coded;

import custody.transport.coded.Clock.Load;
import custody.transport.coded.Progress.Sent;
import org.jspecify.annotations.Nullable;

/**
 * The one clock and the one estimate for all that a process sends to other sites. The estimate
 * follows the newest news of any route, which is usually the nearest one's.
 */
final class Uplink {
  /** A thread that has let more of its turns pass is what limits the rate. */
  private static final double MOST_MISSED_SHARE = 0.05;

  final Clock clock = new Clock();
  final Turns turns = new Turns();

  private final CongestionControl pace;
  private final SharedQueue queue = new SharedQueue();
  private Load load = Load.NONE;

  /** The reports of all routes, as if they were of one. */
  private Progress reported = Progress.NONE;

  private @Nullable Path lastLimited;
  private long lastLimitedAt;
  private long confirmedUntil;
  private double missedShare;

  Uplink(LossModel.History losses) {
    pace = CongestionControl.ofUplink(LossModel.ofAll(losses));
  }

  double rate(long now) {
    return pace.rate(now);
  }

  boolean isSlow(long now) {
    return rate(now) < CongestionControl.FIRST_RATE / 2;
  }

  Load load() {
    return load;
  }

  void forgetRate(long now) {
    pace.forget(now);
  }

  /**
   * Returns all that has been sent, with these bytes.
   *
   * @param routeMissedUs as {@link Clock#charge} gave it for their route
   */
  Load onSent(int bytes, boolean isPaced, long waitingSince, double routeMissedUs, long now) {
    double rate = rate(now);
    double missedUs =
        Math.min(routeMissedUs, clock.charge(bytes, rate, isPaced, waitingSince, now));
    if (isPaced) {
      turns.onSent(bytes);
      double passedUs = bytes / rate + missedUs;
      missedShare +=
          (missedUs / passedUs - missedShare) * Math.min(1, passedUs / CodedSender.SILENT_US);
    }
    load = load.plus(bytes, bytes / rate, 1);
    return load;
  }

  /** Whether the thread that sends has lately been unable to keep up with the pace. */
  boolean isThreadFull() {
    return missedShare > MOST_MISSED_SHARE;
  }

  /** Takes a route's report. Returns how much of the queue that the route meets is not its own. */
  long onReport(Path route, Sample news, QueueDelay delay, boolean overflows, long now) {
    long latestUs = delay.latestUs();
    long sentAt = news.end().sent().at();
    queue.add(route, sentAt, delay, now);
    if ((delay.standingUs() > 0 || overflows) && !route.isNarrow(now)) {
      if (route != lastLimited && now - lastLimitedAt < CongestionControl.REMEMBERED_US) {
        confirmedUntil = lastLimited == null ? 0 : now + CongestionControl.REMEMBERED_US;
      }
      lastLimited = route;
      lastLimitedAt = now;
    }
    if (sentAt > reported.sent().at() && SharedQueue.speaksForUplink(route, latestUs, now)) {
      // One route alone may be the narrow one, so it can at most halve the others' first rate.
      double least =
          now < confirmedUntil ? 0 : Math.min(rate(now), CongestionControl.FIRST_RATE / 2);
      long queueUs = queue.standingUs(sentAt);
      // One datagram's delay may be a stall's, unless a full queue has dropped those around it.
      Progress latest = plus(news, route.isNarrow(now), sentAt + (overflows ? latestUs : queueUs));
      pace.extend(new Sample(reported, latest));
      pace.judge(queueUs, queue.latestUs(sentAt), route.leastTripUs(), now);
      pace.raiseTo(least);
      reported = latest;
    }
    return route.isNarrow(now)
        ? queue.standingUs(sentAt)
        : now < confirmedUntil ? delay.latestUs() : 0;
  }

  /** A narrow route's losses are its own. The counts are a peer's word, so they are bounded. */
  private Progress plus(Sample news, boolean isNarrow, long arrivedAt) {
    Sent before = reported.sent();
    Sent end = news.end().sent();
    long bytes = end.bytes() - news.start().sent().bytes();
    return new Progress(
        new Sent(
            before.sequence() + news.sent(),
            end.at(),
            before.bytes() + bytes,
            0,
            0,
            end.uplink(),
            end.uplink()),
        arrivedAt,
        reported.datagrams()
            + (isNarrow ? news.sent() : Math.clamp(news.arrived(), 0, 2 * news.sent())),
        reported.bytes()
            + (isNarrow ? bytes : (long) (bytes * Math.clamp(news.arrivedShareOfBytes(), 0, 2))),
        reported.gaps() + Math.clamp(news.gaps(), 0, news.sent()));
  }
}
