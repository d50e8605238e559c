package custody.core.workers;

import custody.api.SinkJob;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Asks the sink whether jobs that workers call finished have paid their final step (R13). A lost
 * question is not asked again, since a worker repeats its report.
 */
final class Finishes {
  interface Outcome {
    void onAnswer(String job, Placement claimed, boolean finished);
  }

  private final SinkView sink;
  private final Outcome outcome;
  private Map<String, Placement> toAsk = new LinkedHashMap<>();

  Finishes(SinkView sink, Outcome outcome) {
    this.sink = sink;
    this.outcome = outcome;
  }

  void ask(String job, Placement claimed) {
    toAsk.put(job, claimed);
  }

  void flush() {
    if (toAsk.isEmpty()) {
      return;
    }
    Map<String, Placement> asked = toAsk;
    toAsk = new LinkedHashMap<>();
    sink.getHeads(
        asked.keySet(),
        head -> {
          Placement claimed = asked.get(head.getJob());
          if (claimed != null) {
            outcome.onAnswer(head.getJob(), claimed, mayHaveFinished(head));
          }
        });
  }

  /** A step that came with no hash sets no due time, and does not say whether it is the last. */
  private static boolean mayHaveFinished(SinkJob job) {
    return job.getFinished() || (job.getLastStep() > 0 && job.getDueMs() == 0);
  }
}
