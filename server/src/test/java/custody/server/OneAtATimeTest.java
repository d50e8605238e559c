package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class OneAtATimeTest {
  private final Queue<Runnable> loop = new ArrayDeque<>();
  private final List<String> done = new ArrayList<>();
  private long nowNanos;

  private OneAtATime newStream() {
    return new OneAtATime(loop::add, () -> nowNanos);
  }

  private Runnable task(String name, long nanos) {
    return () -> {
      done.add(name);
      nowNanos += nanos;
    };
  }

  private void runAll() {
    while (!loop.isEmpty()) {
      loop.remove().run();
    }
  }

  @Test
  void aStreamKeepsItsOrderAndDelaysAnotherByOneMessage() {
    OneAtATime flood = newStream();
    List.of("a", "b", "c").forEach(name -> flood.execute(task(name, OneAtATime.SLICE_NANOS)));
    newStream().execute(task("other", 0));

    runAll();

    assertThat(done).containsExactly("a", "other", "b", "c");
  }

  @Test
  void smallMessagesShareASliceSoEachDoesNotWaitForALongTask() {
    OneAtATime small = newStream();
    OneAtATime big = newStream();
    List.of("a", "b", "c", "d", "e")
        .forEach(name -> small.execute(task(name, OneAtATime.SLICE_NANOS / 4)));
    List.of("X", "Y", "Z").forEach(name -> big.execute(task(name, 20 * OneAtATime.SLICE_NANOS)));

    runAll();

    assertThat(done).containsExactly("a", "b", "c", "d", "X", "e", "Y", "Z");
  }
}
