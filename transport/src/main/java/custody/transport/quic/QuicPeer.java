package custody.transport.quic;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.handler.codec.quic.QuicSslContext;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Another site's replica, and the connection that all calls to it share, whichever end dialled.
 *
 * <p>A silent replica may be slow or gone, and a handshake would slow it further. So at first it is
 * only probed, or sent a dial's first packets again, which costs it next to nothing. Then {@link
 * #isUnreachable} allows gRPC, whose handshakes fall on other threads, and last there is a dial
 * beside the connection. That is given up only if it stays silent after a newer one has been made.
 * A replica that {@linkplain RestartNotices says it has restarted} is dialled without that wait. A
 * call needs an executor.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timer ends itself.
public final class QuicPeer extends Channel {
  /** A connection is silent only after a second, so this makes two. */
  private static final long UNANSWERED_PROBE_US = 1_000_000;

  private static final long UNANSWERED_FIRST_DIAL_US = 2_000_000;

  /** Processes that start together can take this long over a handshake. */
  private static final long SLOW_HANDSHAKE_US = 8_000_000;

  private static final long MEND_US = 250_000;

  /** Every other turn, so that dials to a site's dead replicas leave room in 64 kbit/s. */
  private static final long HELLO_REPEAT_US = MEND_US * 3 / 2;

  /** Every turn. */
  private static final long REPLY_REPEAT_US = MEND_US / 2;

  /** Where UDP is blocked for good, a hello is repeated ever more seldom. */
  private static final int SILENCE_PER_REPEAT = 400;

  private static final long DIAL_LIFE_US = 10_000_000;

  /**
   * A replica that stops closes its connections just before its socket. If it answered a dial in
   * between, its successor could not finish that handshake, and the dial would wait out its life.
   */
  private static final long PAUSE_AFTER_CLOSE_US = 400_000;

  /** No process restarts this fast, so connections this close come of both ends dialling. */
  private static final long TWINS_US = 1_000_000;

  /** An old connection that leaves a probe unanswered is silent by then. */
  private static final long SPEED_TEST_US = 1_200_000;

  /** A silence takes a second to notice, and the probes of standbys come seconds apart. */
  private static final long NOTICE_LIFE_US = 3_000_000;

  private final QuicDialer dialer;
  private final Consumer<BooleanSupplier> pacer;
  private final Supplier<CompletionStage<InetSocketAddress>> address;
  private final Supplier<QuicSslContext> tls;
  private volatile long unreachableAtUs = Long.MAX_VALUE;

  // The rest belong to the UDP thread.
  private long silentSinceUs = Long.MAX_VALUE;
  private final List<QuicConnection> present = new ArrayList<>();
  private final List<MadeCall<?, ?>> waiting = new ArrayList<>();
  private QuicDialer.@Nullable Dial dial;
  private long connectedUs;
  private long mayDialUs = Long.MIN_VALUE;
  private long noticeEndsUs = Long.MIN_VALUE;
  private boolean isMending;
  private boolean awaitsTurn;

  /**
   * The pacer gives each dial its turn, and is told whether the turn was used. Probes and repeats
   * take none, or those to dead replicas would keep the dials to live ones waiting.
   */
  public QuicPeer(
      QuicDialer dialer,
      Consumer<BooleanSupplier> pacer,
      Supplier<CompletionStage<InetSocketAddress>> address,
      Supplier<QuicSslContext> tls) {
    this.dialer = dialer;
    this.pacer = pacer;
    this.address = address;
    this.tls = tls;
  }

  @Override
  public <O, I> ClientCall<O, I> newCall(MethodDescriptor<O, I> method, CallOptions options) {
    return new MadeCall<>(this, method, requireNonNull(options.getExecutor()));
  }

  @Override
  public String authority() {
    return "";
  }

  /** Whether it has long owed an answer: it is down or cut off, or UDP is blocked. */
  public boolean isUnreachable() {
    return Udp.nowUs() >= unreachableAtUs;
  }

  /** Closes its connections, which ends the calls of both ends. Any thread may call this. */
  public void hangUp() {
    Udp.LOOP.execute(() -> List.copyOf(present).forEach(QuicConnection::close));
  }

  void open(MadeCall<?, ?> call) {
    if (present.isEmpty()) {
      waiting.add(call);
    } else {
      present.getLast().open(call);
    }
    if (present.isEmpty() || silentSinceUs != Long.MAX_VALUE) {
      onSilence();
    }
  }

  void forget(MadeCall<?, ?> call) {
    waiting.remove(call);
  }

