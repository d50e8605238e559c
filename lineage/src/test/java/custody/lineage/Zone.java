package custody.lineage;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.Cosignature;
import custody.api.Site;
import java.security.KeyPair;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A zone's keys and tree, which will certify whatever a test gives it. */
final class Zone {
  final String name;
  final NoteSigner root;
  List<NoteSigner> replicas;
  Roster roster;

  private final MerkleTree tree = new MerkleTree(new MemoryTiles(), 0);
  private final List<ByteString> leaves = new ArrayList<>();

  Zone(String name) {
    this.name = name;
    root = signer(name);
    replicas = newReplicas(name);
    roster = issue(name, 1, replicas, root);
    append(ByteString.copyFromUtf8(roster.note()));
  }

  static NoteSigner signer(String name) {
    KeyPair pair = Ed25519.generate();
    return new NoteSigner(name, pair.getPrivate(), pair.getPublic());
  }

  void rotate() {
    replicas = newReplicas(name);
    roster = issue(name, roster.version() + 1, replicas, root);
    append(ByteString.copyFromUtf8(roster.note()));
  }

  Site site() {
    return Site.newBuilder().setName(name).setRootKey(root.verifierKey()).build();
  }

  long append(ByteString leaf) {
    leaves.add(leaf);
    return tree.append(Hashes.leaf(leaf));
  }

  /** Of the whole tree, by these replicas. */
  Certificate certificate(int... signers) {
    ByteString hash = tree.root(tree.size());
    var certificate = Certificate.newBuilder().setZone(name).setRosterVersion(roster.version());
    for (int signer : signers) {
      ByteString signature = replicas.get(signer).signCheckpoint(name, tree.size(), hash);
      certificate.addSignatures(
          Cosignature.newBuilder().setKeyIndex(signer).setSignature(signature));
    }
    return certificate.setSize(tree.size()).setRoot(hash).build();
  }

  Bundle bundle(long... indexes) {
    var bundle = Bundle.newBuilder().setCertificate(certificate(0, 1));
    for (long index : indexes) {
      bundle.addIndexes(index).addRecords(leaves.get((int) index));
    }
    return bundle.setProof(tree.prove(tree.size(), indexes)).build();
  }

  CertifiedRecord certify(HashedRecord record) {
    return CertifiedRecord.allOf(OpenBundle.open(bundle(append(record.bytes()))), roster)
        .getFirst();
  }

  private static List<NoteSigner> newReplicas(String name) {
    return IntStream.rangeClosed(1, 3).mapToObj(number -> signer(name + "/" + number)).toList();
  }

  private static Roster issue(String name, long version, List<NoteSigner> keys, NoteSigner root) {
    List<String> texts = keys.stream().map(NoteSigner::verifierKey).toList();
    return Roster.open(Roster.issue(name, version, texts, root), name, root.verifierKey());
  }
}
