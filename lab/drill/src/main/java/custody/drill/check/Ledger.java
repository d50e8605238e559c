package custody.drill.check;

import custody.api.Payment;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One job's payments. */
final class Ledger {
  private final List<Payment> payments;
  private final NavigableMap<Long, Payment> firstByEpoch = new TreeMap<>();
  private final NavigableMap<Long, Payment> lastByEpoch = new TreeMap<>();

  Ledger(List<Payment> unsorted) {
    payments = unsorted.stream().sorted(Comparator.comparingLong(Payment::getSequence)).toList();
    for (Payment payment : payments) {
      firstByEpoch.putIfAbsent(payment.getEpoch(), payment);
      lastByEpoch.put(payment.getEpoch(), payment);
    }
  }

  /** In the order in which the sink accepted them. */
  List<Payment> payments() {
    return payments;
  }

  /** The first payment of the earliest epoch, from this one on, that paid. */
  @Nullable Payment firstFrom(long epoch) {
    return value(firstByEpoch.ceilingEntry(epoch));
  }

  /** The last payment of the latest epoch, up to this one, that paid. */
  @Nullable Payment lastUpTo(long epoch) {
    return value(lastByEpoch.floorEntry(epoch));
  }

  private static @Nullable Payment value(Map.@Nullable Entry<Long, Payment> entry) {
    return entry == null ? null : entry.getValue();
  }
}
