package custody.transport.coded;

/** What was sent up to one datagram, and what a report says had arrived by then. */
record Progress(Sent sent, long arrivedAt, long datagrams, long bytes, long gaps) {
  /**
   * One datagram, and the totals up to and with it.
   *
   * @param pacedBytes the bytes that were not urgent
   * @param aloneUs the time that the bytes would have taken at the link's whole rate
   * @param busyUs the time that they took at its share of that rate
   */
  record Sent(long sequence, long at, long bytes, long pacedBytes, double aloneUs, double busyUs) {}

  static final Progress NONE = new Progress(new Sent(0, 0, 0, 0, 0, 0), 0, 0, 0, 0);
}
