package custody.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PatternCostTest {
  private static final String NESTED = "((a{1000}){1000}){1000}";

  /** Whatever might make the scanner and RE2J disagree on where a group or a class ends. */
  private static final List<String> PIECES =
      List.of(
          """
          a b . ^ $ | ( ( (?: (?i) (?i: (?P<n> ) ) ) [ [^ ] ] - ! : [: :] [:alpha:] * + ? { } , 9 \
          {9} {9} {0} {3,} {0,9} {09} \\ \\Q \\E \\d \\b \\pL \\p{Greek} \\x{41} \\x5d \\135 😀\
          """
              .split(" ", -1));

  @Test
  void theSizeThatRe2jCompilesIsBetweenTheTwoBounds() {
    var random = new Random(1);
    int valid = 0;
    for (int tried = Integer.getInteger("patterns", 50_000); tried > 0; tried--) {
      var pattern = new StringBuilder();
      random
          .ints(1 + random.nextInt(12), 0, PIECES.size())
          .forEach(i -> pattern.append(PIECES.get(i)));
      String text = random.nextBoolean() ? pattern.toString() : "(" + pattern + "){9}";
      long cost = PatternCost.of(text);
      int size = cost > PatternCost.MAX ? 0 : sizeOf(text);
      assertThat(cost).as(text).isGreaterThanOrEqualTo(size);
      if (size > 0) {
        assertThat(ParsedPattern.leastSize(text)).as(text).isBetween(size / 20L, (long) size);
      }
      valid += Integer.signum(size);
    }
    assertThat(valid).isGreaterThan(5000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        NESTED,
        "[!-[:alpha:]" + NESTED + "]",
        "[]]" + NESTED + "]",
        "\\Q[\\E" + NESTED + "]",
        "a{1000}(?i){1000}\\Q\\E{1000}",
        "(?:a{0,1000}){1000,}",
        "(?i)\\x{1c80}",
        "(?i:[а-ᴀ])",
        "(?i)((?-i)a)\\x{1c80}",
        "(?i)(?-i:a)|\\x{1c80}",
        "(?i)(\\x{1c80}){0}",
        NESTED + "{0,}",
        NESTED + "a{0}",
        "(?i)[\\x{2000}-\\x{10ffff}]"
      })
  void aPatternThatWouldExhaustRe2jIsOverTheLimit(String pattern) {
    assertThat(PatternCost.of(pattern)).isGreaterThan(PatternCost.MAX);
  }

  private static int sizeOf(String pattern) {
    try {
      return Pattern.compile(pattern).programSize();
    } catch (PatternSyntaxException _) {
      return 0;
    }
  }
}
