package custody.core.leader;

import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.LastSeen;
import custody.api.PeerCall;
import custody.core.Committed;
import custody.core.log.AssignJob;
import custody.core.log.Command;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.rows.Episode;
import custody.core.term.Lane;
import custody.core.term.RestoreCheck;
import custody.core.term.Term;
import custody.core.zone.Job;
import custody.core.zone.Restoration;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import java.util.BitSet;
import java.util.List;

/**
 * Z7: a restored zone signs again what it lost before it changed its keys, once a peer shows it
 * that. Otherwise the sink could never take those records, and their jobs would stop in sound
 * zones.
 */
record LostRecords(Term term, SinkLinks sink, RestoreCheck restores) {
  /** More than one job's unconfirmed records need. */
  private static final int MAX_BYTES = 512 << 10;

  /** Takes one job's records. The peer shows them again for as long as the sink lacks them. */
  void onShown(String peer, Bundle shown) {
    OpenBundle bundle = shown.getSerializedSize() > MAX_BYTES ? null : Committed.tryOpen(shown);
    if (bundle == null
        || bundle.records().stream().map(it -> it.record().getJob()).distinct().count() != 1) {
      return;
    }
    Certificate checkpoint = shown.getCertificate();
    Restoration restoration = term.state().restoration();
    if (checkpoint.getZone().equals(peer)) {
      confirm(bundle.records().getFirst().record(), peer);
    } else if (restoration.mustSignAgain(checkpoint)) {
      restores.onShownByPeer(peer, LastSeen.newBuilder().setCheckpoint(checkpoint).build());
      if (restoration.isRestored() && !term.proposals().isBacklogged()) {
        onLost(peer, bundle);
      }
    }
  }

  /** A thief of the retired keys and a replica's data could have made these records. */
  private void onLost(String peer, OpenBundle lost) {
    Job job = term.state().jobs().find(lost.records().getFirst().record().getJob());
    if (job.holds(job.epoch())) {
      keep(job);
    } else if (job.transfers().isEmpty()) {
      signAgain(peer, lost, job);
    }
  }

  private void signAgain(String peer, OpenBundle lost, Job job) {
    var believed = new BitSet();
    for (int offset = 0; offset < lost.records().size(); offset++) {
      CustodyRecord record = lost.records().get(offset).record();
      if (Succession.isVerdict(record.getType()) && !record.getPeer().equals(peer)) {
        // Only a move's sender can say that it was given this verdict.
        show(lost.select(new int[] {offset}), record.getPeer());
      } else {
        believed.set(offset, !hasRival(record, job));
      }
    }
    if (!believed.isEmpty()) {
      term.proposals()
          .submit(
              Command.newBuilder().setAdoptRecords(lost.select(believed.stream().toArray())),
              applied -> bring(applied.leaves(), sink.of(job.id())));
    }
  }

  /** Whether the sink has yet to judge a record that the zone has written in its place. */
  private static boolean hasRival(CustodyRecord record, Job job) {
    return job.unconfirmed().stream()
        .anyMatch(it -> it.isOwn() && it.position() == record.getPosition());
  }

  /** Shows a move's receiver the verdict that this zone has from it, if any. */
  private void confirm(CustodyRecord verdict, String receiver) {
    long epoch = Succession.endedEpoch(verdict.getType(), verdict.getEpoch());
    Episode move = term.state().ending(verdict.getJob(), epoch);
    Certificate own = term.certifier().newest();
    if (own != null && move != null && move.getRecordsCount() > 1) {
      Bundle copy = term.state().archive().prove(own, List.of(move.getRecords(1))).getFirst();
      if (copy.getCertificate().getZone().equals(receiver)) {
        show(copy, receiver);
      }
    }
  }

  private void show(Bundle records, String zone) {
    if (term.state().otherZones().contains(zone)) {
      term.host().toPeer(zone, Lane.BULK, PeerCall.newBuilder().setLostRecords(records).build());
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
