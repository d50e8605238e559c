package custody.cli.input;

import static org.assertj.core.api.Assertions.assertThat;

import custody.cli.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

/** The true count, on many files with each usual kind of id and of column. */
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
  void theTrueCountLetsInEachGoodFileAndNoneWithAFalseRow(Ids ids) throws IOException {
    for (Column column : Column.values()) {
      for (int i = 0; i < SIZES.size() * FILES_OF_EACH_SIZE; i++) {
        int size = SIZES.get(i % SIZES.size());
        List<String> rows = jobs(ids, size).stream().map(job -> job + ";" + cell(column)).toList();
        assertThat(isRefused(rows, size)).as("%s is refused", rows).isFalse();

        var withFalseRow = new ArrayList<>(rows);
        String id = dice.nextBoolean() ? id(ids, 2 * size) : "Razem";
        withFalseRow.add(dice.nextInt(size + 1), id + ";" + cell(column));
        assertThat(isRefused(withFalseRow, size)).as("%s is refused", withFalseRow).isTrue();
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

  private boolean isRefused(List<String> rows, int count) throws IOException {
    Path file = directory.resolve("jobs.csv");
    Files.writeString(file, "job;state\n" + String.join("\n", rows));
    var reader = new RowFile();
    new CommandLine(reader).parseArgs("--count=" + count);
    try {
      assertThat(reader.read(file, List.of("job", "state"), row -> row)).hasSameSizeAs(rows);
      return false;
    } catch (Failure _) {
      return true;
    }
  }
}
