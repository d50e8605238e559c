package custody.core.policy;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/**
 * Sizes a pattern from RE2J's own syntax tree, in which alternatives are folded and no repeat is
 * written out yet. The library does not export that tree, so this is tied to its release.
 */
final class ParsedPattern {
  private static final long MOST = Integer.MAX_VALUE;

  private ParsedPattern() {}

  /**
   * The instructions that it compiles to, less those that only branch or loop. Throws RE2J's error
   * if it is malformed, and never returns for one that {@link PatternCost#isEndless}.
   */
  static long leastSize(String pattern) {
    try {
      Method parse = type("Parser").getDeclaredMethod("parse", String.class, int.class);
      parse.setAccessible(true);
      return leastSize(parse.invoke(null, pattern, read(type("RE2"), null, "PERL")));
    } catch (InvocationTargetException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("RE2J's parser is not that of its release 1.8", e);
    }
  }

  private static long leastSize(Object node) throws ReflectiveOperationException {
    return switch (read(node, "op").toString()) {
      case "LITERAL" -> ((int[]) read(node, "runes")).length;
      case "CAPTURE" -> 2 + sumOfParts(node);
      case "CONCAT", "ALTERNATE", "STAR", "PLUS", "QUEST" -> sumOfParts(node);
      case "REPEAT" -> {
        int max = (int) read(node, "max");
        int copies = max < 0 ? Math.max(1, (int) read(node, "min")) : max;
        yield copies == 0 ? 1 : copies * sumOfParts(node);
      }
      default -> 1;
    };
  }

  private static long sumOfParts(Object node) throws ReflectiveOperationException {
    long sum = 0;
    for (Object part : (Object[]) read(node, "subs")) {
      sum = Math.min(MOST, sum + leastSize(part));
    }
    return sum;
  }

  private static Class<?> type(String name) throws ClassNotFoundException {
    return Class.forName("com.google.re2j." + name);
  }

  private static Object read(Object node, String name) throws ReflectiveOperationException {
    return read(node.getClass(), node, name);
  }

  private static Object read(Class<?> type, @Nullable Object owner, String name)
      throws ReflectiveOperationException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
