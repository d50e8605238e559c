package custody.transport.coded;

/** Counts of datagrams, which fade as more are sent. A gap is a run of losses. */
final class Tally {
  private final int remembered;
  private double sent;
  private double lost;
  private double gaps;

  Tally(int remembered) {
    this.remembered = remembered;
  }

  /** A late datagram makes {@code newLost} negative. */
  void add(long newSent, long newLost, long newGaps) {
    double kept = Math.exp(-newSent / (double) remembered);
    sent = sent * kept + newSent;
    lost = Math.max(0, lost * kept + newLost);
    gaps = gaps * kept + newGaps;
  }

  /** The share that is lost, had there been so many more of each. */
  double share(double moreLost, double moreSent) {
    return (lost + moreLost) / (sent + moreSent);
  }

  /** The mean length of a gap, had there been so many more, of that length. */
  double burst(double length, double moreGaps) {
    return (lost + length * moreGaps) / (gaps + moreGaps);
  }
}
