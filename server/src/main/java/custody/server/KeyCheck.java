package custody.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import custody.api.ReplicaInfo;
import custody.lineage.NoteSigner;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds out which of a replica's keys can sign. A slow token looks like one that hangs, so a key
 * whose test has not ended is reported as just that, and the caller may ask again.
 */
final class KeyCheck {
  private static final int PATIENCE_SECONDS = 1;

  /** So that a caller who asks again gets the result that it had not waited for. */
  static final Duration RESULT_LIFE = Duration.ofSeconds(5);

  /** By key. A test that hangs stays, so it is the only one. */
  private final Map<String, CompletableFuture<Boolean>> tests = new ConcurrentHashMap<>();

  /** By key, what its last test found wrong, or empty. */
  private final Cache<String, String> results;

  KeyCheck(Ticker clock) {
    results = CacheBuilder.newBuilder().ticker(clock).expireAfterWrite(RESULT_LIFE).build();
  }

  /** The problem is that of the newest key, since a new roster would take that one. */
  void describe(List<NoteSigner> keys, ReplicaInfo.Builder info) {
    CompletableFuture.allOf(keys.stream().map(this::test).toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, PATIENCE_SECONDS, SECONDS)
        .join();
    for (NoteSigner signer : keys) {
      String key = signer.verifierKey();
      String problem = results.getIfPresent(key);
      if (problem == null) {
        info.addKeysOnTrial(key);
        problem = "the token of the key " + key + " does not answer yet";
      } else if (problem.isEmpty()) {
        info.addSigningKeys(key);
      }
      info.setSigningProblem(problem);
    }
  }

  private CompletableFuture<Boolean> test(NoteSigner key) {
    var test = new CompletableFuture<Boolean>();
    CompletableFuture<Boolean> running = tests.putIfAbsent(key.verifierKey(), test);
    if (running != null) {
      return running;
    }
    Thread.ofPlatform()
        .name("key-check")
        .daemon()
        .start(() -> {
          results.put(key.verifierKey(), problemOf(key));
          tests.remove(key.verifierKey());
          test.complete(true);
        });
    return test;
  }

  private static String problemOf(NoteSigner key) {
    try {
      return key.isWhole() ? "" : "the token does not hold the key " + key.verifierKey();
    } catch (RuntimeException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
