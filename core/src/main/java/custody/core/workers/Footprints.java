package custody.core.workers;

import custody.api.Footprint;
import custody.api.Limits;
import custody.core.Proposals;
import custody.core.log.Command;
import custody.core.log.JobSize;
import custody.core.log.NoteSizes;
import custody.core.rows.JobRow.Standing;
import custody.core.zone.Applied;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The room that each job takes now. A stored state may be a hundred steps old, so its size counts
 * only until a worker, or the zone that sent the job, says otherwise. What they say is logged,
 * since a worker may die with the leader that it told.
 */
public final class Footprints {
  private static final int SIZES_PER_COMMAND = 2048;

  private final Map<String, Long> heard = new HashMap<>();
  private final SequencedSet<String> unlogged = new LinkedHashSet<>();
  private boolean isLogging;

  Footprints(ZoneState state) {
    state
        .sizes()
        .forEach((id, bytes) -> {
          if (isKept(state.jobs().findActive(id))) {
            heard.put(id, bytes);
          } else {
            unlogged.add(id);
          }
        });
  }

  /** A job that is sealed may come back. */
  static boolean isKept(@Nullable ZoneJob job) {
    return job != null && (job.standing() == Standing.HELD || job.standing() == Standing.SEALED);
  }

  public long of(ZoneJob job) {
    Long bytes = heard.isEmpty() ? null : heard.get(job.id());
    return bytes == null ? Footprint.of(job.stateBytes()) : bytes;
  }

  /** The size of the state that a move would carry. If it has grown, this may be rounded up. */
  public int stateBytesOf(ZoneJob job) {
    long footprint = of(job);
    return footprint > Footprint.of(job.stateBytes())
        ? (int) footprint - Footprint.JOB_BYTES
        : job.stateBytes();
  }

  /** What it takes on a worker that starts it from its stored state. */
  public long toStart(ZoneJob job) {
    return toStart(job.stateBytes(), of(job));
  }

  public static long toStart(int stateBytes, long saidBytes) {
    return Math.max(Footprint.of(stateBytes), bounded(saidBytes));
  }

  /** 0 says nothing. A figure that replaces another is kept, as the stored size may yet change. */
  void hear(ZoneJob job, long bytes) {
    if (bytes == 0) {
      forget(job);
    } else if (bytes != Footprint.of(job.stateBytes()) || heard.containsKey(job.id())) {
      set(job, bounded(bytes));
    }
  }

  /** A copy of an envelope may come after the job's worker has spoken. */
  public void onArrived(ZoneJob job, long bytes) {
    if (!heard.containsKey(job.id())) {
      set(job, bounded(bytes));
    }
  }

  void forget(ZoneJob job) {
    if (heard.remove(job.id()) != null) {
      unlogged.add(job.id());
    }
  }

  private void set(ZoneJob job, long bytes) {
    if (!Objects.equals(heard.put(job.id(), bytes), bytes)) {
      unlogged.add(job.id());
    }
  }

  /** One command at a time, so that a size which keeps changing is logged once for many changes. */
  void log(Proposals<Applied> proposals) {
    if (!isLogging && !unlogged.isEmpty()) {
      var sizes = NoteSizes.newBuilder();
      while (!unlogged.isEmpty() && sizes.getSizesCount() < SIZES_PER_COMMAND) {
        String id = unlogged.removeFirst();
        sizes.addSizes(
            JobSize.newBuilder().setJob(id).setFootprintBytes(heard.getOrDefault(id, 0L)));
      }
      isLogging = true;
      proposals.submit(Command.newBuilder().setNoteSizes(sizes), _ -> isLogging = false);
    }
  }

  private static long bounded(long bytes) {
    return Math.clamp(bytes, Footprint.JOB_BYTES, Footprint.of(Limits.STATE_BYTES));
  }
}
