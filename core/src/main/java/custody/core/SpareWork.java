package custody.core;

/** Work that recurs {@linkplain Host#inSpareTime in spare time}, and waits there at most once. */
public final class SpareWork {
  private final Host host;
  private final Runnable slice;
  private boolean isWaiting;

  public SpareWork(Host host, Runnable slice) {
    this.host = host;
    this.slice = slice;
  }

  /** The slice may run before this returns. */
  public void request() {
    if (!isWaiting) {
      isWaiting = true;
      host.inSpareTime(() -> {
        isWaiting = false;
        slice.run();
      });
    }
  }
}
