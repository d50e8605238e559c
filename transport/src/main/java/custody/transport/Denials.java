package custody.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs whoever is turned away. Repeats are counted, so that no caller can flood the log. */
public final class Denials {
  private static final Logger LOG = LoggerFactory.getLogger(Denials.class);
  private static final int PERIOD_SECONDS = 10;
  private static final int DISTINCT_IN_A_PERIOD = 200;
  private static final String OTHERS = "further callers, too many to name";
  private static final Map<String, Long> REPEATS = new HashMap<>();

  private Denials() {}

  /** Takes words that name the caller. From any thread. */
  public static synchronized void log(String denial) {
    if (REPEATS.isEmpty()) {
      CompletableFuture.delayedExecutor(PERIOD_SECONDS, SECONDS).execute(Denials::endPeriod);
    }
    boolean fits = REPEATS.size() < DISTINCT_IN_A_PERIOD || REPEATS.containsKey(denial);
    String named = fits ? denial : OTHERS;
    if (REPEATS.merge(named, 0L, (repeats, _) -> repeats + 1) == 0) {
      LOG.warn("Denied: {}", named);
    }
  }

  private static synchronized void endPeriod() {
    REPEATS.forEach((denial, repeats) -> {
      if (repeats > 0) {
        LOG.warn("Denied {} more times: {}", repeats, denial);
      }
    });
    REPEATS.clear();
  }
}
