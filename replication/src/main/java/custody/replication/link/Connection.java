package custody.replication.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.replication.disk.Chunks;
import custody.replication.proto.Frame;
import custody.replication.proto.Hello;
import custody.replication.proto.Member;
import io.grpc.stub.CallStreamObserver;
import io.grpc.stub.StreamObserver;
import org.jspecify.annotations.Nullable;

/** One end of a stream between one start of this replica and one start of another. Thread-safe. */
abstract class Connection implements StreamObserver<Frame> {
  /** Well under gRPC's default limit, so that the host needs no special settings. */
  private static final int PART_BYTES = 1 << 20;

  private static final int MAX_FRAME_BYTES = 32 << 20;
  private static final int MAX_BACKLOG_BYTES = 48 << 20;
  static final Frame PING = Frame.newBuilder().setPing(true).build();
  private static final Frame PONG = Frame.newBuilder().setPong(true).build();

  private static final Frame GOT_PART = Frame.newBuilder().setGotPart(true).build();

  private volatile @Nullable CallStreamObserver<Frame> out;
  private volatile Hello peer = Hello.getDefaultInstance();
  private volatile boolean closed;
  private volatile boolean heard;
  private long backlogBytes;
  private ByteString parts = ByteString.EMPTY;

  Connection() {}

  Member peer() {
    return peer.getFrom();
  }

  /** The random id that the other replica drew when it started. */
  long peerStart() {
    return peer.getStartId();
  }

  boolean isClosed() {
    return closed;
  }

  /** Sends a frame, which may be lost. Closes a stream that the other end has stopped reading. */
  void send(Frame frame) {
    if (!trySend(frame)) {
      close();
    }
  }

  @Override
  public void onNext(Frame frame) {
    heard = true;
    if (closed) {
      return;
    }
    if (!peer.hasFrom()) {
      peer = frame.getHello();
      onHello(peer);
      return;
    }
    switch (frame.getKindCase()) {
      case PING -> send(PONG);
      case PONG -> {}
      case PART -> gather(frame.getPart());
      case LAST_PART -> finish(frame.getLastPart());
      default -> onFrame(frame);
    }
  }

  @Override
  public void onError(Throwable error) {
    if (markClosed()) {
      onClosed(String.valueOf(error.getMessage()));
    }
  }

  @Override
  public void onCompleted() {
    close();
  }

  abstract void onHello(Hello hello);

  abstract void onFrame(Frame frame);

  /** Releases what the stream holds. Called once, on any thread. */
  abstract void onClosed(String reason);

  void attach(CallStreamObserver<Frame> stream) {
    out = stream;
  }

  /** Whether anything has arrived since the last call. */
  boolean takeHeard() {
    boolean was = heard;
    heard = false;
    return was;
  }

  void close() {
    if (markClosed()) {
      onClosed("closed");
    }
  }

  private synchronized boolean markClosed() {
    boolean first = !closed;
    closed = true;
    return first;
  }

  private synchronized boolean trySend(Frame frame) {
    CallStreamObserver<Frame> stream = out;
    if (closed || stream == null) {
      return true;
    }
    int size = frame.getSerializedSize();
    backlogBytes = stream.isReady() ? size : backlogBytes + size;
    if (backlogBytes > MAX_BACKLOG_BYTES) {
      return false;
    }
    if (size <= PART_BYTES) {
      stream.onNext(frame);
      return true;
    }
    ByteString rest = Chunks.encode(frame);
    for (; rest.size() > PART_BYTES; rest = rest.substring(PART_BYTES)) {
      stream.onNext(Frame.newBuilder().setPart(rest.substring(0, PART_BYTES)).build());
    }
    stream.onNext(Frame.newBuilder().setLastPart(rest).build());
    return true;
  }

  private void gather(ByteString part) {
    parts = parts.concat(part);
    if (parts.size() > MAX_FRAME_BYTES) {
      close();
    } else {
      // Heartbeats are queued behind the other parts, so each part is a sign of life to both ends.
      send(GOT_PART);
      onFrame(GOT_PART);
    }
  }

  private void finish(ByteString lastPart) {
    ByteString whole = parts.concat(lastPart);
    parts = ByteString.EMPTY;
    try {
      onFrame(Frame.parseFrom(whole));
    } catch (InvalidProtocolBufferException e) {
      onError(e);
    }
  }
}
