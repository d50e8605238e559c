package custody.transport.coded;

/** What became of the datagrams between two reports. */
record Sample(Progress start, Progress end) {
  /** What a stall has held up arrives at once, which says nothing of the path's rate. */
  private static final double LEAST_STRETCH = 0.75;

  long sent() {
    return end.sent().sequence() - start.sent().sequence();
  }

  long arrived() {
    return end.datagrams() - start.datagrams();
  }

  long lost() {
    return sent() - arrived();
  }

  long gaps() {
    return end.gaps() - start.gaps();
  }

  long sentUs() {
    return end.sent().at() - start.sent().at();
  }

  double arrivedShareOfBytes() {
    return (end.bytes() - start.bytes()) / (double) (end.sent().bytes() - start.sent().bytes());
  }

  /** How much longer they took to arrive than to send. */
  double stretch() {
    return Math.max(LEAST_STRETCH, (end.arrivedAt() - start.arrivedAt()) / (sentUs() + 1.0));
  }

  /** The rate at which they would have arrived, had none been lost. */
  double meanRate() {
    return sentBytes() / (Math.max(busyUs(), (double) sentUs()) * Math.max(1, stretch()));
  }

  /** The link's whole rate while they were sent, or more if urgent messages exceeded it. */
  double rate() {
    return sentBytes()
        / aloneUs()
        * Math.max(1, busyUs() / Math.max(CongestionControl.SAMPLE_US, sentUs()));
  }

  /** Among how many of the receiver's peers that rate was divided, on average. */
  double sharers() {
    return busyUs() / aloneUs();
  }

  /** For how long they took up the link's share. */
  double busyUs() {
    return end.sent().load().busyUs() - start.sent().load().busyUs();
  }

  private double aloneUs() {
    return end.sent().load().aloneUs() - start.sent().load().aloneUs();
  }

  boolean isMostlyPaced() {
    return 2 * (end.sent().pacedBytes() - start.sent().pacedBytes()) > sentBytes();
  }

  /** Over TCP too. */
  double sentBytes() {
    return (double) (end.sent().load().bytes() - start.sent().load().bytes());
  }
}
