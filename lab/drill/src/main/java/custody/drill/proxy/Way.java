package custody.drill.proxy;

import java.net.InetSocketAddress;
import java.util.List;

/**
 * What lies between a process and another that it sends to.
 *
 * @param ends the outages of the two processes that bear on this way
 * @param destination the recipient itself, or its {@link Impostor}
 */
record Way(
    List<Outage> ends,
    Link out,
    Link back,
    InetSocketAddress recipient,
    InetSocketAddress destination) {

  /** For a connection that is not gRPC. */
  Way withoutImpostor() {
    return new Way(ends, out, back, recipient, recipient);
  }

  /** Whether bytes sent over {@code out} or {@code back} vanish just now. */
  boolean swallows(Link link) {
    // A one-way cut would stall TCP both ways, so it is left to the impostor, which drops messages.
    boolean intercepted = !destination.equals(recipient);
    return anEndIsDark()
        || (intercepted ? out.outage().dark() && back.outage().dark() : link.outage().dark());
  }

  /** Whether UDP packets sent over {@code out} vanish just now. */
  boolean dropsPackets() {
    return anEndIsDark() || out.outage().dark() || !out.carriesUdp();
  }

  private boolean anEndIsDark() {
    for (Outage end : ends) {
      if (end.dark()) {
        return true;
      }
    }
    return false;
  }
}
