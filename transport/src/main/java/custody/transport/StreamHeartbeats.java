package custody.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.io.InputStream;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A leader's end of a gRPC stream, which sends heartbeats while a caller's messages keep arriving
 * and it has nothing else to say. The caller's own heartbeats wait behind those messages, and TCP's
 * acknowledgements may come from a proxy, so nothing else shows it that a slow stream lives.
 */
final class StreamHeartbeats<I, O> extends SimpleForwardingServerCall<I, O> {
  private static final long EVERY_NANOS = MILLISECONDS.toNanos(200);

  /** gRPC lets one thread at a time use a call. */
  private final Lock turn = new ReentrantLock();

  private boolean isAccepted;
  private boolean isOwed;
  private long owedSinceNanos;

  StreamHeartbeats(ServerCall<I, O> call) {
    super(call);
  }

  /** Part of a message has arrived. It does not wait for a thread that is sending already. */
  void onBytes(long now) {
    if (!turn.tryLock()) {
      return;
    }
    try {
      if (isOwed && now - owedSinceNanos >= EVERY_NANOS && isAccepted && isReady()) {
        sendMessage(getMethodDescriptor().parseResponse(InputStream.nullInputStream()));
      }
      if (!isOwed) {
        isOwed = true;
        owedSinceNanos = now;
      }
    } finally {
      turn.unlock();
    }
  }

  @Override
  public void sendHeaders(Metadata headers) {
    inTurn(() -> {
      isAccepted = headers.containsKey(custody.transport.Listener.TERM);
      super.sendHeaders(headers);
    });
  }

  @Override
  public void sendMessage(O message) {
    inTurn(() -> {
      isOwed = false;
      super.sendMessage(message);
    });
  }

  @Override
  public void close(Status status, Metadata trailers) {
    inTurn(() -> {
      isAccepted = false;
      super.close(status, trailers);
    });
  }

  private void inTurn(Runnable use) {
    turn.lock();
    try {
      use.run();
    } finally {
      turn.unlock();
    }
  }
}
