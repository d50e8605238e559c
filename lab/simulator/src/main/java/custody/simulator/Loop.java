package custody.simulator;

import java.util.ArrayDeque;
import java.util.Queue;

/** A thread that takes its inputs in batches, and that can be paused or killed. */
final class Loop {
  private final Timeline time;
  private final Runnable afterBatch;
  private final Queue<Runnable> backlog = new ArrayDeque<>();
  private boolean inBatch;
  private boolean paused;
  private boolean suspended;
  private boolean killed;

  Loop(Timeline time, Runnable afterBatch) {
    this.time = time;
    this.afterBatch = afterBatch;
  }

  void run(Runnable input) {
    if (killed) {
      return;
    }
    if (paused || suspended) {
      backlog.add(input);
      return;
    }
    input.run();
    if (!inBatch) {
      inBatch = true;
      time.after(0, this::endBatch);
    }
  }

  private void endBatch() {
    inBatch = false;
    if (paused || suspended) {
      backlog.add(() -> {});
    } else if (!killed) {
      afterBatch.run();
    }
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    catchUp();
  }

  /** While its machine is suspended it stays stopped, even if a pause ends. */
  void setSuspended(boolean isSuspended) {
    suspended = isSuspended;
    catchUp();
  }

  private void catchUp() {
    while (!paused && !suspended && !backlog.isEmpty()) {
      run(backlog.remove());
    }
  }

  void kill() {
    killed = true;
  }

  boolean isKilled() {
    return killed;
  }
}
