package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

final class SlicedQueueTest {
  private final Queue<Runnable> loop = new ArrayDeque<>();
  private final List<String> ran = new ArrayList<>();
  private long nanos;

  @Test
  void othersGoFirstAfterEachSliceOfAFlood() {
    var flood = new SlicedQueue(loop::add, () -> nanos);
    var other = new SlicedQueue(loop::add, () -> nanos);
    List.of("1", "2", "3", "4", "5").forEach(name -> flood.execute(halfASlice(name)));
    loop.add(halfASlice("commit"));
    other.execute(halfASlice("other client"));
    runAll();
    flood.execute(halfASlice("later"));
    runAll();

    assertThat(ran).containsExactly("1", "2", "commit", "other client", "3", "4", "5", "later");
  }

  private Runnable halfASlice(String name) {
    return () -> {
      ran.add(name);
      nanos += SlicedQueue.SLICE_NANOS / 2;
    };
  }

  private void runAll() {
    while (!loop.isEmpty()) {
      loop.remove().run();
    }
  }
}
