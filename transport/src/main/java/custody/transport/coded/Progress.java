package custody.transport.coded;

import custody.transport.coded.Clock.Load;

/** What was sent up to one datagram, and what a report says had arrived by then. */
record Progress(Sent sent, long arrivedAt, long datagrams, long bytes, long gaps) {
  /**
   * One datagram, and the totals up to and with it.
   *
   * @param bytes of the datagrams
   * @param pacedBytes all that was not urgent, over TCP too
   * @param spareBytes those of them that nobody waited for
   * @param load all that took this route
   * @param uplink all that took any route
   */
  record Sent(
      long sequence,
      long at,
      long bytes,
      long pacedBytes,
      long spareBytes,
      Load load,
      Load uplink) {}

  static final Progress NONE =
      new Progress(new Sent(0, 0, 0, 0, 0, Load.NONE, Load.NONE), 0, 0, 0, 0);
}
