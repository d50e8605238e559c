package custody.core.zone;

/** What applying a command did, for a leader to act on. Followers use {@link #IGNORED}. */
public interface Changes {
  Changes IGNORED = new Changes() {};

  /** The job has new records for the sink, or a new worker. */
  default void onJobChanged(ZoneJob job) {}

  default void onSealed(ZoneJob job, Transfer transfer) {}

  default void onSettled(ZoneJob job, Transfer transfer) {}

  /** The held job has a later stored state. */
  default void onCheckpointed(ZoneJob job) {}

  /** The stay that this job still shows has ended. Its state was kept as a copy, or erased. */
  default void onLetGo(ZoneJob job, boolean isKept) {}

  /** A Takeover has ended what the zone was doing with the job, moves included. */
  default void onTakenOver(ZoneJob job) {}

  /** Z4: the zone has a transfer again for a Seal that it had forgotten. */
  default void onSealRecovered(Transfer transfer) {}
}
