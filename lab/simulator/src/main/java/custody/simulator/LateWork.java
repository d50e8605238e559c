package custody.simulator;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/** Runs a leader's spare work and its encryption late, as a busy machine does. */
final class LateWork {
  private final World world;
  private final Loop loop;
  private final Queue<Runnable> slices = new ArrayDeque<>();

  LateWork(World world, Loop loop) {
    this.world = world;
    this.loop = loop;
  }

  /** Slices keep their order. */
  void inSpareTime(Runnable slice) {
    slices.add(slice);
    if (slices.size() == 1) {
      later(this::runNextSlice);
    }
  }

  private void runNextSlice() {
    slices.element().run();
    slices.remove();
    if (!slices.isEmpty()) {
      later(this::runNextSlice);
    }
  }

  void encryptAside(Supplier<Runnable> work) {
    later(() -> later(work.get()));
  }

  private void later(Runnable action) {
    int delayMs = world.dice.between(0, world.dice.percent(3) ? 1200 : 25);
    world.time.after(delayMs, () -> loop.run(action));
  }
}
