package custody.core.standby;

/** Runs an action once it has itself been run so many times, or at once if that is none. */
final class Countdown implements Runnable {
  private final Runnable action;
  private int left;

  Countdown(int times, Runnable action) {
    this.action = action;
    this.left = times;
    if (times == 0) {
      action.run();
    }
  }

  @Override
  public void run() {
    if (--left == 0) {
      action.run();
    }
  }
}
