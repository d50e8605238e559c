package custody.cli.input;

import static java.util.stream.Collectors.joining;

import custody.cli.Text;
import java.util.BitSet;
import java.util.TreeMap;

/** What is wrong with some lines of a file: one reason for each, and only for the first hundred. */
final class BadLines {
  static final int SHOWN = 100;

  private final BitSet lines = new BitSet();
  private final TreeMap<Long, String> reasons = new TreeMap<>();
  private int count;

  void add(long line, String reason) {
    if (!lines.get(Math.toIntExact(line))) {
      lines.set(Math.toIntExact(line));
      count++;
      reasons.put(line, reason);
      if (reasons.size() > SHOWN) {
        reasons.pollLastEntry();
      }
    }
  }

  int count() {
    return count;
  }

  /** Each on a new line. */
  @Override
  public String toString() {
    return reasons.entrySet().stream()
            .map(it -> "\n  line " + it.getKey() + ": " + Text.printable(it.getValue()))
            .collect(joining())
        + (count > SHOWN ? "\n  and " + (count - SHOWN) + " more" : "");
  }
}
