package custody.core.takeover;

import com.google.protobuf.ByteString;
import custody.api.GetTakeoverObstaclesRequest;
import custody.api.Head;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.SinkJob;
import custody.api.TakeoverObstacles;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.TakeoverRule;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.queries.Work;
import custody.core.term.Term;
import custody.core.zone.ZoneState;
import custody.lineage.ChainEnd;
import custody.lineage.Labels;
import custody.lineage.Succession;
import java.util.List;

/** Says why this zone has not taken some jobs over, one job in each step. */
public final class Obstacles implements Work {
  private final ZoneState zone;
  private final SinkLinks sink;
  private final Takeovers takeovers;
  private final GetTakeoverObstaclesRequest request;
  private final Answer answer;
  private final TakeoverObstacles.Builder found = TakeoverObstacles.newBuilder();

  public Obstacles(
      Term term,
      SinkLinks sink,
      Takeovers takeovers,
      GetTakeoverObstaclesRequest request,
      Answer answer) {
    this.zone = term.state();
    this.sink = sink;
    this.takeovers = takeovers;
    this.request = request;
    this.answer = answer;
  }

  @Override
  public boolean step() {
    Inputs.atMost("the request", request.getHeadsCount(), Limits.OBSTACLE_HEADS, "heads");
    if (found.getReasonsCount() == request.getHeadsCount()) {
      answer.send(Reply.newBuilder().setGetTakeoverObstacles(found));
      return false;
    }
    found.addReasons(
        explain(asked(request.getHeadsList(), request.getSaltTagsList(), found.getReasonsCount())));
    return true;
  }

  /** One of a request's jobs, as the sink has it. */
  static SinkJob asked(List<Head> heads, List<Long> saltTags, int index) {
    Head head = heads.get(index);
    Inputs.name("a job's id", head.getJob());
    try {
      var _ = Labels.decode(head.getLabels());
    } catch (IllegalArgumentException e) {
      throw Refused.invalid("a head's labels are malformed: " + e.getMessage());
    }
    return SinkJob.newBuilder()
        .setJob(head.getJob())
        .setHead(head)
        .setSaltTag(index < saltTags.size() ? saltTags.get(index) : 0)
        .build();
  }

  private String explain(SinkJob job) {
    Head head = job.getHead();
    Judge judge = takeovers.judgeOf(job.getJob());
    Verdict.NotNow idle = judge.whyIdle();
    if (idle != null) {
      return idle.why();
    }
    SinkLink shard = sink.of(job.getJob());
    var rule = new TakeoverRule(shard::absenceOf, shard.declaredLost()::contains);
    if (rule.permitting(zone.name(), new ChainEnd.Of(head)) == null) {
      return "";
    }
    Head cited =
        head.getType() == RecordType.ABORT ? Succession.sealBefore(head, ByteString.EMPTY) : head;
    return switch (judge.judge(cited, job, 0)) {
      case Verdict.Take _ -> zone.name() + " is about to take it over";
      case Verdict.Fetch _ -> judge.fetching(job.getJob()).why();
      case Verdict.NotNow(String why, _) -> why;
      case Verdict.Never(String why) -> why;
    };
  }
}
