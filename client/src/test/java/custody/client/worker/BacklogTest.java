package custody.client.worker;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Start;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class BacklogTest {
  private final Backlog backlog = new Backlog(true);

  @Test
  void arrivalsAndPeriodicStepsTakeTurns() {
    List.of("p1", "p2", "p3", "p4").forEach(job -> add(job, false));
    List.of("a1", "a2").forEach(job -> add(job, true));
    assertThat(Stream.generate(backlog::poll).takeWhile(Objects::nonNull))
        .extracting(Task::job)
        .containsExactly("a1", "p1", "a2", "p2", "p3", "p4");
    assertThat(backlog.hasWork()).isFalse();
  }

  private void add(String job, boolean arriving) {
    var run = new RunningJob(Start.newBuilder().setJob(job).build(), Counter.KIND, 0);
    run.hasPaid = !arriving;
    backlog.add(new Task(run, new Room(Long.MAX_VALUE)));
  }
}
