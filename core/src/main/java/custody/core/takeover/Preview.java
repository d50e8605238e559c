package custody.core.takeover;

import custody.api.Head;
import custody.api.Limits;
import custody.api.PreviewTakeoverRequest;
import custody.api.Reply;
import custody.api.SinkJob;
import custody.api.TakeoverPreview;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.queries.Work;
import custody.core.term.Term;
import custody.core.zone.ZoneState;

/**
 * Says what this zone would do with some jobs if their holder were absent, one job in each step.
 */
public final class Preview implements Work {
  private final Term term;
  private final Takeovers takeovers;
  private final PreviewTakeoverRequest request;
  private final Answer answer;
  private final TakeoverPreview.Builder found = TakeoverPreview.newBuilder();

  public Preview(Term term, Takeovers takeovers, PreviewTakeoverRequest request, Answer answer) {
    this.term = term;
    this.takeovers = takeovers;
    this.request = request;
    this.answer = answer;
  }

  @Override
  public boolean step() {
    Inputs.atMost("the request", request.getHeadsCount(), Limits.OBSTACLE_HEADS, "heads");
    if (found.getJobsCount() == request.getHeadsCount()) {
      answer.send(Reply.newBuilder().setPreviewTakeover(found));
      return false;
    }
    SinkJob job =
        Obstacles.asked(request.getHeadsList(), request.getSaltTagsList(), found.getJobsCount());
    Judge judge = takeovers.judgeOf(job.getJob());
    TakeoverPreview.Job.Builder preview = found.addJobsBuilder();
    // The caller adds up the room that all its pages need.
    switch (judge.judge(job.getHead(), job, 0)) {
      case Verdict.Take take -> describe(job.getHead(), take, preview);
      case Verdict.Fetch _ -> preview.setObstacle(judge.noCopy());
      case Verdict.NotNow(String why, _) -> preview.setObstacle(why);
      case Verdict.Never(String why) -> preview.setObstacle(why);
    }
    return true;
  }

  private void describe(Head head, Verdict.Take take, TakeoverPreview.Job.Builder preview) {
    ZoneState zone = term.state();
    preview
        .setStep(take.step(zone, head.getJob()))
        .setLocksOut(zone.senders().lockedOut(head, head.getZone(), zone.name()).orElse(""))
        .setFootprintBytes(take.footprintBytes(term, head.getJob()));
  }
}