  /** A handshake is done. */
  void add(QuicConnection connection) {
    var moving = new ArrayList<>(waiting);
    waiting.clear();
    if (Udp.nowUs() - connectedUs > TWINS_US) {
      // It may have restarted, and UDP has no reset.
      for (QuicConnection old : List.copyOf(present)) {
        old.madeCalls().stream().filter(call -> !call.isAccepted()).forEach(moving::add);
        old.wire.keepAlive(0);
        Udp.LOOP.schedule(() -> judge(old), SPEED_TEST_US, MICROSECONDS);
      }
      present.clear();
    }
    connectedUs = Udp.nowUs();
    connection.belongTo(this);
    present.add(connection);
    endSilence();
    spareDial();
    moving.forEach(connection::open);
  }

  private void judge(QuicConnection old) {
    if (old.wire.isSilent()) {
      old.close();
    } else if (old.isOpen()) {
      present.addFirst(old);
    }
  }

  void remove(QuicConnection connection) {
    if (present.remove(connection)) {
      mayDialUs = Udp.nowUs() + PAUSE_AFTER_CLOSE_US;
    }
  }

  void onDialled(QuicConnection connection) {
    dial = null;
    add(connection);
  }

  void onDialFailed(Status status) {
    dial = null;
    List.copyOf(waiting).forEach(call -> call.end(status, new Metadata()));
  }

  void onRestartNotice() {
    noticeEndsUs = Udp.nowUs() + NOTICE_LIFE_US;
  }

  void onSilence() {
    if (!isMending) {
      isMending = true;
      Udp.LOOP.execute(this::mend);
    }
  }

  /** Repeats for as long as a call waits in a silence. */
  private void mend() {
    custody.transport.Diag.count("q.mend");
    long now = Udp.nowUs();
    List<QuicConnection> silent = present.stream().filter(it -> it.wire.isSilent()).toList();
    boolean isWanted =
        !waiting.isEmpty() || silent.stream().anyMatch(it -> !it.madeCalls().isEmpty());
    if (isWanted) {
      if (!silent.isEmpty() || dial != null) {
        noteSilence(now);
      }
      for (QuicConnection connection : silent) {
        // Only an accepted call has work that waits for the end of a cut.
        boolean isUrgent = connection.madeCalls().stream().anyMatch(MadeCall::isAccepted);
        connection.wire.keepAlive(isUrgent ? 0 : (now - silentSinceUs) / 2);
      }
      boolean hasRestarted = now < noticeEndsUs && silent.size() == present.size();
      if (now >= mayDialUs
          && (present.isEmpty() || hasRestarted || now - silentSinceUs > custody.transport.Diag.stretch(SLOW_HANDSHAKE_US))) {
        keepDialling(now);
      }
    } else {
      spareDial();
      if (!present.isEmpty() && silent.isEmpty()) {
        endSilence();
      }
    }
    isMending = isWanted;
    if (isMending) {
      Udp.LOOP.schedule(this::mend, custody.transport.Diag.stretch(MEND_US), MICROSECONDS);
    }
  }

  private void noteSilence(long now) {
    silentSinceUs = Math.min(silentSinceUs, now);
    unreachableAtUs = silentSinceUs + custody.transport.Diag.stretch(patienceUs());
  }

  private long patienceUs() {
    if (!present.isEmpty()) {
      return UNANSWERED_PROBE_US;
    }
    return dialer.hasConnected() ? SLOW_HANDSHAKE_US : UNANSWERED_FIRST_DIAL_US;
  }

  private void endSilence() {
    silentSinceUs = Long.MAX_VALUE;
    unreachableAtUs = Long.MAX_VALUE;
  }

  private void keepDialling(long now) {
    if (dial != null && now - dial.waitingSinceUs() > custody.transport.Diag.stretch(DIAL_LIFE_US)) {
      dial.abandon();
      dial = null;
    }
    if (dial != null) {
      long helloUs = Math.max(HELLO_REPEAT_US, (now - silentSinceUs) / SILENCE_PER_REPEAT);
      dial.repeatIfOlderThan(dial.isAnswered() ? REPLY_REPEAT_US : helloUs);
    } else if (!awaitsTurn) {
      awaitsTurn = true;
      pacer.accept(this::takeTurn);
    }
  }

  private boolean takeTurn() {
    if (!awaitsTurn) {
      return false;
    }
    awaitsTurn = false;
    if (!present.isEmpty()) custody.transport.Diag.count(Udp.nowUs() < noticeEndsUs ? "q.notice" : "q.beside");
    dial = dialer.dial(this, address.get(), tls.get());
    noteSilence(Udp.nowUs());
    return true;
  }

  /** One that has been answered goes on, since the far end may already be using it. */
  private void spareDial() {
    awaitsTurn = false;
    if (dial != null && !dial.isAnswered()) {
      dial.abandon();
      dial = null;
    }
  }
}
