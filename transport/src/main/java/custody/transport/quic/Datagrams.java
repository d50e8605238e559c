package custody.transport.quic;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import custody.api.carrier.Datagram;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Between datagrams and buffers, on the UDP thread, with no garbage of their size. A collection in
 * the middle of a big message would overflow the socket.
 */
final class Datagrams {
  private static final byte[] IN = new byte[Udp.RECEIVE_BYTES];
  private static final byte[] OUT = new byte[Udp.RECEIVE_BYTES];

  private Datagrams() {}

  /** The result is good until the next call. */
  static Datagram read(ByteBuf buffer) throws IOException {
    int size = buffer.readableBytes();
    buffer.readBytes(IN, 0, size);
    CodedInputStream in = UnsafeByteOperations.unsafeWrap(IN, 0, size).newCodedInput();
    in.enableAliasing(true);
    return Datagram.parseFrom(in);
  }

  static ByteBuf write(Datagram datagram, ByteBufAllocator buffers) {
    try {
      datagram.writeTo(CodedOutputStream.newInstance(OUT));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int size = datagram.getSerializedSize();
    return buffers.directBuffer(size).writeBytes(OUT, 0, size);
  }
}
