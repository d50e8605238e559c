package custody.core.queries;

import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.Limits;
import custody.api.RecordsReply;
import custody.core.rows.Place;
import custody.core.zone.ZoneArchive;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A page of records with their proofs, and the rosters that it takes to check them. */
final class ProvenRecords {
  /** The page's size is known only as its records are proven. */
  private static final int PROVEN_TOGETHER = 128;

  private final ZoneArchive archive;
  private final Certificate certificate;
  private final RecordsReply.Builder page = RecordsReply.newBuilder();
  private final Set<Certificate> certificates = new LinkedHashSet<>();
  private final Set<Place> found = new HashSet<>();
  private final List<Place> unproven = new ArrayList<>();
  private int bytes;

  /** The certificate is for the zone's own records. */
  ProvenRecords(ZoneArchive archive, Certificate certificate) {
    this.archive = archive;
    this.certificate = certificate;
  }

  /** A record that the certificate does not cover was written after the call, and is left out. */
  void add(Place place) {
    if (ZoneArchive.covers(certificate, place) && found.add(place)) {
      unproven.add(place);
      if (unproven.size() == PROVEN_TOGETHER) {
        prove();
      }
    }
  }

  /** Z4: it gets a bundle of its own, whose certificate says so. */
  void addSignedAgain(Place place) {
    if (ZoneArchive.covers(certificate, place) && found.add(place)) {
      prove(certificate.toBuilder().setSignedAgain(true).build(), List.of(place));
    }
  }

  void addRosterAt(long leaf) {
    page.addRosterLeaves(archive.proveRoster(certificate, leaf));
    certificates.add(certificate);
  }

  boolean isFull() {
    return found.size() >= Limits.PAGE_ITEMS || bytes >= Work.PAGE_BYTES;
  }

  RecordsReply.Builder finish() {
    prove();
    certificates.stream()
        .flatMap(signed -> Stream.ofNullable(archive.rosterOf(signed)))
        .distinct()
        .forEach(page::addRosters);
    return page.setSize(certificate.getSize());
  }

  private void prove() {
    prove(certificate, unproven);
    unproven.clear();
  }

  private void prove(Certificate own, List<Place> places) {
    for (Bundle bundle : archive.prove(own, places)) {
      page.addBundles(bundle);
      bytes += bundle.getSerializedSize();
      certificates.add(bundle.getCertificate());
    }
  }
}
