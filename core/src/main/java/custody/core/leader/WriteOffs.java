package custody.core.leader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.api.Site;
import custody.core.log.Command;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.rows.JobRow.Standing;
import custody.core.takeover.Takeovers;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneJobs;
import custody.lineage.Descriptions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A zone's part in another's write-off. Once a shard declares a zone lost, this zone logs that, and
 * from then on neither seals to it nor admits from it. It then brings the shard its earlier
 * records, takes over what it can, and reports that it has caught up.
 */
final class WriteOffs {
  private final Term term;
  private final SinkLinks sink;
  private final Takeovers takeovers;
  private final Set<String> known;
  private final Set<String> inForce;
  private final Map<Integer, CatchUp> catchUpByShard = new HashMap<>();

  WriteOffs(Term term, SinkLinks sink, Takeovers takeovers) {
    this.takeovers = takeovers;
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
  boolean hasEndedDispute(ZoneJob job) {
    return job.standing() == Standing.DISPUTED && isInForce(forkedBy(job));
  }

  /** Counts the other disputes, by the zone that began each false branch. */
  Multiset<String> openDisputesByZone() {
    ZoneJobs jobs = term.state().jobs();
    Multiset<String> zones = HashMultiset.create();
    if (jobs.countDisputed() > 0) {
      jobs.activeJobs().stream()
          .filter(job -> job.standing() == Standing.DISPUTED && !hasEndedDispute(job))
          .forEach(job -> zones.add(forkedBy(job)));
    }
    return zones;
  }

  /** Who began a disputed job's branch. If the row does not say, it is whoever sent it here. */
  String forkedBy(ZoneJob job) {
    if (!job.forkedBy().isEmpty() || !job.hasStay()) {
      return job.forkedBy();
    }
    if (job.type() == RecordType.ADMIT) {
      return job.head().getPeer();
    }
    CustodyRecord arrival = term.state().archive().arrivalOf(job);
    return arrival == null ? term.state().name() : arrival.getPeer();
  }

  void tick() {
    for (SinkLink shard : sink.all()) {
      for (String zone : Iterables.concat(shard.writtenOff(), shard.declaredLost())) {
        Site site = term.state().trust().site(zone);
        if (site != null && !zone.equals(term.state().name()) && known.add(zone)) {
          log(site);
        }
      }
      catchUp(shard);
    }
  }

  /** The shard has seen all of the job's records, and lacks one that only a lost zone can write. */
  void onAwaitsLostZone(ZoneJob job) {
    takeovers.onAwaitsLostZone(job.id());
    CatchUp catchUp = catchUpByShard.get(sink.shards().indexOf(job.id()));
    if (catchUp != null) {
      catchUp.giveUp(job);
    }
  }

  private void catchUp(SinkLink shard) {
    List<String> lost = shard.declaredLost();
    if (lost.isEmpty() || lost.stream().anyMatch(this::isBeingLogged)) {
      catchUpByShard.remove(shard.shard());
      shard.reportOnWriteOffs(null);
      return;
    }
    CatchUp catchUp = catchUpByShard.get(shard.shard());
    if (catchUp == null || !catchUp.lostZones().equals(lost)) {
      catchUp = new CatchUp(term, lost, job -> sink.shards().indexOf(job.id()) == shard.shard());
      catchUpByShard.put(shard.shard(), catchUp);
    }
    shard.reportOnWriteOffs(
        takeovers
            .report(shard.shard())
            .addAllBroughtFor(catchUp.isDone() ? lost : List.of())
            .build());
  }

  private boolean isBeingLogged(String zone) {
    return known.contains(zone) && !inForce.contains(zone);
  }

  /** Seals wait in both of the log's lines, so it goes through both. */
  private void log(Site zone) {
    var command = Command.newBuilder().setLearnSite(Descriptions.writtenOff(zone));
    term.proposals()
        .submit(
            command, _ -> term.proposals().submitBulk(command, _ -> inForce.add(zone.getName())));
  }
}
