package custody.cli.input;

import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import custody.cli.Failure;
import custody.cli.Text;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the new ids or keys that differ from others only by leading zeros. A spreadsheet drops
 * those as it opens a file, and no count or sum shows it.
 */
public final class LostZeros {
  /** An id or a key, and the line that has it. */
  public record Name(long line, String text) {}

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private final BadLines bad = new BadLines();

  public static boolean isNumber(String name) {
    return !name.isEmpty() && DIGIT.matchesAllOf(name);
  }

  public static String withoutZeros(String number) {
    String rest = CharMatcher.is('0').trimLeadingFrom(number);
    return rest.isEmpty() ? "0" : rest;
  }

  /**
   * Checks names of which no two may be the same.
   *
   * @param numbers those of the file that are numbers
   * @param taken at least the names in use that have the same value as any of those, if their value
   *     has two spellings
   */
  public void check(Collection<Name> numbers, Stream<String> taken) {
    SetMultimap<String, String> spellings = HashMultimap.create();
    numbers.forEach(name -> spellings.put(withoutZeros(name.text()), name.text()));
    Set<String> old = new HashSet<>();
    taken
        .filter(name -> isNumber(name) && spellings.containsKey(withoutZeros(name)))
        .forEach(name -> {
          old.add(name);
          spellings.put(withoutZeros(name), name);
        });
    for (Name name : numbers) {
      spellings.get(withoutZeros(name.text())).stream()
          .filter(other -> !old.contains(name.text()) && !other.equals(name.text()))
          .forEach(other ->
              bad.add(
                  name.line(), name.text() + " differs from " + other + " only by leading zeros"));
    }
  }

  public void throwIfAny(Path file) {
    if (bad.count() > 0) {
      throw Failure.badInput(
          "%s has %s, so nothing was done:%s\nA spreadsheet may have dropped the zeros, and those rows would then pay twice. Export the column as text or, if they are all new, add --new-numbers",
          file, Text.count(bad.count(), "bad line"), bad);
    }
  }
}
