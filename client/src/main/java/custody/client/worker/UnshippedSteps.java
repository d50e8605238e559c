package custody.client.worker;

import custody.api.ConfirmedStep;
import custody.api.Write;
import custody.api.WriteReply;
import custody.lineage.Receipts;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * S8: the steps that one shard has confirmed to this worker, and that its off-site log may lack. A
 * recovery gets their hashes, which prove what they paid.
 */
final class UnshippedSteps {
  /** About 100,000 steps. Later ones go unproved until the log catches up. */
  private static final long MOST_BYTES = 64 << 20;

  private static final long BYTES_BESIDE_WRITE = 500;

  /** The step is among the shard's first so many payments. */
  private record Kept(Write write, long payments) {
    long bytes() {
      return BYTES_BESIDE_WRITE + write.getSerializedSize();
    }
  }

  private final Queue<Kept> kept = new ArrayDeque<>();
  private long bytes;
  private long payments;
  private long shippedPayments;

  /** Call it before {@link #add} for the reply's steps. */
  void onReply(WriteReply reply) {
    payments = reply.getPayments();
    shippedPayments = reply.getShippedPayments();
    while (!kept.isEmpty() && kept.element().payments() <= shippedPayments) {
      bytes -= kept.remove().bytes();
    }
  }

  void add(Write write) {
    if (payments > shippedPayments && bytes < MOST_BYTES) {
      var step = new Kept(write, payments);
      kept.add(step);
      bytes += step.bytes();
    }
  }

  /** Forgets them, since a recovered shard gives their numbers to other payments. */
  List<ConfirmedStep> takeAll() {
    List<ConfirmedStep> steps = kept.stream().map(it -> confirmed(it.write())).toList();
    kept.clear();
    bytes = 0;
    return steps;
  }

  private static ConfirmedStep confirmed(Write write) {
    return ConfirmedStep.newBuilder()
        .setJob(write.getJob())
        .setStep(write.getStep())
        .setEffectsHash(Receipts.ofEffects(write.getEffectsList()))
        .build();
  }
}
