package custody.transport.quic;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.unix.SegmentedDatagramPacket;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.PromiseNotifier;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Hands the kernel a row of packets of one size, for one address, as a single buffer. It then takes
 * them through its stack once, and cuts them apart at the end.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each packet's own promise is told.
public final class Segments extends ChannelOutboundHandlerAdapter {
  /** Their buffer must stay within the 32 KiB that the allocator caches for a thread. */
  private static final int MOST_BYTES = 32 << 10;

  /** Shorter ones are not those of a big message. */
  private static final int LEAST_PACKET_BYTES = 1000;

  private final BooleanSupplier isWanted;
  private final List<DatagramPacket> row = new ArrayList<>();
  private final List<ChannelPromise> promises = new ArrayList<>();
  private boolean works = EpollDatagramChannel.isSegmentedDatagramPacketSupported();

  public Segments(BooleanSupplier isWanted) {
    this.isWanted = isWanted;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    var packet = (DatagramPacket) message;
    if (!row.isEmpty() && !continuesRow(packet)) {
      writeRow(context);
    }
    if (works
        && sizeOf(packet) >= LEAST_PACKET_BYTES
        && (!row.isEmpty() || isWanted.getAsBoolean())) {
      row.add(packet);
      promises.add(promise);
    } else {
      writeRow(context);
      context.write(packet, promise);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    writeRow(context);
    context.flush();
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    writeRow(context);
    context.close(promise);
  }

  private boolean continuesRow(DatagramPacket packet) {
    return sizeOf(packet) == sizeOf(row.getFirst())
        && (row.size() + 1) * sizeOf(packet) <= MOST_BYTES
        && packet.recipient().equals(row.getFirst().recipient());
  }

  private void writeRow(ChannelHandlerContext context) {
    if (row.size() == 1) {
      context.write(row.getFirst(), promises.getFirst());
    } else if (row.size() > 1) {
      int size = sizeOf(row.getFirst());
      ByteBuf all = context.alloc().directBuffer(row.size() * size);
      var joined = new SegmentedDatagramPacket(all, size, row.getFirst().recipient());
      for (DatagramPacket packet : row) {
        all.writeBytes(packet.content());
        packet.release();
      }
      var notifier =
          new PromiseNotifier<Void, Future<Void>>(false, promises.toArray(ChannelPromise[]::new));
      // Some devices refuse it. Those packets are then lost, like any others.
      context.write(joined).addListener(sent -> works &= sent.isSuccess()).addListener(notifier);
    }
    row.clear();
    promises.clear();
  }

  private static int sizeOf(DatagramPacket packet) {
    return packet.content().readableBytes();
  }
}
