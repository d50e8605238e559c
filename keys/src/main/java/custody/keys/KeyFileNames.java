package custody.keys;

import static java.util.Comparator.comparingLong;
import static java.util.Comparator.reverseOrder;

import custody.transport.KeyFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Key files whose names tell their age. Releases up to 0.3.0 wrote the numbers in the digits of the
 * machine's locale, and could later give the same number again in ASCII.
 */
record KeyFileNames(Path directory, String prefix, int digits, String suffix) {
  private static final Pattern NUMBER = Pattern.compile("\\p{Nd}{1,18}");

  Path file(long number) {
    return directory.resolve(
        prefix + String.format(Locale.ROOT, "%0" + digits + "d", number) + suffix);
  }

  /** Oldest first. One that somebody has named otherwise counts as older than the rest. */
  List<Path> list() {
    return KeyFiles.list(directory).stream()
        .filter(file -> nameOf(file).startsWith(prefix) && nameOf(file).endsWith(suffix))
        .sorted(comparingLong(this::numberOf).thenComparing(reverseOrder()))
        .toList();
  }

  Path next() {
    return file(list().stream().mapToLong(this::numberOf).max().orElse(0) + 1);
  }

  private long numberOf(Path file) {
    String name = nameOf(file);
    Matcher number = NUMBER.matcher(name).region(prefix.length(), name.length() - suffix.length());
    return number.matches() ? Long.parseLong(number.group()) : 0;
  }

  private static String nameOf(Path file) {
    return file.getFileName().toString();
  }
}
