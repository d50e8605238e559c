package custody.core.zone;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.core.MemoryStore;
import custody.core.rows.JobRow;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class JobCursorTest {
  private final ZoneJobs jobs = new ZoneState("z", new MemoryStore()).jobs();
  private final JobCursor cursor = new JobCursor(jobs);

  @Test
  void aRestartGoesOnFromWhereItWasAndVisitsEveryJobOnce() {
    Stream.of("a", "b", "c").forEach(this::add);
    cursor.restart();
    assertThat(next()).isEqualTo("a");

    add("d");
    cursor.restart();
    add("e");
    assertThat(Stream.generate(this::next).limit(4)).containsExactly("b", "c", "d", "a");
    assertThat(cursor.isDone()).isTrue();
  }

  private String next() {
    return requireNonNull(cursor.next()).id();
  }

  private void add(String id) {
    var job = new ZoneJob(id);
    job.standing = JobRow.Standing.HELD;
    jobs.save(job);
  }
}
