package custody.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.api.Effect;
import custody.api.Write;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The sink's word that a step is in the ledger, which a worker passes on to its zone (R13).
 *
 * <p>It catches a worker's mistakes, and needs no key: whatever a worker could gain by forging one,
 * it gains by writing that step. See journal/replay-proof.md.
 */
public final class Receipts {
  public static final int BYTES = 16;

  private Receipts() {}

  /** {@code dueMs} is when the next step falls due. */
  public static ByteString of(
      String job, long step, ByteString stateHash, long dueMs, boolean finishes) {
    byte[] id = job.getBytes(UTF_8);
    ByteBuffer fields = ByteBuffer.allocate(2 * Long.BYTES + 1 + stateHash.size() + id.length);
    fields.putLong(step).putLong(dueMs).put((byte) (finishes ? 1 : 0));
    stateHash.copyTo(fields);
    return Hashes.sha256(UnsafeByteOperations.unsafeWrap(fields.put(id).array()))
        .substring(0, BYTES);
  }

  /** See {@code ConfirmedStep.effects_hash}. */
  public static ByteString ofEffects(List<Effect> effects) {
    return Hashes.sha256(Write.newBuilder().addAllEffects(effects).build().toByteString())
        .substring(0, BYTES);
  }
}
