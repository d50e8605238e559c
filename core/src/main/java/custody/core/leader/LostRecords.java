package custody.core.leader;

import custody.api.Bundle;
import custody.api.CustodyRecord;
import custody.api.LastSeen;
import custody.core.Committed;
import custody.core.log.AssignJob;
import custody.core.log.Command;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.term.RestoreCheck;
import custody.core.term.Term;
import custody.core.zone.Job;
import custody.core.zone.Restoration;
import custody.lineage.OpenBundle;

/**
 * Z7: a restored zone signs again what it lost before it changed its keys, once a peer shows it
 * that. Otherwise the sink could never take those records, and their jobs would stop in sound
 * zones.
 */
record LostRecords(Term term, SinkLinks sink, RestoreCheck restores) {
  /** More than one job's unconfirmed records need. */
  private static final int MAX_BYTES = 512 << 10;

  /** Takes one job's records. The peer shows them again for as long as the sink lacks them. */
  void onShown(String peer, Bundle lost) {
    Restoration restoration = term.state().restoration();
    if (lost.getSerializedSize() > MAX_BYTES || !restoration.mustSignAgain(lost.getCertificate())) {
      return;
    }
    restores.onShownByPeer(
        peer, LastSeen.newBuilder().setCheckpoint(lost.getCertificate()).build());
    OpenBundle bundle = Committed.tryOpen(lost);
    if (bundle == null || !restoration.isRestored() || term.proposals().isBacklogged()) {
      return;
    }
    CustodyRecord first = bundle.records().getFirst().record();
    Job job = term.state().jobs().find(first.getJob());
    if (job.holds(job.epoch())) {
      keep(job);
    } else {
      term.proposals()
          .submit(
              Command.newBuilder().setAdoptRecords(lost),
              applied -> bring(applied.leaves(), sink.of(first.getJob())));
    }
  }

  /** Retired keys take no job from the zone. A new epoch lets the sink refuse the peer's branch. */
  private void keep(Job job) {
    var reassign =
        AssignJob.newBuilder()
            .setJob(job.id())
            .setEpoch(job.epoch())
            .setWorker(job.worker())
            .setFenced(true)
            .setReason("another zone has a branch under retired keys");
    if (job.unconfirmed().isEmpty()) {
      term.proposals().submit(Command.newBuilder().setAssign(reassign));
    }
  }

  private void bring(long[] leaves, SinkLink shard) {
    if (leaves.length > 0) {
      term.certifier()
          .whenCertified(
              certificate -> shard.bring(term.state().archive().prove(certificate, leaves)));
    }
  }
}
