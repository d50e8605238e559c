package custody.drill.proxy;

import static java.util.Objects.requireNonNull;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.SynchronizationContext;
import org.jspecify.annotations.Nullable;

/**
 * Relays a bidirectional stream through two {@link Lane}s. It reads a message only when the other
 * end has room for it, so it buffers nothing.
 */
final class StreamRelay extends ServerCall.Listener<byte[]> {
  private final SynchronizationContext serial =
      new SynchronizationContext(
          (thread, bug) -> thread.getUncaughtExceptionHandler().uncaughtException(thread, bug));
  private final ServerCall<byte[], byte[]> caller;
  private final Onward onward;
  private final Lane out;
  private final Lane back;
  private @Nullable ClientCall<byte[], byte[]> callee;
  private boolean awaitingRequest;
  private boolean awaitingReply;

  StreamRelay(ServerCall<byte[], byte[]> caller, Onward onward) {
    this.caller = caller;
    this.onward = onward;
    out = new Lane(onward.out(), serial, onward.scheduler());
    back = new Lane(onward.back(), serial, onward.scheduler());
  }

  StreamRelay start() {
    step(() -> out.signal(this::dial));
    return this;
  }

  @Override
  public void onMessage(byte[] request) {
    step(() -> {
      awaitingRequest = false;
      out.message(() -> requireNonNull(callee).sendMessage(request));
    });
  }

  @Override
  public void onHalfClose() {
    step(() -> out.signal(() -> requireNonNull(callee).halfClose()));
  }

  @Override
  public void onCancel() {
    step(() -> out.signal(() -> requireNonNull(callee).cancel("the caller went away", null)));
  }

  @Override
  public void onReady() {
    serial.execute(this::pull);
  }

  private void dial() {
    callee = onward.start(caller.getMethodDescriptor(), new Replies());
  }

  private void step(Runnable event) {
    serial.executeLater(event);
    serial.execute(this::pull);
  }

  private void pull() {
    if (!awaitingRequest && (callee == null || callee.isReady())) {
      awaitingRequest = true;
      caller.request(1);
    }
    if (!awaitingReply && callee != null && caller.isReady()) {
      awaitingReply = true;
      callee.request(1);
    }
  }

  private final class Replies extends ClientCall.Listener<byte[]> {
    private Metadata headers = new Metadata();
    private boolean headersSent;

    @Override
    public void onHeaders(Metadata received) {
      step(() -> headers = received);
    }

    @Override
    public void onMessage(byte[] reply) {
      step(() -> {
        awaitingReply = false;
        back.message(() -> forward(reply));
      });
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      step(() -> back.signal(() -> caller.close(status, trailers)));
    }

    @Override
    public void onReady() {
      serial.execute(StreamRelay.this::pull);
    }

    private void forward(byte[] reply) {
      if (!headersSent) {
        headersSent = true;
        caller.sendHeaders(headers);
      }
      caller.sendMessage(reply);
    }
  }
}
