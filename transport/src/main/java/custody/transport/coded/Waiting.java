package custody.transport.coded;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The pieces that have shards to send, in lines by their message's size: the smallest go first. */
final class Waiting {
  private static final int[] LINE_BYTES = {8 << 10, 40 << 10, 100 << 10, 400 << 10};

  /** What has missed its deadline goes behind what can still meet it. */
  private static final long LATE_US = 1_000_000;

  /** Pieces that are begun go first in their line, so that none waits for room that they hold. */
  private record Line(ArrayDeque<Piece> begun, ArrayDeque<Piece> fresh) {
    Line() {
      this(new ArrayDeque<>(), new ArrayDeque<>());
    }
  }

  private final List<Line> lines =
      Stream.generate(Line::new).limit(LINE_BYTES.length + 1L).toList();
  private ArrayDeque<Piece> chosenFrom = lines.getFirst().begun;

  void add(Piece piece, long now) {
    Line line = lines.get(lineOf(piece, now));
    (piece.isBegun() || piece.weight() == 0 ? line.begun : line.fresh).add(piece);
  }

  /** The next piece, which stays first until {@link #removeChosen}. */
  @Nullable Piece choose(Predicate<Piece> fits, long now) {
    for (int i = 0; i < lines.size(); i++) {
      Piece piece = firstOf(lines.get(i).begun, i, now);
      if (piece != null) {
        return piece;
      }
      piece = firstOf(lines.get(i).fresh, i, now);
      if (piece != null && (piece.isBegun() || fits.test(piece))) {
        return piece;
      }
    }
    return null;
  }

  void removeChosen() {
    chosenFrom.removeFirst();
  }

  /** Small and on time: it need not wait for the pace. */
  static boolean isUrgent(Piece piece, long now) {
    return lineOf(piece, now) == 0;
  }

  private @Nullable Piece firstOf(ArrayDeque<Piece> queue, int line, long now) {
    chosenFrom = queue;
    for (Piece first = queue.peek(); first != null; first = queue.peek()) {
      if (!first.isWhole() && lineOf(first, now) == line) {
        return first;
      }
      queue.removeFirst();
      if (!first.isWhole()) {
        add(first, now);
      }
    }
    return null;
  }

  private static int lineOf(Piece piece, long now) {
    int line = now - piece.message.queuedAt > LATE_US ? LINE_BYTES.length : 0;
    while (line < LINE_BYTES.length && piece.message.bytes.length > LINE_BYTES[line]) {
      line++;
    }
    return line;
  }
}
