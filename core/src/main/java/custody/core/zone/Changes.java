package custody.core.zone;

import custody.core.rows.Transfer;

/** What applying a command did, for a leader to act on. Followers use {@link #IGNORED}. */
public interface Changes {
  Changes IGNORED = new Changes() {};

  /** The job has new records for the sink, or a new worker. */
  default void onJobChanged(String job) {}

  default void onSealed(Transfer transfer) {}

  default void onSettled(Transfer transfer) {}
}
