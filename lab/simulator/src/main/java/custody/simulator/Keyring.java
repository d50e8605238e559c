package custody.simulator;

import com.google.protobuf.ByteString;
import custody.api.Site;
import custody.lineage.Descriptions;
import custody.lineage.NoteSigner;
import custody.lineage.Roster;
import custody.lineage.StandbyNote;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.NamedParameterSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** One zone's keys. They follow from their owner's name, so a replay signs the same bytes. */
final class Keyring {
  static final int REPLICAS = 3;

  /** Making a key costs more than many moves do, so runs share them. */
  private static final Map<String, KeyPair> PAIRS = new ConcurrentHashMap<>();

  private final String zone;
  private final String owner;
  private final NoteSigner root;
  private final Map<Long, List<NoteSigner>> signersByVersion = new HashMap<>();
  private boolean areMisused;
  private long standbyNotes;

  Keyring(String zone, String owner) {
    this.zone = zone;
    this.owner = owner;
    this.root = signer(owner + "/root");
  }

  /** They are about to sign what the zone never committed. */
  void misuse() {
    areMisused = true;
  }

  boolean areMisused() {
    return areMisused;
  }

  /** A later description, in which these keys certify nothing. */
  Site revoking(long rosterVersion) {
    return revoking(rosterVersion, 0);
  }

  /** The same, with each key copied without its last characters. */
  Site revoking(long rosterVersion, int cutChars) {
    var site = site().toBuilder().setVersion(2);
    signers(rosterVersion).stream()
        .map(NoteSigner::verifierKey)
        .forEach(key -> site.addRevokedKeys(key.substring(0, key.length() - cutChars)));
    return Descriptions.sign(site.build(), root);
  }

  Site site() {
    return Site.newBuilder().setName(zone).setRootKey(root.verifierKey()).setVersion(1).build();
  }

  /** Each version has all new keys. */
  String roster(long version) {
    return Roster.issue(
        zone, version, signers(version).stream().map(NoteSigner::verifierKey).toList(), root);
  }

  /** Each call signs the next version. */
  String nextStandbyNote(List<String> standbys, long takeoverAfterMs) {
    return standbyNote(++standbyNotes, standbys, takeoverAfterMs);
  }

  String standbyNote(long version, List<String> standbys, long takeoverAfterMs) {
    return StandbyNote.issue(zone, version, standbys, takeoverAfterMs, root).note();
  }

  NoteSigner signer(long version, int replica) {
    return signers(version).get(replica);
  }

  private List<NoteSigner> signers(long version) {
    return signersByVersion.computeIfAbsent(
        version,
        _ ->
            IntStream.range(0, REPLICAS)
                .mapToObj(i -> signer(owner + "/" + version + "/" + i))
                .toList());
  }

  private static NoteSigner signer(String name) {
    KeyPair pair = PAIRS.computeIfAbsent(name, Keyring::derive);
    return new NoteSigner(name, pair.getPrivate(), pair.getPublic());
  }

  private static KeyPair derive(String name) {
    try {
      // Seeded before its first use, this generator gives the same bytes every time.
      var random = SecureRandom.getInstance("SHA1PRNG");
      random.setSeed(ByteString.copyFromUtf8(name).toByteArray());
      var generator = KeyPairGenerator.getInstance("Ed25519", "SunEC");
      generator.initialize(NamedParameterSpec.ED25519, random);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has Ed25519", e);
    }
  }
}
