package custody.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import custody.api.ReplicaInfo;
import custody.lineage.NoteSigner;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Finds out which of a replica's keys can sign here and now, without waiting for a hung token. */
final class KeyCheck {
  private static final int PATIENCE_SECONDS = 1;

  /**
   * By key, what its trial finds wrong, or empty. A trial that hangs stays, so it is the only one.
   */
  private final Map<String, CompletableFuture<String>> trials = new ConcurrentHashMap<>();

  /** Lists none if the newest cannot sign, since that is the one which a new roster would take. */
  void describe(List<NoteSigner> keys, ReplicaInfo.Builder info) {
    List<CompletableFuture<String>> problems = keys.stream().map(this::trial).toList();
    if (!keys.isEmpty() && !problems.getLast().join().isEmpty()) {
      info.setSigningProblem(problems.getLast().join());
      return;
    }
    for (int i = 0; i < keys.size(); i++) {
      if (problems.get(i).join().isEmpty()) {
        info.addSigningKeys(keys.get(i).verifierKey());
      }
    }
  }

  private CompletableFuture<String> trial(NoteSigner key) {
    var trial = new CompletableFuture<String>();
    CompletableFuture<String> running = trials.putIfAbsent(key.verifierKey(), trial);
    if (running != null) {
      return running;
    }
    Thread.ofPlatform()
        .name("key-check")
        .daemon()
        .start(() -> {
          String problem = problemOf(key);
          trials.remove(key.verifierKey());
          trial.complete(problem);
        });
    String silent = "the token of the key " + key.verifierKey() + " does not answer";
    return trial.completeOnTimeout(silent, PATIENCE_SECONDS, SECONDS);
  }

  private static String problemOf(NoteSigner key) {
    try {
      return key.isWhole() ? "" : "the token does not hold the key " + key.verifierKey();
    } catch (RuntimeException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
