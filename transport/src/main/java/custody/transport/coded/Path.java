package custody.transport.coded;

import custody.api.RecentLeast;
import custody.api.carrier.Report;
import custody.transport.coded.Progress.Sent;
import java.util.ArrayDeque;

/** The way to the receiver: what is in flight, and when the next datagram may leave. */
final class Path {
  /** Urgent messages may always have this much in flight, however far the rate has fallen. */
  private static final int URGENT_FLIGHT_BYTES = 256 << 10;

  private static final int LEAST_FLIGHT_BYTES = 16 << 10;

  /** What may be sent blind, into a link that may be narrow. */
  private static final int FIRST_FLIGHT_BYTES = 2 << 20;

  /** With the urgent messages it is under QUIC's window, or not even a probe could leave. */
  private static final int MOST_FLIGHT_BYTES = 21 << 20;

  private static final int BLIND_BYTES = 300 << 10;
  private static final long BLIND_US = 1_000_000;

  /** Timers are late by about this much, so datagrams may leave that much early. */
  private static final long EARLY_US = 2000;

  /** A sender that has waited for a core makes up for this much of the wait. */
  private static final long CATCH_UP_US = 20_000;

  /** A longer wait is a pause of the process, which says nothing of how fast it can send. */
  private static final double MOST_MISSED_US = 10_000;

  /** Urgent messages are charged to the pace, but leave the others this much of it. */
  private static final double LEAST_PACED_SHARE = 0.25;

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

  /** Whether a datagram waits for the pace. */
  boolean isWaiting;

  /** Whether a huge message is among those that it has yet to send. */
  boolean hasHuge;

  private final Crowd crowd;
  private final CongestionControl pace;
  private final QueueDelay queue = new QueueDelay();
  private final ArrayDeque<Sent> flight = new ArrayDeque<>();
  private final RecentLeast leastTripUs = new RecentLeast(2_000_000, 500_000);
  private final Tally counted = new Tally(20_000);
  private final Proof proof = new Proof();
  private Sent newest = Progress.NONE.sent();
  private Progress reported = Progress.NONE;
  private long calmUs;
  private long narrowUntil;
  private long sparingUntil;
  private boolean wasDelayed = true;
  private long pacedReportedAt = -BLIND_US;
  private double sendersHere = 1;
  private int backlogsThere;
  private double usualSharers = 1;
  private double catchUpUs;
  private double freeAt;
  private double freeAtLatest;

  Path(Crowd crowd) {
    this.crowd = crowd;
    losses = new LossModel(crowd.losses);
    pace = new CongestionControl(crowd, losses);
  }

  /** The odds for a piece of which the receiver needs so many shards. */
  Odds odds(int needed, boolean isUrgent, long now) {
    if (isUrgent) {
      boolean isBesideBacklog = crowd.leaving() > 0 || backlogsThere > 0;
      return losses.odds(needed, isBesideBacklog && now >= sparingUntil);
    }
    return losses.oddsOfPaced(needed, sharers() > 1);
  }

  /**
   * With only its own turns, a huge message would cross as many times slower than the uplink allows
   * as there are links. A link stops borrowing if its own route proves too narrow for that.
   */
  boolean borrows(long now) {
    return hasHuge && now >= narrowUntil;
  }

  double wholeRate(long now) {
    return pace.rate(now);
  }

  /** The piece of a huge message has lost far more than its parity. */
  void onHugeOverflowed(long now) {
    narrowUntil = now + NARROW_REMEMBERED_US;
  }

  /** Among how many links the rate is divided, at the more crowded end. */
  private double sharers() {
    return Math.max(sendersHere, backlogsThere);
  }

  boolean hasRoomForUrgent(long now) {
    return flightBytes() - pacedFlightBytes()
        <= windowBytes(FIRST_FLIGHT_BYTES, now) + URGENT_FLIGHT_BYTES;
  }

  /** When the pace lets the next datagram go, or never, if a report must come first. */
  long nextSendAt(long now) {
    boolean isFull = pacedFlightBytes() > windowBytes(blindBytes(now), now);
    return isFull ? Long.MAX_VALUE : (long) freeAt - EARLY_US;
  }

