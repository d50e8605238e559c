package custody.api;

import java.util.Collection;
import java.util.Optional;

/** What a shard has seen to suggest that it has lost payments or records. */
public final class Losses {
  private Losses() {}

  /** In words, if there is anything. */
  public static Optional<String> in(SinkInfo shard) {
    if (!shard.getHalted().isEmpty()) {
      return Optional.of("it has halted: " + shard.getHalted());
    }
    return Optional.of(shard.getStrangersList())
        .filter(it -> !it.isEmpty())
        .map(Losses::ofStrangers);
  }

  /** In words: these callers have shown marks that the shard never gave. */
  public static String ofStrangers(Collection<String> callers) {
    return "it never gave the mark shown by %s, so it may have been restored or founded anew. See \"The sink has halted\" in the manual"
        .formatted(String.join(", ", callers));
  }
}
