package custody.core.leader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import custody.api.RecordType;
import custody.api.Site;
import custody.core.log.Command;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.rows.JobRow.Standing;
import custody.core.term.Term;
import custody.core.zone.Job;
import custody.core.zone.Jobs;
import custody.lineage.Descriptions;
import java.util.HashSet;
import java.util.Set;

/** Logs the write-offs that the sink tells of, which has those zones' certificates refused. */
final class WriteOffs {
  private final Term term;
  private final SinkLinks sink;
  private final Set<String> known;
  private final Set<String> inForce;

  WriteOffs(Term term, SinkLinks sink) {
    this.term = term;
    this.sink = sink;
    this.known = new HashSet<>(term.state().trust().writtenOff());
    this.inForce = new HashSet<>(known);
  }

  /** Whether it is written off, and no Seal to it is still on its way through the log. */
  boolean isInForce(String zone) {
    return inForce.contains(zone);
  }

  /** A false branch that came from a zone that is now written off needs nobody's attention. */
  boolean hasEndedDispute(Job job) {
    return job.standing() == Standing.DISPUTED && isInForce(forkedBy(job));
  }

  /** Counts the other disputes, by the zone that began each false branch. */
  Multiset<String> openDisputesByZone() {
    Jobs jobs = term.state().jobs();
    Multiset<String> zones = HashMultiset.create();
    if (jobs.countDisputed() > 0) {
      jobs.activeJobs().stream()
          .filter(job -> job.standing() == Standing.DISPUTED && !hasEndedDispute(job))
          .forEach(job -> zones.add(forkedBy(job)));
    }
    return zones;
  }

  /** Who began a disputed job's branch. If the row does not say, it is whoever sent it here. */
  String forkedBy(Job job) {
    if (!job.forkedBy().isEmpty() || !job.hasStay()) {
      return job.forkedBy();
    }
    return job.type() == RecordType.ADMIT
        ? job.head().getPeer()
        : term.state().archive().record(job.arrival()).getPeer();
  }

  void tick() {
    for (SinkLink shard : sink.all()) {
      for (String zone : shard.writtenOff()) {
        Site site = term.state().trust().site(zone);
        if (site != null && !zone.equals(term.state().name()) && known.add(zone)) {
          log(site);
        }
      }
    }
  }

  /** Seals wait in both of the log's lines, so it goes through both. */
  private void log(Site zone) {
    var command = Command.newBuilder().setLearnSite(Descriptions.writtenOff(zone));
    term.proposals()
        .submit(
            command, _ -> term.proposals().submitBulk(command, _ -> inForce.add(zone.getName())));
  }
}
