package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Footprint;
import custody.api.Limits;
import custody.api.PeerAnswer;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.Room;
import custody.api.WorkerReport;
import custody.api.ZoneInfo;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader deals with a worker's jobs a group at a time. */
final class ManyJobsTest extends Script {
  private static final int GROUP_JOBS = 2048;

  @Test
  void aDeadWorkersJobsAreReassignedAGroupAtATime() {
    int count = createJobs(z1, "eu", GROUP_JOBS + 500, 600_000).size() + 1;
    worker(z1).kill();
    z1.addWorker();
    var reassigned = new ArrayList<Long>(List.of(0L));
    z1.afterEachEntry(() -> reassigned.add(count(RecordType.REASSIGN)));
    until(() -> worker(z1).jobCount() == count);
    z1.afterEachEntry(() -> {});

    assertThat(reassigned.getLast()).isEqualTo(count);
    for (int i = 1; i < reassigned.size(); i++) {
      assertThat(reassigned.get(i) - reassigned.get(i - 1)).isLessThanOrEqualTo(GROUP_JOBS);
    }
  }

  @Test
  void otherZonesAreOfferedTheRoomThatADeadWorkersJobsWillLeave() {
    int count = createJobs(z1, "eu", 8 * GROUP_JOBS, 600_000).size() + 1;
    long needed = count * Footprint.of(PayingJob.SMALL);
    var offers = new ArrayList<Long>();
    Network.Tap watch =
        network.hold(packet -> {
          if (packet.from().equals("z1")
              && packet.body() instanceof PeerAnswer answer
              && answer.hasPong()
              && count(RecordType.REASSIGN) < count) {
            offers.add(
                answer.getPong().getRoomsList().stream().mapToLong(Room::getFreeBytes).sum());
          }
          return false;
        });
    worker(z1).kill();
    z1.addWorker(3 * needed);
    until(() -> count(RecordType.REASSIGN) > 0);
    offers.clear();
    // A new policy has the leader tell its peers at once.
    z1.operator.setPolicy(Policy.newBuilder().setEnter("true"));
    until(() -> worker(z1).jobCount() == count);
    watch.remove();

    // Nine tenths of the worker's room are offered, less what the zone's own jobs need.
    assertThat(offers).isNotEmpty().allMatch(bytes -> bytes > 0 && bytes <= needed * 17 / 10);
  }

  @Test
  void aNewLeaderTakesInEachPageAsItComes() {
    int count = 2 * (256 << 10) / Limits.NAME_CHARS;
    createJobs(z1, "x".repeat(Limits.NAME_CHARS - 10), count, 600_000);
    var pages = new ArrayList<WorkerReport>();
    worker(z1)
        .setMistake(report -> {
          if (report.getPageCount() > 0 && pages.isEmpty()) {
            pages.add(report);
            return report;
          }
          return pages.isEmpty() ? report : WorkerReport.getDefaultInstance();
        });
    z1.replaceLeader();
    until(() -> !pages.isEmpty());
    seconds(1);
    assertThat(zoneInfo().getRunning()).isEqualTo(pages.getFirst().getPageCount());

    String listed = pages.getFirst().getPage(0).getJob();
    z1.operator.retire(listed).await();
    assertThat(worker(z1).epochOf(listed)).as("no later page would show that it runs").isZero();

    worker(z1).setMistake(report -> report);
    worker(z1).redial();
    seconds(5);
    assertThat(zoneInfo().getRunning()).isEqualTo(count);
  }

  private ZoneInfo zoneInfo() {
    return z1.operator.getZone().await().getGetZone();
  }
}
