package custody.drill.proxy;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Relays a unary call. A repeated request is a second call; if the request or every answer is lost,
 * the caller hears nothing until its deadline.
 */
final class UnaryRelay extends ServerCall.Listener<byte[]> {
  private final ServerCall<byte[], byte[]> caller;
  private final Onward onward;
  private final AtomicBoolean answered = new AtomicBoolean();

  UnaryRelay(ServerCall<byte[], byte[]> caller, Onward onward) {
    this.caller = caller;
    this.onward = onward;
  }

  UnaryRelay start() {
    caller.request(1);
    return this;
  }

  @Override
  public void onMessage(byte[] request) {
    for (int copies = onward.out().copies(); copies > 0; copies--) {
      ClientCall<byte[], byte[]> callee = onward.start(caller.getMethodDescriptor(), new Answer());
      callee.request(1);
      callee.sendMessage(request);
      callee.halfClose();
    }
  }

  private final class Answer extends ClientCall.Listener<byte[]> {
    private byte @Nullable [] reply;

    @Override
    public void onMessage(byte[] reply) {
      this.reply = reply;
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (onward.back().copies() == 0 || answered.getAndSet(true)) {
        return;
      }
      if (reply != null) {
        caller.sendHeaders(new Metadata());
        caller.sendMessage(reply);
      }
      caller.close(status, trailers);
    }
  }
}
