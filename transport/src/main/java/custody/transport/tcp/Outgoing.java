package custody.transport.tcp;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor.Marshaller;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * A message that has neither arrived nor been given to the coded link. Once it is begun it is kept
 * off the heap, where the collector would promote it. Used on {@link Tcp#SENDING}.
 */
final class Outgoing {
  /** Of all that are begun. */
  private static long allHeldBytes;

  final long serial;
  final int bytes;

  /** When it was queued, and later when it was begun. */
  long sinceNanos = System.nanoTime();

  private @Nullable MessageLite message;
  private @Nullable ByteBuf encoded;

  Outgoing(long serial, MessageLite message) {
    this.serial = serial;
    this.bytes = message.getSerializedSize();
    this.message = message;
  }

  boolean mayBegin() {
    return allHeldBytes + bytes <= Tcp.MOST_HELD_BYTES;
  }

  void begin() {
    encoded = Framing.encode(requireNonNull(message));
    message = null;
    allHeldBytes += bytes;
    sinceNanos = System.nanoTime();
  }

  int unwrittenBytes() {
    return encoded == null ? Integer.BYTES + bytes : encoded.readableBytes();
  }

  /** Its readable bytes are those that have yet to be written. */
  ByteBuf encoded() {
    return requireNonNull(encoded);
  }

  MessageLite message(Marshaller<? extends MessageLite> marshaller) {
    try {
      return message != null
          ? message
          : Framing.parse(encoded().slice(Integer.BYTES, bytes), marshaller);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("a message does not parse as it was encoded", e);
    }
  }

  void release() {
    if (encoded != null) {
      encoded.release();
      encoded = null;
      allHeldBytes -= bytes;
    }
  }
}