  /** Backlogs share the first flight, until some of them have shown what the uplink carries. */
  private double blindBytes(long now) {
    double here =
        (FIRST_FLIGHT_BYTES + crowd.proof.flightBytes(now)) / Math.max(1, crowd.leaving());
    return Math.min(here, FIRST_FLIGHT_BYTES / Math.max(1.0, backlogsThere));
  }

  /** How much may be unreported. It matters only at the start, and when reports stop. */
  private double windowBytes(double blindBytes, long now) {
    double bytes =
        Math.min(
            blindBytes + proof.flightBytes(now), pace.rate(now) * (1.5 * leastTripUs() + 150_000));
    return Math.clamp(bytes, LEAST_FLIGHT_BYTES, MOST_FLIGHT_BYTES);
  }

  /**
   * Begins a turn of sending.
   *
   * @param lateUs how long ago the pace let the next datagram go, or less than zero
   */
  void onWoken(long lateUs, long now) {
    sendersHere = crowd.sharers(this, now);
    catchUpUs = lateUs <= 0 ? 0 : Math.max(CATCH_UP_US, LEAST_FLIGHT_BYTES / rate(now));
  }

  /** Whether what it has sent still takes up its share of the rate. */
  boolean isSending(long now) {
    return freeAt > now || isWaiting;
  }

  void forgetRate(long now) {
    pace.forget(now);
  }

  long nextSequence() {
    return newest.sequence() + 1;
  }

  void onSent(int bytes, boolean isPaced, long now) {
    double aloneUs = bytes / pace.rate(now);
    double busyUs = aloneUs * sharers();
    // Turns that a slow thread misses count as used, so that the pace follows what was really sent.
    double missedUs = catchUpUs == 0 ? 0 : Math.clamp(now - catchUpUs - freeAt, 0, MOST_MISSED_US);
    newest =
        new Sent(
            nextSequence(),
            now,
            newest.bytes() + bytes,
            newest.pacedBytes() + (isPaced ? bytes : 0),
            newest.aloneUs() + aloneUs + missedUs / sharers(),
            newest.busyUs() + busyUs + missedUs);
    flight.add(newest);
    freeAt = Math.max(freeAt, now - catchUpUs) + busyUs;
    if (isPaced) {
      crowd.onSending(this);
      usualSharers +=
          (sharers() - usualSharers) * Math.min(1, 2 * busyUs / CongestionControl.SAMPLE_US);
      freeAtLatest = freeAt + busyUs * (1 / LEAST_PACED_SHARE - 1);
    }
    freeAt = Math.min(freeAt, Math.max(freeAtLatest, now - catchUpUs));
  }

  void onSentOverTcp(int bytes, long now) {
    freeAt = Math.max(freeAt, (double) now) + bytes / rate(now);
    freeAtLatest = freeAt;
    crowd.onSending(this);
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
      queueUs = queue.onReport(latest.arrivedAt() - covered.at(), leastTripUs(), now);
      overflows = pace.onReport(news, queueUs, leastTripUs(), now);
      if (report.getPeakIntake() > 0
          && news.isMostlyPaced()
          && backlogsThere > 2 * news.sharers()) {
        pace.onJoining(report.getPeakIntake() / 1000.0, now);
      }
    }
    if (pace.rate(now) < SPARING_RATE) {
      sparingUntil = now + NARROW_REMEMBERED_US;
    }
    if (overflows) {
      queue.onOverflow(now);
    }
    // Parity for what a full queue drops would only add to it.
    if (!overflows && (queueUs == 0 || !news.isMostlyPaced()) && !isDelayed && !wasDelayed) {
      losses.learn(news.sent(), news.lost(), news.gaps(), now);
    }
    wasDelayed = isDelayed;
    if (covered.pacedBytes() > reported.sent().pacedBytes()) {
      pacedReportedAt = now;
      proof.add(latest.bytes() - reported.bytes(), now);
      crowd.proof.add(latest.bytes() - reported.bytes(), now);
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
    return newest.pacedBytes() - reported.sent().pacedBytes();
  }

  /** For people: all that was lately lost outside cuts, whatever the cause, and no guess. */
  double lostShare() {
    return Math.min(1, counted.share(0, 1));
  }

  /** The link's usual share of the rate, less what headers and parity take in big messages. */
  double usefulRate(long now) {
    return pace.rate(now) / usualSharers * SHARD_SHARE / (1 + PARITY_PER_LOSS * losses.share());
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
    return pace.rate(now) / sharers();
  }
}
