package custody.drill.proxy;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** Counts how well the gates keep up with UDP packets. Thread-safe. */
final class Tally {
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  final LongAdder delivered = new LongAdder();
  final LongAdder late = new LongAdder();
  final LongAccumulator lagNanosMax = new LongAccumulator(Math::max, 0);

  /** Those that a socket failed to send. */
  final LongAdder unsent = new LongAdder();

  void onDelivery(long lagNanos) {
    delivered.increment();
    lagNanosMax.accumulate(lagNanos);
    if (lagNanos > LATE_NANOS) {
      late.increment();
    }
  }

  void reset() {
    delivered.reset();
    late.reset();
    lagNanosMax.reset();
  }
}
