package custody.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import custody.api.Cosignature;
import custody.api.RecoveryClaim;
import java.util.HexFormat;
import java.util.List;

/** Signs and checks a zone's statement that it is being recovered from a restore. */
public final class RecoveryClaims {
  private RecoveryClaims() {}

  /** What a claim has beside a challenge, if the zone's operator trusts its revoked keys. */
  public static ByteString trustingRevokedKeys(ByteString challenge) {
    return challenge.concat(ByteString.copyFromUtf8(" trust revoked keys"));
  }

  /** The 64 bytes of one replica's signature. */
  public static ByteString sign(NoteSigner key, String zone, List<ByteString> challenges) {
    return key.sign(text(zone, challenges));
  }

  /** Whether one of the roster's keys signed the claim with these challenges. */
  public static boolean isSigned(Roster roster, List<ByteString> challenges, Cosignature by) {
    try {
      return roster.signerOf(by).verifies(text(roster.zone(), challenges), by.getSignature());
    } catch (LineageException _) {
      return false;
    }
  }

  /** Whether a quorum of the roster's keys did. */
  public static boolean isCertified(Roster roster, RecoveryClaim claim) {
    return claim.getSignaturesList().stream()
            .limit(roster.keys().size())
            .filter(it -> isSigned(roster, claim.getChallengesList(), it))
            .map(Cosignature::getKeyIndex)
            .distinct()
            .count()
        >= roster.quorum();
  }

  private static byte[] text(String zone, List<ByteString> challenges) {
    var text = new StringBuilder("custody-recovery/v1\nzone ").append(zone).append('\n');
    for (ByteString challenge : challenges) {
      text.append("challenge ").append(HexFormat.of().formatHex(challenge.toByteArray()));
      text.append('\n');
    }
    return text.toString().getBytes(UTF_8);
  }
}
