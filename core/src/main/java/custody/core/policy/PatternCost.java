package custody.core.policy;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An upper bound on the work of compiling an RE2 pattern, in instructions, from its text alone.
 * RE2J has none: it writes nested repeats out in full before anyone can ask for their size.
 *
 * <p>A malformed pattern may get any answer, since RE2J refuses it before it expands anything.
 */
final class PatternCost {
  /** Some milliseconds and megabytes. */
  static final long MAX = 50_000;

  private static final long TOO_MUCH = MAX + 1;
  private static final int MAX_DEPTH = 500;
  private static final int UNICODE_CLASS = 64;
  private static final int FOLDS_PER_INSTRUCTION = 16;

  /** RE2J 1.8 loops for ever when it looks for the other cases of these old Cyrillic letters. */
  private static final int FIRST_UNFOLDABLE = 0x1c80;

  private static final int LAST_UNFOLDABLE = 0x1c88;

  /** RE2J does not fold a range that has all of these already. */
  private static final int FIRST_WITH_CASE = 'A';

  private static final int LAST_WITH_CASE = 0x1044f;

  private static final String CHAR = "\\\\x\\{[^}]*}|\\\\x..|\\\\[0-7]{1,3}|\\\\.|.";
  private static final Pattern ONE_CHAR = token("(" + CHAR + ")");
  private static final Pattern RANGE = token("(" + CHAR + ")(?:-(?!])(" + CHAR + "))?");
  private static final Pattern QUOTED = token("\\\\Q(.*?)(?:\\\\E|\\z)");
  private static final Pattern FLAGS = token("\\(\\?([a-zA-Z]*)(?:-([a-zA-Z]*))?([:)])");
  private static final Pattern OPEN = token("\\((?:\\?P?<\\w*>)?");
  private static final Pattern CLOSE = token("\\)");
  private static final Pattern BAR = token("\\|");
  private static final Pattern LOOP = token("[*+?]");
  private static final Pattern REPEAT = token("\\{(0|[1-9]\\d{0,3})(?:,(0|[1-9]\\d{0,3})?)?}");
  private static final Pattern PROPERTY = token("\\\\[pP](?:\\{[^}]*}|.)");
  private static final Pattern OPEN_CLASS = token("\\[\\^?");
  private static final Pattern NAMED_CLASS = token("\\[:.*?:]|\\\\[dDsSwW]");
  private static final Pattern CLOSE_CLASS = token("]");

  /** What a group interrupted. Its flags end with it. */
  private record Outer(long size, boolean ignoresCase) {}

  private final Matcher found;
  private final int end;
  private final Deque<Outer> outer = new ArrayDeque<>();
  private int at;
  private boolean ignoresCase;
  private boolean endless;

  /** Of the open group so far, and of its last part, which is what a repeat copies. */
  private long size;

  private long last;

  /** Work on classes of characters, which a repeat does not multiply. */
  private long tables;

  private PatternCost(String pattern) {
    found = ONE_CHAR.matcher(pattern);
    end = pattern.length();
    while (at < end) {
      next();
    }
  }

  /** A part counts up to just over {@link #MAX}, since a repeat of none may yet drop it. */
  static long of(String pattern) {
    var cost = new PatternCost(pattern);
    return 3 + cost.size + cost.tables;
  }

  /** Whether RE2J would never finish parsing it. This is exact, unless it is malformed. */
  static boolean isEndless(String pattern) {
    return new PatternCost(pattern).endless;
  }

  private void next() {
    if (take(QUOTED)) {
      found.group(1).codePoints().forEach(this::literal);
    } else if (take(FLAGS)) {
      if (found.group(3).equals(":")) {
        open();
      }
      ignoresCase |= found.group(1).contains("i");
      ignoresCase &= found.group(2) == null || !found.group(2).contains("i");
    } else if (take(OPEN)) {
      open();
    } else if (!outer.isEmpty() && take(CLOSE)) {
      long group = size + 3;
      ignoresCase = outer.element().ignoresCase();
      size = outer.pop().size();
      add(group);
    } else if (take(REPEAT)) {
      int copies = Integer.parseInt(found.group(found.group(2) == null ? 1 : 2));
      boolean none = copies == 0 && !found.group().endsWith(",}");
      growLast(none ? 2 : (last + 1) * Math.max(copies, 1) + 2);
    } else if (take(LOOP)) {
      growLast(last + 2);
    } else if (take(BAR)) {
      add(2);
    } else if (take(OPEN_CLASS)) {
      do {
        nextInClass();
      } while (at < end && !take(CLOSE_CLASS));
      add(1);
    } else if (take(PROPERTY)) {
      tables += UNICODE_CLASS;
      add(1);
    } else if (take(ONE_CHAR)) {
      literal(codePoint(found.group()));
    }
  }

  private void nextInClass() {
    tables++;
    if (take(PROPERTY)) {
      tables += UNICODE_CLASS;
    } else if (!take(NAMED_CLASS) && take(RANGE)) {
      fold(codePoint(found.group(1)), codePoint(found.group(found.group(2) == null ? 1 : 2)));
    }
  }

  private void open() {
    outer.push(new Outer(size, ignoresCase));
    size = 0;
    last = 0;
    tables += outer.size() > MAX_DEPTH ? TOO_MUCH : 0;
  }

  private void literal(int codePoint) {
    fold(codePoint, codePoint);
    add(1);
  }

  private void fold(int low, int high) {
    if (ignoresCase && low <= high) {
      boolean unfoldable = low <= LAST_UNFOLDABLE && high >= FIRST_UNFOLDABLE;
      endless |= unfoldable && (low > FIRST_WITH_CASE || high < LAST_WITH_CASE);
      tables += unfoldable ? TOO_MUCH : (high - low) / FOLDS_PER_INSTRUCTION;
    }
  }

  private void add(long part) {
    last = Math.min(part, TOO_MUCH);
    size += last;
  }

  private void growLast(long grown) {
    size -= last;
    add(grown);
  }

  private boolean take(Pattern token) {
    boolean taken = found.usePattern(token).region(at, end).lookingAt();
    at = taken ? found.end() : at;
    return taken;
  }

  /** An escaped control character, such as a tab, counts as 0. */
  private static int codePoint(String character) {
    int last = character.codePointBefore(character.length());
    try {
      if (character.startsWith("\\x")) {
        return Integer.parseInt(character.replaceAll("[\\\\x{}]", ""), 16);
      }
      boolean isCoded = character.startsWith("\\") && last < 128 && Character.isLetterOrDigit(last);
      return isCoded ? Integer.parseInt(character.substring(1), 8) : last;
    } catch (NumberFormatException _) {
      return 0;
    }
  }

  private static Pattern token(String regex) {
    return Pattern.compile(regex, Pattern.DOTALL);
  }
}
