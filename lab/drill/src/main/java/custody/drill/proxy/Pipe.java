package custody.drill.proxy;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import custody.drill.proxy.BulkTcp.Crossing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a connection: what is read from one channel is written, late and in order, to
 * another. Both channels are on one event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel, which is seen.
final class Pipe extends ChannelInboundHandlerAdapter {
  /** Linux's default limit on a receive window. */
  private static final int WINDOW_BYTES = 6 << 20;

  /** How far ahead of a capped link one connection may queue, and so delay the others. */
  private static final long QUEUE_NANOS = 2_000_000;

  /** Bytes on their way, or the sender's close if there are none. */
  private record Segment(long dueNanos, @Nullable ByteBuf bytes) {}

  private final Way way;
  private final Link link;
  private final Channel from;
  private final Channel to;
  private final Queue<Segment> inFlight = new ArrayDeque<>();
  private long heldBytes;
  private boolean overCap;
  private int losses;
  private @Nullable BulkTcp bulk;

  Pipe(Way way, Link link, Channel from, Channel to) {
    this.way = way;
    this.link = link;
    this.from = from;
    this.to = to;
  }

  void behaveAsBulkTcp() {
    bulk = new BulkTcp(link);
    from.config().setOption(ChannelOption.SO_RCVBUF, BulkTcp.RECEIVE_BUFFER_BYTES);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    send((ByteBuf) bytes);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    sendClose();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
    context.close();
  }

  void send(ByteBuf bytes) {
    long now = System.nanoTime();
    int size = bytes.readableBytes();
    Crossing crossing = bulk == null ? new Crossing(size, 0) : bulk.cross(size);
    long departure = link.departureNanos(now, crossing.wireBytes());
    long overNanos = departure - now - (bulk == null ? QUEUE_NANOS : BulkTcp.QUEUE_NANOS);
    if (overNanos > 0 && !overCap) {
      overCap = true;
      after(overNanos, this::backUnderCap);
    }
    heldBytes += weight(bytes);
    enqueue(new Segment(departure + (1 + 2L * crossing.resends()) * link.delayNanos(), bytes));
    throttle();
  }

  void sendClose() {
    enqueue(new Segment(System.nanoTime() + link.delayNanos(), null));
  }

  private void enqueue(Segment segment) {
    inFlight.add(segment);
    // Otherwise a timer is already set for the segment in front.
    if (inFlight.size() == 1) {
      deliver();
    }
  }

  private void deliver() {
    long now = System.nanoTime();
    for (Segment next; (next = inFlight.peek()) != null; ) {
      if (next.dueNanos() > now) {
        after(next.dueNanos() - now, this::deliver);
        break;
      }
      if (way.swallows(link)) {
        after(link.retransmitNanos(++losses), this::deliver);
        break;
      }
      losses = 0;
      write(inFlight.remove().bytes());
    }
    to.flush();
  }

  private void write(@Nullable ByteBuf bytes) {
    if (bytes == null) {
      to.write(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      return;
    }
    int size = weight(bytes);
    to.write(bytes)
        .addListener(_ -> {
          if (bulk == null) {
            onAcknowledged(size);
          } else {
            after(link.delayNanos(), () -> onAcknowledged(size));
          }
        });
  }

  private int weight(ByteBuf bytes) {
    return bulk == null ? bytes.capacity() : bytes.readableBytes();
  }

  private void onAcknowledged(int bytes) {
    heldBytes -= bytes;
    if (bulk != null) {
      bulk.onAcknowledged(bytes);
    }
    throttle();
  }

  private void backUnderCap() {
    overCap = false;
    throttle();
  }

  private void throttle() {
    from.config()
        .setAutoRead(!overCap && heldBytes < (bulk == null ? WINDOW_BYTES : bulk.windowBytes()));
  }

  private void after(long nanos, Runnable action) {
    to.eventLoop().schedule(action, nanos, NANOSECONDS);
  }

  /** Gives back the buffers of a pipe whose event loop is stopping. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (context.executor().isShuttingDown()) {
      inFlight.stream().map(Segment::bytes).forEach(ReferenceCountUtil::release);
      inFlight.clear();
    }
  }
}
