package custody.transport.coded;

/**
 * How a link loses datagrams. A quiet link would take minutes to show it, so it is taken to be like
 * the process's other links, as far as its own record allows.
 */
final class LossModel {
  /** A rise in loss shows soon in the one, and rare bursts are remembered by the other. */
  record History(Tally recent, Tally lasting) {
    History() {
      this(new Tally(RECENT_DATAGRAMS), new Tally(20_000));
    }

    void add(long sent, long lost, long gaps, long now) {
      recent.add(sent, lost, gaps, now);
      lasting.add(sent, lost, gaps, now);
    }

    void forget() {
      recent.forget();
      lasting.forget();
    }

    double share(double moreLost, double moreSent) {
      return Math.max(recent.share(0, moreSent), lasting.recurringShare(moreLost, moreSent));
    }
  }

  private static final int RECENT_DATAGRAMS = 1000;
  private static final int FEW_SHARDS = 8;
  private static final double MOST_SHARE = 0.1;

  /** A backlog finds its rate by overflowing now and then. Small messages beside it expect that. */
  private static final double OVERFLOW_SHARE = 0.03;

  private static final double OVERFLOW_BURST = 1.7;

  /** A longer gap is an outage, which no parity would outlast. */
  private static final int LONGEST_BURST = 48;

  /** A new process is taken to have lost one datagram in this many. */
  private static final int GUESSED_DATAGRAMS = 50;

  /** A record cannot rule out this many more bursts, which chance may have spared it. */
  private static final int UNSEEN_BURSTS = 3;

  private final Tally seen = new Tally(300);
  private final History own;
  private final History all;
  private double allSentBefore;

  /** The part of the process's recent datagrams that this link has sent. */
  private double ownPart;

  LossModel(History all) {
    this(new History(), all);
  }

  private LossModel(History own, History all) {
    this.own = own;
    this.all = all;
  }

  /** The process's links together. It learns from theirs. */
  static LossModel ofAll(History all) {
    return new LossModel(all, all);
  }

  /**
   * Takes all that unpaced messages lose. Twice what parity is meant for is an overflow, which
   * their parity would keep up for ever, so what it has taught is forgotten.
   */
  void watch(long sent, long lost, long gaps, long now) {
    if (isCredible(sent, lost, gaps)) {
      seen.add(sent, lost, gaps, now);
    }
    if (seen.share(0, 4 * GUESSED_DATAGRAMS) > 2 * MOST_SHARE) {
      own.forget();
      all.forget();
    }
  }

  /**
   * Small messages have been lost at a queue that no backlog explains. Their parity for bursts may
   * be what fills it, and overflows may be what taught them those bursts. A link that does lose in
   * bursts shows many of them with no queue.
   */
  void onCrowdedOut() {
    own.lasting.forgetBursts(UNSEEN_BURSTS - 1);
    all.lasting.forgetBursts(UNSEEN_BURSTS - 1);
  }

  /** From 1 if nothing has lately been lost, to 0 if more has than parity is meant for. */
  double calm() {
    return Math.max(0, 1 - seen.share(0, 5) / MOST_SHARE);
  }

  /** Takes the losses that no queue caused. */
  void learn(long sent, long lost, long gaps, long now) {
    if (isCredible(sent, lost, gaps)) {
      own.add(sent, lost, gaps, now);
      all.add(sent, lost, gaps, now);
      double sentByAll = Math.max(1.0, all.lasting.total() - allSentBefore);
      allSentBefore = all.lasting.total();
      ownPart += (sent / sentByAll - ownPart) * Math.min(1, sentByAll / RECENT_DATAGRAMS);
    }
  }

  /** These are a peer's word, and other links go by them too. */
  private static boolean isCredible(long sent, long lost, long gaps) {
    return Math.abs((double) lost) <= sent
        && gaps >= 0
        && gaps <= sent
        && lost <= LONGEST_BURST * gaps;
  }

  double share() {
    double usual = all.share(1, GUESSED_DATAGRAMS);
    double possible = own.recent.share(UNSEEN_BURSTS * burst(), 1);
    return Math.clamp(
        Math.min(usual, possible),
        Math.min(MOST_SHARE, own.share(0, GUESSED_DATAGRAMS)),
        MOST_SHARE);
  }

  /** The share that it has lost in the long run, with no margin. */
  double usualShare() {
    return Math.min(MOST_SHARE, own.lasting.share(0, GUESSED_DATAGRAMS));
  }

  /** An overflow makes many gaps. A burst or a stall makes one. */
  boolean isOverflow(Sample sample) {
    return isHeavy(sample) && sample.gaps() >= 4 + 2 * usualShare() * sample.sent();
  }

  boolean isHeavy(Sample sample) {
    return sample.lost() > (0.08 + 1.5 * usualShare()) * sample.sent();
  }

  Odds odds(int needed, boolean mayOverflow) {
    // Part of each burst falls on other connections' datagrams, so it is longer than it looks.
    double burst = 1 + 1.25 * (burst() - 1);
    return mayOverflow
        ? new Odds(needed, Math.max(OVERFLOW_SHARE, share()), Math.max(OVERFLOW_BURST, burst))
        : new Odds(needed, share(), burst);
  }

  /**
   * A big message's parity is costly, so it allows for other connections only as far as the process
   * uses any. Links that take turns see least of a burst at their shared receiver.
   */
  Odds oddsOfPaced(int needed, boolean takesTurns) {
    boolean isCostly = needed > FEW_SHARDS;
    double seenPart = Math.max(isCostly ? ownPart : 0, takesTurns ? 0.5 : 0.8);
    return new Odds(needed, share(), 1 + (burst() - 1) / seenPart);
  }

  private double burst() {
    return Math.clamp(own.lasting.burst(all.lasting.burst(1, 1), UNSEEN_BURSTS), 1, 12);
  }
}
