package custody.transport.tcp;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes a bulk socket's messages, each of which follows its length in four bytes. The
 * caller's first is a {@code Frame} that names the method. The server's first accepts the call, and
 * it sends a {@link #RECEIPT} for each message that has arrived.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for a socket to close.
abstract class Framing extends ChannelInboundHandlerAdapter {
  /** In place of a length. */
  static final int RECEIPT = -1;

  private int length;
  private int lengthBytes;
  private @Nullable ByteBuf message;

  /** Returns whether a message of that length follows. Throws if the socket must be closed. */
  abstract boolean onLength(int bytes) throws IOException;

  /** The callee releases it. */
  abstract void onMessage(ByteBuf whole) throws IOException;

  static ByteBuf encode(MessageLite message) {
    int bytes = message.getSerializedSize();
    ByteBuf encoded = allocate(Integer.BYTES + bytes).writeInt(bytes);
    try {
      var out = CodedOutputStream.newInstance(encoded.nioBuffer(Integer.BYTES, bytes));
      message.writeTo(out);
      out.flush();
    } catch (IOException e) {
      throw new AssertionError("a message is longer than it says", e);
    }
    return encoded.writerIndex(Integer.BYTES + bytes);
  }

  /** The result shares none of the bytes. */
  @SuppressWarnings("unchecked") // A prototype's parser gives its own type.
  static <M> M parse(ByteBuf bytes, Marshaller<M> marshaller)
      throws InvalidProtocolBufferException {
    var prototype = (MessageLite) ((PrototypeMarshaller<M>) marshaller).getMessagePrototype();
    // A parser would copy a direct buffer whole, and then each state again.
    CodedInputStream in =
        UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(bytes)).newCodedInput();
    in.enableAliasing(true);
    M message = (M) requireNonNull(prototype).getParserForType().parseFrom(in);
    in.checkLastTagWas(0);
    return message;
  }

  static void require(boolean holds, String otherwise) throws IOException {
    if (!holds) {
      throw new IOException(otherwise);
    }
  }

  private static ByteBuf allocate(int bytes) {
    return Tcp.BUFFERS.directBuffer(bytes, bytes);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) throws IOException {
    var bytes = (ByteBuf) read;
    try {
      while (bytes.isReadable() && context.channel().isOpen()) {
        take(bytes);
      }
    } finally {
      bytes.release();
    }
  }

  private void take(ByteBuf bytes) throws IOException {
    if (message != null) {
      message.writeBytes(bytes, Math.min(bytes.readableBytes(), message.writableBytes()));
    } else {
      length = length << Byte.SIZE | bytes.readUnsignedByte();
      lengthBytes = (lengthBytes + 1) % Integer.BYTES;
      message = lengthBytes == 0 && onLength(length) ? allocate(length) : null;
    }
    ByteBuf whole = message;
    if (whole != null && !whole.isWritable()) {
      message = null;
      onMessage(whole);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (message != null) {
      message.release();
      message = null;
    }
  }

  /** The coded link carries whatever this socket has not, so no failure is worth a warning. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    abort(context);
  }

  /** From the head of the pipeline, since TLS would wait for the far end to read its last word. */
  static void abort(ChannelHandlerContext context) {
    ChannelHandlerContext first = context.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }
}
