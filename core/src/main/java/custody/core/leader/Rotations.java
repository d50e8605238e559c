package custody.core.leader;

import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.term.Term;
import custody.core.zone.Job;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** R17: lets each shard retire the zone's old keys once it has every record that they signed. */
final class Rotations {
  private final Term term;
  private final SinkLinks sink;
  private final Map<SinkLink, CatchUp> owed = new LinkedHashMap<>();

  /** A new leader does not know what its predecessor brought, so it starts from the first. */
  private long rosterVersion = 1;

  Rotations(Term term, SinkLinks sink) {
    this.term = term;
    this.sink = sink;
  }

  /** The shard has seen all of the job's records, and cannot take them. */
  void onBehind(Job job) {
    CatchUp catchUp = owed.get(sink.of(job.id()));
    if (catchUp != null) {
      catchUp.giveUp(job);
    }
  }

  void tick() {
    if (rosterVersion != term.state().roster().version()) {
      rosterVersion = term.state().roster().version();
      for (SinkLink shard : sink.all()) {
        owed.put(shard, new CatchUp(term, List.of(), job -> sink.of(job.id()).equals(shard)));
      }
    }
    owed.values().removeIf(CatchUp::isDone);
    for (SinkLink shard : sink.all()) {
      if (!owed.containsKey(shard)) {
        shard.reportCaughtUpTo(rosterVersion);
      }
    }
  }
}
