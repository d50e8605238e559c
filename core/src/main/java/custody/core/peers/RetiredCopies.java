package custody.core.peers;

import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.PeerCall;
import custody.core.rows.Place;
import custody.core.term.Lane;
import custody.core.term.Term;
import custody.core.zone.Unconfirmed;
import custody.core.zone.ZoneJob;
import custody.lineage.Roster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Z2: shows a peer its own records under retired keys, if the sink cannot take a job without them.
 * The peer may have lost them in a restore, and this zone may have the only proof of that.
 */
public final class RetiredCopies {
  private static final int SHOW_AGAIN_MS = 3000;

  private final Term term;
  private final Set<String> shown = new HashSet<>();
  private long showAgainAtMs = Long.MIN_VALUE;

  public RetiredCopies(Term term) {
    this.term = term;
  }

  /** The shard has seen all of the job's records, and cannot take them. */
  public void onBehind(ZoneJob job) {
    if (term.nowMs() >= showAgainAtMs) {
      showAgainAtMs = term.nowMs() + SHOW_AGAIN_MS;
      shown.clear();
    }
    Certificate certificate = term.certifier().newest();
    if (certificate != null && shown.add(job.id())) {
      showToWriters(job, certificate);
    }
  }

  private void showToWriters(ZoneJob job, Certificate certificate) {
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
}
