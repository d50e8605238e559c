package custody.transport;

import io.grpc.Channel;
import io.grpc.ManagedChannel;

/** The way to one replica, by either carrier. */
sealed interface Connection {
  Channel calls();

  /** One stream's own. */
  record Grpc(ManagedChannel calls) implements Connection {}

  /** Shared, so it outlives a stream. */
  record Quic(Channel calls) implements Connection {}
}
