package custody.server;

import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.StatusRuntimeException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stream's messages, and gives a stand-in for one that does not parse. gRPC would end that
 * stream from the network's thread, which is not safe while another is sending on it.
 */
final class Unparsed<I extends MessageLite> implements PrototypeMarshaller<I> {
  private final PrototypeMarshaller<I> strict;
  private final I standIn;

  @SuppressWarnings("unchecked") // A message's builder makes its own type.
  Unparsed(MethodDescriptor.Marshaller<I> strict) {
    this.strict = (PrototypeMarshaller<I>) strict;
    this.standIn = (I) strict.parse(InputStream.nullInputStream()).newBuilderForType().build();
  }

  @SuppressWarnings("ReferenceEquality") // It equals a heartbeat.
  boolean isStandIn(I message) {
    return message == standIn;
  }

  @Override
  public InputStream stream(I message) {
    return strict.stream(message);
  }

  @Override
  public I parse(InputStream bytes) {
    try {
      return strict.parse(bytes);
    } catch (StatusRuntimeException _) {
      return standIn;
    }
  }

  @Override
  public @Nullable I getMessagePrototype() {
    return strict.getMessagePrototype();
  }

  @Override
  public Class<I> getMessageClass() {
    return strict.getMessageClass();
  }
}
