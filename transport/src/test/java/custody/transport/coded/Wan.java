package custody.transport.coded;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.carrier.Datagram;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Links over simulated wires, with a seeded clock. Every message is checked as it arrives. */
final class Wan {
  static final long MS = 1000;
  static final long SECOND = 1000 * MS;

  private static final int QUIC_BYTES = 31;

  private record Event(long at, long order, Runnable action) {}

  private record Posted(ByteBuffer bytes, long at, Flow flow) {}

  final Random random;
  long now = SECOND;

  /** For the near ends of the links that are connected from now on. */
  boolean hasLargePackets = Boolean.getBoolean("large");

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  private final Map<Long, Posted> underWay = new HashMap<>();
  private long order;

  Wan(long seed) {
    random = new Random(seed);
  }

  void after(long us, Runnable action) {
    events.add(new Event(now + us, order++, action));
  }

  void run(long us) {
    long end = now + us;
    while (!events.isEmpty() && events.peek().at <= end) {
      Event next = events.remove();
      now = next.at;
      next.action.run();
    }
    now = end;
  }

  /** The sizes of states in the brief, as messages. */
  int mix() {
    int draw = random.nextInt(100);
    return 600
        + (draw < 70
            ? random.nextInt(256, 2048)
            : draw < 90 ? 16 << 10 : draw < 98 ? 64 << 10 : 256 << 10);
  }

  /** One direction of a wire, which links may share. */
  final class Wire {
    double mbit = 10_000;
    long queueUs = 50 * MS;
    double loss;
    int burst = 1;
    Predicate<Datagram> loses = _ -> false;
    long jitterUs;
    long detourUs;
    long cutUntil;
    long stalledUntil;
    long bytes;
    long packets;
    long overflowed;
    int bufferPackets = 180;

    /** A narrow route lies behind its sender's uplink. */
    @Nullable Wire behind;

    private double freeAt;
    private boolean isLosing;
    private int buffered;

    Wire losing(double share, int inBurstsOf) {
      loss = share;
      burst = inBurstsOf;
      return this;
    }

    void carry(int size, long delayUs, Runnable arrive) {
      if (behind == null) {
        enter(size, delayUs, arrive);
      } else {
        behind.carry(size, 0, () -> enter(size, delayUs, arrive));
      }
    }

    private void enter(int size, long delayUs, Runnable arrive) {
      bytes += size;
      packets++;
      double stays = Math.max(loss, 1 - 1.0 / burst);
      isLosing = random.nextDouble() < (isLosing ? stays : loss * (1 - stays) / (1 - loss));
      overflowed += freeAt - now > queueUs ? 1 : 0;
      if (!isLosing && now >= cutUntil && freeAt - now <= queueUs) {
        freeAt = Math.max(freeAt, (double) now) + size * 8 / mbit;
        after(
            (long) freeAt - now + delayUs + detourUs + random.nextLong(jitterUs + 1),
            () -> deliver(arrive));
      }
    }

    long queuedUs() {
      return Math.max(0, (long) freeAt - now);
    }

    /** It loses everything for a moment, now and then. */
    void blinkFor(long us, long meanGapUs, long eachUs) {
      for (double at = 0; at < us; at += random.nextExponential() * meanGapUs) {
        after((long) at, () -> cutUntil = now + eachUs);
      }
    }

    /** The reader stalls now and then, as for a collection, behind a default socket buffer. */
    void stallFor(long us, long meanGapUs, long longestUs) {
      for (double at = 0; at < us; at += random.nextExponential() * meanGapUs) {
        after(
            (long) at,
            () -> stalledUntil = Math.max(stalledUntil, now + random.nextLong(longestUs)));
      }
    }

    private void deliver(Runnable arrive) {
      if (now >= stalledUntil) {
        buffered = 0;
        arrive.run();
      } else if (++buffered <= bufferPackets) {
        after(stalledUntil - now, arrive);
      }
    }
  }

  /** Messages of one kind, and how long each took. */
  static final class Flow {
    final List<Long> tookUs = new ArrayList<>();
    boolean inBackground;
    int sent;
    long bytes;
    long lastArrivedAt;
    Runnable onArrival = () -> {};

    long over(long ms) {
      return sent - tookUs.stream().filter(us -> us <= ms * MS).count();
    }

