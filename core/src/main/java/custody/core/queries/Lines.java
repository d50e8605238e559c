package custody.core.queries;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;

/** Queries that wait: in order within a line, and the lines by turns. */
final class Lines<Q> {
  private final SequencedMap<Turns.Line, Queue<Q>> lines = new LinkedHashMap<>();

  void add(Turns.Line line, Q query) {
    lines.computeIfAbsent(line, _ -> new ArrayDeque<>()).add(query);
  }

  boolean isEmpty() {
    return lines.isEmpty();
  }

  /** The query whose turn it is. */
  Q next() {
    return lines.firstEntry().getValue().element();
  }

  /** Sends that query's line to the back, without it if it is done. */
  void endTurn(boolean done) {
    var line = lines.pollFirstEntry();
    if (done) {
      line.getValue().remove();
    }
    if (!line.getValue().isEmpty()) {
      lines.put(line.getKey(), line.getValue());
    }
  }
}
