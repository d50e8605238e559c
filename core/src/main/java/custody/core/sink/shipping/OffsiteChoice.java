package custody.core.sink.shipping;

import com.google.protobuf.ByteString;
import custody.core.log.ClockReading;
import custody.core.sink.restore.Processes;

/** What the replicas' settings say of an off-site log: a directory, "none", or nothing. */
public final class OffsiteChoice {
  /** What an operator who has said nothing must do. */
  public static final String HOW =
      "Run `custody ledger init-offsite DIR` on another site's storage, and start each replica with"
          + " `--set offsite=DIR`. To accept that a restore may pay steps twice, start each with"
          + " `--set offsite=none` instead";

  private final UnshippedEntries outbox;
  private final Processes processes;
  private boolean namesDirectory;
  private boolean saysNone;

  public OffsiteChoice(UnshippedEntries outbox, Processes processes) {
    this.outbox = outbox;
    this.processes = processes;
  }

  /** The leader's own setting names a directory. */
  public void onDirectory() {
    namesDirectory = true;
  }

  /** The leader's own setting is "none". */
  public void onNone() {
    saysNone = true;
  }

  /** The shard's rows may be older than its log, and the leader's settings too. */
  public boolean expectsLog() {
    return namesDirectory
        || processes.anyOther(ClockReading::getHasOffsiteLog)
        || (outbox.hasLog() && !allSayNone());
  }

  /**
   * Whether every replica that has answered says "none". That ends a cold wait for the log, which
   * may be lost. Readers still wait for the log until the dead replicas have given it up too.
   */
  boolean isWaived() {
    return saysNone && !processes.anyOther(other -> !other.getWaivesOffsiteLog());
  }

  /** Whether the shard has no log, and no operator has said that it may go without one. */
  public boolean lacksLog() {
    return !outbox.hasLog() && !saysNone && !processes.anyOther(ClockReading::getWaivesOffsiteLog);
  }

  /**
   * Whether most replicas see the log that the leader has found. If each had a directory of its
   * own, each leader would begin another log, and none of them could show a restore.
   */
  boolean isShared(ByteString logId) {
    return processes.holdsForMost(
        true, other -> !other.hasOffsiteLog() || other.getOffsiteLog().equals(logId));
  }

  private boolean allSayNone() {
    return saysNone && processes.allOthers(ClockReading::getWaivesOffsiteLog);
  }
}
