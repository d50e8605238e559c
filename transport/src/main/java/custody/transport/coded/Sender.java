package custody.transport.coded;

import custody.api.carrier.Datagram;
import custody.api.carrier.Report;
import custody.api.carrier.Shard;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends messages as shards and parity, and tops up each piece until it is reported whole. */
final class Sender {
  private static final long REST_US = 6000;

  private static final long FIRST_PROBE_US = 30_000;
  private static final long PROBE_US = 100_000;

  /** After this long a silence only probes are sent. */
  private static final long SILENT_US = 1_000_000;

  /** Sending without a break for this long is a backlog. */
  private static final long BACKLOG_US = 60_000;

  final Path path = new Path();
  boolean waitsForPeer;

  private final Crowd crowd;
  private final Consumer<Datagram> out;
  private final Waiting waiting = new Waiting();
  private final ArrayDeque<Piece> resting = new ArrayDeque<>();
  private final TreeMap<Long, Piece> unconfirmed = new TreeMap<>();
  private long pieces;
  private long unsentBytes;
  private long begunWeight;
  private long takenWeight;
  private int backlogsThere;
  private long heldBackSince = Long.MAX_VALUE;
  private long probeAt = Long.MAX_VALUE;
  private long askingSince = Long.MAX_VALUE;

  Sender(Crowd crowd, Consumer<Datagram> out) {
    this.crowd = crowd;
    this.out = out;
  }

  void add(byte[] bytes, long now) {
    waiting.add(new Piece(new Piece.Message(bytes, now), 0), now);
    unsentBytes += bytes.length;
    probeAt = Math.min(probeAt, now + FIRST_PROBE_US);
  }

  /** Sends what is due, and returns when more will be. */
  long send(long now) {
    while (!resting.isEmpty() && resting.getFirst().lastSentAt() + REST_US <= now) {
      waiting.add(resting.removeFirst(), now);
    }
    long dueAt = isSilent(now) ? Long.MAX_VALUE : sendShards(now);
    crowd.setLeaving(this, hasBacklog(now) && !isSilent(now));
    if (now >= probeAt) {
      probe(now);
    }
    long restedAt = resting.isEmpty() ? Long.MAX_VALUE : resting.getFirst().lastSentAt() + REST_US;
    return Math.min(Math.min(dueAt, probeAt), restedAt);
  }

  private long sendShards(long now) {
    path.setCrowd(Math.max(crowd.leaving(), backlogsThere));
    for (Piece piece = choose(now); piece != null; piece = choose(now)) {
      boolean isUrgent = Waiting.isUrgent(piece, now);
      long dueAt = path.nextSendAt(isUrgent);
      if (dueAt > now) {
        heldBackSince = Math.min(heldBackSince, now);
        return dueAt;
      }
      if (!piece.isBegun()) {
        begin(piece, now);
      }
      Shard shard = piece.nextShard(path.losses, path.datagramsIn(REST_US, now));
      piece.onSent(path.nextSequence(), now);
      write(Datagram.newBuilder().setShard(shard), !isUrgent, now);
      if (piece.isRoundOver()) {
        waiting.removeChosen();
      } else if (piece.needsRest(path.losses)) {
        waiting.removeChosen();
        resting.add(piece);
      }
      // On a quiet link parity guards the tail, and a probe would only wake both ends for nothing.
      probeAt = now + (path.flightBytes() > 32 << 10 ? 0 : path.leastTripUs()) + FIRST_PROBE_US;
    }
    heldBackSince = Long.MAX_VALUE;
    return Long.MAX_VALUE;
  }

  private @Nullable Piece choose(long now) {
    return waiting.choose(this::fits, now);
  }

  private boolean fits(Piece piece) {
    return begunWeight + piece.weight() <= takenWeight + Receiver.ROOM;
  }

  private void begin(Piece piece, long now) {
    piece.begin(pieces);
    unconfirmed.put(pieces++, piece);
    begunWeight += piece.weight();
    unsentBytes -= piece.bytes();
    Piece next = piece.next();
    if (next != null) {
      waiting.add(next, now);
    }
  }

  /** Draws a report, which exposes a lost tail, the end of a cut, or a peer that has gone. */
  void probe(long now) {
    write(Datagram.newBuilder().setPieces(pieces), false, now);
    probeAt = waitsForPeer && isSilent(now) ? Long.MAX_VALUE : now + PROBE_US;
  }

  /** The peer has sent something, so a probe is worth sending again. */
  void onHeard(long now) {
    if (probeAt == Long.MAX_VALUE && isSilent(now)) {
      probeAt = now;
    }
  }

  private void write(Datagram.Builder content, boolean isPaced, long now) {
    Datagram datagram =
        content.setSequence(path.nextSequence()).setBacklog(hasBacklog(now)).build();
    path.onSent(CodedLink.wireBytes(datagram), isPaced, now);
    askingSince = Math.min(askingSince, now);
    out.accept(datagram);
  }

  void onReport(Report report, long now) {
    CodedLink.require(
        report.getShortPiecesAgoCount() == report.getShardsHeldCount(), "a report is uneven");
    path.onReport(report, isSilent(now), now);
    takenWeight = Math.max(takenWeight, report.getTaken());
    backlogsThere = report.getBacklogs();
    Map<Long, Integer> held = new HashMap<>();
    for (int i = 0; i < report.getShardsHeldCount(); i++) {
      held.put(report.getPieces() - report.getShortPiecesAgo(i), report.getShardsHeld(i));
    }
    unconfirmed
        .headMap(report.getPieces())
        .entrySet()
        .removeIf(entry -> settle(entry.getValue(), held.get(entry.getKey()), report, now));
    boolean isIdle = unconfirmed.isEmpty() && unsentBytes == 0;
    askingSince = isIdle ? Long.MAX_VALUE : now;
    probeAt = isIdle ? Long.MAX_VALUE : Math.min(probeAt, now + PROBE_US);
  }

  /** Returns whether the piece is whole. */
  private boolean settle(Piece piece, @Nullable Integer held, Report report, long now) {
    if (held == null) {
      piece.confirm();
    } else if (piece.isRoundOver() && piece.lastSequence() <= report.getSequence()) {
      piece.beginRound(held);
      waiting.add(piece, now);
    }
    return piece.isWhole();
  }

  boolean isSilent(long now) {
    return now - askingSince > SILENT_US;
  }

  long unsentBytes() {
    return unsentBytes;
  }

  private boolean hasBacklog(long now) {
    return now - heldBackSince > BACKLOG_US || unsentBytes > 3 << 19;
  }
}
