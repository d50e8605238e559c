package custody.drill.proxy;

import java.net.InetSocketAddress;

/**
 * What lies between a process and a replica that it dials.
 *
 * @param destination the replica itself, or its {@link Impostor} if {@code intercepted}
 */
record Way(
    Outage caller,
    Outage callee,
    Link out,
    Link back,
    InetSocketAddress destination,
    boolean intercepted) {

  /** Whether bytes sent over {@code out} or {@code back} vanish just now. */
  boolean swallows(Link link) {
    if (caller.dark() || callee.dark()) {
      return true;
    }
    // A one-way cut would stall TCP both ways, so it is left to the impostor, which drops messages.
    return intercepted ? out.outage().dark() && back.outage().dark() : link.outage().dark();
  }
}
