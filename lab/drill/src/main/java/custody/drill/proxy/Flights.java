package custody.drill.proxy;

import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The packets on their way from one process. Each queues at its site's uplink, may be lost, queues
 * at its link, crosses it, and queues at the recipient's site. It joins each queue only once it has
 * got there, since a place that was booked ahead would leave the line idle until then.
 *
 * <p>It reads no clock, and is for one thread.
 */
final class Flights<P> {
  /** What a packet meets next. */
  private enum Leg {
    SENDERS_UPLINK,
    LINK,
    RECIPIENTS_UPLINK,
    ARRIVAL
  }

  /** A packet, and when it reaches its next leg. */
  static final class Flight<P> {
    final P packet;
    long dueNanos;
    private final Link link;
    private final int bytes;
    private Leg leg = Leg.SENDERS_UPLINK;

    private Flight(P packet, int bytes, Link link, long dueNanos) {
      this.packet = packet;
      this.bytes = bytes;
      this.link = link;
      this.dueNanos = dueNanos;
    }
  }

  /** A packet may wait this long behind one that was queued sooner and is due later. */
  private static final long SLOT_NANOS = 100_000;

  /**
   * By slot of time, and none is empty. A heap of single packets took half of a core at 1 Gbit/s
   * (journal/measuring-evacuations.md).
   */
  private final NavigableMap<Long, Queue<Flight<P>>> waiting = new TreeMap<>();

  private final UnaryOperator<P> repeat;
  private final Consumer<P> drop;

  /** Takes how to make a second packet of one that is repeated, and what to do with a lost one. */
  Flights(UnaryOperator<P> repeat, Consumer<P> drop) {
    this.repeat = repeat;
    this.drop = drop;
  }

  void send(P packet, int payloadBytes, Link link, long nowNanos) {
    advance(new Flight<>(packet, payloadBytes, link, nowNanos), nowNanos);
  }

  /** Takes the next packet that has arrived by now, if any has. */
  @Nullable Flight<P> poll(long nowNanos) {
    while (!isEmpty() && nextDueNanos() <= nowNanos) {
      Queue<Flight<P>> slot = waiting.firstEntry().getValue();
      Flight<P> flight = slot.remove();
      if (slot.isEmpty()) {
        waiting.pollFirstEntry();
      }
      if (flight.leg == Leg.ARRIVAL) {
        return flight;
      }
      advance(flight, nowNanos);
    }
    return null;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** When {@link #poll} next has work to do. There must be a packet. */
  long nextDueNanos() {
    return waiting.firstEntry().getValue().element().dueNanos;
  }

  void dropAll() {
    waiting.values().forEach(slot -> slot.forEach(flight -> drop.accept(flight.packet)));
    waiting.clear();
  }

  private void advance(Flight<P> flight, long nowNanos) {
    Link link = flight.link;
    switch (flight.leg) {
      case SENDERS_UPLINK ->
          await(
              flight, Leg.LINK, link.sender().queuePacket(flight.dueNanos, nowNanos, flight.bytes));
      case LINK -> {
        int copies = link.packetCopies();
        if (copies == 2) {
          P again = repeat.apply(flight.packet);
          cross(new Flight<>(again, flight.bytes, link, flight.dueNanos), nowNanos);
        }
        if (copies == 0) {
          drop.accept(flight.packet);
        } else {
          cross(flight, nowNanos);
        }
      }
      case RECIPIENTS_UPLINK ->
          await(
              flight,
              Leg.ARRIVAL,
              link.recipient().queuePacket(flight.dueNanos, nowNanos, flight.bytes));
      case ARRIVAL -> throw new IllegalStateException("the packet has arrived");
    }
  }

  private void cross(Flight<P> flight, long nowNanos) {
    long leavesNanos = flight.link.queuePacket(flight.dueNanos, nowNanos, flight.bytes);
    await(
        flight,
        Leg.RECIPIENTS_UPLINK,
        leavesNanos == Cap.DROPPED ? Cap.DROPPED : leavesNanos + flight.link.delayNanos());
  }

  private void await(Flight<P> flight, Leg leg, long dueNanos) {
    if (dueNanos == Cap.DROPPED) {
      drop.accept(flight.packet);
    } else {
      flight.leg = leg;
      flight.dueNanos = dueNanos;
      waiting
          .computeIfAbsent(Math.floorDiv(dueNanos, SLOT_NANOS), _ -> new ArrayDeque<>())
          .add(flight);
    }
  }
}
