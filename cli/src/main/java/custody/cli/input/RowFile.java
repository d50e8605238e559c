package custody.cli.input;

import custody.api.Limits;
import custody.cli.Errors;
import custody.cli.Failure;
import custody.cli.Text;
import custody.core.Refused;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reads a list of jobs or moves from CSV or JSON Lines: all of it, or none if any row is bad. */
public final class RowFile {
  /** Begins the name of a column that holds one label. */
  public static final String LABEL = "label:";

  static final String JOB = "job";
  static final String ROUNDED = " is a number that a tool rounded. Format its column as text";

  private static final int MAX_BYTES = 512 << 20;

  /** A whole number that has been through floating point. "12e45" may be hexadecimal. */
  static final Pattern ROUNDED_NUMBER = Pattern.compile("(?i)-?\\d([.,]\\d+e\\+?|e\\+)\\d+");

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "The file's encoding, such as windows-1252 or UTF-16. Default: UTF-8.")
  Charset encoding = StandardCharsets.UTF_8;

  @Option(
      names = "--ignore-column",
      paramLabel = "NAME",
      description = "A column to pass over. May be repeated.")
  List<String> ignored = new ArrayList<>();

  @Mixin Controls controls = new Controls();

  /**
   * Reads the file, or standard input if it is "-". Each row makes money move, so it needs a count.
   *
   * @param columns those that it may have. No two rows may have the same value in the first.
   * @param parser throws IllegalArgumentException for a bad row
   */
  public <T> List<T> read(Path file, List<String> columns, Function<Row, T> parser)
      throws IOException {
    return readInstructions(file, columns, "", parser);
  }

  /**
   * As {@link #read}, where the first column is a key that belongs to a job. Rows of different jobs
   * may have the same.
   *
   * @param job for rows that name none
   */
  public <T> List<T> readInstructions(
      Path file, List<String> columns, String job, Function<Row, T> parser) throws IOException {
    controls.requireCount();
    var known = new Columns(columns, ignored, /* idsAreNew= */ true);
    return read(file, known, () -> new Found<>(known.key(), job, _ -> false, parser));
  }

  /**
   * As {@link #read}, for jobs that exist. A note names none, so it needs no count.
   *
   * @param exists asked about an id that looks rounded or padded, or stands above the header
   */
  public <T> List<T> readExisting(
      Path file, List<String> columns, Predicate<String> exists, Function<Row, T> parser)
      throws IOException {
    var known = new Columns(columns, ignored, /* idsAreNew= */ false);
    return read(file, known, () -> new Found<>(known.key(), "", exists, parser));
  }

  private <T> List<T> read(Path file, Columns columns, Supplier<Found<T>> found)
      throws IOException {
    try {
      // What was found must be garbage by the time that memory has run out.
      return readWhole(file, columns, found.get());
    } catch (OutOfMemoryError e) {
      throw Failure.badInput(
          "%s needs more than %d MiB of memory. Split it, or raise -Xmx in CUSTODY_JAVA_OPTS",
          file, Runtime.getRuntime().maxMemory() >> 20);
    }
  }

  private <T> List<T> readWhole(Path file, Columns known, Found<T> found) throws IOException {
    String text = decode(file);
    try {
      if (text.isBlank()) {
        throw Failure.badInput(
            "%s is empty. List one %s on each line, under a header", file, known.key());
      } else if (JsonRows.isMeant(text)) {
        JsonRows.read(text, known, found);
      } else {
        CsvRows.read(text, known, found);
      }
    } catch (IllegalArgumentException e) {
      throw Failure.badInput("%s: %s", file, Errors.messageOf(e));
    }
    if (found.bad.count() > 0) {
      throw Failure.badInput(
          "%s has %s, so nothing was done:%s",
          file, Text.count(found.bad.count(), "bad line"), found.bad);
    }
    Optional<String> mismatch = found.tally.mismatch();
    if (mismatch.isPresent()) {
      throw Failure.badInput("%s %s. Nothing was done", file, mismatch.get());
    }
    return found.values;
  }

  private String decode(Path file) {
    byte[] bytes = InputFiles.read(file, MAX_BYTES, "one list");
    try {
      String text = encoding.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return text.startsWith("\ufeff") ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw Failure.badInput(
          "%s is not %s text. Save it as \"CSV UTF-8\", or name its encoding: --encoding windows-1252 or --encoding UTF-16",
          file, encoding);
    }
  }

  private final class Found<T> implements RowSink {
    private final String key;
    private final String defaultJob;
    private final Predicate<String> exists;
    private final Function<Row, T> parser;
    private final Map<String, Long> lines = new HashMap<>();
    private final List<T> values = new ArrayList<>();
    private final Controls.Tally tally = controls.new Tally();
    private final BadLines bad = new BadLines();

    Found(String key, String defaultJob, Predicate<String> exists, Function<Row, T> parser) {
      this.key = key;
      this.defaultJob = defaultJob;
      this.exists = exists;
      this.parser = parser;
    }

    @Override
    public void row(Row row) {
      String id = idOf(row);
      String unique = key.equals(JOB) ? id : row.text(JOB, defaultJob) + "\0" + id;
      Long earlier = lines.putIfAbsent(unique, row.line());
      if (id.isEmpty()) {
        problem(row.line(), "the " + key + " is missing");
      } else if (ROUNDED_NUMBER.matcher(id).matches()
          && (bad.count() >= BadLines.SHOWN || !exists.test(id))) {
        problem(row.line(), id + ROUNDED);
      } else if (earlier != null) {
        problem(row.line(), id + " is also on line " + earlier + ". Remove one");
      } else {
        try {
          tally.add(row);
          values.add(parser.apply(row.with(key, id)));
        } catch (IllegalArgumentException | Refused e) {
          problem(row.line(), Errors.messageOf(e));
        }
      }
    }

    /** A no-break space at an end of an id is a stray one, unless there is such a job. */
    private String idOf(Row row) {
      String trimmed = row.text(key, "");
      String written = row.cells().getOrDefault(key, "").strip();
      return written.equals(trimmed) || !exists.test(written) ? trimmed : written;
    }

    @Override
    public void problem(long line, String problem) {
      bad.add(line, problem);
    }

    @Override
    public void title(long line, String id) {
      if (controls.count == null && Limits.isName(id) && exists.test(id)) {
        problem(line, "it is above the header, and names a job. Move it below, or remove it");
      }
    }
  }
}
