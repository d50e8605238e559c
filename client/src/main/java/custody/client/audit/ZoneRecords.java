package custody.client.audit;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.GetRecordsRequest;
import custody.api.RecordType;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.Span;
import custody.lineage.CertifiedRecord;
import custody.lineage.LineageException;
import custody.lineage.OpenBundle;
import custody.lineage.Roster;
import custody.lineage.Rosters;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Fetches records from zones, and lets through only those that are certified. */
final class ZoneRecords {
  /** Whether to ask also for the copies that a zone keeps of its peers' records. */
  enum Scope {
    OWN,
    WITH_COPIES
  }

  private ZoneRecords() {}

  /**
   * What the zone has of these jobs: all of it, unless the zone is unreachable by the end.
   *
   * @throws LineageException if it sends false evidence
   */
  static List<CertifiedRecord> fetch(
      Inquiry inquiry, String zone, Collection<String> jobs, Scope scope) {
    return fetch(inquiry, zone, GetRecordsRequest.newBuilder().addAllJobs(jobs), scope);
  }

  /** The same, for some epochs of each job. */
  static List<CertifiedRecord> fetch(
      Inquiry inquiry, String zone, Map<String, Span> epochs, Scope scope) {
    var request = GetRecordsRequest.newBuilder().addAllJobs(epochs.keySet()).putAllEpochs(epochs);
    return fetch(inquiry, zone, request, scope);
  }

  private static List<CertifiedRecord> fetch(
      Inquiry inquiry, String zone, GetRecordsRequest.Builder request, Scope scope) {
    request.setWithCopies(scope == Scope.WITH_COPIES);
    var records = new ArrayList<CertifiedRecord>();
    do {
      Reply reply = inquiry.ask(zone, Request.newBuilder().setGetRecords(request));
      if (reply == null) {
        break;
      }
      records.addAll(check(inquiry, zone, reply.getGetRecords()));
      ByteString next = reply.getGetRecords().getNext();
      if (!next.isEmpty() && next.equals(request.getAfter())) {
        throw new LineageException(zone + " keeps sending the same page of records");
      }
      request.setAfter(next);
    } while (!request.getAfter().isEmpty());
    return records;
  }

  /** The records in a zone's reply, once its proofs and signatures are checked. */
  static List<CertifiedRecord> check(Inquiry inquiry, String zone, RecordsReply reply) {
    try {
      List<Roster> rosters = rosters(inquiry, reply);
      var records = new ArrayList<CertifiedRecord>();
      for (Bundle bundle : reply.getBundlesList()) {
        Certificate certificate = bundle.getCertificate();
        if (!inquiry.knows(certificate.getZone())) {
          continue;
        }
        Roster roster =
            Rosters.find(rosters, certificate.getZone(), certificate.getRosterVersion());
        for (CertifiedRecord found : CertifiedRecord.allOf(OpenBundle.open(bundle), roster)) {
          String objection = inquiry.rosters().objection(roster, certificate, found.record());
          // A copy keeps the signatures that it came with, so its keeper is not at fault.
          if (objection == null) {
            records.add(found);
          } else if (roster.zone().equals(zone)) {
            throw new LineageException(objection);
          } else if (Shards.isSink(zone) && mayRestOnSink(inquiry, found)) {
            records.add(found.underRevokedKeys());
          } else if (isAbortOnBackup(found)) {
            inquiry.voidedAborts.add(found.hashed().hash());
          }
        }
      }
      return records;
    } catch (LineageException e) {
      throw new LineageException(zone + " sent false evidence: " + e.getMessage(), e);
    }
  }

  /**
   * Z9: a zone that is lost, or has forgotten a record, cannot certify it again once its keys are
   * revoked. The sink took it while those keys counted, or on the word of that zone's operator.
   */
  private static boolean mayRestOnSink(Inquiry inquiry, CertifiedRecord taken) {
    CustodyRecord record = taken.record();
    return inquiry.rosters().objectionBesidesRevocation(taken.roster(), record) == null
        && (inquiry.isLost(record.getZone())
            || inquiry.isRestored(record.getZone())
            || inquiry.wasRecoveredSince(record.getZone(), record));
  }

  /** Whether it is an Abort that its zone certified while it knew that it was restored. */
  static boolean isAbortOnBackup(CertifiedRecord found) {
    return found.record().getType() == RecordType.ABORT && found.certificate().getByRestoredZone();
  }

  /** A zone that is newer than the federation file leaves the answer incomplete, and not false. */
  static List<Roster> rosters(Inquiry inquiry, RecordsReply reply) {
    return reply.getRostersList().stream()
        .filter(note -> inquiry.knows(Roster.zoneOf(note)))
        .map(inquiry.rosters()::open)
        .toList();
  }
}
