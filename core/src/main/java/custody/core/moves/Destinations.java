package custody.core.moves;

import custody.api.Head;
import custody.api.MoveReply.Outcome;
import custody.api.Policy;
import custody.api.Site;
import custody.core.leader.Term;
import custody.core.peers.Neighbours;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.zone.Obstacle;
import org.jspecify.annotations.Nullable;

/** Where a job may be sealed to: by the zones' policies, and by what the sink says of each zone. */
public record Destinations(Term term, Neighbours neighbours, SinkLinks sink) {
  /** Why a move there is refused. */
  public @Nullable Obstacle obstacle(Head job, String to) {
    return obstacle(job, to, term.state().policy());
  }

  /** The same, if this zone had that policy. */
  public @Nullable Obstacle obstacle(Head job, String to, Policy own) {
    return isWrittenOff(to)
        ? new Obstacle(Outcome.DESTINATION_CLOSED, to + " is written off", false)
        : term.state().routing().obstacle(job, to, own);
  }

  /** Why the job could not be sealed there now: an obstacle, or a reason to wait. */
  public @Nullable String objection(Head job, String to, Policy own) {
    Obstacle obstacle = obstacle(job, to, own);
    if (obstacle != null) {
      return obstacle.detail();
    }
    if (neighbours.get(to).isSilent()) {
      return to + " is silent";
    }
    return couldPay(job.getJob(), to) ? null : unknownToSink(to);
  }

  /** Until this holds, a move waits unsealed. */
  public boolean couldPay(String job, String zone) {
    return sink.of(job).accepts(zone);
  }

  public boolean isWrittenOff(String zone) {
    Site site = term.state().trust().site(zone);
    boolean writtenOff = site != null && site.getWrittenOff();
    for (SinkLink shard : sink.all()) {
      writtenOff |= shard.writtenOff().contains(zone);
    }
    return writtenOff;
  }

  public static String unknownToSink(String zone) {
    return "the sink has not said that it knows " + zone;
  }
}
