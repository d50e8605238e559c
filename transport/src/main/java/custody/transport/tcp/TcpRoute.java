package custody.transport.tcp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.MessageLite;
import custody.api.carrier.Frame;
import custody.transport.coded.CodedLink;
import custody.transport.coded.TcpTurns;
import custody.transport.quic.Frames;
import custody.transport.quic.QuicCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes big messages to the replica that has accepted a call over QUIC. Whenever the uplink has
 * time to spare, a message goes by a TCP socket that has room, or else by the call's coded link.
 * What a socket has not delivered in time goes by the coded link too, so a message may arrive
 * twice. Nothing depends on why TCP fails: it may be blocked, or CUBIC may be meeting losses.
 *
 * <p>Its public methods are for any thread, and the rest for {@link Tcp#SENDING}.
 */
public final class TcpRoute<O extends MessageLite, I extends MessageLite> implements AutoCloseable {
  /** One socket carries 33 Mbit/s over 340 ms with 1% loss, since its buffer is bounded. */
  private static final int MOST_SOCKETS = 64;

  private static final int MOST_SOCKETS_OF_PROCESS = 256;
  private static final int FIRST_SOCKETS = 2;

  /** What a socket is given at once. */
  private static final int MOST_SLICE_BYTES = 64 << 10;

  /** A socket is mostly full for less than this, and a byte costs the coded link ten times more. */
  private static final long WAIT_FOR_SOCKET_NANOS = MILLISECONDS.toNanos(50);

  /**
   * A message is late after a second, the round trips of a slow start, and its time at this rate.
   */
  private static final long SLOW_BYTES_PER_SECOND = 1 << 20;

  private static final int SLOW_START_ROUND_TRIPS = 8;

  private static final long IDLE_NANOS = SECONDS.toNanos(10);
  private static final long LEAST_PAUSE_NANOS = SECONDS.toNanos(1);
  private static final long MOST_PAUSE_NANOS = SECONDS.toNanos(60);
  private static final int TICK_MS = 25;
  private static final int MESSAGES_AVERAGED = 16;

  private static final Logger LOG = LoggerFactory.getLogger(TcpRoute.class);

  private static int allSockets;

  private record Waiter(long serial, Runnable action) {}

  private final String site;
  private final QuicCall link;
  private final MethodDescriptor<O, I> method;
  private final Frame opening;
  private final Consumer<ChannelHandler> dial;
  private final Consumer<I> onAnswer;
  private final SendingSocket.Owner events = new Events();
  private final List<SendingSocket> sockets = new ArrayList<>();
  private final Queue<Outgoing> waiting = new ArrayDeque<>();

  /** Those that wait, and those that sockets have begun. Oldest first. */
  private final SequencedSet<Outgoing> unsettled = new LinkedHashSet<>();

  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private @Nullable Future<?> ticks;
  private long serial;
  private long mayDialNanos = System.nanoTime();
  private long pauseNanos = LEAST_PAUSE_NANOS;
  private volatile double transitMs;
  private volatile boolean hasUnsent;

  /** Of the unsettled messages. */
  private long unwrittenBytes;

  /** What the link's clock allows and has yet to be written. A last slice may overdraw it. */
  private long grantedBytes;

  private long askedBytes;
  private int askedTurns;
  private boolean isWorking;
  private boolean isClosed;

  /**
   * @param dial opens a TLS socket to that replica, on {@link Tcp#SENDING}, with the handler
   * @param onAnswer is called on that thread, with what the sockets bring back
   */
  public TcpRoute(
      String site,
      QuicCall link,
      MethodDescriptor<O, I> method,
      Metadata headers,
      Consumer<ChannelHandler> dial,
      Consumer<I> onAnswer) {
    this.site = site;
    this.link = link;
    this.method = method;
    this.opening =
        Frame.newBuilder()
            .setMethod(method.getFullMethodName())
            .putAllMetadata(Frames.toMap(headers))
            .build();
    this.dial = dial;
    this.onAnswer = onAnswer;
  }

  /** The caller bounds how much waits. */
  public void send(O message) {
    Tcp.SENDING.execute(() -> {
      if (isClosed) {
        return;
      }
      if (ticks == null) {
        ticks = Tcp.SENDING.scheduleWithFixedDelay(this::tick, TICK_MS, TICK_MS, MILLISECONDS);
      }
      var queued = new Outgoing(++serial, message);
      waiting.add(queued);
      unsettled.add(queued);
      unwrittenBytes += queued.unwrittenBytes();
      work();
    });
  }

  /** Runs the action once each message until now has arrived, or is with the coded link. */
  public void afterDelivery(Runnable action) {
    Tcp.SENDING.execute(() -> {
      waiters.add(new Waiter(serial, action));
      wakeWaiters();
    });
  }

  /** The usual time from a message's first byte to its receipt, or 0 if TCP has delivered none. */
  public int transitMs() {
    return (int) transitMs;
  }

  /** Whether a message waits for the link's clock or for a socket. */
  public boolean hasUnsent() {
    return hasUnsent;
  }

  /** Drops what has not been sent. */
  @Override
  public void close() {
    Tcp.SENDING.execute(() -> {
      isClosed = true;
      List.copyOf(sockets).forEach(this::drop);
      waiting.clear();
      unsettled.clear();
      waiters.clear();
      rest();
    });
  }

  private void work() {
    // A write that the kernel takes at once reports that from within.
    if (isWorking || isClosed) {
      return;
    }
    isWorking = true;
    try {
      var turns = TcpTurns.at(link.unsent().bytesPerSecond());
      for (SendingSocket socket; grantedBytes > 0 && (socket = nextToWrite()) != null; ) {
        int written = socket.write(Math.min(turns.bytes(), MOST_SLICE_BYTES));
        grantedBytes -= written;
        unwrittenBytes -= written;
      }
      while (!waiting.isEmpty() && (!hasSocket() || isTcpTooSlow(turns))) {
        dialMore();
        sendCoded(waiting.remove());
        // It comes once the coded link has sent that message.
        askForTurn(0);
      }
      while (grantedBytes + askedBytes < Math.min(unwrittenBytes, turns.aheadBytes())) {
        askForTurn(turns.bytes());
      }
    } finally {
      isWorking = false;
      hasUnsent = unwrittenBytes > 0 || askedTurns > 0;
    }
  }

  private void askForTurn(int bytes) {
    askedBytes += bytes;
    askedTurns++;
    Runnable onTurn =
        () -> {
          askedBytes -= bytes;
          askedTurns--;
          grantedBytes += bytes;
          work();
        };
    link.afterTurn(bytes, () -> Tcp.SENDING.execute(onTurn));
  }

  /** The oldest message goes first, and a new one is begun only if no other can go on. */
  private @Nullable SendingSocket nextToWrite() {
    SendingSocket free = null;
    SendingSocket oldest = null;
    long oldestSerial = Long.MAX_VALUE;
    for (SendingSocket socket : sockets) {
      Outgoing begun = socket.writing();
      if (socket.hasRoom() && begun == null && free == null) {
        free = socket;
      } else if (socket.hasRoom() && begun != null && begun.serial < oldestSerial) {
        oldest = socket;
        oldestSerial = begun.serial;
      }
    }
    if (oldest != null || free == null || waiting.isEmpty() || !waiting.element().mayBegin()) {
      return oldest;
    }
    free.begin(waiting.remove());
    return free;
  }

  /** Whether the clock has given all the turns that are saved up, and no socket could use them. */
  private boolean isTcpTooSlow(TcpTurns turns) {
    return askedTurns == 0
        && grantedBytes >= Math.min(unwrittenBytes, turns.aheadBytes())
        && System.nanoTime() - waiting.element().sinceNanos > WAIT_FOR_SOCKET_NANOS;
  }

  private boolean hasSocket() {
    return sockets.stream().anyMatch(socket -> socket.isAccepted);
  }

  /** More than doubles its sockets, but only once each has shown that it delivers in time. */
  private void dialMore() {
    if (System.nanoTime() - mayDialNanos >= 0
        && sockets.stream().allMatch(socket -> socket.hasDelivered)) {
      int spare = Math.max(FIRST_SOCKETS - sockets.size(), MOST_SOCKETS_OF_PROCESS - allSockets);
      int more = Math.min(sockets.size() + FIRST_SOCKETS, MOST_SOCKETS - sockets.size());
      for (int left = Math.min(more, spare); left > 0; left--) {
        allSockets++;
        sockets.add(new SendingSocket(events, opening));
        dial.accept(sockets.getLast());
      }
    }
  }

  private void sendCoded(Outgoing message) {
    if (!isClosed) {
      link.sendInBackground(message.message(method.getRequestMarshaller()));
    }
    settle(message);
  }

  private void settle(Outgoing message) {
    unwrittenBytes -= message.unwrittenBytes();
    message.release();
    unsettled.remove(message);
    wakeWaiters();
  }

  private void wakeWaiters() {
    while (!waiters.isEmpty()
        && (unsettled.isEmpty() || unsettled.getFirst().serial > waiters.element().serial())) {
      waiters.remove().action().run();
    }
  }

  private void tick() {
    long now = System.nanoTime();
    for (SendingSocket socket : List.copyOf(sockets)) {
      Outgoing oldest = socket.unconfirmed.peek();
      if (oldest != null && now - oldest.sinceNanos > allowedNanos(oldest)) {
        onFailed(socket, "it did not deliver in time");
      } else if (oldest == null && now - socket.usedNanos > IDLE_NANOS) {
        if (socket.isAccepted) {
          drop(socket);
        } else {
          onFailed(socket, "its dial was not answered");
        }
      }
    }
    work();
    if (!hasSocket()) {
      transitMs = 0;
    }
    if (sockets.isEmpty()) {
      rest();
    }
  }

  private void rest() {
    if (ticks != null) {
      ticks.cancel(false);
      ticks = null;
    }
  }

  private long allowedNanos(Outgoing message) {
    CodedLink.Health health = link.health();
    long roundTripNanos = health == null ? 0 : 1000 * health.roundTripUs();
    long rate = Math.clamp(link.unsent().bytesPerSecond() / 2, 1, SLOW_BYTES_PER_SECOND);
    return SECONDS.toNanos(1)
        + SLOW_START_ROUND_TRIPS * roundTripNanos
        + SECONDS.toNanos(message.bytes) / rate;
  }

  /** Each pause in dialling is twice the last, until sockets have worked for a while. */
  private void onFailed(SendingSocket socket, String why) {
    long now = System.nanoTime();
    if (now - mayDialNanos >= 0) {
      LOG.info("Sending states to {} by UDP in place of a TCP socket: {}", site, why);
      mayDialNanos = now + pauseNanos;
      pauseNanos = Math.min(2 * pauseNanos, MOST_PAUSE_NANOS);
    }
    drop(socket);
  }

  private void drop(SendingSocket socket) {
    sockets.remove(socket);
    allSockets--;
    socket.close();
    while (!socket.unconfirmed.isEmpty()) {
      sendCoded(socket.unconfirmed.remove());
    }
  }

  private final class Events implements SendingSocket.Owner {
    @Override
    public void onRoom() {
      work();
    }

    @Override
    public void onReceipt(Outgoing message) {
      long now = System.nanoTime();
      double tookMs = (now - message.sinceNanos) / 1e6;
      double usualMs = transitMs;
      if (usualMs == 0) {
        LOG.info("Sending states to {} by TCP", site);
      }
      transitMs = usualMs == 0 ? tookMs : usualMs + (tookMs - usualMs) / MESSAGES_AVERAGED;
      if (now - mayDialNanos > IDLE_NANOS) {
        pauseNanos = LEAST_PAUSE_NANOS;
      }
      settle(message);
    }

    @Override
    public void onAnswer(ByteBuf answer) throws IOException {
      if (!isClosed) {
        onAnswer.accept(Framing.parse(answer, method.getResponseMarshaller()));
      }
    }

    @Override
    public void onClosed(SendingSocket socket) {
      if (sockets.contains(socket)) {
        onFailed(socket, socket.whyClosed);
        work();
      }
    }
  }
}
