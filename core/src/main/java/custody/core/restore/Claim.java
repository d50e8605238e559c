package custody.core.restore;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import custody.api.Cosignature;
import custody.api.RecoveryClaim;
import custody.core.log.Command;
import custody.core.log.ZoneRecoveryStep;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.term.Term;
import custody.lineage.RecoveryClaims;
import custody.lineage.Roster;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Z5: proves to the shards that the zone is being recovered. The leader logs their challenges, and
 * each replica that has applied those signs them along with its next checkpoint.
 */
final class Claim {
  private final Term term;
  private final SinkLinks sink;
  private final Map<Integer, Cosignature> signatures = new TreeMap<>();

  /** What those signatures are of, and by. */
  private List<ByteString> signed = List.of();

  private long rosterVersion;
  private boolean logging;

  Claim(Term term, SinkLinks sink) {
    this.term = term;
    this.sink = sink;
  }

  /** Call it only while the recovery searches. */
  void tick() {
    List<ByteString> logged = term.state().restoration().challenges();
    Roster roster = term.state().roster();
    if (!signed.equals(logged) || rosterVersion != roster.version()) {
      signed = logged;
      rosterVersion = roster.version();
      signatures.clear();
    }
    List<ByteString> asked =
        sink.all().stream().map(SinkLink::recoveryChallenge).filter(it -> !it.isEmpty()).toList();
    List<ByteString> trusting = Lists.transform(asked, RecoveryClaims::trustingRevokedKeys);
    boolean trusts = term.state().restoration().recovery().getTrustsRevokedKeys();
    if (!logged.containsAll(asked)
        || trusting.stream().anyMatch(it -> logged.contains(it) != trusts)) {
      log(trusts ? Stream.concat(asked.stream(), trusting.stream()).toList() : asked);
    } else if (!asked.isEmpty() && signatures.size() < roster.quorum()) {
      term.certifier().askAgain();
    }
  }

  private void log(List<ByteString> challenges) {
    if (!logging) {
      logging = true;
      var step =
          ZoneRecoveryStep.newBuilder()
              .setSignClaim(RecoveryClaim.newBuilder().addAllChallenges(challenges));
      term.proposals().submit(Command.newBuilder().setZoneRecovery(step), _ -> logging = false);
    }
  }

  void onSignature(int keyIndex, ByteString signature) {
    Roster roster = term.state().roster();
    Cosignature by = Cosignature.newBuilder().setKeyIndex(keyIndex).setSignature(signature).build();
    if (signatures.size() >= roster.quorum() || !RecoveryClaims.isSigned(roster, signed, by)) {
      return;
    }
    signatures.put(keyIndex, by);
    if (signatures.size() == roster.quorum()) {
      var claim =
          RecoveryClaim.newBuilder().addAllChallenges(signed).addAllSignatures(signatures.values());
      sink.all().forEach(shard -> shard.claimRecovery(claim.build()));
    }
  }
}
