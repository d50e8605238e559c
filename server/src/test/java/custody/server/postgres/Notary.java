package custody.server.postgres;

import com.google.protobuf.ByteString;
import custody.api.AdvanceRequest;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.Cosignature;
import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.api.Site;
import custody.lineage.Ed25519;
import custody.lineage.HashedRecord;
import custody.lineage.NoteSigner;
import custody.lineage.Roster;
import custody.lineage.Succession;
import java.security.KeyPair;
import java.util.List;

/** Stands in for a zone: writes whatever record it is asked for, and certifies it. */
final class Notary {
  final String zone;
  private final NoteSigner root;
  private NoteSigner replica;
  private long rosterVersion = 1;

  Notary(String zone) {
    this.zone = zone;
    root = signer("root");
    replica = signer("1");
  }

  Site site() {
    return Site.newBuilder().setName(zone).setRootKey(root.verifierKey()).setVersion(1).build();
  }

  void rotateKey() {
    replica = signer("1");
    rosterVersion++;
  }

  HashedRecord create(String job) {
    return HashedRecord.of(record(RecordType.CREATE, job).setEpoch(1).build());
  }

  HashedRecord after(HashedRecord previous, RecordType type, String peer) {
    CustodyRecord before = previous.record();
    return HashedRecord.of(
        record(type, before.getJob())
            .setPosition(before.getPosition() + 1)
            .setEpoch(before.getEpoch() + (Succession.opensEpoch(type) ? 1 : 0))
            .setPrevious(previous.hash())
            .setPeer(peer)
            .build());
  }

  /** The record as the only leaf of a tree. */
  Bundle certify(HashedRecord record) {
    ByteString signature = replica.signCheckpoint(zone, 1, record.hash());
    return Bundle.newBuilder()
        .setCertificate(
            Certificate.newBuilder()
                .setZone(zone)
                .setRosterVersion(rosterVersion)
                .setSize(1)
                .setRoot(record.hash())
                .addSignatures(Cosignature.newBuilder().setSignature(signature)))
        .addIndexes(0)
        .addRecords(record.bytes())
        .build();
  }

  AdvanceRequest.Builder advance() {
    return AdvanceRequest.newBuilder()
        .setZone(zone)
        .setRoster(Roster.issue(zone, rosterVersion, List.of(replica.verifierKey()), root));
  }

  private CustodyRecord.Builder record(RecordType type, String job) {
    return CustodyRecord.newBuilder()
        .setFormat(HashedRecord.FORMAT)
        .setType(type)
        .setJob(job)
        .setZone(zone)
        .setKind("test");
  }

  private NoteSigner signer(String name) {
    KeyPair keys = Ed25519.generate();
    return new NoteSigner(zone + "/" + name, keys.getPrivate(), keys.getPublic());
  }
}
