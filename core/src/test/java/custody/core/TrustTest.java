package custody.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.api.Certificate;
import custody.api.Cosignature;
import custody.api.Site;
import custody.core.rows.TrustRow;
import custody.lineage.Ed25519;
import custody.lineage.Hashes;
import custody.lineage.NoteSigner;
import custody.lineage.Roster;
import java.security.KeyPair;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrustTest {
  private final NoteSigner root = newKey("root");
  private final NoteSigner oldKey = newKey("old");
  private final NoteSigner newKey = newKey("new");
  private final Site site =
      Site.newBuilder().setName("z1").setRootKey(root.verifierKey()).setVersion(2).build();
  private final List<TrustRow> saved = new ArrayList<>();
  private final Trust trust =
      new Trust(List.of(TrustRow.newBuilder().setSite(site).build()), saved::add);

  private static NoteSigner newKey(String name) {
    KeyPair pair = Ed25519.generate();
    return new NoteSigner(name, pair.getPrivate(), pair.getPublic());
  }

  private String roster(long version, NoteSigner key) {
    return Roster.issue("z1", version, List.of(key.verifierKey()), root);
  }

  private static Certificate signed(long version, NoteSigner key) {
    ByteString tree = Hashes.sha256(ByteString.EMPTY);
    return Certificate.newBuilder()
        .setZone("z1")
        .setRosterVersion(version)
        .setSize(1)
        .setRoot(tree)
        .addSignatures(Cosignature.newBuilder().setSignature(key.signCheckpoint("z1", 1, tree)))
        .build();
  }

  @Test
  void anOldRosterCannotBeBroughtBackEvenAfterARestart() {
    assertThat(trust.learn("z1", roster(1, oldKey))).isTrue();
    assertThat(trust.certifies(signed(1, oldKey))).isTrue();
    assertThat(trust.learn("z1", roster(2, newKey))).isTrue();
    var restarted = new Trust(List.of(saved.getLast()), saved::add);

    assertThat(restarted.learn("z1", roster(1, oldKey))).isFalse();

    assertThat(restarted.certifies(signed(1, oldKey))).isFalse();
    assertThat(restarted.certifies(signed(2, oldKey))).isFalse();
    assertThat(restarted.certifies(signed(2, newKey))).isTrue();
  }

  @Test
  void aZonesRootKeyNeverChangesAndItsVersionOnlyRises() {
    assertThatThrownBy(() ->
            trust.learn(site.toBuilder().setVersion(3).setRootKey(newKey.verifierKey()).build()))
        .hasMessageContaining("another root key");
    assertThatThrownBy(() -> trust.learn(site.toBuilder().setTlsAuthority("other").build()))
        .hasMessageContaining("send a higher one");
    assertThat(saved).isEmpty();
  }
}
