package custody.core.sink.restore;

import custody.core.log.ClockReading;
import custody.core.sink.ShardMetadata;

/** Knows whether the shard has a database, and whether this leader has compared itself with it. */
public final class DatabaseCopy implements OutsideCopy {
  private final ShardMetadata metadata;
  private final Processes processes;
  private boolean feeds;
  private boolean compared;
  private boolean saysNone;

  public DatabaseCopy(ShardMetadata metadata, Processes processes) {
    this.processes = processes;
    this.metadata = metadata;
  }

  public void onFeeding() {
    feeds = true;
  }

  public void onCompared() {
    compared = true;
    remember(true);
  }

  /** This replica is set to have no database. */
  public void giveUp() {
    saysNone = true;
    onAnswer();
  }

  /** Call it when another replica has said what its settings are. */
  public void onAnswer() {
    if (isGivenUp()) {
      remember(false);
    }
  }

  private boolean isGivenUp() {
    return saysNone && processes.allOthers(ClockReading::getGivesUpDatabase);
  }

  /** Whether the shard has had a database, and this leader does not feed it. */
  public boolean isUnfed() {
    return isRemembered() && !feeds && !isGivenUp();
  }

  @Override
  public State state() {
    if (compared) {
      return State.COMPARED;
    }
    // A dead replica must not keep a shard waiting for a database that is lost.
    boolean isWaived = saysNone && !processes.anyOther(other -> !other.getGivesUpDatabase());
    // A backup may be older than the database, so the settings count as well as the data.
    boolean exists =
        feeds || processes.anyOther(ClockReading::getHasDatabase) || (isUnfed() && !isWaived);
    return exists ? State.UNCOMPARED : State.ABSENT;
  }

  private boolean isRemembered() {
    return metadata.note.getHasDatabase() || metadata.note.getAwaited().getDatabase();
  }

  private void remember(boolean hasDatabase) {
    if (metadata.note.getHasDatabase() != hasDatabase) {
      metadata.edit().setHasDatabase(hasDatabase);
    }
  }
}
