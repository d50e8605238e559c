package custody.transport.quic;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Strings.nullToEmpty;

import com.google.protobuf.MessageLite;
import custody.api.Encodings;
import custody.api.carrier.Frame;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLSession;

/** The calls that the far end of a connection has made. Used on the UDP thread. */
final class ServedCalls {
  private static final int MOST_CALLS = 64;

  /** Each call is answered, so a caller that reads nothing may make only so many. */
  private static final int MOST_UNREAD_CALLS = 1024;

  private final QuicConnection connection;
  private final Supplier<SSLSession> session;
  private final Methods methods;
  private final Map<Integer, Call<?, ?>> calls = new HashMap<>();

  /** The end of a call can overtake its start. */
  private int highestEndedUnseen;

  private int unreadCalls;

  ServedCalls(QuicConnection connection, Supplier<SSLSession> session, Methods methods) {
    this.connection = connection;
    this.session = session;
    this.methods = methods;
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  boolean isFull() {
    for (Call<?, ?> call : calls.values()) {
      if (call.mailbox.isFull()) {
        return true;
      }
    }
    return false;
  }

  void onFrame(Frame frame) {
    Call<?, ?> call = calls.get(frame.getCall());
    if (call == null) {
      if (frame.hasStatus()) {
        highestEndedUnseen = Math.max(highestEndedUnseen, frame.getCall());
      } else if (!frame.getMethod().isEmpty()) {
        open(frame);
      }
    } else if (frame.hasStatus()) {
      call.onCancel();
    } else {
      if (frame.getHasHeaders()) {
        call.headers = Map.of();
      }
      call.mailbox.add(frame);
    }
  }

  void onReady() {
    List.copyOf(calls.values()).forEach(call -> call.listener.onReady());
  }

  void onClosed() {
    List.copyOf(calls.values()).forEach(Call::onCancel);
  }

  private void open(Frame frame) {
    unreadCalls = connection.wire.isReady() ? 0 : unreadCalls + 1;
    checkArgument(unreadCalls <= MOST_UNREAD_CALLS, "it reads no answers");
    ServerMethodDefinition<?, ?> method = methods.named(frame.getMethod());
    if (method == null) {
      end(frame.getCall(), Status.UNIMPLEMENTED, new Metadata());
    } else if (frame.getCall() <= highestEndedUnseen || calls.size() >= MOST_CALLS) {
      end(frame.getCall(), Status.UNAVAILABLE.withDescription("call again"), new Metadata());
    } else {
      start(method, frame);
    }
  }

  private <I, O> void start(ServerMethodDefinition<I, O> method, Frame frame) {
    var started = new Call<>(method.getMethodDescriptor(), frame.getCall());
    calls.put(frame.getCall(), started);
    started.listener = method.getServerCallHandler().startCall(started, Frames.metadataOf(frame));
  }

  private void end(int call, Status status, Metadata trailers) {
    connection.wire.send(
        Frame.newBuilder()
            .setCall(call)
            .setAnswer(true)
            .setStatus(status.getCode().value())
            .setDescription(nullToEmpty(status.getDescription()))
            .putAllMetadata(Frames.toMap(trailers)));
  }

  private final class Call<I, O> extends ServerCall<I, O> {
    private final MethodDescriptor<I, O> method;
    private final int number;
    private final Mailbox mailbox = new Mailbox(this::onMessage, this::deliverSoon);
    private Listener<I> listener = new Listener<>() {};
    private volatile Map<String, String> headers = Map.of();
    private volatile boolean isCancelled;

    Call(MethodDescriptor<I, O> method, int number) {
      this.method = method;
      this.number = number;
    }

    @Override
    public Attributes getAttributes() {
      return Attributes.newBuilder()
          .set(Grpc.TRANSPORT_ATTR_SSL_SESSION, session.get())
          .set(QuicListener.IS_SILENT, connection.wire::isSilent)
          .build();
    }

    @Override
    public MethodDescriptor<I, O> getMethodDescriptor() {
      return method;
    }

    @Override
    public void request(int messages) {
      mailbox.request(messages);
    }

    @Override
    public void sendHeaders(Metadata metadata) {
      headers = Frames.toMap(metadata);
    }

    @Override
    public void sendMessage(O message) {
      if (!isCancelled) {
        Frame.Builder frame = Frame.newBuilder().setCall(number).setAnswer(true);
        Map<String, String> owed = headers;
        connection.wire.send(
            owed.isEmpty() ? frame : frame.putAllMetadata(owed), (MessageLite) message);
      }
    }

    @Override
    public boolean isReady() {
      return connection.wire.isReady();
    }

    @Override
    public boolean isCancelled() {
      return isCancelled;
    }

    @Override
    public void close(Status status, Metadata trailers) {
      Udp.LOOP.execute(() -> {
        if (calls.remove(number, this)) {
          listener.onComplete();
        }
      });
      end(number, status, trailers);
    }

    private void onMessage(Frame frame) {
      if (calls.get(number) == this) {
        listener.onMessage(Encodings.parse(frame.getMessage(), method.getRequestMarshaller()));
      }
    }

    private void onCancel() {
      calls.remove(number);
      isCancelled = true;
      connection.wire.withdraw(number, /* isAnswer= */ true);
      listener.onCancel();
    }

    private void deliverSoon() {
      connection.deliverSoon(mailbox);
    }
  }
}
