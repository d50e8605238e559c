package custody.transport.coded;

/** Spaces what is sent, so that it keeps to a rate. The uplink has one, and so has each route. */
final class Clock {
  /**
   * All that a clock has been charged.
   *
   * @param aloneUs the time that the bytes would have taken at the whole rate
   * @param busyUs the time that they took at the share of it which a crowded receiver leaves
   */
  record Load(long bytes, double aloneUs, double busyUs) {
    static final Load NONE = new Load(0, 0, 0);

    Load plus(int moreBytes, double moreUs, double sharers) {
      return new Load(bytes + moreBytes, aloneUs + moreUs / sharers, busyUs + moreUs);
    }
  }

  /** Timers are late by about this much, so datagrams may leave that much early. */
  private static final long EARLY_US = 2000;

  /** A sender that has waited for a core makes up for this much of the wait. */
  static final long CATCH_UP_US = 20_000;

  /** Urgent messages are charged too, but leave the others this much of the rate. */
  private static final double LEAST_PACED_SHARE = 0.25;

  private double freeAt;

  /** For how much more urgent messages may be charged. Paced ones earn it. */
  private double allowedUs;

  long nextAt() {
    return (long) freeAt - EARLY_US;
  }

  /**
   * Returns for how long its turns have passed unused although these bytes were waiting, beyond
   * what it makes up for.
   */
  double charge(int bytes, double rate, boolean isPaced, long waitingSince, long now) {
    double busyUs = bytes / rate;
    double wantedAt = (double) Math.min(now, waitingSince);
    double earliest =
        Math.max(wantedAt, now - Math.max(CATCH_UP_US, Path.LEAST_FLIGHT_BYTES / rate));
    double missedUs = Math.max(0, earliest - Math.max(freeAt, wantedAt));
    double chargedUs = isPaced ? busyUs : Math.min(busyUs, allowedUs);
    double earnedUs = isPaced ? busyUs * (1 / LEAST_PACED_SHARE - 1) : -chargedUs;
    allowedUs =
        Math.min(allowedUs + earnedUs, Math.max(isPaced ? earnedUs : allowedUs, CATCH_UP_US));
    freeAt = Math.max(freeAt, earliest) + chargedUs;
    return missedUs;
  }
}
