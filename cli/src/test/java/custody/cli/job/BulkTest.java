package custody.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BulkTest {
  private static final Shards SHARDS = new Shards(2);

  private record Row(String job, long line) implements Bulk.Item {
    boolean isOfDeadShard() {
      return SHARDS.indexOf(job) == 0;
    }
  }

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
}
