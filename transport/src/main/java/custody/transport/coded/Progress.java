package custody.transport.coded;

/** What was sent up to one datagram, and what a report says had arrived by then. */
record Progress(Sent sent, long arrivedAt, long datagrams, long bytes, long gaps) {
  /**
   * One datagram.
   *
   * @param bytes the total, up to and with this one
   * @param pacedBytes those of them that were not urgent
   * @param crowd among how many backlogs the pace was divided
   */
  record Sent(long sequence, long at, long bytes, long pacedBytes, int crowd) {}

  static final Progress NONE = new Progress(new Sent(0, 0, 0, 0, 1), 0, 0, 0, 0);
}
