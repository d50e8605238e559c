package custody.core.policy;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** Compiles the patterns of {@code matches} once each, and never an oversized one. Thread-safe. */
final class Patterns {
  private static final int MAX_INSTRUCTIONS = 1000;
  private static final int CACHED_INSTRUCTIONS = 200_000;

  static final String TOO_BIG = "is too big; use smaller repeats and ranges, or fewer of them";

  private record Compiled(@Nullable Pattern pattern, String problem, long cost) {}

  private static final LoadingCache<String, Compiled> CACHE =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CACHED_INSTRUCTIONS)
          .weigher((String text, Compiled compiled) -> text.length() + (int) compiled.cost())
          .build(CacheLoader.from(Patterns::tryCompile));

  private Patterns() {}

  /** Throws {@link IllegalArgumentException} if it is malformed or too big. */
  static Pattern compile(String text) {
    Compiled compiled = CACHE.getUnchecked(text);
    if (compiled.pattern() == null) {
      throw new IllegalArgumentException("the pattern " + text + " " + compiled.problem());
    }
    return compiled.pattern();
  }

  private static Compiled tryCompile(String text) {
    try {
      long cost = PatternCost.of(text);
      Pattern pattern = cost <= PatternCost.MAX || mayFit(text) ? Pattern.compile(text) : null;
      return pattern == null || pattern.programSize() > MAX_INSTRUCTIONS
          ? new Compiled(null, TOO_BIG, 0)
          : new Compiled(pattern, "", Math.min(cost, PatternCost.MAX));
    } catch (PatternSyntaxException e) {
      return new Compiled(null, "is not valid RE2: " + e.getDescription(), 0);
    } catch (StackOverflowError _) {
      return new Compiled(null, TOO_BIG, 0);
    }
  }

  /** No new rule has so costly a pattern, but a log of 0.2.0 needs that release's exact verdict. */
  private static boolean mayFit(String text) {
    return !PatternCost.isEndless(text) && ParsedPattern.leastSize(text) <= MAX_INSTRUCTIONS;
  }
}
