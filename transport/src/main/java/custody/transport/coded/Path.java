package custody.transport.coded;

import custody.api.RecentLeast;
import custody.api.carrier.Report;
import custody.transport.coded.Progress.Sent;
import java.util.ArrayDeque;
import java.util.Objects;

/** The way to the receiver: what is in flight, and what reports have shown of delay and loss. */
final class Path {
  /** Urgent messages may always have this much in flight, however far the rate has fallen. */
  private static final int URGENT_FLIGHT_BYTES = 256 << 10;

  private static final int LEAST_FLIGHT_BYTES = 16 << 10;

  /** Timers are late by about this much, so that much of the rate may go at once. */
  private static final long BURST_US = 2000;

  /** How long urgent messages can make the others wait. */
  private static final long MOST_DEBT_US = 200_000;

  final LossModel losses = new LossModel();

  private final Pace pace = new Pace(losses);
  private final ArrayDeque<Sent> flight = new ArrayDeque<>();
  private final RecentLeast leastTripUs = new RecentLeast(2_000_000, 500_000);
  private Sent newest = Progress.NONE.sent();
  private Progress reported = Progress.NONE;
  private int crowd = 1;
  private double freeAt;

  void setCrowd(int backlogs) {
    crowd = Math.max(1, backlogs);
    pace.onCrowd(crowd);
  }

  /** When the pace lets the next datagram go, or never, if a report must come first. */
  long nextSendAt(boolean isUrgent) {
    double windowBytes = pace.windowBytes(leastTripUs());
    double mayFly =
        isUrgent
            ? 1.25 * windowBytes + URGENT_FLIGHT_BYTES
            : Math.max(LEAST_FLIGHT_BYTES, windowBytes / crowd);
    return flightBytes() > mayFly ? Long.MAX_VALUE : isUrgent ? 0 : (long) freeAt;
  }

  long nextSequence() {
    return newest.sequence() + 1;
  }

  void onSent(int bytes, boolean isPaced, long now) {
    long pacedBytes = newest.pacedBytes() + (isPaced ? bytes : 0);
    newest = new Sent(nextSequence(), now, newest.bytes() + bytes, pacedBytes, crowd);
    flight.add(newest);
    freeAt =
        Math.clamp(freeAt, (double) (now - BURST_US), (double) (now + MOST_DEBT_US))
            + bytes / rate(now);
  }

  void onReport(Report report, boolean wasCut, long now) {
    Sent covered = null;
    while (!flight.isEmpty() && flight.getFirst().sequence() <= report.getSequence()) {
      covered = flight.removeFirst();
    }
    if (covered == null) {
      return;
    }
    var latest =
        new Progress(
            covered,
            report.getArrivedUs(),
            report.getDatagrams(),
            report.getBytes(),
            report.getGaps());
    long tripUs = Math.max(0, now - covered.at() - report.getHeldUs());
    leastTripUs.add(tripUs, now);
    long queueUs = tripUs - leastTripUs();
    if (wasCut) {
      pace.restart(now);
    } else {
      pace.onReport(reported, latest, queueUs, crowd, now);
    }
    reported = latest;
  }

  /** How many datagrams are sent in this time, of late. */
  double datagramsIn(long us, long now) {
    Sent oldest = Objects.requireNonNullElse(flight.peek(), newest);
    return flight.size() * (double) us / Math.max(leastTripUs() + us, now - oldest.at());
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
    return pace.rate(now) / crowd;
  }
}
