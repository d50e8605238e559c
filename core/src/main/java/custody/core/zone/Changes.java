package custody.core.zone;

/** What applying a command did, for a leader to act on. Followers use {@link #IGNORED}. */
public interface Changes {
  Changes IGNORED = new Changes() {};

  /** The job has new records for the sink, or a new worker. */
  default void onJobChanged(Job job) {}

  default void onSealed(Job job, Transfer transfer) {}

  default void onSettled(Job job, Transfer transfer) {}
}
