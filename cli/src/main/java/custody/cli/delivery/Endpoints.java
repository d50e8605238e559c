package custody.cli.delivery;

import com.google.common.net.InetAddresses;
import custody.cli.Failure;
import java.net.URI;
import java.net.URISyntaxException;

/** The URLs that payments may be posted to. */
final class Endpoints {
  private static final int LAST_PORT = 65_535;

  private Endpoints() {}

  static URI parse(String text) {
    URI url;
    try {
      url = new URI(text);
    } catch (URISyntaxException e) {
      throw Failure.badInput("--to is not a URL: %s", e.getReason());
    }
    if (url.getRawUserInfo() != null || url.getRawQuery() != null || url.getRawFragment() != null) {
      throw Failure.badInput(
          "--to may have no password, query or fragment, since the sink logs it. Prove who is calling with --bank-cert");
    }
    boolean isPlain = "http".equals(url.getScheme());
    if (url.getHost() == null
        || url.getPort() > LAST_PORT
        || !(isPlain || "https".equals(url.getScheme()))) {
      throw Failure.badInput("--to must look like https://HOST:PORT/PATH");
    } else if (isPlain && !isLoopback(url.getHost())) {
      throw Failure.badInput("--to must use https, unless the endpoint is on this machine");
    }
    return url;
  }

  private static boolean isLoopback(String host) {
    return host.equals("localhost")
        || (InetAddresses.isUriInetAddress(host)
            && InetAddresses.forUriString(host).isLoopbackAddress());
  }
}
