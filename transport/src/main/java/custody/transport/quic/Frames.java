package custody.transport.quic;

import static io.grpc.Metadata.ASCII_STRING_MARSHALLER;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import custody.api.carrier.Frame;
import io.grpc.Metadata;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Between gRPC's values and frames. Metadata is text, with one value a key. */
final class Frames {
  private Frames() {}

  static Frame.Builder of(int call, Object message) {
    return Frame.newBuilder().setCall(call).setMessage(((MessageLite) message).toByteString());
  }

  static Frame parse(byte[] bytes) throws IOException {
    CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    in.enableAliasing(true);
    return Frame.parseFrom(in);
  }

  static Map<String, String> toMap(Metadata metadata) {
    return metadata.keys().stream()
        .collect(Collectors.toMap(key -> key, key -> Objects.toString(metadata.get(key(key)))));
  }

  static Metadata metadataOf(Frame frame) {
    var metadata = new Metadata();
    frame.getMetadataMap().forEach((key, value) -> metadata.put(key(key), value));
    return metadata;
  }

  private static Metadata.Key<String> key(String name) {
    return Metadata.Key.of(name, ASCII_STRING_MARSHALLER);
  }
}
