package custody.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Reads messages that may hold a big state, each copy of which stalls its thread for some ms. */
public final class Encodings {
  /** More than a run of small states, any one of which would keep the whole message alive. */
  private static final int SHARED_BYTES = 1 << 20;

  private Encodings() {}

  /** The result shares the bytes if they are many, and in one array. */
  public static <M> M parse(ByteString bytes, Parser<M> parser)
      throws InvalidProtocolBufferException {
    CodedInputStream in = bytes.newCodedInput();
    in.enableAliasing(bytes.size() > SHARED_BYTES);
    M message = parser.parseFrom(in);
    in.checkLastTagWas(0);
    return message;
  }
}
