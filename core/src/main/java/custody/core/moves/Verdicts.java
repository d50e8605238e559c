package custody.core.moves;

import custody.api.Bundle;
import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.core.Committed;
import custody.core.KnownSites;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A peer's verdicts, opened and compared with the shipment that they seem to answer. Any thread can
 * do that, and the leader's then need not look at those that admit the shipment's moves in order.
 */
final class Verdicts {
  final OpenBundle bundle;
  private final Shipment shipment;
  private final BitSet admitting = new BitSet();

  private Verdicts(OpenBundle bundle, Shipment shipment) {
    this.bundle = bundle;
    this.shipment = shipment;
    int count = Math.min(bundle.records().size(), shipment.seals().size());
    for (int offset = 0; offset < count; offset++) {
      admitting.set(offset, admits(offset));
    }
  }

  /** Null if their proof fails. */
  static @Nullable Verdicts open(Bundle verdicts, Shipment likely, KnownSites trust) {
    OpenBundle bundle = Committed.tryOpen(verdicts);
    if (bundle == null) {
      return null;
    }
    trust.checkAhead(bundle);
    return new Verdicts(bundle, likely);
  }

  List<HashedRecord> aborts() {
    return Arrays.stream(others())
        .mapToObj(bundle.records()::get)
        .filter(it -> it.record().getType() == RecordType.ABORT)
        .toList();
  }

  /** Null if no verdict is left. */
  @Nullable Verdicts withAbortsOnlyOf(Predicate<String> jobs) {
    var kept = new BitSet();
    kept.set(0, bundle.records().size());
    for (int offset : others()) {
      CustodyRecord verdict = bundle.records().get(offset).record();
      kept.set(offset, verdict.getType() != RecordType.ABORT || jobs.test(verdict.getJob()));
    }
    if (kept.cardinality() == bundle.records().size()) {
      return this;
    }
    return kept.isEmpty()
        ? null
        : new Verdicts(OpenBundle.open(bundle.select(kept.stream().toArray())), Shipment.NONE);
  }

  private boolean admits(int offset) {
    HashedRecord verdict = bundle.records().get(offset);
    return verdict.record().getType() == RecordType.ADMIT
        && shipment.seals().get(offset).isDecidedBy(verdict);
  }

  /** The move that the verdict at this offset is known to admit, if any. */
  @Nullable Move admitted(int offset) {
    return admitting.get(offset) ? shipment.moves().get(offset) : null;
  }

  /** The offsets of the rest. */
  int[] others() {
    var others = new BitSet();
    others.set(0, bundle.records().size());
    others.andNot(admitting);
    return others.stream().toArray();
  }
}
