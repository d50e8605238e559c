package custody.core.sink;

/** Knows whether the shard has a database, and whether this leader has compared itself with it. */
final class DatabaseCopy implements OutsideCopy {
  private final Notebook notebook;
  private boolean feeds;
  private boolean isInAnotherReplicasSettings;
  private boolean compared;
  private boolean givenUp;

  DatabaseCopy(Notebook notebook) {
    this.notebook = notebook;
  }

  void onFeeding() {
    feeds = true;
  }

  /** A backup may be older than the database, so the settings count as well as the data. */
  void onAnotherReplicasSetting() {
    isInAnotherReplicasSettings = true;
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
    boolean exists = feeds || isInAnotherReplicasSettings || isRemembered();
    return exists && !givenUp ? State.UNCOMPARED : State.ABSENT;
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
