package custody.cli.input;

import static org.assertj.core.api.Assertions.assertThat;

import custody.cli.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

/** The rules for totals and notes, on many files with each usual kind of id and of column. */
class MadeUpFilesTest {
  private static final List<Integer> SIZES = List.of(3, 5, 12, 60);
  private static final int FILES_OF_EACH_SIZE = 30;

  enum Ids {
    NUMBERED,
    SHUFFLED,
    ACCOUNTS,
    UUIDS,
    /** Some of the first few numbers, so one may look like a count of the rows. */
    SPARSE,
    /** Any of them may be a word for "total". */
    NAMES
  }

  enum Column {
    AMOUNTS,
    CENTS,
    SMALL_NUMBERS,
    ISO_DATES,
    DOTTED_DATES,
    ZONES,
    EQUAL,
    EMPTY
  }

  @TempDir Path directory;
  private final Random dice = new Random(1);

  @ParameterizedTest
  @EnumSource
  void aGoodFileIsRefusedOnlyIfNeitherItsIdsNorItsNumbersCanTell(Ids ids) throws IOException {
    var refused = new ArrayList<Column>();
    for (Column column : Column.values()) {
      for (int i = 0; i < SIZES.size() * FILES_OF_EACH_SIZE; i++) {
        List<String> jobs = jobs(ids, SIZES.get(i % SIZES.size()));
        boolean mayEndWithACount =
            ids == Ids.SPARSE && Math.abs(Integer.parseInt(jobs.getLast()) - jobs.size()) <= 1;
        List<String> rows = jobs.stream().map(job -> job + ";" + cell(column)).toList();
        if (isRefused(rows)) {
          assertThat(isRefused(rows, "--count=" + rows.size())).isFalse();
          if (!mayEndWithACount) {
            refused.add(column);
          }
        }
      }
    }

    // A last small number may be the sum or the count of the rows, whatever its id.
    assertThat(refused).allMatch(column -> column == Column.SMALL_NUMBERS);
  }

  @ParameterizedTest
  @EnumSource
  void aTotalIsRefusedWhereverItStands(Ids ids) throws IOException {
    for (int i = 0; i < SIZES.size() * FILES_OF_EACH_SIZE; i++) {
      String form = List.of("%d", "%,d kr", "R$ %,d.00", "%d円", "EUR %,d").get(i % 5);
      var rows = new ArrayList<String>();
      long sum = 0;
      for (String job : jobs(ids, SIZES.get(i % SIZES.size()))) {
        int amount = dice.nextInt(-1000, 9000);
        sum += amount;
        rows.add(job + ";" + String.format(Locale.ROOT, form, amount));
      }
      rows.add(dice.nextInt(rows.size() + 1), "Razem;" + String.format(Locale.ROOT, form, sum));

      assertThat(isRefused(rows)).as("%s is refused", rows).isTrue();
    }
  }

  @Test
  void aLastIdThatCountsTheRowsIsRefusedWhateverIsBesideIt() throws IOException {
    for (int i = 0; i < SIZES.size() * FILES_OF_EACH_SIZE; i++) {
      int size = SIZES.get(i % SIZES.size());
      var rows = new ArrayList<String>();
      long sum = 0;
      for (int row = 1; row <= size; row++) {
        int amount = dice.nextInt(200, 9000);
        sum += amount;
        rows.add((2 * size + row) + ";" + amount);
      }
      rows.add(size + ";150");
      assertThat(isRefused(rows)).as("%s is refused", rows).isTrue();

      long mean = Math.round((double) sum / size);
      for (Object cell :
          List.of("", "rows", "2027-03-01", 20270301, 0, 1, size, sum, sum + 150, mean)) {
        rows.set(size, size + ";" + cell);
        assertThat(isRefused(rows)).as("%s is refused", rows).isTrue();
      }
    }
  }

  private List<String> jobs(Ids ids, int size) {
    return Stream.generate(() -> id(ids, size)).distinct().limit(size).toList();
  }

  private String id(Ids ids, int size) {
    return switch (ids) {
      case NUMBERED -> "loan-" + dice.nextInt(1000);
      case SHUFFLED -> Integer.toString(1 + dice.nextInt(size));
      case ACCOUNTS -> Integer.toString(dice.nextInt(10_000, 99_999));
      case UUIDS -> new UUID(dice.nextLong(), dice.nextLong()).toString();
      case SPARSE -> Integer.toString(1 + dice.nextInt(5 * size));
      case NAMES -> Long.toString(dice.nextLong(1L << 62), 36).replaceAll("\\d", "o");
    };
  }

  private String cell(Column column) {
    return switch (column) {
      case AMOUNTS -> Integer.toString(dice.nextInt(100, 100_000));
      case CENTS -> dice.nextInt(1, 5000) + "," + dice.nextInt(10, 100);
      case SMALL_NUMBERS -> Integer.toString(dice.nextInt(1, 13));
      case ISO_DATES -> LocalDate.of(2027, 3, dice.nextInt(1, 29)).toString();
      case DOTTED_DATES -> dice.nextInt(10, 29) + ".03.2027";
      case ZONES -> "z0" + dice.nextInt(1, 4);
      case EQUAL -> "250";
      case EMPTY -> "";
    };
  }

  private boolean isRefused(List<String> rows, String... options) throws IOException {
    Path file = directory.resolve("jobs.csv");
    Files.writeString(file, "job;state\n" + String.join("\n", rows));
    var reader = new RowFile();
    if (options.length > 0) {
      new CommandLine(reader).parseArgs(options);
    }
    try {
      assertThat(reader.read(file, List.of("job", "state"), row -> row)).hasSameSizeAs(rows);
      return false;
    } catch (Failure _) {
      return true;
    }
  }
}
