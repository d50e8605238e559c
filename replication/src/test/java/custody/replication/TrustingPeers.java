package custody.replication;

import custody.replication.link.Peers;
import io.grpc.ManagedChannel;
import java.util.function.Function;

/** Replicas with no certificates, which take every caller at its word. */
public record TrustingPeers(Function<String, ManagedChannel> dialer) implements Peers {
  @Override
  public ManagedChannel dial(int number, String address) {
    return dialer.apply(address);
  }

  @Override
  public boolean isCaller(int number) {
    return true;
  }

  @Override
  public boolean isListed(int number, String address) {
    return false;
  }
}