    long percentileMs(double percent) {
      assertThat(tookUs).as("every message arrives").hasSize(sent);
      return tookUs.stream().sorted().toList().get((int) (percent / 100 * (sent - 1))) / MS;
    }
  }

  /** One end of a link. */
  final class End {
    final CodedLink link;
    boolean reads = true;
    Runnable onMessage = () -> {};
    int timers;

    /** How long it waits for a core when a timer is due. */
    long wakesLateUs;

    boolean readsOnlyWhenWoken;

    private int mostBytes = 1200 - QUIC_BYTES;
    private End peer = this;
    private long wakeAt = Long.MAX_VALUE;

    End(Crowd crowd, Wire out, long delayUs) {
      link =
          new CodedLink(
              crowd,
              datagram -> {
                assertThat(datagram.getSerializedSize() <= mostBytes)
                    .as("it fits a packet")
                    .isTrue();
                if (!out.loses.test(datagram)) {
                  out.carry(CodedLink.wireBytes(datagram), delayUs, () -> peer.receive(datagram));
                }
              },
              () -> after(wakesLateUs, this::flush));
    }

    private End withLargePackets() {
      link.useLargePackets();
      mostBytes = CodedLink.LARGE_PACKET_BYTES - QUIC_BYTES;
      return this;
    }

    void send(Flow flow, int size) {
      var bytes = new byte[size];
      random.nextBytes(bytes);
      ByteBuffer.wrap(bytes).putLong(++order);
      underWay.put(order, new Posted(ByteBuffer.wrap(bytes.clone()), now, flow));
      flow.sent++;
      if (flow.inBackground) {
        link.sendInBackground(bytes, CodedLink.NO_TOPIC);
      } else {
        link.send(bytes, now);
      }
      flush();
    }

    /** Sends at random moments, so many a second. */
    Flow sendFor(long us, double perSecond, IntSupplier size) {
      var flow = new Flow();
      for (double at = 0; at < us; at += random.nextExponential() * SECOND / perSecond) {
        after((long) at, () -> send(flow, size.getAsInt()));
      }
      return flow;
    }

    /** Replies to each message a little later. */
    Flow replyWith(int size) {
      var flow = new Flow();
      onMessage = () -> after(15 * MS, () -> send(flow, size));
      return flow;
    }

    Flow sendBacklog(Flow flow, long bytes) {
      for (long sent = 0; sent < bytes; sent += 256 << 10) {
        send(flow, 256 << 10);
      }
      return flow;
    }

    private void receive(Datagram datagram) {
      if (readsOnlyWhenWoken && now % wakesLateUs != 0) {
        after(wakesLateUs - now % wakesLateUs, () -> receive(datagram));
        return;
      }
      link.receive(datagram, now);
      flush();
    }

    void flush() {
      for (byte[] bytes; reads && (bytes = link.take()) != null; ) {
        Posted posted = underWay.remove(ByteBuffer.wrap(bytes).getLong());
        assertThat(posted).as("it arrives once").isNotNull();
        assertThat(posted.bytes.equals(ByteBuffer.wrap(bytes)))
            .as("it arrives as it was sent")
            .isTrue();
        posted.flow.tookUs.add(now - posted.at);
        posted.flow.bytes += bytes.length;
        posted.flow.lastArrivedAt = now;
        posted.flow.onArrival.run();
        onMessage.run();
      }
      long dueAt = link.flush(now);
      if (dueAt == Long.MAX_VALUE) {
        wakeAt = dueAt;
      } else if (dueAt < wakeAt - wakesLateUs) {
        wakeAt = Math.max(dueAt, now + MS) + wakesLateUs;
        long mine = wakeAt;
        after(
            wakeAt - now,
            () -> {
              if (wakeAt == mine) {
                wakeAt = Long.MAX_VALUE;
                timers++;
                flush();
              }
            });
      }
    }

    End peer() {
      return peer;
    }
  }

  /** Returns the near end. */
  End connect(Crowd near, Wire out, Crowd far, Wire back, long roundTripUs) {
    var one = new End(near, out, roundTripUs / 2);
    one.peer = new End(far, back, roundTripUs / 2);
    one.peer.peer = one;
    return hasLargePackets ? one.withLargePackets() : one;
  }
}
