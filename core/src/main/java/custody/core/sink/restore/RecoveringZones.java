package custody.core.sink.restore;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.api.RecoveryClaim;
import custody.core.Feature;
import custody.core.sink.SinkState;
import custody.lineage.RecoveryClaims;
import custody.lineage.Roster;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Z5: the zones that have proved to this leader that they are being recovered, and whose retired
 * keys therefore count.
 *
 * <p>A probe needs only one replica's TLS key, so the zone's present keys must sign a challenge.
 * That is forgotten with the first probe that claims nothing, so no claim can be used again.
 */
public final class RecoveringZones {
  private final SinkState state;
  private final HashFunction hmac;
  private final Map<String, ByteString> challenges = new HashMap<>();
  private final Set<String> proven = new TreeSet<>();
  private final Set<String> trustingRevokedKeys = new TreeSet<>();
  private long challengesGiven;

  /** No other leader may have the secret. */
  public RecoveringZones(SinkState state, ByteString secret) {
    this.state = state;
    this.hmac = Hashing.hmacSha256(secret.toByteArray());
  }

  public Set<String> proven() {
    return proven;
  }

  /** Those of them whose revoked keys count too, since their operators have said so. */
  public Set<String> trustingRevokedKeys() {
    return trustingRevokedKeys;
  }

  /**
   * Takes a probe from the zone itself. One that runs on a backup with retired keys proves nothing.
   */
  public void onProbe(AdvanceRequest probe, AdvanceReply.Builder reply) {
    String zone = probe.getZone();
    Roster adopted = state.trust().roster(zone);
    if (!probe.getRestored()
        || adopted == null
        || !adopted.note().equals(probe.getRoster())
        || !state.format().has(Feature.ZONE_RECOVERY)) {
      challenges.remove(zone);
      proven.remove(zone);
      trustingRevokedKeys.remove(zone);
      return;
    }
    ByteString challenge = challenges.computeIfAbsent(zone, _ -> newChallenge());
    RecoveryClaim claim = probe.getRecoveryClaim();
    if (claim.getChallengesList().contains(challenge)
        && RecoveryClaims.isCertified(adopted, claim)) {
      proven.add(zone);
      if (claim.getChallengesList().contains(RecoveryClaims.trustingRevokedKeys(challenge))) {
        trustingRevokedKeys.add(zone);
      } else {
        trustingRevokedKeys.remove(zone);
      }
    }
    reply.setRecoveryChallenge(challenge).setBelievesRecovery(proven.contains(zone));
  }

  private ByteString newChallenge() {
    return ByteString.copyFrom(hmac.hashUnencodedChars("challenge " + challengesGiven++).asBytes());
  }
}
