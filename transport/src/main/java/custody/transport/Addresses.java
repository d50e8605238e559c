package custody.transport;

import com.google.common.net.HostAndPort;
import custody.api.Caller;
import custody.api.Member;
import custody.api.Site;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import org.jspecify.annotations.Nullable;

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
    // The next port has to exist too.
    if (!parsed.hasPort() || parsed.getPort() == 0 || parsed.getPort() == HIGHEST_PORT) {
      throw malformed(address);
    }
    if (!isDiallable(parsed.getHost())) {
      throw new IllegalArgumentException(
          "\"%s\" is not an address: its host must be an IP address, or a name of letters, digits, dots and inner hyphens"
              .formatted(address));
    }
    return parsed;
  }

  /** gRPC dials only what {@link URI} takes for a host, which rules out names such as "db_1". */
  private static boolean isDiallable(String host) {
    try {
      return host.matches("[A-Za-z0-9.:-]+") && new URI(null, host, null, null).getHost() != null;
    } catch (URISyntaxException e) {
      return false;
    }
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

  /** Where the caller listens, if it is one of that site's listed replicas. */
  public static @Nullable String of(Caller caller, Site site) {
    return site.getReplicasList().stream()
        .filter(it -> Subjects.replicaNumber(caller) == it.getNumber())
        .map(Member::getAddress)
        .findFirst()
        .orElse(null);
  }

  /** Where the replica joined its site. It is known to Raft by that, wherever it is now. */
  public static String first(Member replica) {
    return replica.getFirstAddress().isEmpty() ? replica.getAddress() : replica.getFirstAddress();
  }

  private static IllegalArgumentException malformed(String address) {
    return new IllegalArgumentException(
        "\"%s\" is not an address: write HOST:PORT, with a port from 1 to 65534"
            .formatted(address));
  }
}
