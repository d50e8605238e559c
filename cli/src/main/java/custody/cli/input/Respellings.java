package custody.cli.input;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import custody.cli.Failure;
import custody.cli.Text;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the new ids or keys that may be others, spelt in another way. A spreadsheet drops leading
 * zeros and rewrites dates as it saves a file, and no count or sum shows that.
 */
public final class Respellings {
  /** An id or a key, and the line that has it. */
  public record Name(long line, String text) {}

  private record Spelt(String text, CellValue value) {}

  private final BadLines bad = new BadLines();

  /**
   * Checks names of which no two may be the same. One that is in use is a repeat, and so is safe.
   *
   * @param taken at least those in use that {@link #mayMatter}
   * @param areAll false if more may be in use, so that no new number or date is safe
   */
  public void check(Collection<Name> names, Stream<String> taken, boolean areAll) {
    List<String> inUse = taken.filter(mayMatter(names)).toList();
    SetMultimap<String, Spelt> byKey = LinkedHashMultimap.create();
    Stream.concat(inUse.stream(), names.stream().map(Name::text))
        .flatMap(Respellings::spelt)
        .forEach(it -> it.value().keys().forEach(key -> byKey.put(key, it)));
    Set<String> repeats = new HashSet<>(inUse);
    for (Name name : names) {
      if (!repeats.contains(name.text())) {
        checkNew(name, byKey, areAll);
      }
    }
  }

  /** Whether a name in use is one of these, or may be one that is written otherwise. */
  public static Predicate<String> mayMatter(Collection<Name> names) {
    Set<String> texts = names.stream().map(Name::text).collect(toSet());
    Set<String> sought =
        texts.stream()
            .flatMap(Respellings::spelt)
            .flatMap(it -> it.value().soughtKeys())
            .collect(toSet());
    return name ->
        texts.contains(name)
            || spelt(name).flatMap(it -> it.value().keys()).anyMatch(sought::contains);
  }

  private void checkNew(Name name, SetMultimap<String, Spelt> byKey, boolean areAll) {
    CellValue value = CellValue.of(name.text());
    if (!Spelling.isOne(name.text())) {
      bad.add(
          name.line(),
          Spelling.problemWith(name.text())
              + ". If it was ever sent as it is, leave it out instead");
    } else if (value != null) {
      value
          .soughtKeys()
          .flatMap(key -> byKey.get(key).stream())
          .filter(other -> !other.text().equals(name.text()) && other.value().mayBe(value))
          .map(Spelt::text)
          .findFirst()
          .or(() -> areAll ? Optional.empty() : Optional.of("a key that is too old to look up,"))
          .ifPresent(other ->
              bad.add(
                  name.line(),
                  "%s may be %s as a spreadsheet saves it, and would then pay twice. Export the column as text or, if it is new, add --new-numbers"
                      .formatted(name.text(), other)));
    }
  }

  private static Stream<Spelt> spelt(String name) {
    CellValue value = CellValue.of(name);
    return value == null ? Stream.empty() : Stream.of(new Spelt(name, value));
  }

  public void throwIfAny(String source) {
    if (bad.count() > 0) {
      throw Failure.badInput(
          "%s has %s, so nothing was done:%s", source, Text.count(bad.count(), "bad line"), bad);
    }
  }
}
