package custody.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.api.Certificate;
import custody.api.Cosignature;
import java.security.KeyPair;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RosterTest {
  private static final Zone ZONE = new Zone("z01");

  /** The first test vector of RFC 8032, section 7.1. */
  @Test
  void checksThePublishedSignature() {
    var raw =
        ByteString.fromHex("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
    var signature =
        ByteString.fromHex(
            "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
                + "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b");
    VerifierKey key = VerifierKey.of("rfc", Ed25519.publicKey(raw));
    assertThat(key.verifies(new byte[0], signature)).isTrue();
    assertThat(key.verifies(new byte[1], signature)).isFalse();
  }

  /** The key in the documentation of Go's sumdb/note, which C2SP's format comes from. */
  @Test
  void derivesThePublishedKeyId() {
    String text = "PeterNeumann+c74f20a3+ARpc2QcUPDhMQegwxbzhKqiBfsVkmqq/LDE4izWy10TW";
    assertThat(VerifierKey.parse(text)).hasToString(text);
    refuses(() -> VerifierKey.parse(text.replace("Peter", "Petra")), "does not match");
  }

  @Test
  void aCheckpointHasOneSpelling() {
    String root = Base64Text.encode(Proofs.EMPTY_ROOT);
    String text = "custody/z01\n12\n" + root + "\n";
    assertThat(Checkpoint.parse(text).signedBytes()).isEqualTo(text.getBytes(UTF_8));
    for (String size : List.of("012", "+12", "-12", "", "99999999999999999999")) {
      refuses(() -> Checkpoint.parse(text.replace("\n12\n", "\n" + size + "\n")), "checkpoint");
    }
    refuses(() -> Checkpoint.parse(text + "extension\n"), "three lines");
    refuses(() -> Checkpoint.parse(text.replace("=", "")), "canonical");
  }

  @Test
  void aCertificateNeedsAMajorityOfDistinctKeys() {
    ZONE.roster.check(ZONE.certificate(2, 0));
    ZONE.roster.check(ZONE.certificate(0, 1, 2));
    refuses(() -> ZONE.roster.check(ZONE.certificate()), "too few signers: 0");
    refuses(() -> ZONE.roster.check(ZONE.certificate(1)), "too few signers: 1");
    refuses(() -> ZONE.roster.check(ZONE.certificate(1, 1)), "z01/2 is counted twice");
  }

  @Test
  void aSignatureCannotBeClaimedForAnotherKeyOrTree() {
    Certificate one = ZONE.certificate(0);
    Cosignature.Builder same = one.getSignatures(0).toBuilder();
    check(one.toBuilder().addSignatures(same.setKeyIndex(1)), "by z01/2 is wrong");
    check(one.toBuilder().addSignatures(same.setKeyIndex(3)), "unknown key");
    check(one.toBuilder().addSignatures(same.setKeyIndex(-1)), "unknown key");

    Certificate good = ZONE.certificate(0, 1);
    ZONE.roster.check(good);
    check(good.toBuilder().setSize(2), "is wrong");
    check(good.toBuilder().setRoot(Proofs.EMPTY_ROOT), "is wrong");
    check(good.toBuilder().setZone("z02"), "does not name");
    check(good.toBuilder().setRosterVersion(2), "does not name");
  }

  @Test
  void oneKeyCannotFillTwoSeatsUnderTwoNames() {
    KeyPair pair = Ed25519.generate();
    List<String> keys =
        List.of(
            VerifierKey.of("a", pair.getPublic()).toString(),
            VerifierKey.of("b", pair.getPublic()).toString());
    refuses(() -> Roster.issue("z01", 1, keys, ZONE.root), "one key twice");
  }

  @Test
  void onlyTheZonesRootKeyMakesARoster() {
    String text = SignedNote.parse(ZONE.roster.note()).text();
    refuses(() -> open(Zone.signer("z01").signNote(text).toString()), "not signed by");
    refuses(() -> open(ZONE.replicas.getFirst().signNote(text).toString()), "not signed by");
    refuses(() -> open(new Zone("z02").roster.note()), "of the zone z02");
    String minority = ZONE.root.signNote(text.replace("quorum 2", "quorum 1")).toString();
    refuses(() -> open(minority), "not the majority");
  }

  @Property(tries = 3000, seed = "1")
  void aDamagedRosterIsRefused(@ForAll long seed) {
    ByteString note = ByteString.copyFromUtf8(ZONE.roster.note());
    assertThatThrownBy(() -> open(Damage.any(note, new Random(seed)).toStringUtf8()))
        .isInstanceOf(LineageException.class);
  }

  private static Roster open(String note) {
    return Roster.open(note, "z01", ZONE.root.verifierKey());
  }

  private static void check(Certificate.Builder certificate, String why) {
    refuses(() -> ZONE.roster.check(certificate.build()), why);
  }

  private static void refuses(Runnable action, String why) {
    assertThatThrownBy(action::run).isInstanceOf(LineageException.class).hasMessageContaining(why);
  }
}
