package custody.cli.input;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import custody.cli.Failure;
import custody.cli.Text;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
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
   * @param taken at least those in use that have the value of any of these, if it has two spellings
   */
  public void check(Collection<Name> names, Stream<String> taken) {
    SetMultimap<String, Spelt> byValue = HashMultimap.create();
    names.forEach(name -> spelt(name.text()).forEach(it -> byValue.put(it.value().value(), it)));
    Set<String> fresh = new HashSet<>();
    names.forEach(name -> fresh.add(name.text()));
    taken.forEach(name -> {
      fresh.remove(name);
      spelt(name)
          .filter(it -> byValue.containsKey(it.value().value()))
          .forEach(it -> byValue.put(it.value().value(), it));
    });
    for (Name name : names) {
      if (fresh.contains(name.text())) {
        checkNew(name, byValue);
      }
    }
  }

  private void checkNew(Name name, SetMultimap<String, Spelt> byValue) {
    CellValue value = CellValue.of(name.text());
    if (!Spelling.isOne(name.text())) {
      bad.add(
          name.line(),
          Spelling.problemWith(name.text())
              + ". If it was ever sent as it is, leave it out instead");
    } else if (value != null) {
      byValue.get(value.value()).stream()
          .filter(other -> !other.text().equals(name.text()) && other.value().mayBe(value))
          .forEach(other ->
              bad.add(
                  name.line(),
                  "%s may be %s as a spreadsheet saves it, and would then pay twice. Export the column as text or, if it is new, add --new-numbers"
                      .formatted(name.text(), other.text())));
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
