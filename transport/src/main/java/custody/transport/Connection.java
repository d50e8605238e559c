package custody.transport;

import custody.transport.coded.CodedLink;
import custody.transport.quic.QuicConnection;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import org.jspecify.annotations.Nullable;

/** A connection to one replica, by either carrier. */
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

  record Quic(Channel calls, QuicConnection connection) implements Connection {
    @Override
    public CodedLink.@Nullable Health health() {
      return connection.health();
    }

    @Override
    public void close() {
      connection.close();
    }
  }
}
