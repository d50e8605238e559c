package custody.server;

import java.time.Duration;
import java.util.concurrent.Callable;

/**
 * Tries, from a follower, to reach what its leader cannot use. A follower that cannot reach it
 * either is not offered the lead, so an outage that all replicas share uses up nobody's turn.
 */
final class Probe {
  private static final Duration EVERY = Duration.ofSeconds(1);

  /** Less than a leader's patience, so that no success from before an outage counts. */
  private static final Duration PROOF_LASTS = Duration.ofSeconds(15);

  private final Callable<?> attempt;
  private volatile boolean isWanted;
  private volatile boolean isTrying;
  private volatile long provenUntilNanos = System.nanoTime();
  private long nextNanos = System.nanoTime();

  /** The attempt may block, and throws if it fails. */
  Probe(Callable<?> attempt) {
    this.attempt = attempt;
  }

  /** Call it on the loop, whenever the leader says whether it is failing. */
  void want(boolean wanted) {
    isWanted = wanted;
    if (wanted && !isTrying && System.nanoTime() - nextNanos >= 0) {
      isTrying = true;
      nextNanos = System.nanoTime() + EVERY.toNanos();
      Thread.ofPlatform().name("probe").daemon().start(this::tryOnce);
    }
  }

  /** For any thread. */
  boolean fails() {
    return isWanted && System.nanoTime() - provenUntilNanos >= 0;
  }

  private void tryOnce() {
    try {
      attempt.call();
      provenUntilNanos = System.nanoTime() + PROOF_LASTS.toNanos();
    } catch (Exception _) {
      provenUntilNanos = System.nanoTime();
    } finally {
      isTrying = false;
    }
  }
}
