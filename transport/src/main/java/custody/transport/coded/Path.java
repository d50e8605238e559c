package custody.transport.coded;

import custody.api.RecentLeast;
import custody.api.carrier.Report;
import custody.transport.coded.Clock.Load;
import custody.transport.coded.Progress.Sent;
import java.util.ArrayDeque;

/** The way to the receiver: what is in flight, and when the next datagram may leave. */
final class Path {
  /** Urgent messages may always have this much in flight, however far the rate has fallen. */
  private static final int URGENT_FLIGHT_BYTES = 256 << 10;

  static final int LEAST_FLIGHT_BYTES = 16 << 10;

  /** What may be sent blind, into a link that may be narrow. */
  private static final int FIRST_FLIGHT_BYTES = 2 << 20;

  /** With the urgent messages it is under QUIC's window, or not even a probe could leave. */
  private static final int MOST_FLIGHT_BYTES = 21 << 20;

  private static final int BLIND_BYTES = 300 << 10;
  private static final long BLIND_US = 1_000_000;

  /** How much of a full packet is its shard, and how many parity shards go for each loss. */
  private static final double SHARD_SHARE = 0.93;

  private static final int PARITY_PER_LOSS = 4;

  /** Losses beside a round trip that is this much over the least may be a full queue's. */
  private static final long QUEUE_US = 12_500;

  private static final long NARROW_REMEMBERED_US = 30_000_000;

  /**
   * Below this rate, small messages get no extra parity beside a backlog. It would take most of the
   * link, and so keep alive the backlog that it guards against.
   */
  private static final double SPARING_RATE = 5 * CongestionControl.MBIT;

  final LossModel losses;

  /** Since when a datagram has waited for nothing but the clocks and other links, or never. */
  long waitingSince = Long.MAX_VALUE;

  private final Crowd crowd;
  private final Uplink uplink;
  private final Clock clock = new Clock();
  private final CongestionControl pace;
  private final QueueDelay queue = new QueueDelay();
  private final ArrayDeque<Sent> flight = new ArrayDeque<>();
  private final RecentLeast leastTripUs = new RecentLeast(2_000_000, 500_000);
  private final Tally counted = new Tally(20_000);
  private final Proof proof = new Proof();
  private Sent newest = Progress.NONE.sent();
  private Progress reported = Progress.NONE;
  private long calmUs;
  private boolean hasPassedQueue;
  private long queuedAt = -CongestionControl.REMEMBERED_US;
  private int ownQueues;
  private long ownQueueAt;
  private long narrowUntil;
  private long sparingUntil;
  private boolean wasDelayed = true;
  private long pacedReportedAt = -BLIND_US;
  private int backlogsThere;
  private double usualSharers = 1;
  private Load load = Load.NONE;
  private long pacedBytes;
  private long spareBytes;

  Path(Crowd crowd) {
    this.crowd = crowd;
    losses = new LossModel(crowd.losses);
    uplink = crowd.uplink;
    pace = CongestionControl.ofRoute(losses);
  }

  /** The odds for a piece of which the receiver needs so many shards. */
  Odds odds(int needed, boolean isUrgent, long now) {
    if (isUrgent) {
      return losses.odds(needed, isBesideBacklog() && now >= sparingUntil);
    }
    return losses.oddsOfPaced(needed, backlogsThere > 1);
  }

  private boolean isBesideBacklog() {
    return crowd.leaving() > 0 || backlogsThere > 0;
  }

  /** Whether it has lately met a queue that other routes did not. */
  boolean isNarrow(long now) {
    return now < narrowUntil;
  }

  /** Jitter and stalls can make it look so, but not for many reports in a row. */
  void onOwnQueue(long now) {
    ownQueues = now - ownQueueAt < QueueDelay.STANDING_US ? ownQueues + 1 : 1;
    ownQueueAt = now;
    if (ownQueues > QueueDelay.STANDING_REPORTS) {
      narrowUntil = now + CongestionControl.REMEMBERED_US;
    }
  }

  /** It has met no queue at a time when another route stood in one. */
  void onPassedQueue(long now) {
    hasPassedQueue = now - queuedAt > CongestionControl.REMEMBERED_US;
  }

