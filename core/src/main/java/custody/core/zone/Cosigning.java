package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.Cosignature;
import custody.lineage.NoteSigner;
import custody.lineage.RecoveryClaims;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A signature that a replica may give. R9: the root is one that it computed itself, from committed
 * entries. Signing can be slow, and may be done on any thread.
 *
 * @param challenges Z5: if there are any, it also signs that the zone is being recovered
 */
public record Cosigning(
    NoteSigner key,
    int keyIndex,
    String zone,
    long size,
    ByteString root,
    List<ByteString> challenges) {
  /** Whether the replica has applied enough to sign the tree at this size. */
  public static boolean isDue(ZoneState state, long size) {
    return size > 0 && size <= state.archive().tree().size();
  }

  /** Null if it is not due, or if the roster lists none of these keys. */
  public static @Nullable Cosigning of(ZoneState state, long size, List<NoteSigner> keys) {
    for (NoteSigner key : isDue(state, size) ? keys : List.<NoteSigner>of()) {
      int index = state.roster().keys().indexOf(key.verifierKey());
      if (index >= 0) {
        return new Cosigning(
            key,
            index,
            state.name(),
            size,
            state.archive().tree().root(size),
            state.restoration().challenges());
      }
    }
    return null;
  }

  public Cosignature sign() {
    var signed =
        Cosignature.newBuilder()
            .setKeyIndex(keyIndex)
            .setSignature(key.signCheckpoint(zone, size, root));
    if (!challenges.isEmpty()) {
      signed.setClaimSignature(RecoveryClaims.sign(key, zone, challenges));
    }
    return signed.build();
  }
}
