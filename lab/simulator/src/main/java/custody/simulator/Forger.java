package custody.simulator;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.Envelopes;
import custody.api.Head;
import custody.api.Parcel;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.RecordType;
import custody.core.zone.Cosigning;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import custody.lineage.MemoryTiles;
import custody.lineage.MerkleTree;
import custody.lineage.Succession;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A quorum that signs whatever it likes, in the name of a zone, with the keys that it is given. */
final class Forger {
  private final String zone;
  private final Keyring keys;
  private final long roster;

  /** It has the keys of the zone's first roster. */
  Forger(String zone, Keyring keys) {
    this(zone, keys, 1);
  }

  Forger(String zone, Keyring keys, long roster) {
    this.roster = roster;
    this.zone = zone;
    this.keys = keys;
    keys.misuse();
  }

  /** A record that is well formed to follow the head, but for who writes it. */
  CustodyRecord.Builder after(Head head, RecordType type) {
    return CustodyRecord.newBuilder()
        .setFormat(1)
        .setType(type)
        .setJob(head.getJob())
        .setZone(zone)
        .setPosition(head.getPosition() + 1)
        .setEpoch(head.getEpoch() + (Succession.opensEpoch(type) ? 1 : 0))
        .setPrevious(head.getHash());
  }

  CustodyRecord.Builder seal(Head head, String to, ByteString state) {
    return after(head, RecordType.SEAL)
        .setPeer(to)
        .setKind(head.getKind())
        .setLabels(head.getLabels())
        .setStateHash(Hashes.sha256(state));
  }

  /** Certifies a tree that has only these records. */
  Bundle certify(CustodyRecord.Builder... drafts) {
    var tree = new MerkleTree(new MemoryTiles(), 0);
    var bundle = Bundle.newBuilder();
    for (CustodyRecord.Builder draft : drafts) {
      HashedRecord record = HashedRecord.of(draft.build());
      bundle.addIndexes(tree.append(record.hash())).addRecords(record.bytes());
    }
    long size = tree.size();
    ByteString root = tree.root(size);
    var certificate =
        Certificate.newBuilder().setZone(zone).setRosterVersion(roster).setSize(size).setRoot(root);
    IntStream.range(0, 2)
        .forEach(replica ->
            certificate.addSignatures(
                new Cosigning(keys.signer(roster, replica), replica, zone, size, root, List.of())
                    .sign()));
    return bundle
        .setCertificate(certificate)
        .setProof(tree.prove(size, LongStream.range(0, size).toArray()))
        .build();
  }

  PeerCall envelope(CustodyRecord.Builder seal, ByteString state) {
    return PeerCall.newBuilder()
        .setEnvelopes(
            Envelopes.newBuilder()
                .setSeals(certify(seal))
                .addParcels(Parcel.newBuilder().setState(state))
                .setRoster(keys.roster(roster)))
        .build();
  }

  PeerAnswer verdict(Head seal, RecordType type) {
    return PeerAnswer.newBuilder()
        .setVerdicts(certify(after(seal, type).setPeer(seal.getZone())))
        .build();
  }
}
