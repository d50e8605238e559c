package custody.transport.quic;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import custody.api.Encodings;
import custody.api.carrier.Frame;
import io.grpc.Attributes;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The caller's end of a streaming call. Until it is accepted it may move to another connection, and
 * what it sends may be lost. Its own methods are for the UDP thread, and gRPC's for any.
 */
final class MadeCall<O, I> extends ClientCall<O, I> {
  private record Place(QuicConnection connection, int number) {}

  private final QuicPeer peer;
  private final MethodDescriptor<O, I> method;
  private final Executor executor;
  private final Mailbox mailbox = new Mailbox(this::onMessage, this::deliverSoon);
  private Listener<I> listener = new Listener<>() {};
  private Map<String, String> headers = Map.of();
  private volatile @Nullable Place place;
  private volatile boolean isAccepted;
  private boolean isOver;

  MadeCall(QuicPeer peer, MethodDescriptor<O, I> method, Executor executor) {
    this.peer = peer;
    this.method = method;
    this.executor = executor;
  }

  @Override
  public void start(Listener<I> listener, Metadata headers) {
    this.listener = listener;
    this.headers = Frames.toMap(headers);
    Udp.LOOP.execute(() -> peer.open(this));
  }

  @Override
  public void request(int messages) {
    mailbox.request(messages);
  }

  @Override
  public boolean isReady() {
    Place now = place;
    return now != null && now.connection.wire.isReady();
  }

  @Override
  public Attributes getAttributes() {
    Place now = place;
    if (now == null) {
      return Attributes.EMPTY;
    }
    return Attributes.newBuilder()
        .set(QuicCall.KEY, new QuicCall(now.connection.wire, now.number))
        .build();
  }

  @Override
  public void sendMessage(O message) {
    Place now = place;
    if (now != null) {
      var heading = Frame.newBuilder().setCall(now.number).setHasHeaders(isAccepted);
      now.connection.wire.send(heading, (MessageLite) message);
    }
  }

  @Override
  public void cancel(@Nullable String message, @Nullable Throwable cause) {
    Udp.LOOP.execute(() -> {
      withdraw();
      end(Status.CANCELLED.withDescription(message), new Metadata());
    });
  }

  @Override
  public void halfClose() {
    throw new UnsupportedOperationException("an end could overtake the messages before it");
  }

  void openOn(QuicConnection connection, int number) {
    withdraw();
    connection.wire.send(
        Frame.newBuilder()
            .setCall(number)
            .setMethod(method.getFullMethodName())
            .putAllMetadata(headers));
    place = new Place(connection, number);
  }

  int number() {
    return requireNonNull(place).number;
  }

  boolean isAccepted() {
    return isAccepted;
  }

  boolean isFull() {
    return mailbox.isFull();
  }

  void onReady() {
    executor.execute(listener::onReady);
  }

  void onFrame(Frame frame) {
    if (frame.hasStatus()) {
      Status status = Status.fromCodeValue(frame.getStatus());
      end(status.withDescription(frame.getDescription()), Frames.metadataOf(frame));
      return;
    }
    if (!isAccepted) {
      isAccepted = true;
      Metadata accepted = Frames.metadataOf(frame);
      executor.execute(() -> listener.onHeaders(accepted));
    }
    mailbox.add(frame);
  }

  void end(Status status, Metadata trailers) {
    if (!isOver) {
      isOver = true;
      peer.forget(this);
      leave();
      executor.execute(() -> listener.onClose(status, trailers));
    }
  }

  private void onMessage(Frame frame) {
    if (!isOver) {
      I message = Encodings.parse(frame.getMessage(), method.getResponseMarshaller());
      executor.execute(() -> listener.onMessage(message));
    }
  }

  private void withdraw() {
    Place left = place;
    if (left != null) {
      left.connection.wire.send(
          Frame.newBuilder().setCall(left.number).setStatus(Status.Code.CANCELLED.value()));
      leave();
    }
  }

  private void leave() {
    Place left = place;
    if (left != null) {
      left.connection.wire.withdraw(left.number, /* isAnswer= */ false);
      left.connection.forget(this);
      place = null;
      // Its mailbox may have held up the other calls.
      left.connection.wire.resume();
    }
  }

  private void deliverSoon() {
    Place now = place;
    if (now != null) {
      now.connection.deliverSoon(mailbox);
    }
  }
}