  /**
   * Several routes behind one narrow link look like a slow uplink. A route that has passed their
   * queue may send too seldom to prove them narrow, so it keeps to its own rate meanwhile.
   */
  boolean usesUplink(long now) {
    return !hasPassedQueue || !uplink.isSlow(now);
  }

  private double uplinkRate(long now) {
    return usesUplink(now) ? uplink.rate(now) : pace.rate(now);
  }

  /** Among how many peers the receiver's intake is divided. */
  private double sharers() {
    return Math.max(1, backlogsThere);
  }

  /** The most that the route may carry. Until it meets a limit, only the uplink bounds it. */
  private double ceiling(long now) {
    double own = pace.rate(now);
    return (pace.hasMetLimit() ? own : Math.max(own, uplinkRate(now))) / sharers();
  }

  boolean hasRoomForUrgent(long now) {
    return load.bytes() - reported.sent().load().bytes() - pacedFlightBytes()
        <= Math.min(MOST_FLIGHT_BYTES, windowBytes(FIRST_FLIGHT_BYTES, now)) + URGENT_FLIGHT_BYTES;
  }

  /** Whether a report must come before more of that kind is sent. */
  boolean isFull(Priority priority, long now) {
    long behind = priority == Priority.SPARE ? 0 : spareBytes - reported.sent().spareBytes();
    return pacedFlightBytes() - behind > windowBytes(blindBytes(now), now);
  }

  /** When the route's own ceiling lets the next datagram go. */
  long nextAt(long now) {
    return ceiling(now) < uplinkRate(now) || !usesUplink(now) ? clock.nextAt() : now;
  }

  boolean hasRoomInQuic() {
    return flightBytes() <= MOST_FLIGHT_BYTES;
  }

  /** Backlogs share the first flight, until some of them have shown what the uplink carries. */
  private double blindBytes(long now) {
    double here =
        (FIRST_FLIGHT_BYTES + crowd.proof.flightBytes(now)) / Math.max(1, crowd.leaving());
    return Math.min(here, FIRST_FLIGHT_BYTES / Math.max(1.0, backlogsThere));
  }

  /** How much may be unreported. It matters only at the start, and when reports stop. */
  private double windowBytes(double blindBytes, long now) {
    double rate = Math.min(ceiling(now) * sharers(), uplinkRate(now));
    double bytes =
        Math.min(blindBytes + proof.flightBytes(now), rate * (1.5 * leastTripUs() + 150_000));
    return Math.max(bytes, LEAST_FLIGHT_BYTES);
  }

  void forgetRate(long now) {
    pace.forget(now);
    if (usesUplink(now) && uplink.rate(now) < CongestionControl.FIRST_RATE) {
      uplink.forgetRate(now);
    }
  }

  long nextSequence() {
    return newest.sequence() + 1;
  }

  void onSent(int bytes, Priority priority, long now) {
    Load all = charge(bytes, priority, now);
    newest =
        new Sent(nextSequence(), now, newest.bytes() + bytes, pacedBytes, spareBytes, load, all);
    flight.add(newest);
  }

  void onSentOverTcp(int bytes, long now) {
    var _ = charge(bytes, Priority.SPARE, now);
  }

  /** Returns all that the uplink has been charged. */
  private Load charge(int bytes, Priority priority, long now) {
    boolean isPaced = priority != Priority.URGENT;
    double ceiling = ceiling(now);
    int links = usesUplink(now) ? Math.max(1, uplink.turns.size()) : 1;
    double busyUs = bytes / Math.min(ceiling, uplinkRate(now) / links);
    load = load.plus(bytes, busyUs, sharers());
    double missedUs = clock.charge(bytes, ceiling, isPaced, waitingSince, now);
    if (isPaced) {
      pacedBytes += bytes;
      spareBytes += priority == Priority.SPARE ? bytes : 0;
      usualSharers += (links - usualSharers) * Math.min(1, busyUs / CongestionControl.SAMPLE_US);
    }
    return usesUplink(now)
        ? uplink.onSent(bytes, isPaced, waitingSince, missedUs, now)
        : uplink.load();
  }

