package custody.drill.run;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Reply;
import custody.api.Request;
import custody.drill.scenario.JobNames;
import custody.drill.scenario.ScenarioReader;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeadsCopyTest {
  private static final JobNames JOBS =
      ScenarioReader.parse(
              """
              {"op":"cluster","zones":1}
              {"op":"create","zone":"z01","prefix":"m","count":30}
              {"op":"create","zone":"z01","prefix":"m1-","count":30}
              {"op":"create","zone":"z01","prefix":"b","count":1}
              {"op":"create","zone":"z01","prefix":"c","count":30}
              """)
          .jobs();

  private final NavigableSet<String> ids = new TreeSet<>(List.of("a", "m", "m0-", "z"));

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000})
  void everyHeadIsPassedOnOnceAndOnlyTheScenariosAreSummed(int pageItems) {
    JOBS.creators()
        .forEach(it -> IntStream.range(0, it.count()).mapToObj(it::job).forEach(ids::add));
    Queue<String> copied = new ConcurrentLinkedQueue<>();

    long epochs =
        new HeadsCopy(
                request -> answer(request, pageItems),
                JOBS,
                page -> page.getJobsList().forEach(job -> copied.add(job.getJob())))
            .copy();

    assertThat(copied).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(epochs).isEqualTo(2 * JOBS.count());
  }

  private CompletableFuture<Reply> answer(Request request, int pageItems) {
    var reply = Reply.newBuilder();
    var page = reply.getListHeadsBuilder();
    for (String id : ids.tailSet(request.getListHeads().getAfter(), false)) {
      if (page.getJobsCount() == pageItems) {
        page.setNext(page.getJobs(pageItems - 1).getJob());
        break;
      }
      page.addJobsBuilder().setJob(id).getHeadBuilder().setEpoch(2);
    }
    return completedFuture(reply.build());
  }
}
