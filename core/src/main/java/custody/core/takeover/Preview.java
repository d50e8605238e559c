package custody.core.takeover;

import custody.api.Head;
import custody.api.Limits;
import custody.api.PreviewTakeoverRequest;
import custody.api.Reply;
import custody.api.TakeoverPreview;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Inputs;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.queries.Work;
import custody.core.rows.CopyRow;
import custody.core.term.Term;
import custody.core.workers.Footprints;
import custody.core.zone.ZoneState;
import org.jspecify.annotations.Nullable;

/**
 * Says what this zone would do with some jobs if their holder were absent, one job in each step.
 */
public final class Preview implements Work {
  private final ZoneState zone;
  private final SinkLinks sink;
  private final PreviewTakeoverRequest request;
  private final Answer answer;
  private final TakeoverPreview.Builder found = TakeoverPreview.newBuilder();

  public Preview(Term term, SinkLinks sink, PreviewTakeoverRequest request, Answer answer) {
    this.zone = term.state();
    this.sink = sink;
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
    Head head = Obstacles.checked(request.getHeads(found.getJobsCount()));
    CopyRow copy = zone.copies().find(head.getJob());
    String obstacle = obstacle(head);
    if (obstacle != null || copy == null) {
      found.addJobsBuilder().setObstacle(obstacle == null ? whyNoCopy(head) : obstacle);
    } else {
      found
          .addJobsBuilder()
          .setStep(copy.getStep())
          .setLocksOut(zone.senders().lockedOut(head, head.getZone(), zone.name()).orElse(""))
          .setFootprintBytes(
              Footprints.toStart(copy.getState().getBytes(), copy.getFootprintBytes()));
    }
    return true;
  }

  private @Nullable String obstacle(Head head) {
    SinkLink shard = sink.of(head.getJob());
    if (!zone.format().has(Feature.TAKEOVERS)) {
      return zone.name() + " is not finalized";
    } else if (!shard.hasCompared() || !shard.isReachable()) {
      return zone.name() + " cannot reach " + sink.shards().siteOf(head.getJob());
    }
    return Obstacles.objection(zone, head, zone.jobs().findActive(head.getJob()));
  }

  private String whyNoCopy(Head head) {
    String forbidden = zone.routing().objectionToCopy(head, head.getZone(), zone.name());
    return zone.name() + " has no copy" + (forbidden == null ? "" : ", since that is " + forbidden);
  }
}
