package custody.transport.quic;

import com.google.common.util.concurrent.RateLimiter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.codec.quic.QuicConnectionIdGenerator;
import java.nio.ByteBuffer;
import java.security.SecureRandom;

/**
 * Tells a dialer that its connection belongs to a process that has gone.
 *
 * <p>UDP has no reset, so a listener that was killed and restarted looks like a slow one, which
 * {@link QuicPeer} spares a handshake for 8 s. So each listener begins its connections' ids with a
 * random tag, and answers a packet that has another tag with a notice. Anybody could forge one, so
 * it ends nothing. It only lets a dial begin at once beside a connection that is silent.
 */
final class RestartNotices extends ChannelInboundHandlerAdapter
    implements QuicConnectionIdGenerator {
  /** RFC 9000, section 17.3. A release that knows of no notice drops it, as for an unknown id. */
  private static final int SHORT_HEADER = 0x40;

  /** "restart" in ASCII. */
  private static final long NOTICE_ID = 0x72657374617274L;

  /** Shorter than any packet that is answered, so notices amplify nothing and cannot loop. */
  private static final int NOTICE_BYTES = 1 + Udp.ID_BYTES;

  private static final int NOTICES_PER_SECOND = 2000;

  private final QuicConnectionIdGenerator ids = QuicConnectionIdGenerator.signGenerator();
  private final short tag = (short) new SecureRandom().nextInt();
  private final RateLimiter notices = RateLimiter.create(NOTICES_PER_SECOND);

  static boolean isNotice(ByteBuf packet) {
    return packet.readableBytes() == NOTICE_BYTES
        && packet.getLong(packet.readerIndex() + 1) == NOTICE_ID;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The dialer's next probe earns another.
  public void channelRead(ChannelHandlerContext context, Object message) {
    var packet = (DatagramPacket) message;
    ByteBuf bytes = packet.content();
    if (bytes.readableBytes() > NOTICE_BYTES
        && !Udp.isOfHandshake(bytes)
        && bytes.getShort(bytes.readerIndex() + 1) != tag
        && notices.tryAcquire()) {
      ByteBuf notice = context.alloc().directBuffer().writeByte(SHORT_HEADER).writeLong(NOTICE_ID);
      context.writeAndFlush(new DatagramPacket(notice, packet.sender()));
    }
    context.fireChannelRead(packet);
  }

  @Override
  public ByteBuffer newId(int length) {
    return tagged(ids.newId(length));
  }

  @Override
  public ByteBuffer newId(ByteBuffer input, int length) {
    return tagged(ids.newId(input, length));
  }

  private ByteBuffer tagged(ByteBuffer id) {
    return ByteBuffer.allocate(id.remaining()).put(id).flip().putShort(0, tag);
  }

  @Override
  public int maxConnectionIdLength() {
    return ids.maxConnectionIdLength();
  }

  @Override
  public boolean isIdempotent() {
    return ids.isIdempotent();
  }
}
