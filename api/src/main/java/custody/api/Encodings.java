package custody.api;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.Status;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads messages that may hold a big state, each copy of which stalls its thread for some ms. */
public final class Encodings {
  /** More than a run of small states, any one of which would keep the whole message alive. */
  private static final int SHARED_BYTES = 1 << 20;

  private Encodings() {}

  /** The method, with messages that are read as by {@link #parse}. */
  public static <I, O> MethodDescriptor<I, O> sharing(MethodDescriptor<I, O> method) {
    return method.toBuilder(
            new Sharing<>((PrototypeMarshaller<I>) method.getRequestMarshaller()),
            new Sharing<>((PrototypeMarshaller<O>) method.getResponseMarshaller()))
        .build();
  }

  private record Sharing<M>(PrototypeMarshaller<M> usual) implements PrototypeMarshaller<M> {
    @Override
    public M parse(InputStream in) {
      try {
        if (!(in instanceof KnownLength) || in.available() <= SHARED_BYTES) {
          return usual.parse(in);
        }
        var bytes = new byte[in.available()];
        new DataInputStream(in).readFully(bytes);
        return Encodings.parse(UnsafeByteOperations.unsafeWrap(bytes), usual);
      } catch (IOException e) {
        throw Status.INTERNAL.withCause(e).asRuntimeException();
      }
    }

    @Override
    public InputStream stream(M message) {
      return usual.stream(message);
    }

    @Override
    public @Nullable M getMessagePrototype() {
      return usual.getMessagePrototype();
    }

    @Override
    public Class<M> getMessageClass() {
      return usual.getMessageClass();
    }
  }

  /** Fails as the marshaller would. That itself reads a stream, and copies each state twice. */
  @SuppressWarnings("unchecked") // A prototype's parser gives its own type.
  public static <M> M parse(ByteString bytes, Marshaller<M> marshaller) {
    var prototype = (MessageLite) ((PrototypeMarshaller<M>) marshaller).getMessagePrototype();
    try {
      return (M) parse(bytes, requireNonNull(prototype).getParserForType());
    } catch (InvalidProtocolBufferException e) {
      throw Status.INTERNAL
          .withDescription("Invalid protobuf byte sequence")
          .withCause(e)
          .asRuntimeException();
    }
  }

  /** The result shares the bytes if they are many, and in one array. */
  private static <M> M parse(ByteString bytes, Parser<M> parser)
      throws InvalidProtocolBufferException {
    CodedInputStream in = bytes.newCodedInput();
    in.enableAliasing(bytes.size() > SHARED_BYTES);
    M message = parser.parseFrom(in);
    in.checkLastTagWas(0);
    return message;
  }
}
