package custody.core.zone;

import custody.api.Footprint;
import custody.api.Limits;
import custody.api.SpareRoom;
import custody.core.DiskRoom;
import custody.core.Host;
import custody.core.Proposals;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a zone's replicas can still take, in heap and on disk. Only the leader asks, just before it
 * proposes. Whatever it has proposed counts as taken from then on, so nothing has to be released.
 */
public final class ZoneRoom {
  /** The rest is for what a leader and a drain keep of each job, for queues and for garbage. */
  private static final int HEAP_PER_JOB_BYTE = 4;

  private static final long AMPLE = 1L << 48;

  private final ZoneState zone;
  private LongSupplier heapBytes = () -> AMPLE;
  private LongSupplier diskForNewWork = () -> AMPLE;
  private LongSupplier diskForUpkeep = () -> AMPLE;
  private LongSupplier unappliedJobs = () -> 0;

  ZoneRoom(ZoneState zone) {
    this.zone = zone;
  }

  /** A leader calls this as it takes office. */
  public void measureBy(Host host, Proposals<?> proposals) {
    heapBytes = host::replicaHeapBytes;
    var disk = new DiskRoom(host, proposals);
    diskForNewWork = disk::forNewWork;
    diskForUpkeep = disk::forUpkeep;
    unappliedJobs = proposals::unappliedJobs;
  }

  /** Why it cannot take so many new jobs, whose states have so many bytes in all, or null. */
  public @Nullable String lackForNew(long jobs, long stateBytes) {
    String lack = lackForStored(jobs);
    return lack != null ? lack : lackForCopies(jobs, stateBytes);
  }

  /** The same for new states that take no heap: copies, and those that are sent ahead. */
  public @Nullable String lackForCopies(long copies, long stateBytes) {
    return diskBytesOf(copies, stateBytes) > spareDiskBytes() ? lackOfDisk(zone.name()) : null;
  }

  /** The same for jobs whose states it already has, as in a takeover. */
  public @Nullable String lackForStored(long jobs) {
    if (jobs > jobsThatFitInHeap()) {
      return lackOfHeap(zone.name());
    }
    return diskBytesOf(jobs, 0) > upkeepBytes() ? lackOfDisk(zone.name()) : null;
  }

  /**
   * Whether it can store a state of this job, which takes the place of any copy of it. The counts
   * include the other states of the same command.
   */
  public boolean mayStore(String job, long copies, long stateBytes) {
    return lackForCopies(copies, stateBytes) == null
        || (mayReplace(stateBytes) && zone.copies().find(job) != null);
  }

  /** Whether it can store states that replace others, whose disk comes free only later. */
  public boolean mayReplace(long stateBytes) {
    return stateBytes <= upkeepBytes();
  }

  /** How many more jobs it can hold, if it already has their states. */
  public long spareJobs() {
    return Math.max(0, Math.min(jobsThatFitInHeap(), upkeepBytes() / Footprint.JOB_BYTES));
  }

  /** Whether it may refuse even one new job. */
  public boolean isFull() {
    return spareJobs() == 0 || isShortOfDisk();
  }

  public boolean isShortOfDisk() {
    return isShortOfDisk(spareDiskBytes());
  }

  /** Whether less than another margin is left, so that it is worth freeing disk early. */
  public boolean isGettingShortOfDisk() {
    return spareDiskBytes() < DiskRoom.MARGIN_BYTES;
  }

  /** Whether so little may be too little for one job. */
  public static boolean isShortOfDisk(long spareDiskBytes) {
    return spareDiskBytes < diskBytesOf(1, Limits.STATE_BYTES);
  }

  public SpareRoom describe() {
    return SpareRoom.newBuilder()
        .setJobs(spareJobs())
        .setDiskBytes(spareDiskBytes())
        .setReplacementBytes(Math.max(0, upkeepBytes()))
        .build();
  }

  /** What new jobs or copies take of {@link SpareRoom#getDiskBytes}. */
  public static long diskBytesOf(long jobs, long stateBytes) {
    return jobs * Footprint.JOB_BYTES + stateBytes;
  }

  public static String lackOfHeap(String zone) {
    return zone + " is full, since its replicas have no heap for more jobs";
  }

  public static String lackOfDisk(String zone) {
    return zone + " is full, since its replicas are short of disk";
  }

  /** Each job keeps enough for the records of its leaving, and each copy for its takeover. */
  private long spareDiskBytes() {
    long jobs = zone.jobs().activeJobs().size() + zone.copies().count() + comingJobs();
    return Math.max(0, diskForNewWork.getAsLong() - diskBytesOf(jobs, 0));
  }

  private long upkeepBytes() {
    return diskForUpkeep.getAsLong() - diskBytesOf(comingJobs(), 0);
  }

  /** Every replica would die of more, at every start. They are taken to be like those it has. */
  private long jobsThatFitInHeap() {
    long spareBytes = heapBytes.getAsLong() / HEAP_PER_JOB_BYTE - zone.jobs().activeBytes();
    return spareBytes / zone.jobs().meanActiveBytes() - comingJobs();
  }

  private long comingJobs() {
    return unappliedJobs.getAsLong() + zone.takeovers().count();
  }
}
