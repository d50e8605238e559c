package custody.transport.coded;

import static java.util.Objects.requireNonNull;

import custody.api.carrier.Datagram;
import custody.api.carrier.Report;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages as shards and parity, and tops up each piece until it is reported whole.
 *
 * <p>An end is <em>asking</em> from when it sends something until it has no piece unconfirmed and
 * lacks none of its peer's. It then probes if reports are late. So a reply that goes before the
 * report of its request need not ask: were it lost, the peer would probe.
 */
final class CodedSender {
  private static final long FIRST_PROBE_US = 30_000;
  private static final long PROBE_US = 100_000;

  /** After this long a silence only probes and urgent messages are sent. */
  static final long SILENT_US = 1_000_000;

  /** Sending without a break for this long is a backlog, and so is having this much to send. */
  private static final long BACKLOG_US = 60_000;

  private static final int BACKLOG_BYTES = 3 << 19;

  /** A link that is behind its pace must not keep its thread from reading the sockets. */
  private static final int SHARDS_AT_ONCE = 128;

  /** Late messages have one turn in so many, so that nothing starves them. */
  private static final int TURNS = 4;

  /** A quiet link has no more unconfirmed. */
  private static final int FEW_PIECES = 8;

  /** Of TCP, IP and TLS, in a full packet. */
  private static final double TCP_WIRE_BYTES_PER_BYTE = 1.04;

  /** Probes time the queue while bytes go over TCP, and a sample needs so many. */
  private static final long TIMING_US =
      CongestionControl.SAMPLE_US / CongestionControl.SAMPLE_DATAGRAMS;

  /** What waits for a turn that nothing else wants. */
  private sealed interface Spare {
    int size();
  }

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Deferred(byte[] bytes, long topic) implements Spare {
    @Override
    public int size() {
      return bytes.length;
    }
  }

  private record TcpTurn(int size, Runnable write) implements Spare {}

  private record Resting(Piece piece, long until) {}

  final Path path;
  final Undelivered undelivered = new Undelivered();
  final Lag lag = new Lag();
  boolean waitsForPeer;
  boolean hasLargePackets;

  private final Crowd crowd;
  private final Uplink uplink;
  private final Turns.Place place;
  private final CodedReceiver receiver;
  private final Consumer<Datagram> out;
  private final WaitingPieces waiting = new WaitingPieces();
  private final Queue<Spare> background = new ArrayDeque<>();
  private final Blockage blockage = new Blockage();
  private final Queue<Resting> resting =
      new PriorityQueue<>(Comparator.comparingLong(Resting::until));
  private final TreeMap<Long, Piece> unconfirmed = new TreeMap<>();
  private long messages;
  private long pieces;
  private long unsentBytes;
  private long unsentPromptBytes;
  private long begunWeight;
  private long takenWeight;
  private long turn;
  private int peersFreshStarts;
  private long heldBackSince = Long.MAX_VALUE;
  private long probeAt = Long.MAX_VALUE;
  private long askingSince = Long.MAX_VALUE;
  private boolean isProbeUnanswered;

  /** The receiver is this end's own, whose reports ride on what is sent. */
  CodedSender(Crowd crowd, CodedReceiver receiver, Consumer<Datagram> out, Runnable onTurn) {
    this.crowd = crowd;
    uplink = crowd.uplink;
    place = new Turns.Place(onTurn);
    this.receiver = receiver;
    this.out = out;
    path = new Path(crowd);
  }

  void add(byte[] bytes, long topic, long now) {
    add(new Piece.Message(bytes, topic, messages++, now, false), now);
  }

  private void add(Piece.Message message, long now) {
    undelivered.add(message);
    boolean isLarge = hasLargePackets && message.bytes.length > CodedLink.LARGE_MESSAGE_BYTES;
    waiting.add(new Piece(message, isLarge, 0), now);
    countUnsent(message, message.bytes.length);
    probeIfSilent(now + FIRST_PROBE_US, now);
  }

