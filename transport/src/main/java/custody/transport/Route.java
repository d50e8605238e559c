package custody.transport;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** How connections leave a process: directly, or through an HTTP CONNECT proxy. */
public record Route(@Nullable InetSocketAddress proxy, boolean proxyOwnSite) {
  public static final Route DIRECT = new Route(null, false);

  @Nullable InetSocketAddress proxyFor(boolean ownSite) {
    return ownSite && !proxyOwnSite ? null : proxy;
  }
}
