package custody.transport.coded;

/** What has lately arrived shows that there is room for more in flight. */
final class Proof {
  private static final int FLIGHT_PER_ARRIVED_BYTE = 3;
  private static final double REMEMBERED_US = 2_000_000;

  private double flightBytes;
  private long fadedAt;

  void add(long arrivedBytes, long now) {
    flightBytes = flightBytes(now) + (double) FLIGHT_PER_ARRIVED_BYTE * arrivedBytes;
  }

  double flightBytes(long now) {
    if (now > fadedAt) {
      flightBytes *= Math.exp((fadedAt - now) / REMEMBERED_US);
      fadedAt = now;
    }
    return flightBytes;
  }
}
