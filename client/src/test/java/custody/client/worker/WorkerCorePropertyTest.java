package custody.client.worker;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.JobReport;
import custody.api.Replies;
import custody.api.Requests;
import custody.api.WorkerReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Random restarts and new epochs, while steps, writes and replies are late, lost and repeated. */
class WorkerCorePropertyTest {
  private static final List<String> JOBS = List.of("a", "b", "c");
  private static final int STEPS = 60;

  @Property(tries = 500, seed = "1", shrinking = ShrinkingMode.OFF)
  void everyStepIsPaidOnceAndEveryStateHandedOverIsConfirmed(@ForAll long seed) {
    var world = new World(seed);
    for (int i = 0; i < 3000; i++) {
      world.disturb();
    }
    world.heal();

    List<Long> expected = LongStream.rangeClosed(1, STEPS).map(Counter::sumAfter).boxed().toList();
    JOBS.forEach(job -> assertThat(world.bench.sink.amounts(job)).isEqualTo(expected));
    assertThat(world.bench.reports(JobReport.Event.FINISHED))
        .extracting(JobReport::getJob)
        .containsAll(JOBS);
  }

  private static final class World {
    private final Job job = new Counter(Duration.ofMillis(100), STEPS);
    private final Bench bench = new Bench(job);
    private final List<Replies> replies = new ArrayList<>();
    private final long[] epochs = {1, 1, 1};
    private final Random random;

    World(long seed) {
      random = new Random(seed);
      JOBS.forEach(bench::create);
    }

    void disturb() {
      int index = random.nextInt(JOBS.size());
      switch (random.nextInt(40)) {
        case 0 -> bench.order(Orders.stop(JOBS.get(index), epochs[index]));
        case 1, 2 -> start(index);
        case 3 -> bench.sink.open(JOBS.get(index), ++epochs[index]);
        case 4 -> bench.core.onSinkDisconnected(0);
        case 5, 6, 7 -> bench.core.onSinkConnected(0);
        default -> passSomethingOn();
      }
      bench.poll();
      Bench.take(bench.toZone).forEach(this::check);
    }

    private void passSomethingOn() {
      switch (random.nextInt(4)) {
        case 0 -> bench.skip(random.nextInt(300));
        case 1 -> deliver(bench.toSink, (Requests sent) -> replies.add(bench.sink.answer(sent)));
        case 2 -> deliver(replies, reply -> bench.core.onReplies(0, reply, bench.nowMs));
        default -> {
          if (!bench.tasks.isEmpty()) {
            Task task = bench.tasks.remove(random.nextInt(bench.tasks.size()));
            bench.core.onComputed(task.compute(job), bench.nowMs);
          }
        }
      }
    }

    /** From any stored checkpoint, and with any last step that the sink has ever had. */
    private void start(int index) {
      String name = JOBS.get(index);
      long lastStep = random.nextLong(bench.sink.lastStep(name) + 1);
      long step = random.nextLong(Math.min(lastStep + 1, STEPS));
      bench.order(Orders.start(name, epochs[index], step, lastStep));
    }

    private <T> void deliver(List<T> link, Consumer<T> receiver) {
      if (link.isEmpty()) {
        return;
      }
      int index = random.nextInt(link.size());
      T message = random.nextInt(5) == 0 ? link.get(index) : link.remove(index);
      if (random.nextInt(10) != 0) {
        receiver.accept(message);
      }
    }

    private void check(WorkerReport message) {
      for (JobReport report : message.getJobsList()) {
        long paid = bench.sink.lastStep(report.getJob());
        assertThat(report.getProblem()).isEmpty();
        if (report.hasState()) {
          assertThat(report.getStep()).isLessThanOrEqualTo(paid).isLessThan(STEPS);
          assertThat(report.getState()).isEqualTo(Counter.stateAfter(report.getStep()));
        }
        if (report.getEvent() == JobReport.Event.FINISHED) {
          assertThat(paid).isEqualTo(STEPS);
        }
      }
    }

    void heal() {
      bench.core.onSinkConnected(0);
      for (int index = 0; index < JOBS.size(); index++) {
        start(index);
      }
      bench.runFor(30_000);
      bench.toZone.forEach(this::check);
    }
  }
}
