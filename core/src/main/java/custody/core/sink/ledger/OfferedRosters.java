package custody.core.sink.ledger;

import custody.api.AdvanceRequest;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.Shards;
import custody.api.Site;
import custody.core.KnownSites;
import custody.core.log.SinkCall;
import custody.lineage.LineageException;
import custody.lineage.RevokedKeys;
import custody.lineage.Roster;
import custody.lineage.Rosters;
import custody.lineage.Succession;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What counts under the rosters that come with an advance, if the shard has adopted others. */
record OfferedRosters(KnownSites trust, SinkCall call, boolean revokesByKeyId) {
  /**
   * R17: a shard retires a zone's roster only once the zone has brought all that it signed under
   * it. If the zone died before that, its peers would have the only copies, under the old keys.
   */
  static boolean mayAdoptCallers(KnownSites trust, AdvanceRequest request) {
    Site zone = trust.site(request.getZone());
    Roster adopted = trust.roster(request.getZone());
    return !request.getOwesEarlierRecords()
        || zone == null
        || adopted == null
        || adopted.keys().stream().anyMatch(key -> RevokedKeys.include(zone, key));
  }

  /** Null unless its zone's root key signed the roster, and a quorum of it the certificate. */
  @Nullable Roster thatSigned(Certificate certificate) {
    try {
      Roster roster =
          Rosters.find(
              Stream.concat(
                      request().getOtherRostersList().stream(), Stream.of(request().getRoster()))
                  .filter(note -> Roster.zoneOf(note).equals(certificate.getZone()))
                  .map(rosters()::open)
                  .toList(),
              certificate.getZone(),
              certificate.getRosterVersion());
      roster.check(certificate);
      return roster;
    } catch (LineageException _) {
      return null;
    }
  }

  /** The same, or else by the shard's own roster. A copy's keeper may never have heard that. */
  @Nullable Roster thatSignedOrAdopted(Certificate certificate) {
    Roster offered = thatSigned(certificate);
    Roster adopted = trust.roster(certificate.getZone());
    if (offered != null || adopted == null || adopted.version() != certificate.getRosterVersion()) {
      return offered;
    }
    try {
      adopted.check(certificate);
      return adopted;
    } catch (LineageException _) {
      return null;
    }
  }

  /** R17: whether the roster is newer than the shard's, and no signer's key is revoked. */
  boolean isAhead(Roster roster, Certificate certificate) {
    Roster adopted = trust.roster(roster.zone());
    return (adopted == null || adopted.version() < roster.version())
        && rosters().objection(roster, certificate, CustodyRecord.getDefaultInstance()) == null;
  }

  /**
   * Z5: only the Seal's sender may bring a verdict under an older roster of its writer's. A writer
   * that was restored may have forgotten the verdict, and then the sender has the only copy.
   */
  boolean isVerdictForCaller(Roster roster, Certificate certificate, CustodyRecord record) {
    return Succession.isVerdict(record.getType())
        && record.getPeer().equals(call.getSite())
        && request().getOtherRostersList().contains(roster.note())
        && mayCertify(roster, certificate, record);
  }

  /** Whether enough of the signers' keys are unrevoked. */
  private boolean mayCertify(Roster roster, Certificate certificate, CustodyRecord record) {
    return rosters().objection(roster, certificate, record) == null;
  }

  /** The same, of a zone that cannot sign again. Its operator may trust its revoked keys too. */
  boolean mayCertifyLastCopy(Roster roster, Certificate certificate, CustodyRecord record) {
    return call.getZonesTrustingRevokedKeysList().contains(roster.zone())
        ? rosters().objectionBesidesRevocation(roster, record) == null
        : mayCertify(roster, certificate, record);
  }

  private AdvanceRequest request() {
    return call.getRequest().getAdvance();
  }

  /** Earlier formats take only a whole key for revoked, and their logs must replay alike. */
  private Rosters rosters() {
    return new Rosters(
        Shards.federationOf(trust.sites()),
        revokesByKeyId
            ? RevokedKeys::include
            : (zone, key) -> zone.getRevokedKeysList().contains(key));
  }
}
