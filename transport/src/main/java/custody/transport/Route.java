package custody.transport;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * How connections leave a process: directly, or through an HTTP CONNECT proxy.
 *
 * @param proxy if it is unresolved, its name is looked up at each dial
 * @param proxyUdp whether the proxy takes {@link RelayedDatagrams} too, on the UDP port of the same
 *     number, as a drill's does. Behind any other proxy there is no UDP.
 */
public record Route(@Nullable InetSocketAddress proxy, boolean proxyOwnSite, boolean proxyUdp) {
  public static final Route DIRECT = new Route(null, false);

  /** With a proxy, this is a route for gRPC alone. */
  public Route(@Nullable InetSocketAddress proxy, boolean proxyOwnSite) {
    this(proxy, proxyOwnSite, false);
  }

  @Nullable InetSocketAddress proxyFor(boolean ownSite) {
    return ownSite && !proxyOwnSite ? null : proxy;
  }
}
