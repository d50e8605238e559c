package custody.server;

import static java.util.Objects.requireNonNull;

import custody.api.Site;
import custody.keys.SiteDirectory;
import custody.replication.link.Peers;
import custody.transport.Dialer;
import custody.transport.Listener;
import io.grpc.ManagedChannel;

/** The other replicas of this site, each known by the number in its certificate. */
record CertifiedPeers(String site, Dialer dialer) implements Peers {
  @Override
  public ManagedChannel dial(int number, String address) {
    return dialer.dialSibling(
        SiteDirectory.replicaName(number), Membership.present(described(), address));
  }

  @Override
  public boolean isCaller(int number) {
    return Listener.caller().name().equals(SiteDirectory.replicaName(number));
  }

  @Override
  public boolean isListed(int number, String address) {
    return address.equals(Membership.addresses(described()).get(number));
  }

  private Site described() {
    return requireNonNull(dialer.directory().site(site));
  }
}
