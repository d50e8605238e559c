package custody.cli.job;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BulkTest {
  private static final Shards SHARDS = new Shards(2);

  private record Row(String job, long line) implements Bulk.Item {
    boolean isOfDeadShard() {
      return SHARDS.indexOf(job) == 0;
    }
  }

  private record Job(long line, String job, String zone) implements Bulk.Item {}

  @Test
  void aSilentShardStopsOnlyItsOwnRows() {
    List<Row> rows = IntStream.range(0, 100).mapToObj(i -> new Row("pay-" + i, i)).toList();
    var tried = new ArrayList<Row>();
    var _ =
        Bulk.run(
            "Importing",
            SHARDS,
            rows,
            row -> {
              tried.add(row);
              return row.isOfDeadShard()
                  ? CompletableFuture.failedFuture(new TimeoutException())
                  : CompletableFuture.completedFuture(Bulk.Outcome.good("imported"));
            });
    assertThat(tried).filteredOn(Row::isOfDeadShard).hasSize(1);
    assertThat(tried).containsAll(rows.stream().filter(row -> !row.isOfDeadShard()).toList());
  }

  @Test
  void aSilentDestinationStopsOnlyTheMovesToIt() {
    List<MoveCommand.Move> moves =
        IntStream.range(0, 20)
            .mapToObj(i -> new MoveCommand.Move(i, "job-" + i, i < 10 ? "silent" : "sound", ""))
            .toList();
    var done = new AtomicInteger();

    var _ =
        Bulk.run(
            "Moving",
            Shards.ONE,
            moves,
            move -> {
              if (move.to().equals("silent")) {
                return CompletableFuture.failedFuture(new TimeoutException());
              }
              done.incrementAndGet();
              return CompletableFuture.completedFuture(Bulk.Outcome.good("done"));
            });

    assertThat(done).hasValue(10);
  }

  @Test
  void moreDestinationsOpenNoMoreMovesAtOnce() {
    List<MoveCommand.Move> moves =
        IntStream.range(0, 8000)
            .mapToObj(i -> new MoveCommand.Move(i, "job-" + i, "z" + i % 4, ""))
            .toList();
    var open = new AtomicInteger();
    var most = new AtomicInteger();

    var _ =
        Bulk.run(
            "Moving",
            Shards.ONE,
            moves,
            _ -> {
              most.accumulateAndGet(open.incrementAndGet(), Math::max);
              return new CompletableFuture<Bulk.Outcome>()
                  .completeOnTimeout(Bulk.Outcome.good("done"), 1, SECONDS)
                  .whenComplete((_, _) -> open.decrementAndGet());
            });

    assertThat(most).hasValueLessThanOrEqualTo(4000);
  }

  @Test
  void aSlowZoneHoldsUpNoOtherInAFileThatIsSortedByZone() {
    int each = 10_000;
    List<Job> jobs =
        IntStream.range(0, 2 * each)
            .mapToObj(i -> new Job(i + 1, "job-" + i, i < each ? "slow" : "quick"))
            .toList();
    var quickCalls = new AtomicInteger();
    var afterTheQuick = new CompletableFuture<Bulk.Outcome>().orTimeout(1, MINUTES);

    var _ =
        Bulk.run(
            "Importing",
            Shards.ONE,
            jobs,
            job -> {
              if (job.zone().equals("slow")) {
                return afterTheQuick;
              } else if (quickCalls.incrementAndGet() == each) {
                afterTheQuick.complete(Bulk.Outcome.good("late"));
              }
              return CompletableFuture.completedFuture(Bulk.Outcome.good("early"));
            });

    assertThat(afterTheQuick).isCompleted();
  }
}
