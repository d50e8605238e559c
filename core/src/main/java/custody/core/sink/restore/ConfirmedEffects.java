package custody.core.sink.restore;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import custody.api.ConfirmedStep;
import custody.api.Effect;
import custody.core.Key;
import custody.core.Store;
import custody.core.sink.ledger.Tables;
import custody.lineage.Receipts;
import java.util.ArrayList;
import java.util.List;

/**
 * S8: hashes of what lost steps paid, from the workers that heard them confirmed. A replay may be
 * by another build, so only these prove its effects.
 *
 * <p>A step keeps each hash that is reported, so a false one never displaces the true one.
 */
record ConfirmedEffects(Store store) {
  /** What the reports say of a replay. */
  enum Verdict {
    SAME,
    OTHER,
    UNREPORTED
  }

  void add(ConfirmedStep step) {
    ByteString hash = step.getEffectsHash();
    store.put(keyOf(step.getJob(), step.getStep()).concat(hash), BytesValue.of(hash));
  }

  Verdict judge(String job, long step, List<Effect> replayed) {
    var hashes = new ArrayList<ByteString>();
    store.forEach(keyOf(job, step), BytesValue.parser(), (_, hash) -> hashes.add(hash.getValue()));
    if (hashes.isEmpty()) {
      return Verdict.UNREPORTED;
    }
    return hashes.contains(Receipts.ofEffects(replayed)) ? Verdict.SAME : Verdict.OTHER;
  }

  private static ByteString keyOf(String job, long step) {
    return Key.of(Tables.CONFIRMED_EFFECTS, job, step);
  }
}
