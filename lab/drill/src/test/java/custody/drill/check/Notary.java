package custody.drill.check;

import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.Cosignature;
import custody.api.RecordsReply;
import custody.api.Shards;
import custody.api.Site;
import custody.keys.SigningKeys;
import custody.keys.SiteKeys;
import custody.lineage.HashedRecord;
import custody.lineage.MemoryTiles;
import custody.lineage.MerkleTree;
import custody.lineage.NoteSigner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A site's real keys, which certify whatever they are given. */
record Notary(Site site, String roster, List<NoteSigner> signers) {
  static Notary create(Path directory, String name, int firstPort) throws IOException {
    Path keys = directory.resolve(name);
    List<String> addresses =
        IntStream.range(0, 3).mapToObj(i -> "127.0.0.1:" + (firstPort + 2 * i)).toList();
    Site site = SiteKeys.create(keys, name, addresses);
    if (Shards.isSink(name)) {
      return new Notary(site, "", List.of());
    }
    return new Notary(
        site,
        Files.readString(keys.resolve("root").resolve(SiteKeys.ROSTER)),
        IntStream.rangeClosed(1, 3)
            .mapToObj(number -> SigningKeys.load(keys.resolve("replica-" + number)).getFirst())
            .toList());
  }

  RecordsReply certify(List<HashedRecord> records, int signatures) {
    if (records.isEmpty()) {
      return RecordsReply.getDefaultInstance();
    }
    var tree = new MerkleTree(new MemoryTiles(), 0);
    var bundle = Bundle.newBuilder();
    records.forEach(it -> bundle.addIndexes(tree.append(it.hash())).addRecords(it.bytes()));
    long size = tree.size();
    var certificate =
        Certificate.newBuilder()
            .setZone(site.getName())
            .setRosterVersion(1)
            .setSize(size)
            .setRoot(tree.root(size));
    for (int key = 0; key < signatures; key++) {
      certificate.addSignatures(
          Cosignature.newBuilder()
              .setKeyIndex(key)
              .setSignature(
                  signers.get(key).signCheckpoint(site.getName(), size, tree.root(size))));
    }
    bundle
        .setCertificate(certificate)
        .setProof(tree.prove(size, LongStream.range(0, size).toArray()));
    return RecordsReply.newBuilder().addBundles(bundle).addRosters(roster).build();
  }
}
