package custody.core.leader;

import custody.api.Head;
import custody.api.MoveReply.Outcome;
import custody.api.Policy;
import custody.api.Site;
import custody.core.zone.Obstacle;
import org.jspecify.annotations.Nullable;

/** Where a job may be sealed to: by the zones' policies, and by what the sink says of each zone. */
record Destinations(Term term, Links links, SinkLinks sink) {
  /** Why a move there is refused. */
  @Nullable Obstacle obstacle(Head job, String to) {
    return obstacle(job, to, term.state().policy());
  }

  /** The same, if this zone had that policy. */
  @Nullable Obstacle obstacle(Head job, String to, Policy own) {
    return isWrittenOff(to)
        ? new Obstacle(Outcome.DESTINATION_CLOSED, to + " is written off", false)
        : term.state().routing().obstacle(job, to, own);
  }

  /** Why the job could not be sealed there now: an obstacle, or a reason to wait. */
  @Nullable String objection(Head job, String to, Policy own) {
    Obstacle obstacle = obstacle(job, to, own);
    if (obstacle != null) {
      return obstacle.detail();
    }
    if (links.to(to).neighbour().isSilent()) {
      return to + " is silent";
    }
    return couldPay(job.getJob(), to) ? null : unknownToSink(to);
  }

  /** Until this holds, a move waits unsealed. */
  boolean couldPay(String job, String zone) {
    return sink.of(job).accepts(zone);
  }

  boolean isWrittenOff(String zone) {
    Site site = term.state().trust().site(zone);
    boolean writtenOff = site != null && site.getWrittenOff();
    for (SinkLink shard : sink.all()) {
      writtenOff |= shard.writtenOff().contains(zone);
    }
    return writtenOff;
  }

  static String unknownToSink(String zone) {
    return "the sink has not said that it knows " + zone;
  }
}
