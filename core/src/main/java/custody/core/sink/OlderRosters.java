package custody.core.sink;

import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.Shards;
import custody.core.Trust;
import custody.core.log.SinkCall;
import custody.lineage.LineageException;
import custody.lineage.Roster;
import custody.lineage.Rosters;
import custody.lineage.Succession;
import java.util.List;
import java.util.function.Predicate;

/**
 * Z5: a verdict counts under an older roster of its writer's if the Seal's sender brings it.
 *
 * <p>A writer normally signs its records again once its keys have changed. One that was restored
 * may have forgotten the verdict, and then the sender has the only copy.
 */
record OlderRosters(Trust trust, SinkCall call) {
  /** Which of the records count, in a bundle that its zone's newest roster does not certify. */
  Predicate<CustodyRecord> vouchingFor(Certificate certificate) {
    List<String> notes = call.getRequest().getAdvance().getOlderRostersList();
    if (notes.isEmpty()) {
      return _ -> false;
    }
    var rosters = new Rosters(Shards.federationOf(trust.sites()));
    try {
      Roster roster =
          Rosters.find(
              notes.stream()
                  .filter(note -> Roster.zoneOf(note).equals(certificate.getZone()))
                  .map(rosters::open)
                  .toList(),
              certificate.getZone(),
              certificate.getRosterVersion());
      roster.check(certificate);
      return record ->
          Succession.isVerdict(record.getType())
              && record.getPeer().equals(call.getSite())
              && rosters.objection(roster, certificate, record) == null;
    } catch (LineageException _) {
      return _ -> false;
    }
  }
}
