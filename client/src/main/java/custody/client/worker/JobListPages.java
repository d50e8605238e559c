package custody.client.worker;

import com.google.protobuf.CodedOutputStream;
import custody.api.HeldJob;
import custody.api.WorkerReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The list of a worker's jobs for its zone. Each page is made when it is sent, so that a long list
 * holds up no payment. The zone starts no job meanwhile.
 */
final class JobListPages {
  private static final int PROBLEM_CHARS = 1 << 20;

  private final List<RunningJob> runs;
  private int next;
  private long problemChars;

  JobListPages(Collection<RunningJob> runs) {
    this.runs = new ArrayList<>(runs);
  }

  boolean isDone() {
    return next == runs.size();
  }

  List<HeldJob> nextPage(int mostBytes) {
    var page = new ArrayList<HeldJob>();
    for (int bytes = 0; !isDone(); next++) {
      RunningJob run = runs.get(next);
      if (run.phase != RunningJob.Phase.DROPPED) {
        HeldJob held = describe(run);
        bytes += CodedOutputStream.computeMessageSize(WorkerReport.PAGE_FIELD_NUMBER, held);
        if (bytes > mostBytes) {
          break;
        }
        page.add(held);
      }
    }
    return page;
  }

  private HeldJob describe(RunningJob run) {
    var held =
        HeldJob.newBuilder()
            .setJob(run.job)
            .setEpoch(run.epoch)
            .setFootprintBytes(run.reportedBytes)
            .setOnTrial(run.onTrial);
    if (run.phase == RunningJob.Phase.FAILED) {
      problemChars += run.problem.length() + run.publicProblem.length();
      boolean fits = problemChars <= PROBLEM_CHARS;
      held.setProblem(fits ? run.problem : "one of many failures");
      held.setPublicProblem(fits ? run.publicProblem : "");
    }
    return held.build();
  }
}
