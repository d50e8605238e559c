package custody.simulator;

/** Keeps a shard's recovery apart in time from lies, and from restores of the sink itself. */
final class DataLosses {
  private int restores;
  private boolean isRecovering;

  boolean areOver() {
    return restores == 0 && !isRecovering;
  }

  boolean isRecovering() {
    return isRecovering;
  }

  void beginRecovery() {
    isRecovering = true;
  }

  void endRecovery() {
    isRecovering = false;
  }

  /** Returns false, and does nothing, during a recovery. */
  boolean beginRestore() {
    restores += isRecovering ? 0 : 1;
    return !isRecovering;
  }

  void endRestore() {
    restores--;
  }
}
