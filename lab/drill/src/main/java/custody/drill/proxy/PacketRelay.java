package custody.drill.proxy;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import custody.transport.RelayedDatagrams;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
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

  private record Parcel(Way way, DatagramPacket packet) {}

  private final Ways ways;
  private final Tally tally;
  private final ChannelFutureListener countUnsent;
  private final Flights<Parcel> flights =
      new Flights<>(it -> new Parcel(it.way(), it.packet().copy()), it -> it.packet().release());
  private final List<DatagramPacket> batch = new ArrayList<>();
  private @Nullable ScheduledFuture<?> timer;
  private long timerNanos;

  PacketRelay(Ways ways, Tally tally) {
    this.ways = ways;
    this.tally = tally;
    countUnsent = sent -> tally.unsent.add(sent.isSuccess() ? 0 : 1);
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
    // A slice would hold its whole batch's buffer for the length of the trip.
    var parcel = new Parcel(way, new DatagramPacket(bytes.copy(), recipient));
    int payloadBytes = bytes.readableBytes() - RelayedDatagrams.HEADER_BYTES;
    flights.send(parcel, payloadBytes, way.out(), System.nanoTime());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    deliver(context);
  }

  private void deliver(ChannelHandlerContext context) {
    long nowNanos = System.nanoTime();
    for (Flights.Flight<Parcel> flight;
        batch.size() < MOST_AT_ONCE && (flight = flights.poll(nowNanos)) != null; ) {
      if (flight.packet.way().dropsPackets()) {
        flight.packet.packet().release();
      } else {
        tally.onDelivery(nowNanos - flight.dueNanos);
        batch.add(flight.packet.packet());
      }
    }
    // Only neighbours with one recipient can go through the kernel as one. The sort is stable.
    batch.sort(Comparator.comparingInt(packet -> packet.recipient().getPort()));
    batch.forEach(packet -> context.write(packet).addListener(countUnsent));
    batch.clear();
    context.flush();
    if (!flights.isEmpty()) {
      wakeBy(context, flights.nextDueNanos() + TICK_NANOS);
    }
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
    flights.dropAll();
  }
}
