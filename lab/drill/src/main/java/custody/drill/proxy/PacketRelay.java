package custody.drill.proxy;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import custody.transport.RelayedDatagrams;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Carries the UDP packets that one process sends. Each has a delay of its own, so jitter reorders
 * them. One timer serves them all, and those that are due leave in one system call.
 */
final class PacketRelay extends SimpleChannelInboundHandler<DatagramPacket> {
  /** Finds what lies between two sockets, or gives null if there is no such recipient. */
  interface Ways {
    @Nullable Way between(InetSocketAddress sender, InetSocketAddress recipient);
  }

  /** Packets that fall due this close together share a wake-up. None is ever early. */
  private static final long TICK_NANOS = 200_000;

  /** A gate that is behind must go on reading, or its socket would drop what it should delay. */
  private static final int MOST_AT_ONCE = 64;

  private record Flight(long dueNanos, long serial, Way way, DatagramPacket packet) {}

  private final Ways ways;
  private final ChannelFutureListener countUnsent;
  private final Queue<Flight> flights =
      new PriorityQueue<>(
          Comparator.comparingLong(Flight::dueNanos).thenComparingLong(Flight::serial));
  private long serial;
  private @Nullable ScheduledFuture<?> timer;
  private long timerNanos;

  /** Counts in {@code unsent} each packet that its socket fails to send. */
  PacketRelay(Ways ways, LongAdder unsent) {
    this.ways = ways;
    countUnsent = sent -> unsent.add(sent.isSuccess() ? 0 : 1);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
    ByteBuf bytes = packet.content();
    InetSocketAddress recipient = RelayedDatagrams.farEnd(bytes);
    Way way = recipient == null ? null : ways.between(packet.sender(), recipient);
    if (way == null || way.dropsPackets()) {
      return;
    }
    RelayedDatagrams.setFarEnd(bytes, packet.sender());
    Link link = way.out();
    long nowNanos = System.nanoTime();
    for (int copies = link.packetCopies(); copies > 0; copies--) {
      long waitNanos =
          link.queuePacket(nowNanos, bytes.readableBytes() - RelayedDatagrams.HEADER_BYTES);
      if (waitNanos >= 0) {
        // A slice would hold its whole batch's buffer for the length of the trip.
        var copy = new DatagramPacket(bytes.copy(), recipient);
        flights.add(new Flight(nowNanos + waitNanos + link.delayNanos(), serial++, way, copy));
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    deliver(context);
  }

  private void deliver(ChannelHandlerContext context) {
    long nowNanos = System.nanoTime();
    for (int i = 0; i < MOST_AT_ONCE && isDue(nowNanos); i++) {
      Flight flight = flights.remove();
      if (flight.way().dropsPackets()) {
        flight.packet().release();
      } else {
        context.write(flight.packet()).addListener(countUnsent);
      }
    }
    context.flush();
    if (!flights.isEmpty()) {
      wakeBy(context, flights.element().dueNanos() + TICK_NANOS);
    }
  }

  private boolean isDue(long nowNanos) {
    return !flights.isEmpty() && flights.element().dueNanos() <= nowNanos;
  }

  private void wakeBy(ChannelHandlerContext context, long atNanos) {
    if (timer != null) {
      if (timerNanos <= atNanos) {
        return;
      }
      timer.cancel(false);
    }
    timerNanos = atNanos;
    Runnable wake =
        () -> {
          timer = null;
          deliver(context);
        };
    timer = context.executor().schedule(wake, atNanos - System.nanoTime(), NANOSECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    flights.forEach(flight -> flight.packet().release());
    flights.clear();
  }
}
