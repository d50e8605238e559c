package custody.core.sink;

import custody.core.log.ClockReading;

/** Knows whether the shard has a database, and whether this leader has compared itself with it. */
final class DatabaseCopy implements OutsideCopy {
  private final Notebook notebook;
  private final Processes processes;
  private boolean feeds;
  private boolean compared;
  private boolean givenUp;

  DatabaseCopy(Notebook notebook, Processes processes) {
    this.processes = processes;
    this.notebook = notebook;
  }

  void onFeeding() {
    feeds = true;
  }

  void onCompared() {
    compared = true;
    remember(true);
  }

  void giveUp() {
    givenUp = true;
    remember(false);
  }

  /** Whether the shard has had a database, and this leader does not feed it. */
  boolean isUnfed() {
    return isRemembered() && !feeds && !givenUp;
  }

  @Override
  public State state() {
    if (compared) {
      return State.COMPARED;
    }
    // A backup may be older than the database, so the settings count as well as the data.
    boolean exists = feeds || processes.anyOther(ClockReading::getHasDatabase) || isUnfed();
    return exists ? State.UNCOMPARED : State.ABSENT;
  }

  private boolean isRemembered() {
    return notebook.note.getHasDatabase() || notebook.note.getAwaited().getDatabase();
  }

  private void remember(boolean hasDatabase) {
    if (notebook.note.getHasDatabase() != hasDatabase) {
      notebook.edit().setHasDatabase(hasDatabase);
    }
  }
}
