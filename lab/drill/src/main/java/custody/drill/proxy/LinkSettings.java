package custody.drill.proxy;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * How the link between two sites behaves, each way.
 *
 * @param jitterMs a round trip takes a random extra of up to this much
 * @param loss the share of UDP packets, or of gRPC messages, that are lost
 * @param burst how many packets are lost in a row, on average
 * @param duplicate the share that arrive twice
 * @param mbitPerSecond the cap that all the link's connections share, or 0 for none
 */
public record LinkSettings(
    double rttMs,
    double jitterMs,
    double loss,
    double burst,
    double duplicate,
    double mbitPerSecond,
    boolean udp) {
  /** A link that nobody has set. */
  public static final LinkSettings PERFECT = new LinkSettings(0, 0, 0, 0, 0);

  public LinkSettings {
    checkArgument(rttMs >= 0 && jitterMs >= 0, "rtt_ms and jitter_ms must be 0 or more");
    checkArgument(loss >= 0 && loss <= 1, "loss must be from 0 to 1");
    checkArgument(burst >= 1, "burst must be 1 or more");
    checkArgument(duplicate >= 0 && duplicate <= 1, "duplicate must be from 0 to 1");
    checkArgument(mbitPerSecond >= 0, "mbit_s must be positive, or 0 for no cap");
  }

  /** One that carries UDP, and loses packets singly. */
  public LinkSettings(
      double rttMs, double jitterMs, double loss, double duplicate, double mbitPerSecond) {
    this(rttMs, jitterMs, loss, 1, duplicate, mbitPerSecond, true);
  }

  /** Whether only a pair of sites that is relayed message by message can honour these. */
  public boolean needsMessages() {
    return loss > 0 || duplicate > 0;
  }
}