  private void countUnsent(Piece.Message message, int change) {
    unsentBytes += change;
    unsentPromptBytes += message.inBackground ? 0 : change;
  }

  void addInBackground(byte[] bytes, long topic) {
    background.add(new Deferred(bytes, topic));
  }

  void addTurn(int bytes, Runnable write) {
    background.add(new TcpTurn(bytes, write));
  }

  void close() {
    uplink.turns.leave(place);
    while (!background.isEmpty()) {
      if (background.remove() instanceof TcpTurn tcp) {
        tcp.write.run();
      }
    }
  }

  void withdraw(long topic) {
    background.removeIf(spare -> spare instanceof Deferred message && message.topic == topic);
    for (Piece.Message message : waiting.withdraw(topic)) {
      countUnsent(message, -message.bytes.length);
      undelivered.remove(message);
    }
  }

  /** Sends what is due, and returns when more will be. */
  long send(long now) {
    while (restedAt() <= now) {
      waiting.add(resting.remove().piece(), now);
    }
    long dueAt = sendShards(now);
    uplink.turns.setUnsent(place, unsentPromptBytes);
    crowd.setLeaving(this, hasBacklog(now) && !isSilent(now));
    if ((unsentBytes > 0 || undelivered.isAwaited()) && !isAsking()) {
      ask(FIRST_PROBE_US, now);
    }
    if (now >= probeAt) {
      probe(now);
    } else if (now >= receiver.reportAt()) {
      out.accept(blockage.finish(withReport(Datagram.newBuilder(), now)));
    }
    return Math.min(Math.min(dueAt, probeAt), Math.min(restedAt(), receiver.reportAt()));
  }

  private long restedAt() {
    return resting.isEmpty() ? Long.MAX_VALUE : resting.element().until();
  }

  private long sendShards(long now) {
    long lastTurn = turn + SHARDS_AT_ONCE;
    while (true) {
      if (path.hasRoomForUrgent(now) && waiting.hasUrgent(room(), now)) {
        sendShard(waiting.chosen(), true, now);
        continue;
      }
      Piece piece = waiting.choose(false, room(), now);
      boolean isOverTcp =
          background.peek() instanceof TcpTurn && (piece == null || !path.hasRoomInQuic());
      if (piece == null && background.isEmpty()) {
        heldBackSince = Long.MAX_VALUE;
        return stepAside();
      }
      long dueAt = nextTurnAt(isOverTcp ? null : piece, isOverTcp, now);
      if (dueAt > now || turn == lastTurn) {
        heldBackSince = Math.min(heldBackSince, now);
        return Math.max(dueAt, now);
      }
      if (isOverTcp || piece == null) {
        uplink.turns.onSpareTurn(place, background.element().size());
        switch (background.remove()) {
          case TcpTurn tcp -> give(tcp, now);
          case Deferred(byte[] bytes, long topic) ->
              add(new Piece.Message(bytes, topic, messages++, now, true), now);
        }
      } else {
        sendShard(
            turn++ % TURNS == 0 ? requireNonNull(waiting.choose(true, room(), now)) : piece,
            false,
            now);
      }
    }
  }

  /**
   * When the link may send that piece, or begin something in the background. Never, if a report
   * must come first, or another link's turn must end.
   */
  private long nextTurnAt(@Nullable Piece piece, boolean isOverTcp, long now) {
    Priority priority = piece == null ? Priority.SPARE : piece.message.priority();
    if (isSilent(now) || path.isFull(priority, now) || !(isOverTcp || path.hasRoomInQuic())) {
      return stepAside();
    }
    path.waitingSince = Math.min(path.waitingSince, now);
    if (path.nextAt(now) > now || !path.usesUplink(now)) {
      uplink.turns.leave(place);
      return path.nextAt(now);
    }
    boolean isFirst =
        piece == null
            ? uplink.turns.awaitSpare(place)
            : uplink.turns.await(place, piece.deadline(uplink.turns));
    return isFirst ? uplink.clock.nextAt() : Long.MAX_VALUE;
  }

