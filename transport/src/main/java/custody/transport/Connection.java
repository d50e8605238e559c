package custody.transport;

import custody.transport.coded.CodedLink;
import custody.transport.quic.QuicPeer;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import org.jspecify.annotations.Nullable;

/** The way to one replica, by either carrier. Over gRPC each stream has a connection of its own. */
sealed interface Connection {
  Channel calls();

  /** Null over gRPC. */
  CodedLink.@Nullable Health health();

  void close();

  record Grpc(ManagedChannel calls) implements Connection {
    @Override
    public CodedLink.@Nullable Health health() {
      return null;
    }

    @Override
    public void close() {
      calls.shutdownNow();
    }
  }

  record Quic(Channel calls, QuicPeer peer) implements Connection {
    @Override
    public CodedLink.@Nullable Health health() {
      return peer.health();
    }

    @Override
    public void close() {}
  }
}
