package custody.cli.input;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The columns that a file may have. Any other is an error, since a misspelt one would silently drop
 * what it holds.
 *
 * @param known the first is required, and marks the header; {@link RowFile#LABEL} allows one for
 *     each label
 * @param ignored those that the user says do not matter
 * @param idsAreNew whether each row makes a job, so that a note taken for a row would pay
 */
record Columns(List<String> known, Collection<String> ignored, boolean idsAreNew) {
  private static final Pattern LABEL = Pattern.compile("(?i)label\\h*[:.]\\h*(.+)");

  String key() {
    return known.getFirst();
  }

  /** " State Base64" as "state_base64". A label's key keeps its case. */
  static String nameOf(String heading) {
    Matcher label = LABEL.matcher(trim(heading));
    return label.matches()
        ? RowFile.LABEL + label.group(1)
        : trim(heading).toLowerCase(Locale.ROOT).replaceAll("[\\h\\v-]+", "_");
  }

  /** Whether to keep the column's cells. */
  boolean wants(String name) {
    if (isIgnored(name)) {
      return false;
    } else if (name.equals(RowFile.LABEL)) {
      throw new IllegalArgumentException(
          "the heading \"%s\" names no label. Write label:KEY".formatted(name));
    } else if (isCapitalized(name) && known.contains(RowFile.LABEL)) {
      throw new IllegalArgumentException(
          "the heading \"%s\" starts its key with a capital, and rules tell cases apart. Write it in lower case, or give it under labels"
              .formatted(name));
    } else if (isKnown(name)) {
      return true;
    }
    throw new IllegalArgumentException(
        "unknown column \"%s\". Use %s, or pass --ignore-column '%s'"
            .formatted(name, String.join(", ", known).replace(RowFile.LABEL, "label:KEY"), name));
  }

  /** Whether a row with this id names columns, as where two files were joined. */
  boolean mayBeHeader(String id, List<String> cells) {
    return namesIn(id).allMatch(name -> isKnown(name) || isIgnored(name))
        && cells.stream().flatMap(Columns::namesIn).anyMatch(key()::equals);
  }

  /**
   * Whether the cell ends with a header of several columns, as where a file with no final line
   * break was joined to one with another separator.
   */
  boolean endsWithHeader(String cell) {
    if (CsvRows.SEPARATOR.matchesNoneOf(cell)) {
      return false;
    }
    List<String> names = namesIn(cell.replace("\"", "")).toList();
    List<String> later = names.stream().skip(1).filter(name -> !name.isEmpty()).toList();
    return later.stream().allMatch(name -> isKnown(name) || isIgnored(name))
        && (later.contains(key()) || names.getFirst().endsWith(key()));
  }

  /** The other file may have a byte-order mark, and another separator. */
  private static Stream<String> namesIn(String cell) {
    return Splitter.on(CsvRows.SEPARATOR)
        .splitToStream(CharMatcher.is('\ufeff').trimLeadingFrom(cell))
        .map(Columns::nameOf);
  }

  private boolean isIgnored(String name) {
    return ignored.stream().anyMatch(heading -> nameOf(heading).equals(name));
  }

  private boolean isKnown(String name) {
    return known.contains(name.startsWith(RowFile.LABEL) ? RowFile.LABEL : name);
  }

  /** People and spreadsheets capitalize headings, and a rule on "region" misses "Region". */
  private static boolean isCapitalized(String name) {
    return name.startsWith(RowFile.LABEL)
        && Character.isUpperCase(name.codePointAt(RowFile.LABEL.length()));
  }

  /** Also strips the no-break spaces that come with text pasted from a page. */
  static String trim(String text) {
    return CharMatcher.whitespace().trimFrom(text);
  }
}
