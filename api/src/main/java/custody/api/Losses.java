package custody.api;

import java.util.Optional;

/** What a shard has seen to suggest that it has lost payments or records. */
public final class Losses {
  private Losses() {}

  /** In words, if there is anything. */
  public static Optional<String> in(SinkInfo shard) {
    if (!shard.getHalted().isEmpty()) {
      return Optional.of("it has halted: " + shard.getHalted());
    }
    return Optional.of(String.join(", ", shard.getStrangersList()))
        .filter(callers -> !callers.isEmpty())
        .map(callers ->
            "it never gave the mark shown by %s, so it may have been restored or founded anew. See \"The sink has halted\" in the runbook"
                .formatted(callers));
  }

  /** The same, or else why it cannot yet tell. Without either, what it lacks was never there. */
  public static Optional<String> possibleIn(SinkInfo shard) {
    return in(shard)
        .or(() ->
            Optional.of(shard.getAwaiting()).filter(it -> !it.isEmpty()).map(it -> "it " + it));
  }

  /** Whether asking again may show that it has lost nothing. */
  public static boolean mayYetBeCleared(SinkInfo shard) {
    return !shard.getAwaiting().isEmpty() && in(shard).isEmpty();
  }

  /** Why the shard is no witness that there is nothing later, if it is none. */
  public static Optional<String> whyNoWitness(String name, SinkInfo shard) {
    return possibleIn(shard).map(why -> name + " may lack later records and payments: " + why);
  }

  /** Why a halted shard's heads show nobody where a job is. */
  public static String ofHeads(String shard) {
    return shard + " has halted, and may have lost later records. See `custody status`";
  }
}
