package custody.api;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.TreeMap;

/** Adds up the sink's jobs by kind. */
public final class KindCounts {
  /** Each kind is a few series in Prometheus. */
  private static final int MOST_KINDS = 1000;

  private final Map<String, KindCount.Builder> byKind = new TreeMap<>();

  public void add(SinkJob job, long nowMs) {
    if (job.hasHead()
        && job.getHead().getType() != RecordType.RETIRE
        && !job.getFinished()
        && job.getStrandedBy().isEmpty()) {
      LiveState live = job.getLive();
      long waiting = live.getAccepted() - live.getConsumed();
      add(
          job.getHead().getKind(),
          KindCount.newBuilder()
              .setJobs(1)
              .setPaused(job.getPaused() ? 1 : 0)
              .setInstructions(waiting)
              .setMostInstructions(waiting)
              .setOldestInstructionMs(waiting == 0 ? 0 : Math.max(0, nowMs - live.getOldestMs())));
    }
  }

  public void add(String kind, KindCountOrBuilder more) {
    boolean fits = byKind.size() < MOST_KINDS || byKind.containsKey(kind);
    KindCount.Builder sum = byKind.computeIfAbsent(fits ? kind : "", _ -> KindCount.newBuilder());
    sum.setJobs(sum.getJobs() + more.getJobs())
        .setPaused(sum.getPaused() + more.getPaused())
        .setInstructions(sum.getInstructions() + more.getInstructions())
        .setMostInstructions(Math.max(sum.getMostInstructions(), more.getMostInstructions()))
        .setOldestInstructionMs(
            Math.max(sum.getOldestInstructionMs(), more.getOldestInstructionMs()));
  }

  public Map<String, KindCount> toMap() {
    return ImmutableMap.copyOf(Maps.transformValues(byKind, KindCount.Builder::build));
  }
}
