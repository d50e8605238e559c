package custody.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Head;
import custody.api.JobInfo;
import custody.api.RecordType;
import custody.cli.job.JobList.Choice;
import custody.cli.job.JobList.Sighting;
import java.util.List;
import org.junit.jupiter.api.Test;

/** z01 was restored, and lists a job that has gone to z02. */
class JobListTest {
  private final Sighting falseCopy = listed("z01", 3);
  private final Sighting real = listed("z02", 2);
  private final Sighting head = head(RecordType.ADMIT);

  @Test
  void theSinksHeadDecidesAndNotTheHigherEpoch() {
    assertThat(JobList.choose(List.of(falseCopy, real, head)))
        .isEqualTo(new Choice(List.of(real.job()), null));
  }

  @Test
  void aJobThatOnlyAnotherZoneListsIsLookedUp() {
    assertThat(JobList.choose(List.of(falseCopy, head)))
        .isEqualTo(new Choice(List.of(), head.head()));
  }

  @Test
  void aRetiredJobIsNotListedAsRunning() {
    assertThat(JobList.choose(List.of(falseCopy, head(RecordType.RETIRE))))
        .isEqualTo(new Choice(List.of(), null));
  }

  private static Sighting listed(String zone, long epoch) {
    var job = JobInfo.newBuilder().setJob("j").setStatus(JobInfo.Status.RUNNING);
    return new Sighting(job.setZone(zone).setEpoch(epoch).build(), null);
  }

  private static Sighting head(RecordType type) {
    Head head = Head.newBuilder().setJob("j").setType(type).setZone("z02").setEpoch(2).build();
    return new Sighting(JobInfo.newBuilder().setJob("j").build(), head);
  }
}
