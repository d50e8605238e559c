package custody.cli.delivery;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.hc.client5.http.DnsResolver;
import org.jspecify.annotations.Nullable;

/**
 * Puts first the address that last replied, so that a silent one costs its wait only once. The rest
 * are in random order, since a request has time for only a few.
 */
final class BankAddresses implements DnsResolver {
  private final DnsResolver names;
  private volatile @Nullable InetAddress lastGood;

  BankAddresses(DnsResolver names) {
    this.names = names;
  }

  void onReplyFrom(InetAddress address) {
    lastGood = address;
  }

  @Override
  public InetAddress[] resolve(String host) throws UnknownHostException {
    var addresses = new ArrayList<>(List.of(names.resolve(host)));
    Collections.shuffle(addresses);
    Collections.rotate(addresses, -Math.max(0, addresses.indexOf(lastGood)));
    return addresses.toArray(InetAddress[]::new);
  }

  @Override
  public String resolveCanonicalHostname(String host) throws UnknownHostException {
    return names.resolveCanonicalHostname(host);
  }
}
