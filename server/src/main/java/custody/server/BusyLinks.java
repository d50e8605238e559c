package custody.server;

import com.google.common.util.concurrent.AtomicLongMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * The few zones to which streams are kept ready, since doing so for all would take nine connections
 * for each pair. They are those with most transfers in flight, which favours long links too.
 */
final class BusyLinks {
  static final int MOST = 6;

  private static final int SAMPLES_TO_HALVE = 600;

  /**
   * A swap costs handshakes, so an outsider must lead by a factor of two, and this much besides.
   */
  private static final int MARGIN = 8;

  private final AtomicLongMap<String> scores = AtomicLongMap.create();
  private final Set<String> chosen = new HashSet<>();
  private int samples;

  /** Takes a sample of the transfers in flight, and returns the zones chosen. */
  Set<String> sample(List<String> zones, ToIntFunction<String> inFlight) {
    boolean halve = ++samples % SAMPLES_TO_HALVE == 0;
    for (String zone : zones) {
      scores.put(zone, scores.get(zone) / (halve ? 2 : 1) + inFlight.applyAsInt(zone));
      if (scores.get(zone) > 0 && !chosen.contains(zone)) {
        consider(zone);
      }
    }
    return Set.copyOf(chosen);
  }

  private void consider(String zone) {
    if (chosen.size() == MOST) {
      String weakest = Collections.min(chosen, Comparator.comparingLong(scores::get));
      if (scores.get(zone) <= 2 * scores.get(weakest) + MARGIN) {
        return;
      }
      chosen.remove(weakest);
    }
    chosen.add(zone);
  }
}
