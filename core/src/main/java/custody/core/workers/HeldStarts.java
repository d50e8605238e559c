package custody.core.workers;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Jobs whose worker would step them at once, and so does not get them until they are due. */
final class HeldStarts {
  private record Held(long dueMs, String job) {}

  private final SinkView sink;
  private final NavigableSet<Held> held =
      new TreeSet<>(Comparator.comparingLong(Held::dueMs).thenComparing(Held::job));

  HeldStarts(SinkView sink) {
    this.sink = sink;
  }

  void add(String job, long dueMs) {
    held.add(new Held(dueMs, job));
  }

  void takeDue(Consumer<String> onDue) {
    while (!held.isEmpty() && sink.waitMs(held.first().job(), held.first().dueMs()) == 0) {
      onDue.accept(held.removeFirst().job());
    }
  }
}
