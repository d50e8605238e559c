package custody.transport.quic;

import com.google.protobuf.MessageLite;
import custody.api.carrier.Frame;
import custody.transport.coded.CodedLink;
import io.grpc.Attributes;
import org.jspecify.annotations.Nullable;

/** What a call over QUIC offers its caller beyond gRPC's interface. Thread-safe. */
public final class QuicCall {
  /** An attribute of a call that has a connection. That need not be the peer's newest. */
  public static final Attributes.Key<QuicCall> KEY = Attributes.Key.create("quic");

  /** A link that awaits a report sends probes more often than this by itself. */
  private static final long IDLE_US = 500_000;

  private final Wire wire;
  private final int number;

  QuicCall(Wire wire, int number) {
    this.wire = wire;
    this.number = number;
  }

  /** Null until the handshake is done. */
  public CodedLink.@Nullable Health health() {
    return wire.health();
  }

  /** What all calls on the connection have yet to send, but for messages in the background. */
  public CodedLink.Unsent unsent() {
    return wire.unsent();
  }

  /** Asks the far end for a sign of life, unless the connection has just sent something. */
  public void probe() {
    Udp.LOOP.execute(() -> wire.keepAlive(IDLE_US));
  }

  /** As {@link CodedLink#afterDelivery}. */
  public void afterDelivery(Runnable action) {
    wire.afterDelivery(action);
  }

  /** As {@link CodedLink#afterTurn}. The action runs on the UDP thread. */
  public void afterTurn(int bytes, Runnable write) {
    wire.afterTurn(bytes, write);
  }

  /** Has the link {@linkplain CodedLink#startAfresh start afresh}, and then runs the action. */
  public void afterFreshStart(Runnable action) {
    wire.afterFreshStart(action);
  }

  /** As {@link CodedLink#sendInBackground}. */
  public void sendInBackground(MessageLite message) {
    wire.sendInBackground(Frame.newBuilder().setCall(number).build(), message);
  }
}
