package custody.core.leader;

import com.google.common.collect.Iterables;
import custody.api.GetHeadsRequest;
import custody.api.Limits;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Asks the sink whether jobs that workers call finished have paid their final step (R13). A lost
 * question is not asked again, since a worker repeats its report.
 */
final class Finishes {
  private final SinkLinks sink;
  private final Map<Integer, Map<String, Consumer<Boolean>>> byShard = new HashMap<>();

  Finishes(SinkLinks sink) {
    this.sink = sink;
  }

  void ask(String job, Consumer<Boolean> onAnswer) {
    byShard
        .computeIfAbsent(sink.shards().indexOf(job), _ -> new LinkedHashMap<>())
        .put(job, onAnswer);
  }

  void flush() {
    byShard.forEach((shard, asked) -> {
      if (sink.get(shard).isReachable()) {
        Iterables.partition(asked.keySet(), Limits.PAGE_ITEMS)
            .forEach(jobs -> send(sink.get(shard), jobs, asked));
      }
    });
    byShard.clear();
  }

  private static void send(SinkLink link, List<String> jobs, Map<String, Consumer<Boolean>> asked) {
    link.call(
        Request.newBuilder().setGetHeads(GetHeadsRequest.newBuilder().addAllJobs(jobs)),
        0,
        new SinkLink.Outcome() {
          @Override
          public void onReply(Reply reply, boolean relayed) {
            for (SinkJob job : reply.getGetHeads().getJobsList()) {
              asked.getOrDefault(job.getJob(), _ -> {}).accept(mayHaveFinished(job));
            }
          }

          @Override
          public void onLost() {}
        });
  }

  /** A step that came with no hash does not say whether it is the last. */
  private static boolean mayHaveFinished(SinkJob job) {
    return job.getFinished() || (job.getLastStep() > 0 && job.getStateHash().isEmpty());
  }
}
