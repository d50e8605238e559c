package custody.core.zone;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one leader keeps beside the active jobs, in columns. A column is a map by job that needs no
 * look-up: a drain would otherwise make some thirty for each job.
 */
public final class Notes {
  private static final int COLUMNS = 4;

  /** The first cell of a job's note, so that no leader reads another's. */
  private final Object owner = new Object();

  private int columns;

  /** One value for each job, which is lost once the job is not active. */
  public final class Column<T> {
    private final int cell = 1 + Objects.checkIndex(columns++, COLUMNS);

    @SuppressWarnings("unchecked") // Only set writes this cell.
    public @Nullable T get(@Nullable Job job) {
      @Nullable Object[] cells = job == null ? null : cellsOf(job);
      return cells == null ? null : (T) cells[cell];
    }

    public void set(Job job, @Nullable T value) {
      @Nullable Object[] cells = cellsOf(job);
      if (cells == null) {
        cells = new Object[1 + COLUMNS];
        cells[0] = owner;
        job.note = cells;
      }
      cells[cell] = value;
    }
  }

  public <T> Column<T> newColumn() {
    return new Column<>();
  }

  /** A note would keep all of a deposed leader in memory. */
  public void erase(Jobs jobs) {
    jobs.activeJobs().stream().filter(job -> cellsOf(job) != null).forEach(job -> job.note = null);
  }

  private @Nullable Object @Nullable [] cellsOf(Job job) {
    return job.note instanceof Object[] cells && owner.equals(cells[0]) ? cells : null;
  }
}
