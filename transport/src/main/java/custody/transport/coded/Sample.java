package custody.transport.coded;

/** What became of the datagrams between two reports. */
record Sample(Progress start, Progress end) {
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
    return (end.bytes() - start.bytes()) / sentBytes();
  }

  /** How much longer they took to arrive than to send. */
  double stretch() {
    return (end.arrivedAt() - start.arrivedAt()) / (sentUs() + 1.0);
  }

  boolean usedMostOf(double rate) {
    return sentBytes() > 0.7 * sentUs() * rate;
  }

  boolean isMostlyPaced() {
    return 2 * (end.sent().pacedBytes() - start.sent().pacedBytes()) > sentBytes();
  }

  private double sentBytes() {
    return end.sent().bytes() - start.sent().bytes();
  }
}
