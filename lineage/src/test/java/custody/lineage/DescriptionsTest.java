package custody.lineage;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Member;
import custody.api.RetiredRoster;
import custody.api.Site;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DescriptionsTest {
  /** From a real site. Logs hold such descriptions, so it must verify in every later release. */
  private static final Site SIGNED =
      Site.newBuilder()
          .setName("sink")
          .setRootKey("sink+c61a5d40+AWX+87sureHXN6dcZK+HucAs3P5SWzHcP7tZDQHw/xt/")
          .setTlsAuthority(
              """
              Signature of this site's description: 2yyoM+hYkZt8Rn/3SzVeuskBrv007PsTk0XK3F61BaiXz2e007tZEvDPVFDx+MnMlC/d9J/RG3hL8FgTk+eJAA==
              -----BEGIN CERTIFICATE-----
              MIIBjjCCATOgAwIBAgIQEYDN7RX7u0HETPE7FJvYqjAKBggqhkjOPQQDAjAlMQ0w
              CwYDVQQKEwRzaW5rMRQwEgYDVQQDEwthdXRob3JpdHkgNTAeFw0yNzAxMDUxMzAx
              MTdaFw00NzAxMDExMzAxMTdaMCUxDTALBgNVBAoTBHNpbmsxFDASBgNVBAMTC2F1
              dGhvcml0eSA1MFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgAEyQTIJ3OUIGWwBtUh
              nh/I+iEV+I1QEF1vL/WDPXsv+NxO1lBj5kMF3XR/bWIGFZwj50RIMTKkiC5vFHHO
              NErw86NFMEMwHQYDVR0OBBYEFOYCEeQScRfFmLd9EY9HHnRZJzjhMBIGA1UdEwEB
              /wQIMAYBAf8CAQAwDgYDVR0PAQH/BAQDAgIEMAoGCCqGSM49BAMCA0kAMEYCIQD4
              qCBcPcN9TlyYzKEFsakjdWNkCkpre7buNWrRp5kUNwIhAOsoQ9+XbtvaumkOixTH
              rGVRgINgD0iztR6WiqmkKoR7
              -----END CERTIFICATE-----
              """)
          .addReplicas(Member.newBuilder().setNumber(1).setAddress("127.0.0.1:13154"))
          .addReplicas(Member.newBuilder().setNumber(2).setAddress("127.0.0.1:13156"))
          .addReplicas(Member.newBuilder().setNumber(3).setAddress("127.0.0.1:13170"))
          .setVersion(6)
          .build();

  @Test
  void onlyANewerDescriptionUnderTheKnownRootKeySupersedesOne() throws GeneralSecurityException {
    NoteSigner root = newSigner();
    NoteSigner forger = newSigner();
    Site known =
        Descriptions.sign(
            SIGNED.toBuilder().setRootKey(root.verifierKey()).addRevokedKeys("k").build(), root);
    Site next = known.toBuilder().setVersion(7).build();
    assertThat(Descriptions.supersedes(Descriptions.sign(next, root), known)).isTrue();

    assertThat(
            Map.of(
                "changed after signing", next,
                "signed by another", Descriptions.sign(next, forger),
                "with another root",
                    Descriptions.sign(
                        next.toBuilder().setRootKey(forger.verifierKey()).build(), forger),
                "as old", Descriptions.sign(next.toBuilder().setVersion(6).build(), root),
                "older", Descriptions.sign(next.toBuilder().setVersion(5).build(), root),
                "of another site", Descriptions.sign(next.toBuilder().setName("z01").build(), root),
                "a write-off", Descriptions.sign(Descriptions.writtenOff(next), root),
                "freeing a key",
                    Descriptions.sign(next.toBuilder().clearRevokedKeys().build(), root)))
        .allSatisfy(
            (what, site) -> assertThat(Descriptions.supersedes(site, known)).as(what).isFalse());
    assertThat(
            Descriptions.supersedes(
                Descriptions.sign(next, root), known.toBuilder().clearRootKey().build()))
        .as("a first root key")
        .isFalse();
  }

  private static NoteSigner newSigner() throws GeneralSecurityException {
    KeyPair pair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    return new NoteSigner("sink", pair.getPrivate(), pair.getPublic());
  }

  @Test
  void theSignatureCoversEveryField() {
    assertThat(Descriptions.isSigned(SIGNED)).isTrue();
    assertThat(
            List.of(
                SIGNED.toBuilder().setName("z01"),
                SIGNED.toBuilder().setRootKey(""),
                SIGNED.toBuilder().setTlsAuthority(SIGNED.getTlsAuthority() + "more"),
                SIGNED.toBuilder().setTlsAuthority(Descriptions.authorities(SIGNED)),
                SIGNED.toBuilder().setTlsAuthority(SIGNED.getTlsAuthority().replace("==", "!")),
                SIGNED.toBuilder().removeReplicas(0),
                SIGNED.toBuilder().setVersion(7),
                SIGNED.toBuilder().addRetiredRosters(RetiredRoster.getDefaultInstance()),
                SIGNED.toBuilder().addRevokedKeys(""),
                SIGNED.toBuilder().setWrittenOff(true)))
        .noneMatch(changed -> Descriptions.isSigned(changed.build()));
  }
}
