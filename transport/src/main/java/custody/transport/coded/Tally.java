package custody.transport.coded;

/** Counts of datagrams, which fade as more are sent. A gap is a run of losses. */
final class Tally {
  private static final long EPISODE_US = 1_000_000;

  private final int remembered;
  private double total;
  private double sent;
  private double lost;
  private double gaps;
  private long episodeEndsAt;
  private double episodeLost;
  private double worstEpisodeLost;

  Tally(int remembered) {
    this.remembered = remembered;
  }

  /** A late datagram makes {@code newLost} negative. */
  void add(long newSent, long newLost, long newGaps, long now) {
    double kept = Math.exp(-newSent / (double) remembered);
    total += newSent;
    sent = sent * kept + newSent;
    lost = Math.max(0, lost * kept + newLost);
    gaps = gaps * kept + newGaps;
    if (newLost > 0 && now >= episodeEndsAt) {
      episodeEndsAt = now + EPISODE_US;
      episodeLost = 0;
    }
    episodeLost = episodeLost * kept + newLost;
    worstEpisodeLost = Math.max(worstEpisodeLost * kept, episodeLost);
  }

  /** All that were ever sent. This alone does not fade. */
  double total() {
    return total;
  }

  void forget() {
    sent = 0;
    lost = 0;
    gaps = 0;
    worstEpisodeLost = 0;
  }

  /** Takes its gaps for single losses, if it has no more than so many. */
  void forgetBursts(int mostGaps) {
    lost = gaps <= mostGaps ? Math.min(lost, gaps) : lost;
  }

  /** As {@link #share}, but for the worst second, which may have been a stall that never recurs. */
  double recurringShare(double moreLost, double moreSent) {
    return share(moreLost - Math.min(lost, worstEpisodeLost), moreSent);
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
