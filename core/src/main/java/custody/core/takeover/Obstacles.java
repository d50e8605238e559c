package custody.core.takeover;

import com.google.protobuf.ByteString;
import custody.api.GetTakeoverObstaclesRequest;
import custody.api.Head;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.TakeoverObstacles;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.TakeoverRule;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.queries.Work;
import custody.core.term.Term;
import custody.core.zone.Taker;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import custody.lineage.ChainEnd;
import custody.lineage.Labels;
import custody.lineage.Succession;
import org.jspecify.annotations.Nullable;

/** Says why this zone has not taken some jobs over, one job in each step. */
public final class Obstacles implements Work {
  private final ZoneState zone;
  private final SinkLinks sink;
  private final GetTakeoverObstaclesRequest request;
  private final Answer answer;
  private final TakeoverObstacles.Builder found = TakeoverObstacles.newBuilder();

  public Obstacles(Term term, SinkLinks sink, GetTakeoverObstaclesRequest request, Answer answer) {
    this.zone = term.state();
    this.sink = sink;
    this.request = request;
    this.answer = answer;
  }

  /**
   * Why the zone writes no Takeover after this record, though the sink would permit one. It is null
   * if the zone needs nothing more than the job's state.
   */
  static @Nullable String objection(ZoneState zone, Head cited, @Nullable ZoneJob job) {
    if (zone.restoration().isRestored()) {
      return zone.restoration().objection();
    } else if (job != null && !Taker.isFreeToTakeOver(job, cited)) {
      return zone.name() + " has records of it that the sink has not taken";
    } else if (cited.getZone().equals(zone.name())) {
      // A sender takes its job back whatever its policy says, as it does with a Return.
      return null;
    }
    String forbidden = zone.routing().objectionToEntry(cited, cited.getZone());
    return forbidden != null
        ? forbidden
        : zone.routing().objectionToArrival(cited.getZone(), /* reclaimed= */ false);
  }

  @Override
  public boolean step() {
    Inputs.atMost("the request", request.getHeadsCount(), Limits.OBSTACLE_HEADS, "heads");
    if (found.getReasonsCount() == request.getHeadsCount()) {
      answer.send(Reply.newBuilder().setGetTakeoverObstacles(found));
      return false;
    }
    found.addReasons(explain(checked(request.getHeads(found.getReasonsCount()))));
    return true;
  }

  static Head checked(Head head) {
    Inputs.name("a job's id", head.getJob());
    try {
      var _ = Labels.decode(head.getLabels());
    } catch (IllegalArgumentException e) {
      throw Refused.invalid("a head's labels are malformed: " + e.getMessage());
    }
    return head;
  }

  private String explain(Head head) {
    String name = zone.name();
    SinkLink shard = sink.of(head.getJob());
    if (!zone.format().has(Feature.TAKEOVERS)) {
      return name + " is not finalized";
    } else if (!shard.hasCompared() || !shard.isReachable()) {
      return name + " cannot reach " + sink.shards().siteOf(head.getJob());
    }
    var rule = new TakeoverRule(shard::absenceOf, shard.declaredLost()::contains);
    if (rule.permitting(name, new ChainEnd.Of(head)) == null) {
      return "";
    } else if (zone.takeovers().isPending(head.getJob())) {
      return name + " waits for the sink to judge its Takeover";
    }
    Head cited =
        head.getType() == RecordType.ABORT ? Succession.sealBefore(head, ByteString.EMPTY) : head;
    String objection = objection(zone, cited, zone.jobs().findActive(head.getJob()));
    if (objection != null) {
      return objection;
    } else if (cited.getZone().equals(name) || zone.copies().find(head.getJob()) != null) {
      return name + " is about to take it over";
    }
    String forbidden = zone.routing().objectionToCopy(cited, cited.getZone(), name);
    return forbidden != null
        ? name + " has no copy, since that is " + forbidden
        : name + " has no copy, and has found none in another zone";
  }
}
