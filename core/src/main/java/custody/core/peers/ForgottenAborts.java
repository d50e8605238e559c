package custody.core.peers;

import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.Envelopes;
import custody.api.Parcel;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.RecordType;
import custody.core.Committed;
import custody.core.rows.Episode;
import custody.core.rows.Place;
import custody.core.term.Lane;
import custody.core.term.Term;
import custody.core.zone.Archive;
import custody.core.zone.Job;
import custody.core.zone.Unconfirmed;
import custody.lineage.OpenBundle;
import custody.lineage.Roster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Gets a job going whose records the sink refuses, because a peer has retired the keys of some.
 *
 * <p>Z7: each such record is shown to its writer, which signs it again if it has lost it.
 *
 * <p>Z5: under retired keys, the sink takes an Abort only in place of another. A restored receiver
 * may have forgotten the move, and so never gives that other. The sender therefore reclaims the job
 * again, and takes the answer to the sink.
 */
public final class ForgottenAborts {
  private static final int ASK_AGAIN_MS = 3000;

  private final Term term;
  private final Neighbours neighbours;
  private final SinkLinks sink;
  private final Set<String> asked = new HashSet<>();
  private long askAgainAtMs = Long.MIN_VALUE;

  public ForgottenAborts(Term term, Neighbours neighbours, SinkLinks sink) {
    this.term = term;
    this.neighbours = neighbours;
    this.sink = sink;
  }

  /** The shard has seen all of the job's records, and cannot take them. */
  public void onBehind(Job job) {
    if (term.nowMs() >= askAgainAtMs) {
      askAgainAtMs = term.nowMs() + ASK_AGAIN_MS;
      asked.clear();
    }
    Certificate certificate = term.certifier().newest();
    if (certificate != null && asked.add(job.id())) {
      showToWriters(job, certificate);
      term.jobs().unconfirmed(job).stream()
          .filter(Unconfirmed::isOwn)
          .map(own -> term.state().archive().record(own.index()))
          .filter(record -> record.getType() == RecordType.RETURN)
          .forEach(back -> reclaimIfRetired(back, certificate));
    }
  }

  private void showToWriters(Job job, Certificate certificate) {
    List<Place> copies =
        term.jobs().unconfirmed(job).stream()
            .filter(it -> !it.isOwn())
            .map(Unconfirmed::place)
            .toList();
    for (Bundle bundle : term.state().archive().prove(certificate, copies)) {
      Certificate signed = bundle.getCertificate();
      Roster present = term.state().trust().roster(signed.getZone());
      if (present != null
          && present.version() > signed.getRosterVersion()
          && !signed.getTag().isEmpty()
          && !signed.getZone().equals(term.state().name())) {
        term.host()
            .toPeer(
                signed.getZone(), Lane.BULK, PeerCall.newBuilder().setLostRecords(bundle).build());
      }
    }
  }

  private void reclaimIfRetired(CustodyRecord back, Certificate certificate) {
    Episode move = term.state().ending(back.getJob(), back.getEpoch() - 1);
    if (move == null || move.getOutcome() != RecordType.RETURN) {
      return;
    }
    Archive archive = term.state().archive();
    Bundle abort = archive.prove(certificate, List.of(move.getRecords(1))).getFirst();
    Channel<PeerCall, PeerAnswer> channel = neighbours.get(back.getPeer()).channel(Lane.BULK);
    if (!term.state().trust().certifies(abort.getCertificate()) && channel.isOpen()) {
      var reclaim =
          Envelopes.newBuilder()
              .setRoster(term.state().roster().note())
              .setSeals(archive.prove(certificate, List.of(move.getRecords(0))).getFirst())
              .addParcels(Parcel.getDefaultInstance());
      var _ =
          channel.send(
              PeerCall.newBuilder().setEnvelopes(reclaim).build(),
              new ToSink(sink.of(back.getJob())));
    }
  }

  /** Whatever is lost on the way, the shard says again that the job is behind. */
  private record ToSink(SinkLink shard) implements Channel.Outcome<PeerAnswer> {
    @Override
    public void onAnswer(PeerAnswer answer) {
      OpenBundle verdicts = Committed.tryOpen(answer.getVerdicts());
      if (verdicts != null
          && verdicts.records().stream()
              .allMatch(it -> it.record().getType() == RecordType.ABORT)) {
        shard.bring(answer.getVerdicts());
      }
    }

    @Override
    public void onLost() {}
  }
}
