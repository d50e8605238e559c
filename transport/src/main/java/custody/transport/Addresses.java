package custody.transport;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;

/** The "host:port" addresses of replicas. */
public final class Addresses {
  private static final int HIGHEST_PORT = 65535;

  private Addresses() {}

  /** Parses without looking the host up. */
  public static HostAndPort parse(String address) {
    HostAndPort parsed;
    try {
      parsed = HostAndPort.fromString(address).requireBracketsForIPv6();
    } catch (IllegalArgumentException e) {
      throw malformed(address);
    }
    if (!parsed.hasPort() || !parsed.getHost().matches("[A-Za-z0-9._:-]+")) {
      throw malformed(address);
    }
    // The next port has to exist too.
    if (parsed.getPort() == 0 || parsed.getPort() == HIGHEST_PORT) {
      throw malformed(address);
    }
    return parsed;
  }

  /** Where the replica with this gRPC address serves HTTPS. */
  public static String https(String grpcAddress) {
    var grpc = parse(grpcAddress);
    return HostAndPort.fromParts(grpc.getHost(), grpc.getPort() + 1).toString();
  }

  /** Looks the host up, which may block. */
  public static InetSocketAddress resolve(String address) {
    var parsed = HostAndPort.fromString(address);
    return new InetSocketAddress(parsed.getHost(), parsed.getPort());
  }

  private static IllegalArgumentException malformed(String address) {
    return new IllegalArgumentException(
        "\"%s\" is not an address: write HOST:PORT, with a port from 1 to 65534"
            .formatted(address));
  }
}
