package custody.core.zone;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ActiveJobsTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 40, 3000})
  void itAgreesWithALinkedMapAndReusesItsSlots(int ids) {
    var random = new Random(ids);
    var jobs = new ActiveJobs(ids);
    var expected = new LinkedHashMap<String, ZoneJob>();
    int most = 0;
    for (int step = 0; step < 50_000; step++) {
      String id = "job-" + random.nextInt(ids);
      ZoneJob job = expected.remove(id);
      assertThat(jobs.get(id)).isSameAs(job);
      if (job == null) {
        jobs.insert(expected.computeIfAbsent(id, ZoneJob::new));
      } else {
        assertThat(jobs.at(job.slot())).isSameAs(job);
        jobs.delete(job);
        assertThat(jobs.at(job.slot())).isNull();
      }
      most = Math.max(most, expected.size());
      if (step % ids == 0) {
        assertThat(List.copyOf(jobs)).isEqualTo(List.copyOf(expected.values()));
      }
    }
    assertThat(jobs).hasSize(expected.size());
    assertThat(jobs.slots()).isEqualTo(most);
  }
}
