package custody.transport.coded;

import static custody.transport.coded.CodedLink.require;

import com.google.common.collect.Iterables;
import custody.api.carrier.Datagram;
import custody.api.carrier.Report;
import custody.api.carrier.Shard;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Puts messages together, and reports what it lacks. No peer can make it hold more than its room.
 */
final class CodedReceiver {
  /** For the weight of messages that are begun, and that the reader has not taken. */
  static final int ROOM = 32 << 20;

  /** How long a report waits for a datagram to ride on, unless it is of a flow or of a loss. */
  static final long RIDE_US = 100_000;

  /** Whatever the other links of the process hold. */
  static final int LEAST_ROOM = 64 << 10;

  private static final int FLOW_BYTES = 16 << 10;
  private static final int MOST_SHORT_PIECES = ROOM / Cut.weight(0);
  private static final int PIECES_REPORTED = 160;
  private static final long REPORT_US = 20_000;

  /** A message that is arriving, and which of its parts are begun and have enough shards. */
  private static final class Message {
    final byte[] bytes;
    final boolean isLarge;
    final BitSet begun = new BitSet();
    final List<Assembly> whole = new ArrayList<>();

    Message(Shard first) {
      bytes = new byte[first.getMessageBytes()];
      isLarge = first.getLarge();
    }
  }

  final Lag lag = new Lag();

  private final Crowd crowd;
  private final DatagramCounter arrivals = new DatagramCounter();
  private final TreeSet<Long> shortPieces = new TreeSet<>();
  private final Map<Long, Assembly> assemblies = new HashMap<>();
  private final Map<Long, Message> messages = new HashMap<>();
  private final Delivery unread = new Delivery();
  private long pieces;
  private long heldWeight;
  private long unreadWeight;
  private long takenWeight;
  private int freshStarts;
  private long reportedAt = -REPORT_US;
  private long reportedGaps;
  private long unreportedBytes;
  private long dueAt = Long.MAX_VALUE;
  private boolean isAwaited;

  CodedReceiver(Crowd crowd) {
    this.crowd = crowd;
  }

  void accept(Datagram datagram, long now) {
    expect(datagram.getPieces());
    if (datagram.getSequence() == 0) {
      return;
    }
    int bytes = CodedLink.wireBytes(datagram);
    arrivals.add(datagram.getSequence(), bytes, now);
    unreportedBytes += bytes;
    if (datagram.getBacklog()) {
      crowd.onEntering(this, bytes, now);
    } else if (datagram.getShard().getMessageBytes() > WaitingPieces.URGENT_BYTES) {
      crowd.onCaughtUp(this);
    }
    if (!datagram.hasShard()) {
      dueAt = now;
      return;
    }
    Shard shard = datagram.getShard();
    expect(shard.getPiece() + 1);
    // Spare parity draws no report.
    if (shortPieces.contains(shard.getPiece())) {
      add(shard);
      if (datagram.getBacklog() || unreportedBytes > FLOW_BYTES) {
        dueAt = now;
      } else if (!datagram.getReply()) {
        dueAt = Math.min(dueAt, now + RIDE_US);
        isAwaited |= !shortPieces.contains(shard.getPiece());
      }
    }
  }

  private void expect(long count) {
    require(count <= pieces + MOST_SHORT_PIECES - shortPieces.size(), "too many pieces are begun");
    while (pieces < count) {
      shortPieces.add(pieces++);
    }
  }

  private void add(Shard shard) {
    long firstPiece = shard.getPiece() - shard.getSinceFirst();
    Message message = messages.get(firstPiece);
    if (message == null) {
      message = newMessage(shard, shard.getPiece() == shortPieces.first());
      if (message == null) {
        return;
      }
      messages.put(firstPiece, message);
    }
    Assembly piece = assemblies.get(shard.getPiece());
    if (piece == null) {
      piece = newPiece(shard.getPart(), firstPiece, message);
      assemblies.put(shard.getPiece(), piece);
    }
    Cut cut = piece.cut;
    require(
        cut.messageBytes() == shard.getMessageBytes()
            && cut.isLarge() == shard.getLarge()
            && cut.part() == shard.getPart()
            && piece.firstPiece == firstPiece,
        "a piece has changed");
    if (piece.add(shard.getIndex(), shard.getData())) {
      assemblies.remove(shard.getPiece());
      shortPieces.remove(shard.getPiece());
      message.whole.add(piece);
      if (message.whole.size() == cut.parts()) {
        // Not before, or the rest of the message would overflow the socket meanwhile.
        message.whole.forEach(Assembly::repair);
        messages.remove(firstPiece);
        unread.add(message.bytes);
        unreadWeight += Cut.weight(message.bytes.length);
      }
    }
  }