  /** Leaves the uplink to the other links, and returns never. */
  private long stepAside() {
    uplink.turns.leave(place);
    path.waitingSince = Long.MAX_VALUE;
    return Long.MAX_VALUE;
  }

  private void give(TcpTurn next, long now) {
    path.onSentOverTcp((int) (next.size * TCP_WIRE_BYTES_PER_BYTE), now);
    if (now - path.lastSentAt() >= TIMING_US) {
      // Ahead of the bytes, or it would take them for a queue.
      probe(now);
    }
    next.write.run();
  }

  /** The weight that the receiver can still take. */
  private long room() {
    return takenWeight + CodedReceiver.ROOM - begunWeight;
  }

  private void sendShard(Piece piece, boolean isUrgent, long now) {
    if (!piece.isBegun()) {
      piece.isReply = isUrgent && receiver.isAwaited();
      begin(piece, now);
    }
    if (!piece.isReply || isAsking()) {
      // On a quiet link parity guards the tail, and a probe would only wake both ends for nothing.
      long reportUs =
          path.flightBytes() > 32 << 10 ? 0 : path.leastTripUs() + CodedReceiver.RIDE_US;
      ask(reportUs + FIRST_PROBE_US, now);
    }
    var datagram = Datagram.newBuilder().setShard(piece.nextShard()).setReply(!isAsking());
    boolean isAmongMany = unsentPromptBytes > 0 || unconfirmed.size() > FEW_PIECES;
    long restUs = piece.onSent(path.nextSequence(), path, isUrgent, isAmongMany, now);
    blockage.onSent(piece);
    boolean hasRider = receiver.canRideWith(datagram.getShard().getData().size());
    write(
        hasRider ? withReport(datagram, now) : datagram,
        isUrgent ? Priority.URGENT : piece.message.priority(),
        now);
    if (piece.isRoundOver() || restUs > 0) {
      waiting.removeChosen();
    }
    if (restUs > 0) {
      resting.add(new Resting(piece, now + restUs));
    }
  }

  private void begin(Piece piece, long now) {
    piece.begin(pieces, now);
    unconfirmed.put(pieces++, piece);
    begunWeight += piece.weight();
    countUnsent(piece.message, -piece.bytes());
    Piece next = piece.next();
    if (next != null) {
      waiting.add(next, now);
    }
  }

  private void ask(long probeAfterUs, long now) {
    askingSince = Math.min(askingSince, now);
    probeAt = now + probeAfterUs;
  }

  private boolean isAsking() {
    return askingSince != Long.MAX_VALUE;
  }

  /** Draws a report, which exposes a lost tail, the end of a cut, or a peer that has gone. */
  void probe(long now) {
    // A peer that is only slow must not be sent more the slower it gets.
    ask(
        isAsking() && !isSilent(now) ? Math.max(PROBE_US, (now - askingSince) * 2 / 3) : PROBE_US,
        now);
    isProbeUnanswered = true;
    write(withReport(Datagram.newBuilder(), now), Priority.URGENT, now);
    if (waitsForPeer && isSilent(now)) {
      probeAt = Long.MAX_VALUE;
    }
  }

  private void probeIfSilent(long at, long now) {
    if (probeAt == Long.MAX_VALUE && isSilent(now)) {
      probeAt = at;
    }
  }

  private Datagram.Builder withReport(Datagram.Builder datagram, long now) {
    return datagram.setReport(receiver.report(now)).setPieces(pieces);
  }

  private void write(Datagram.Builder content, Priority priority, long now) {
    Datagram datagram =
        blockage.finish(content.setSequence(path.nextSequence()).setBacklog(hasBacklog(now)));
    path.onSent(CodedLink.wireBytes(datagram), priority, now);
    out.accept(datagram);
  }

