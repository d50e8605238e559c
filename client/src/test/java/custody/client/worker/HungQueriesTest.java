package custody.client.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import custody.api.Order;
import custody.api.Query;
import custody.api.QueryAnswer;
import custody.api.WorkerReport;
import custody.transport.Route;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Java cannot end a thread, so queries that hang may keep only a few. */
@Timeout(120)
class HungQueriesTest {
  private static final int JOBS = 20;

  private final CountDownLatch released = new CountDownLatch(1);
  private final AtomicInteger hanging = new AtomicInteger();

  @TempDir Path home;
  private StandIns sites;
  private Worker worker;
  private long sequence;

  private final class Hanging implements Job {
    @Override
    public String kind() {
      return Counter.KIND;
    }

    @Override
    public Step step(ByteString state, long number) {
      return new Step.Continue(List.of(), state, Duration.ofHours(1));
    }

    @Override
    public String query(ByteString state, String question) {
      if (question.startsWith("hang")) {
        hanging.incrementAndGet();
        Uninterruptibles.awaitUninterruptibly(released);
      }
      return "fine";
    }
  }

  @BeforeEach
  void start() throws InterruptedException {
    sites = new StandIns(home);
    var settings = Map.of("suspect_after_ms", "600000", "step_timeout_ms", "3000");
    var config =
        new WorkerConfig(
            home.resolve("z01/worker"), sites.config.federationFile(), settings, Route.DIRECT);
    worker = Worker.start(config, List.of(new Hanging()));
    await(report -> report.getInventory().getComplete());
    for (int i = 0; i < JOBS; i++) {
      sites.sink.open("j" + i, 1);
      sites.order(Orders.of(1, ++sequence, Orders.start("j" + i, 1, 0, 0)));
    }
  }

  @AfterEach
  void close() {
    released.countDown();
    worker.close();
    sites.close();
  }

  @Test
  void aQuestionThatHangsIsRefusedAndOthersAreAnswered() throws InterruptedException {
    assertThat(ask(JOBS, _ -> "hang")).allMatch(it -> it.getProblem().contains("hung"));
    assertThat(ask(JOBS, _ -> "hang")).allMatch(it -> it.getProblem().contains("hung"));

    assertThat(hanging).as("threads that hang").hasValue(2);
    assertThat(ask(JOBS, _ -> "good")).allMatch(it -> it.getAnswer().equals("fine"));
  }

  @Test
  void oneJobsQueryThatHangsLeavesTheQuestionOpenForOthers() throws InterruptedException {
    for (int round = 0; round < 3; round++) {
      assertThat(ask(1, _ -> "hang")).allMatch(QueryAnswer::hasProblem);
    }

    assertThat(hanging).as("threads that hang").hasValue(1);
  }

  @Test
  void allAreRefusedOnceTheirThreadsAreLostUntilThoseComeBack() throws InterruptedException {
    assertThat(ask(JOBS, job -> "hang " + job)).allMatch(QueryAnswer::hasProblem);
    assertThat(hanging).as("threads that hang").hasValue(4);
    assertThat(ask(1, _ -> "good")).allMatch(it -> it.getProblem().contains("restart"));
    await(report -> report.getInventory().getKindsWithHungQueriesList().contains(Counter.KIND));

    released.countDown();

    await(it -> it.hasInventory() && it.getInventory().getKindsWithHungQueriesCount() == 0);
    assertThat(ask(1, _ -> "good")).allMatch(QueryAnswer::hasAnswer);
  }

  /** Asks the first so many jobs, and returns their answers. */
  private List<QueryAnswer> ask(int jobs, IntFunction<String> question)
      throws InterruptedException {
    Order[] queries =
        IntStream.range(0, jobs)
            .mapToObj(
                i -> Query.newBuilder().setId(i).setJob("j" + i).setQuestion(question.apply(i)))
            .map(query -> Order.newBuilder().setQuery(query.setEpoch(1)).build())
            .toArray(Order[]::new);
    sites.order(Orders.of(1, ++sequence, queries));
    var answers = new ArrayList<QueryAnswer>();
    while (answers.size() < jobs) {
      answers.addAll(sites.reports.take().getAnswersList());
    }
    return answers;
  }

  private void await(Predicate<WorkerReport> wanted) throws InterruptedException {
    WorkerReport report;
    do {
      report = sites.reports.take();
    } while (!wanted.test(report));
  }
}