  /** Returns whether the report covers anything new. */
  boolean onReport(Report report, boolean wasCut, long now) {
    backlogsThere = report.getBacklogs();
    Sent covered = null;
    while (!flight.isEmpty() && flight.getFirst().sequence() <= report.getSequence()) {
      covered = flight.removeFirst();
    }
    if (covered == null) {
      return false;
    }
    var latest =
        new Progress(
            covered,
            report.getArrivedUs(),
            report.getDatagrams(),
            report.getBytes(),
            report.getGaps());
    var news = new Sample(reported, latest);
    boolean isDelayed = isDelayed(news, Math.max(0, now - covered.at() - report.getHeldUs()), now);
    boolean overflows = false;
    long queueUs = 0;
    if (wasCut) {
      pace.restart();
    } else {
      counted.add(news.sent(), news.lost(), 0, now);
      queue.onReport(latest.arrivedAt() - covered.at(), leastTripUs(), now);
      queueUs = queue.standingUs();
      if (queueUs > 0) {
        queuedAt = now;
        hasPassedQueue = false;
      }
      pace.extend(news);
      overflows = pace.mayOverflow(news);
      long sharedUs = uplink.onReport(this, news, queue, overflows, now);
      if (queueUs > 0
          && sharedUs >= queueUs
          && !isNarrow(now)
          && ceiling(now) > uplinkRate(now) / usualSharers) {
        pace.liftLimit();
      }
      boolean hadLimit = pace.hasMetLimit();
      pace.judge(queueUs - sharedUs, queue.latestUs() - sharedUs, leastTripUs(), now);
      narrowUntil = hadLimit && !pace.hasMetLimit() ? now : narrowUntil;
      if (report.getPeakIntake() > 0
          && news.isMostlyPaced()
          && backlogsThere > 2 * news.sharers()) {
        pace.onJoining(report.getPeakIntake() / 1000.0, now);
      }
    }
    if (rate(now) * sharers() < SPARING_RATE) {
      sparingUntil = now + NARROW_REMEMBERED_US;
    }
    if (overflows) {
      queue.onOverflow(now);
    }
    // Parity for what a full queue drops would only add to it.
    if (!overflows && (queueUs == 0 || !news.isMostlyPaced()) && !isDelayed && !wasDelayed) {
      losses.learn(news.sent(), news.lost(), news.gaps(), now);
    }
    if (news.lost() > 0 && !wasCut && isDelayed && wasDelayed && !isBesideBacklog()) {
      losses.onCrowdedOut();
    }
    wasDelayed = isDelayed;
    if (covered.pacedBytes() > reported.sent().pacedBytes()) {
      pacedReportedAt = now;
      long arrived = (long) (news.sentBytes() * Math.clamp(news.arrivedShareOfBytes(), 0, 1));
      proof.add(arrived, now);
      crowd.proof.add(arrived, now);
    }
    reported = latest;
    return true;
  }

  private boolean isDelayed(Sample news, long tripUs, long now) {
    if (!news.isMostlyPaced()) {
      losses.watch(news.sent(), news.lost(), news.gaps(), now);
    }
    // A queue that overflows can stand for any time, and must not pass for a longer route.
    calmUs += (long) (losses.calm() * news.sentUs());
    leastTripUs.add(tripUs, calmUs);
    return tripUs - leastTripUs() > QUEUE_US;
  }

  /** Whether more than one run is on its way, with no recent report to say that there is room. */
  boolean isBlind(long now) {
    return pacedFlightBytes() > BLIND_BYTES && now - pacedReportedAt > BLIND_US;
  }

  private long pacedFlightBytes() {
    return pacedBytes - reported.sent().pacedBytes();
  }

  /** For people: all that was lately lost outside cuts, whatever the cause, and no guess. */
  double lostShare() {
    return Math.min(1, counted.share(0, 1));
  }

  /** The link's usual share of the rate, less what headers and parity take in big messages. */
  double usefulRate(long now) {
    return Math.min(ceiling(now), uplinkRate(now) / usualSharers) * usefulShare(losses.share());
  }

  static double usefulShare(double lostShare) {
    return SHARD_SHARE / (1 + PARITY_PER_LOSS * lostShare);
  }

  long arrivedBytes() {
    return reported.bytes();
  }

  long flightBytes() {
    return newest.bytes() - reported.sent().bytes();
  }

  long lastSentAt() {
    return newest.at();
  }

  long leastTripUs() {
    return leastTripUs.get();
  }

  double rate(long now) {
    return Math.min(ceiling(now), uplinkRate(now));
  }
}
