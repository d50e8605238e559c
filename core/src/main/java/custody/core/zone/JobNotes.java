package custody.core.zone;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one leader keeps beside the active jobs, in columns. A column is a map by job that needs no
 * look-up: a drain would otherwise make some thirty for each job.
 */
public final class JobNotes {
  private static final int COLUMNS = 4;

  /** Marks the jobs that it has noted, so that no leader reads another's notes. */
  private final Object owner = new Object();

  private int columns;

  /** One value for each job, which is lost once the job is not active. */
  public final class Column<T> {
    private final int number = Objects.checkIndex(columns++, COLUMNS);

    @SuppressWarnings("unchecked") // Only set writes this note.
    public @Nullable T get(@Nullable ZoneJob job) {
      if (job == null || !owner.equals(job.notedBy)) {
        return null;
      }
      return (T)
          switch (number) {
            case 0 -> job.note0;
            case 1 -> job.note1;
            case 2 -> job.note2;
            default -> job.note3;
          };
    }

    public void set(ZoneJob job, @Nullable T value) {
      if (!owner.equals(job.notedBy)) {
        clear(job, owner);
      }
      switch (number) {
        case 0 -> job.note0 = value;
        case 1 -> job.note1 = value;
        case 2 -> job.note2 = value;
        default -> job.note3 = value;
      }
    }
  }

  public <T> Column<T> newColumn() {
    return new Column<>();
  }

  /** A note would keep all of a deposed leader in memory. */
  public void erase(ZoneJobs jobs) {
    jobs.activeJobs().stream()
        .filter(job -> owner.equals(job.notedBy))
        .forEach(job -> clear(job, null));
  }

  private static void clear(ZoneJob job, @Nullable Object nextOwner) {
    job.notedBy = nextOwner;
    job.note0 = null;
    job.note1 = null;
    job.note2 = null;
    job.note3 = null;
  }
}
