package custody.core.drains;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainedJob;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DrainedJobsTest {
  private static final long FIRST = 7L << 36;

  private final DrainedJobs jobs = new DrainedJobs(FIRST);

  private static List<DrainedJob> moves(long from, long to) {
    return LongStream.range(from, to)
        .mapToObj(at -> DrainedJob.newBuilder().setJob("job-" + at).setEpoch(at).build())
        .toList();
  }

  @Test
  void anyRangeIsReadBackWhereverItBeginsAndEnds() {
    moves(FIRST, FIRST + 777).forEach(jobs::add);

    assertThat(jobs.end()).isEqualTo(FIRST + 777);
    for (long from = FIRST; from <= jobs.end(); from += 37) {
      for (long to = from; to <= jobs.end(); to += 37) {
        assertThat(jobs.between(from, to)).isEqualTo(moves(from, to));
      }
    }
  }

  @Test
  void theOldestAreForgottenAndTheRestKeepTheirPositions() {
    moves(FIRST, FIRST + DrainedJobs.KEPT + 1000).forEach(jobs::add);

    assertThat(jobs.first()).isEqualTo(FIRST + 1000);
    assertThat(jobs.between(jobs.first(), jobs.end())).isEqualTo(moves(FIRST + 1000, jobs.end()));
  }
}
