package custody.transport.coded;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The pieces that have shards to send, in lines by their message's size: the smallest go first. */
final class WaitingPieces {
  static final int URGENT_BYTES = 8 << 10;

  /** A huge message keeps its place among a drain's others. A last line has all that are late. */
  private static final int[] LINE_BYTES = {URGENT_BYTES, 40 << 10, 100 << 10, Integer.MAX_VALUE};

  /** So a top-up finishes its message, and does not queue behind all that were begun since. */
  private static final Comparator<Piece> OLDEST_FIRST =
      Comparator.<Piece>comparingLong(piece -> piece.message.serial).thenComparingInt(Piece::part);

  /** Pieces that are begun are apart, so that none waits behind one that needs their room. */
  private record Line(Queue<Piece> begun, Queue<Piece> fresh) {
    Line() {
      this(new PriorityQueue<>(OLDEST_FIRST), new PriorityQueue<>(OLDEST_FIRST));
    }
  }

  private final List<Line> lines =
      Stream.generate(Line::new).limit(LINE_BYTES.length + 1L).toList();
  private Queue<Piece> chosenFrom = lines.getFirst().begun;

  void add(Piece piece, long now) {
    Line line = lines.get(lineOf(piece, now));
    (piece.isBegun() || piece.weight() == 0 ? line.begun : line.fresh).add(piece);
  }

  /** Whether a piece is small and on time, and so need not wait for the pace. It is then chosen. */
  boolean hasUrgent(long room, long now) {
    return firstOf(0, room, now) != null;
  }

  /** The next piece, which stays first until {@link #removeChosen}. */
  @Nullable Piece choose(boolean lastLineFirst, long room, long now) {
    Piece piece = null;
    // Looking at each line moves what is late there to the last, even if it never gets a turn.
    for (int line = 0; lastLineFirst && line < lines.size(); line++) {
      piece = firstOf(line, room, now);
    }
    for (int line = 0; piece == null && line < lines.size(); line++) {
      piece = firstOf(line, room, now);
    }
    return piece;
  }

  /** Takes out the messages on this topic of which nothing has been sent. */
  List<Piece.Message> withdraw(long topic) {
    var withdrawn = new ArrayList<Piece.Message>();
    for (Line line : lines) {
      line.fresh.removeIf(piece -> piece.message.topic == topic && withdrawn.add(piece.message));
    }
    return withdrawn;
  }

  Piece chosen() {
    return chosenFrom.element();
  }

  void removeChosen() {
    chosenFrom.remove();
  }

  private @Nullable Piece firstOf(int line, long room, long now) {
    Piece begun = firstOf(lines.get(line).begun, line, now);
    Piece fresh = firstOf(lines.get(line).fresh, line, now);
    boolean isFresh =
        fresh != null
            && fresh.weight() <= room
            && (begun == null || OLDEST_FIRST.compare(fresh, begun) < 0);
    chosenFrom = isFresh ? lines.get(line).fresh : lines.get(line).begun;
    return isFresh ? fresh : begun;
  }

  private @Nullable Piece firstOf(Queue<Piece> queue, int line, long now) {
    for (Piece first = queue.peek(); first != null; first = queue.peek()) {
      if (!first.isWhole() && lineOf(first, now) == line) {
        return first;
      }
      queue.remove();
      if (!first.isWhole()) {
        add(first, now);
      }
    }
    return null;
  }

  private static int lineOf(Piece piece, long now) {
    int bytes = piece.message.bytes.length;
    int line = piece.message.isLate(now) || piece.message.inBackground ? LINE_BYTES.length : 0;
    while (line < LINE_BYTES.length && bytes > LINE_BYTES[line]) {
      line++;
    }
    return line;
  }
}
