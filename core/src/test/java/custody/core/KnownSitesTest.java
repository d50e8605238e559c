package custody.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.Certificate;
import custody.api.Cosignature;
import custody.api.Federation;
import custody.api.GetSitesRequest;
import custody.api.Member;
import custody.api.Site;
import custody.core.rows.TrustRow;
import custody.lineage.Descriptions;
import custody.lineage.Ed25519;
import custody.lineage.Hashes;
import custody.lineage.NoteSigner;
import custody.lineage.Roster;
import java.security.KeyPair;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownSitesTest {
  private final NoteSigner root = newKey("root");
  private final NoteSigner oldKey = newKey("old");
  private final NoteSigner newKey = newKey("new");
  private final Site site =
      Site.newBuilder().setName("z1").setRootKey(root.verifierKey()).setVersion(2).build();
  private final List<TrustRow> saved = new ArrayList<>();
  private final KnownSites trust =
      new KnownSites(List.of(TrustRow.newBuilder().setSite(site).build()), saved::add);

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
    var restarted = new KnownSites(List.of(saved.getLast()), saved::add);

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

  @Test
  void aWrittenOffZonesRevocationsAreKeptAndHandedOut() {
    Site signed =
        Descriptions.sign(site.toBuilder().setVersion(3).addRevokedKeys("a").build(), root);
    Site later =
        Descriptions.sign(signed.toBuilder().setVersion(4).addRevokedKeys("b").build(), root);
    var asked = GetSitesRequest.newBuilder().putVersions("z1", Long.MAX_VALUE).build();
    trust.learn(signed, Format.NEWEST);
    trust.learn(Descriptions.writtenOff(signed), Format.NEWEST);
    assertThat(trust.answer(asked).getGetSites().getSitesList()).containsExactly(signed);
    assertThatThrownBy(() -> trust.learn(later, new Format(7))).hasMessageContaining("written off");

    trust.checkOffered(later);
    trust.learn(later, Format.NEWEST);

    var restarted = new KnownSites(List.of(saved.getLast()), saved::add);
    for (Site bad : List.of(signed, Descriptions.sign(later, newKey))) {
      assertThatThrownBy(() -> restarted.learn(bad, Format.NEWEST)).isInstanceOf(Refused.class);
    }
    assertThat(restarted.answer(asked).getGetSites().getSitesList()).containsExactly(later);
    assertThat(restarted.site("z1")).isEqualTo(Descriptions.writtenOff(signed));
  }

  @Test
  void onceSignedADescriptionChangesOnlyByItsRootKey() {
    Site signed = Descriptions.sign(site.toBuilder().setVersion(3).build(), root);
    trust.learn(signed);
    Site next = signed.toBuilder().setVersion(4).addRevokedKeys("key").build();

    for (Site forged :
        List.of(
            next, next.toBuilder().setTlsAuthority("").build(), Descriptions.sign(next, newKey))) {
      assertThatThrownBy(() -> trust.learn(forged)).hasMessageContaining("not signed");
    }
    assertThat(trust.site("z1")).isEqualTo(signed);
    trust.learn(Descriptions.sign(next, root));
    assertThat(saved.getLast().getSite().getRevokedKeysList()).containsExactly("key");
  }

  @Test
  void anOldLogsUnsignedChangeReplaysThoughNoCallerMayMakeOne() {
    Site unsigned = site.toBuilder().setVersion(3).setTlsAuthority("other").build();
    assertThatThrownBy(() -> trust.checkOffered(unsigned)).hasMessageContaining("not signed");
    assertThatThrownBy(() -> trust.checkOffered(unsigned.toBuilder().setName("new").build()))
        .hasMessageContaining("not signed");
    trust.learn(unsigned);
    assertThat(trust.site("z1")).isEqualTo(unsigned);
  }

  @Test
  void aWriteOffChangesNothingElseAndNoVersionBlocksIt() {
    Site last = Descriptions.sign(site.toBuilder().setVersion(Long.MAX_VALUE).build(), root);
    trust.learn(last);
    trust.learn(Site.newBuilder().setName("z1").setTlsAuthority("x").setWrittenOff(true).build());
    assertThat(trust.site("z1")).isEqualTo(last.toBuilder().setWrittenOff(true).build());
  }

  @Test
  void noCallerGivesTheSinkItsFirstRootKeyAndNobodyASecond() {
    Site old = Site.newBuilder().setName("sink").setVersion(1).build();
    trust.learn(old);
    Site first = rooted(old, 2, root);
    assertThatThrownBy(() -> trust.checkOffered(first)).hasMessageContaining("federation file");
    trust.learn(first);
    assertThatThrownBy(() -> trust.learn(rooted(old, 3, newKey)))
        .hasMessageContaining("another root key");
  }

  @Test
  void anotherSitesOperatorMayBringOnlyTheirOwnDescription() {
    var foreign = new Caller("z1", Caller.Role.OPERATOR, "alice");
    Access.checkSetSite("sink", foreign, site);
    for (Site other :
        List.of(site.toBuilder().setName("z2").build(), Descriptions.writtenOff(site))) {
      assertThatThrownBy(() -> Access.checkSetSite("sink", foreign, other))
          .hasMessageContaining("may not");
    }
  }

  private static Site rooted(Site site, long version, NoteSigner key) {
    return Descriptions.sign(
        site.toBuilder().setVersion(version).setRootKey(key.verifierKey()).build(), key);
  }

  @Test
  void noCallerOrFileWritesAZoneOff() {
    Site lost = Descriptions.writtenOff(site);
    for (Site offered : List.of(lost, Descriptions.sign(lost, root))) {
      assertThatThrownBy(() -> trust.checkOffered(offered))
          .hasMessageContaining("cannot write off");
      assertThat(trust.newsIn(Federation.newBuilder().addZones(offered).build()))
          .noneMatch(Site::getWrittenOff);
    }
  }

  @Test
  void theOrderOfWriteOffsOutlastsARestart() {
    trust.learn(Descriptions.writtenOff(site.toBuilder().setName("z2").build()));
    trust.learn(Descriptions.writtenOff(site));
    assertThat(new KnownSites(List.copyOf(saved).reversed(), _ -> {}).writtenOff())
        .containsExactly("z2", "z1");
  }

  @Test
  void noCallerOrFileTakesBackARemovalOrARevocation() {
    Site.Builder present = site.toBuilder().setVersion(3).setHighestNumber(4).addRevokedKeys("key");
    trust.learn(Descriptions.sign(present.build(), root));
    present.setVersion(9);

    for (Site.Builder fromBackup :
        List.of(
            present.clone().setHighestNumber(3),
            present.clone().addReplicas(Member.newBuilder().setNumber(4)),
            present.clone().clearRevokedKeys())) {
      Site offered = Descriptions.sign(fromBackup.build(), root);
      assertThat(trust.newsIn(Federation.newBuilder().addZones(offered).build()))
          .doesNotContain(offered);
      assertThatThrownBy(() -> trust.checkOffered(offered))
          .hasMessageContaining("newest site.json");
    }
    Site next = Descriptions.sign(present.build(), root);
    assertThat(trust.newsIn(Federation.newBuilder().addZones(next).build())).contains(next);
  }

  @Test
  void aSiteThatMissedARemovalBy020StillTakesTheFirstSignedDescription() {
    trust.learn(
        site.toBuilder().setVersion(3).addReplicas(Member.newBuilder().setNumber(4)).build());
    Site signed = rooted(site, 5, root);
    assertThat(trust.newsIn(Federation.newBuilder().addZones(signed).build())).contains(signed);
  }

  @Test
  void noCallerBringsBackARemovedReplicasNumberOrADescriptionTooBigToList() {
    Site known =
        Descriptions.sign(site.toBuilder().setVersion(3).setHighestNumber(4).build(), root);
    trust.learn(known);
    Site.Builder next = known.toBuilder().setVersion(4);
    Site reused = next.clone().addReplicas(Member.newBuilder().setNumber(4)).build();
    Site big = next.clone().addRevokedKeys("x".repeat(100_000)).build();

    assertThatThrownBy(() -> trust.checkOffered(Descriptions.sign(reused, root)))
        .hasMessageContaining("never used again");
    assertThatThrownBy(() -> trust.checkOffered(Descriptions.sign(big, root)))
        .hasMessageContaining("bytes");
    trust.checkOffered(
        Descriptions.sign(next.addReplicas(Member.newBuilder().setNumber(5)).build(), root));
  }
}