  /**
   * Null if the process has no room just now. The piece is then reported as lost. Later messages
   * may be unable to finish until the oldest has, so their room must never keep it out.
   */
  private @Nullable Message newMessage(Shard first, boolean isOldest) {
    int bytes = first.getMessageBytes();
    require(bytes > 0 && bytes <= CodedLink.MESSAGE_BYTES, "a message is empty or too big");
    long wanted = heldWeight + Cut.weight(bytes);
    require(wanted <= ROOM, "there is no room for a message");
    boolean fits =
        isOldest
            ? unreadWeight + Cut.weight(bytes) <= crowd.freeWeight()
            : wanted + Cut.weight(CodedLink.MESSAGE_BYTES) <= crowd.freeWeight();
    if (!fits && wanted > LEAST_ROOM) {
      return null;
    }
    hold(Cut.weight(bytes));
    return new Message(first);
  }

  private void hold(long weight) {
    heldWeight += weight;
    crowd.hold(weight);
  }

  void close() {
    hold(-heldWeight);
  }

  private static Assembly newPiece(int part, long firstPiece, Message message) {
    require(
        part >= 0
            && part < Cut.parts(message.bytes.length, message.isLarge)
            && !message.begun.get(part),
        "a piece does not fit its message");
    message.begun.set(part);
    return new Assembly(
        Cut.of(message.bytes.length, message.isLarge, part), firstPiece, message.bytes);
  }

  byte @Nullable [] take() {
    byte[] message = unread.take();
    if (message != null) {
      hold(-Cut.weight(message.length));
      unreadWeight -= Cut.weight(message.length);
      takenWeight += Cut.weight(message.length);
    }
    return message;
  }

  void noteLag(long heardUs) {
    lag.note(lacksPieces() ? shortPieces.first() : pieces, pieces, arrivals.bytes(), heardUs);
  }

  void startAfresh() {
    freshStarts++;
    lag.startAfresh(pieces, arrivals.bytes());
  }

  boolean lacksPieces() {
    return !shortPieces.isEmpty();
  }

  /** Whether the peer is sure to go on asking until it has a report that has yet to be made. */
  boolean isAwaited() {
    return isAwaited;
  }

  /** Whether there is news, and room for it beside a shard of this size and QUIC's own frames. */
  boolean canRideWith(int shardBytes) {
    return unreportedBytes > 0 && shardBytes + 103 + 5 * shortPieces.size() <= Cut.SHARD_BYTES;
  }

  long reportAt() {
    long lossAt = arrivals.gaps() > reportedGaps ? 0 : arrivals.nextLossAt();
    return Math.max(reportedAt + REPORT_US, lacksPieces() ? Math.min(dueAt, lossAt) : dueAt);
  }

  Report report(long now) {
    reportedAt = now;
    unreportedBytes = 0;
    dueAt = Long.MAX_VALUE;
    isAwaited = false;
    long firstLeftOut = Iterables.get(shortPieces, PIECES_REPORTED, pieces);
    Report.Builder report = arrivals.report(now).setPieces(firstLeftOut);
    for (long piece : shortPieces.headSet(firstLeftOut)) {
      Assembly assembly = assemblies.get(piece);
      report.addShortPiecesAgo((int) (firstLeftOut - piece));
      report.addShardsHeld(assembly == null ? 0 : assembly.held());
    }
    reportedGaps = report.getGaps();
    int backlogs = crowd.entering(now);
    report.setBacklogs(backlogs).setPeakIntake(backlogs <= 2 ? 0 : crowd.peakIntake());
    return report.setTaken(takenWeight).setFreshStarts(freshStarts).build();
  }
}
