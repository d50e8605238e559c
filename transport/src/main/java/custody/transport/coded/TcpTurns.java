package custody.transport.coded;

/**
 * How a route asks its link for {@linkplain CodedLink#afterTurn turns} to send over TCP.
 *
 * @param bytes the size of a turn: a millisecond of the link, in whole records of TLS
 * @param aheadBytes how much the route may have asked for, or saved up. Its thread must run to ask
 *     for more, so this is all that it can send for each wait for a core.
 */
public record TcpTurns(int bytes, long aheadBytes) {
  private static final int RECORD_BYTES = 16 << 10;
  private static final int MOST_RECORDS = 64;
  private static final int LEAST_AHEAD = 4;

  /** TCP makes up for as long a wait as the coded link does. */
  public static TcpTurns at(long bytesPerSecond) {
    int bytes = RECORD_BYTES * Math.clamp(bytesPerSecond / 1000 / RECORD_BYTES, 1, MOST_RECORDS);
    long catchUpBytes = bytesPerSecond * Clock.CATCH_UP_US / 1_000_000;
    return new TcpTurns(bytes, Math.max((long) LEAST_AHEAD * bytes, catchUpBytes));
  }
}