  /** Call it once the receiver has had the datagram. */
  void onHeard(Datagram datagram, long now) {
    if (datagram.hasReport()) {
      onReport(datagram.getReport(), now);
    }
    if (unconfirmed.isEmpty()
        && unsentBytes == 0
        && !isProbeUnanswered
        && !receiver.lacksPieces()) {
      askingSince = Long.MAX_VALUE;
      probeAt = Long.MAX_VALUE;
    } else if (!isAsking() && CodedLink.isProbe(datagram) && !unconfirmed.isEmpty()) {
      ask(0, now);
    }
    probeIfSilent(now, now);
  }

  private void onReport(Report report, long now) {
    CodedLink.require(
        report.getShortPiecesAgoCount() == report.getShardsHeldCount(), "a report is uneven");
    // Reports also ride on what the peer sends unasked, so only news shows that it hears us.
    boolean wasCut = isSilent(now);
    boolean isNews = path.onReport(report, wasCut, now);
    if (isNews) {
      isProbeUnanswered = false;
      if (isAsking()) {
        askingSince = now;
        probeAt = probeAt == Long.MAX_VALUE ? now + PROBE_US : probeAt;
      }
    }
    if (report.getFreshStarts() > peersFreshStarts) {
      peersFreshStarts = report.getFreshStarts();
      path.forgetRate(now);
    }
    takenWeight = Math.max(takenWeight, report.getTaken());
    var entries = unconfirmed.headMap(report.getPieces()).entrySet().iterator();
    for (int listed = 0; entries.hasNext(); ) {
      var entry = entries.next();
      long ago = report.getPieces() - entry.getKey();
      while (listed < report.getShardsHeldCount() && report.getShortPiecesAgo(listed) > ago) {
        listed++;
      }
      Piece piece = entry.getValue();
      if (listed == report.getShardsHeldCount() || report.getShortPiecesAgo(listed) != ago) {
        piece.confirm();
        blockage.onConfirmed(piece);
        undelivered.onConfirmed(piece);
        entries.remove();
      } else if (piece.isRoundOver() && piece.lastSequence() <= report.getSequence()) {
        piece.topUp(report.getShardsHeld(listed));
        waiting.add(piece, now);
      }
    }
    if (isNews) {
      Piece oldest = unconfirmed.isEmpty() ? null : unconfirmed.firstEntry().getValue();
      int held = report.getShardsHeldCount() == 0 ? 0 : report.getShardsHeld(0);
      blockage.onReport(oldest, held, wasCut, now);
    }
  }

  /** What waits for a slow reader would be no faster by another way. */
  void noteLag(long heardUs) {
    boolean hasRoom = room() >= Cut.weight(CodedLink.MESSAGE_BYTES);
    lag.note(
        hasRoom ? undelivered.oldestOr(messages) : messages,
        messages,
        path.arrivedBytes(),
        heardUs);
  }

  void startAfresh(long now) {
    path.forgetRate(now);
    lag.startAfresh(messages, path.arrivedBytes());
  }

  /** Whether it has sent a reply that is unconfirmed, and has left it to the peer to ask. */
  boolean reliesOnPeer() {
    return !isAsking() && !unconfirmed.isEmpty();
  }

  boolean isSilent(long now) {
    return askingUs(now) > SILENT_US;
  }

  /**
   * For how long it has waited for news of what it has sent. It is negative if it is not asking.
   */
  long askingUs(long now) {
    return now - askingSince;
  }

  long unsentBytes() {
    return unsentPromptBytes;
  }

  /** Drains that begin together must learn of each other from their first flights. */
  private boolean hasBacklog(long now) {
    return now - heldBackSince > BACKLOG_US || unsentBytes > BACKLOG_BYTES || path.isBlind(now);
  }
}
