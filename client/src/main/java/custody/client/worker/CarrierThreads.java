package custody.client.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The carriers of virtual threads that one worker's spare runners may take between them. The JVM
 * has one for each core, and other virtual threads need one too. Only the worker's thread calls it.
 */
final class CarrierThreads {
  static final int BUDGET = Runtime.getRuntime().availableProcessors() - 1;

  private final List<List<StepThread>> sharers = new ArrayList<>();

  /** Takes a spare's own list, and follows its changes. */
  void shareWith(List<StepThread> threads) {
    sharers.add(threads);
  }

  boolean areAllTakenBy(Predicate<StepThread> holder) {
    return count(holder) >= BUDGET;
  }

  long count(Predicate<StepThread> holder) {
    return sharers.stream().flatMap(List::stream).filter(holder).count();
  }
}
