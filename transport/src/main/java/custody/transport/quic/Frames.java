package custody.transport.quic;

import static io.grpc.Metadata.ASCII_STRING_MARSHALLER;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import custody.api.carrier.Frame;
import io.grpc.Metadata;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Between gRPC's values and frames. Metadata is text, with one value a key. */
public final class Frames {
  private Frames() {}

  static int sizeOf(Frame heading, @Nullable MessageLite message) {
    return heading.getSerializedSize()
        + (message == null
            ? 0
            : CodedOutputStream.computeMessageSize(Frame.MESSAGE_FIELD_NUMBER, message));
  }

  /** Encodes the message in its place, so that a big one is copied once. */
  static byte[] encode(Frame heading, @Nullable MessageLite message) {
    var bytes = new byte[sizeOf(heading, message)];
    try {
      var out = CodedOutputStream.newInstance(bytes);
      heading.writeTo(out);
      if (message != null) {
        out.writeMessage(Frame.MESSAGE_FIELD_NUMBER, message);
      }
    } catch (IOException e) {
      throw new AssertionError("a message is longer than it says", e);
    }
    return bytes;
  }

  static Frame parse(byte[] bytes) throws IOException {
    CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    in.enableAliasing(true);
    return Frame.parseFrom(in);
  }

  public static Map<String, String> toMap(Metadata metadata) {
    return metadata.keys().stream()
        .collect(Collectors.toMap(key -> key, key -> Objects.toString(metadata.get(key(key)))));
  }

  public static Metadata metadataOf(Frame frame) {
    var metadata = new Metadata();
    frame.getMetadataMap().forEach((key, value) -> metadata.put(key(key), value));
    return metadata;
  }

  private static Metadata.Key<String> key(String name) {
    return Metadata.Key.of(name, ASCII_STRING_MARSHALLER);
  }
}
