package custody.replication.link;

import io.grpc.ManagedChannel;

/** How the host reaches the other replicas, and knows who they are. Called on any thread. */
public interface Peers {
  /** Opens a new channel, on which a call fails unless the replica with that number answers. */
  ManagedChannel dial(int number, String address);

  /** Whether the call that this thread is serving comes from the replica with that number. */
  boolean isCaller(int number);

  /** Whether the newest known description of the site lists the replica. */
  boolean isListed(int number, String address);
}
