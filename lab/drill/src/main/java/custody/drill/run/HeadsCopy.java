package custody.drill.run;

import static custody.client.CustodyClient.await;

import com.google.protobuf.ByteString;
import custody.api.HeadsReply;
import custody.api.ListHeadsRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.drill.Parallel;
import custody.drill.scenario.JobNames;
import custody.drill.scenario.Op;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lists one shard's heads in several ranges of ids at once, and passes each head on once. Whatever
 * is paid while this runs must be copied and checked too.
 */
record HeadsCopy(
    Function<Request, CompletableFuture<Reply>> shard, JobNames jobs, Consumer<HeadsReply> pages) {
  private static final int RANGES = 8;

  /** The sink's order. */
  private static final Comparator<String> BY_BYTES =
      Comparator.comparing(
          ByteString::copyFromUtf8, ByteString.unsignedLexicographicalComparator());

  /** The ids above {@code after}, up to and with {@code last} if there is one. */
  private record Range(String after, @Nullable String last) {
    boolean endsBefore(String id) {
      return last != null && BY_BYTES.compare(id, last) > 0;
    }
  }

  /** Returns the sum of the epochs of the scenario's jobs that pay soon. */
  long copy() {
    var epochs = new LongAdder();
    Parallel.forEach(ranges(), range -> epochs.add(copy(range)));
    return epochs.sum();
  }

  private long copy(Range range) {
    var list = ListHeadsRequest.newBuilder().setAfter(range.after());
    long epochs = 0;
    do {
      var request = Request.newBuilder().setListHeads(list).build();
      HeadsReply page = await(shard.apply(request)).getListHeads();
      List<SinkJob> within =
          page.getJobsList().stream().takeWhile(job -> !range.endsBefore(job.getJob())).toList();
      pages.accept(HeadsReply.newBuilder().addAllJobs(within).build());
      for (SinkJob job : within) {
        epochs += jobs.paysSoon(job.getJob()) ? job.getHead().getEpoch() : 0;
      }
      list.setAfter(within.size() < page.getJobsCount() ? "" : page.getNext());
    } while (!list.getAfter().isEmpty());
    return epochs;
  }

  /** Together they hold every id. They part where a {@code create} line's ids begin. */
  private List<Range> ranges() {
    var ranges = new ArrayList<Range>();
    long share = Math.ceilDiv(jobs.count(), RANGES);
    long gathered = 0;
    String after = "";
    for (Op.Create create :
        jobs.creators().stream().sorted(Comparator.comparing(it -> it.job(0), BY_BYTES)).toList()) {
      if (gathered >= share) {
        ranges.add(new Range(after, create.job(0)));
        after = create.job(0);
        gathered = 0;
      }
      gathered += create.count();
    }
    ranges.add(new Range(after, null));
    return ranges;
  }
}
