package custody.core.queries;

import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.RecordsReply;
import custody.core.rows.Place;
import custody.core.zone.ZoneState;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;

/** A page of records with their proofs, and the rosters that it takes to check them. */
final class ProvenRecords {
  private final ZoneState state;
  private final Certificate certificate;
  private final RecordsReply.Builder page = RecordsReply.newBuilder();
  private final Set<String> rosters = new LinkedHashSet<>();
  private int bytes;

  /** The certificate is for the zone's own records. */
  ProvenRecords(ZoneState state, Certificate certificate) {
    this.state = state;
    this.certificate = certificate;
  }

  void add(Collection<Place> places) {
    for (Bundle bundle : state.archive().prove(certificate, places)) {
      page.addBundles(bundle);
      bytes += bundle.getSerializedSize();
      addRoster(bundle.getCertificate());
    }
  }

  void addRosterAt(long leaf) {
    page.addRosterLeaves(state.archive().proveRoster(certificate, leaf));
    addRoster(certificate);
  }

  boolean isFull() {
    return bytes >= Work.PAGE_BYTES;
  }

  RecordsReply.Builder finish() {
    return page.addAllRosters(rosters).setSize(certificate.getSize());
  }

  private void addRoster(Certificate signed) {
    String note = state.rosterOf(signed);
    if (note != null) {
      rosters.add(note);
    }
  }
}
