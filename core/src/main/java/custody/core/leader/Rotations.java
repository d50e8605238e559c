package custody.core.leader;

import custody.api.CustodyRecord;
import custody.api.Ping;
import custody.api.RecordType;
import custody.api.ZoneRecovery;
import custody.core.log.Command;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.term.Term;
import custody.core.zone.Unconfirmed;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * R17: lets each shard retire the zone's old keys once it has every record that they signed. A zone
 * cannot be sure that it was never restored, so it also waits for its peers' copies.
 */
final class Rotations {
  private final Term term;
  private final SinkLinks sink;
  private final Map<SinkLink, CatchUp> owed = new LinkedHashMap<>();

  /** By peer, the newest of this zone's rosters that it has caught up to. */
  private final Map<String, Long> peersCaughtUpTo = new HashMap<>();

  private boolean logging;

  /** A new leader does not know what its predecessor brought, so it starts from the first. */
  private long rosterVersion = 1;

  /** Every peer has caught up to this roster. */
  private long rosterOfPeers = 1;

  Rotations(Term term, SinkLinks sink) {
    this.term = term;
    this.sink = sink;
  }

  /**
   * The shard lacks an earlier record of the job, which may yet come. Any peer can send such a job,
   * so it holds up the keys only if this zone has chosen to pass it on.
   */
  void onBehind(ZoneJob job) {
    CatchUp catchUp = owed.get(sink.of(job.id()));
    if (catchUp == null) {
      return;
    }
    ZoneState zone = term.state();
    boolean wasPassedOn = false;
    boolean passedLostZone = false;
    for (Unconfirmed each : job.unconfirmed()) {
      CustodyRecord record = zone.archive().record(each.place());
      wasPassedOn |= each.isOwn() && record.getType() == RecordType.SEAL;
      passedLostZone |= zone.trust().isWrittenOff(record.getZone());
    }
    if (!wasPassedOn || passedLostZone) {
      catchUp.giveUp(job);
    }
  }

  void onPing(String zone, Ping ping) {
    peersCaughtUpTo.merge(zone, ping.getCaughtUpToRoster(), Math::max);
  }

  void tick() {
    if (rosterVersion != term.state().roster().version()) {
      rosterVersion = term.state().roster().version();
      for (SinkLink shard : sink.all()) {
        owed.put(shard, new CatchUp(term, List.of(), job -> sink.of(job.id()).equals(shard)));
      }
    }
    owed.values().removeIf(CatchUp::isDone);
    if (rosterOfPeers < rosterVersion
        && term.state().otherZones().stream().allMatch(this::hasCaughtUp)) {
      rosterOfPeers = rosterVersion;
    }
    boolean havePeersCaughtUp = rosterOfPeers == rosterVersion;
    if (havePeersCaughtUp) {
      endForcedRotation();
    }
    // Z5: a zone in recovery waits for nobody, since its peers' copies count under retired keys.
    ZoneRecovery recovery = term.state().restoration().recovery();
    boolean isOfRecovery = recovery.getSearching() || recovery.getRosterVersion() == rosterVersion;
    for (SinkLink shard : sink.all()) {
      if (isOfRecovery || (havePeersCaughtUp && !owed.containsKey(shard))) {
        shard.reportCaughtUpTo(rosterVersion);
      }
    }
  }

  /** Z2: the old keys can show the zone nothing more. */
  private void endForcedRotation() {
    long forced = term.state().restoration().forcedRoster();
    if (!logging && forced > 0 && rosterVersion >= forced && sink.haveCompared()) {
      logging = true;
      term.proposals().submit(Command.newBuilder().setNoteForcedRoster(0), _ -> logging = false);
    }
  }

  private boolean hasCaughtUp(String zone) {
    return peersCaughtUpTo.getOrDefault(zone, 0L) >= rosterVersion
        || term.state().trust().isWrittenOff(zone);
  }
}
