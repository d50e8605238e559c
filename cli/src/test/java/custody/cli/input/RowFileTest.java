package custody.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import custody.cli.Exit;
import custody.cli.Failure;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class RowFileTest {
  private static final List<String> COLUMNS =
      List.of("job", "zone", "labels", RowFile.LABEL, "state");
  private static final List<String> CLEAN = List.of("a in z01", "é in z02");

  @TempDir Path directory;
  private RowFile reader = new RowFile();

  @BeforeEach
  void stateTheUsualCount() {
    give("--count", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "job,zone\na,z01\né,z02\n",
        "\ufeffjob,zone\r\na,z01\r\né,z02\r\n",
        "job,zone\r\na,z01\r\né,z02",
        "job,zone\ra,z01\ré,z02\r",
        "job;zone\na;z01\né;z02\n",
        "sep=;\njob;zone\na;z01\né;z02\n",
        "job\tzone\na\tz01\né\tz02\n",
        "\"Job\",\" ZONE \"\n\"a\",\"z01\"\n\"é\",\"z02\"\n",
        "zone, job\nz01, a\u00a0\nz02, é\n",
        "Jobs for March,,\n,,\n\njob,zone,\na,z01,\n,,\né,z02,\n,,\n",
        "# March\n[draft]\njob,zone\na,z01\né,z02\n",
        "```csv\njob,zone\na,z01\né,z02\n```\n",
        "Exported on,2027-03-01\nBy:,Ann\njob,zone\na,z01\né,z02\n",
        "March;\n;\njob;zone\na;z01\né;z02\n",
        ",job,zone\n,a,z01\n,é,z02\n",
        " job | zone \n-----+------\n a   | z01\n é   | z02\n(2 rows)\n\n",
        " job | zone \n─────┼──────\n a   | z01\n é   | z02\n",
        "job|zone\na|z01\né|z02\n(2 rows)\n",
        "| job | zone |\n| --- | --- |\n| a | z01 |\n| é | z02 |",
        "| job | zone |\n| :-- | --: |\n| a | z01 |\n| é | z02 |\n",
        "{\"job\":\"a\",\"zone\":\"z01\"}\r\n\r\n{\"Zone\":\"z02\",\"job\":\"é\",\"state\":null}",
      })
  void readsAFileAsItWasSaved(String text) throws IOException {
    assertThat(read(text)).isEqualTo(CLEAN);
  }

  @Test
  void namesEveryBadLineCountingThoseInsideQuotes() {
    assertThatThrownBy(() ->
            read(
                "title\njob,zone,state\na,z01,\"two\nlines\"\n,z01,\na,z02,\nb,z01,x,y\n1.23457E+17,z01,\n"))
        .hasMessageContainingAll(
            "4 bad lines",
            "line 5: the job is missing",
            "line 6: a is also on line 3",
            "line 7: it has 4 cells under 3 headings",
            "line 8: 1.23457E+17 is a number that a tool rounded");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '\'',
      value = {
        "''                            | is empty",
        "'job,zone\na,z01\n1 row in all' | line 3: it has no separator",
        "'[\n  {\"job\":\"a\"}\n]'     | it is a JSON array",
        "'// March\n{\"job\":\"a\"}'    | line 1: JSON Lines has no comments",
        "'{\"job\":\"a\",}'            | goes wrong after \"job\"",
        "'{\"labels\":{\"cap\":NaN}}'  | goes wrong after \"labels.cap\"",
        "'job,zone,state\na,z01,x\nb,z0' | line 3: it has 2 of 3 cells",
        "'job,state,\na,1250,JPY' | line 2: cell 3 has no heading",
        "'job,state,zone\na,1250,JPY,' | line 2: it has 4 cells under 3 headings",
        "'job|state|zone\na|1250|JPY|' | line 2: it has 4 cells under 3 headings",
        "'job\tzone\na\t\"\nb\tx\nc\t\"' | line 2: a cell in quotes may be several rows",
        "'job|zone\na|\"\nb|\"' | line 2: a cell in quotes may be several rows",
        "'job\n123456789012345000\n223456789012345000' | line 3: every long id has only zeros",
        "'job,state\nd-1,3\nd-2,\"\nd-3,4\nd-4,\"' | line 3: a cell in quotes may be several rows",
        "'job,state,zone\nd-2,\",x\nd-4,\",y' | line 2: a cell in quotes may be several rows",
        "'| job |\n|---|\n| m-1200 |\n| m-12' | line 4: it has 2 of 3 cells",
        "'job\ns-1;300\ns-2;400' | line 2: it may have several cells under one heading",
        "'job,state\na,1March 2027\njob,state\nb,2' | line 3: it repeats the header",
        "'job,state\na,1job;state\nb;2,50' | line 2: another file",
        "'job,state\na,1state;job\n2,50;b' | line 2: another file",
        "'job\nloan-1\nloan-2job\nloan-3' | line 3: it ends with \"job\"",
        "'job\nloan-1job\nloan-2job\nloan-3' | line 2: it ends with \"job\"",
        "'job\n9b1d-1e2fjob\n1b1d-1e22' | line 2: it ends with \"job\"",
        "'\"job\"\n\"rent-2\"\"job\"\n\"rent-3\"' | line 2: it ends with \"job\"",
        "'job\n=\"00123\"' | line 2: =\"00123\" is a spreadsheet",
        "'job,state\na,#REF!' | line 2: #REF! is a spreadsheet",
        "'job,state\na,#ЗНАЧ!' | line 2: #ЗНАЧ! is a spreadsheet",
        "'job,label:x\na,#N/A' | line 2: #N/A is a spreadsheet",
        "'job,state\na,1.25E+12' | line 2: 1.25E+12 is a number that a tool rounded",
        "'job\na\n\n(2 rows)' | line 4: it counts 2 rows, and the file has another number",
        "'job\n1.2345678901234568e+17' | a number that a tool rounded",
        "'job\n1e+05' | a number that a tool rounded",
        "'job\n1.2345678901234568E17' | a number that a tool rounded",
        "'job\n12345.0' | a number that a tool rounded",
        "'{\"job\":1.2345678901234568e+17}' | may have been rounded",
        "'{\"job\":123456789012345680}' | may have been rounded",
        "'{\"job\":\"a\",\"state\":1250.0}' | may have been rounded",
        "'job,state\na,    12500012ACME' | line 2: its state has spaces around it",
        "'job,state,zone\na,12 ,z01' | line 2: its state has spaces around it",
        "'job,state\na,  ' | line 2: its state has spaces around it",
        "'job, state\na, 12' | line 2: its state has spaces around it",
        "'job\na\n**Total**' | line 3: it has Markdown",
        "'job\n`a`\n`b`' | line 2: it has Markdown",
        "'job\na\n~~b~~' | line 3: it has Markdown",
        "'job\na\n_b_' | line 3: it has Markdown",
        "'job\na\n<s>b</s>' | line 3: it has Markdown",
        "'job\n[a](x)\n[b](y)' | line 2: it has Markdown",
        "'job\nb\\_1' | line 2: it has Markdown",
        "'job\na\n~~~' | line 3: it has Markdown",
        "'job\n---\na\n(1 row)\n\nRESET' | line 6: it follows the count of rows",
        "'job\n-1.2345678901234568e+17' | a number that a tool rounded",
        "'job\tstate\na\t\\N' | line 2: it has a backslash",
        "'job\tstate\na\t{\"n\":\"M\\\\u00fcller\"}' | line 2: it has a backslash",
        "'job,state\na,1\nJob,State\nb,2' | line 3: it may be another file",
        "'job,state\na,1\nstate,job\n2,b' | line 3: it may be another file",
        "'job,state\na,1\nlabel:x,job\n2,b' | line 3: it may be another file",
        "'job\na\njob;state\nb;2' | line 3: it may be another file",
        "'job\na\nJOB\nb' | line 3: it may be another file",
        "'job,state\na,1\n\ufeffjob,state\nb,2' | line 3: it may be another file",
        "'job,label:\na,b' | names no label",
        "'Job,Label:Region\na,us' | starts its key with a capital",
        "'a,z01'                        | found no header",
        "'job,zoen\na,z01'             | unknown column \"zoen\"",
        "'job,zone,Zone\na,z01,z02'    | two columns \"zone\"",
        "'job,zone\n\"a,z01\nb,z02'    | line 2: a quoted cell does not end",
        "'{\"job\":\"a\"}\n{\"job\":'  | line 2: not a JSON object",
        "'{\"job\":\"a\"}{\"job\":\"b\"}' | line 1: not a JSON object",
        "'{\"job\":\"a\",\"job\":\"b\"}'  | given twice",
        "'{\"job\":[1]}'               | must be a string",
        "'{\"job\":\"a\",\"state\":\"x\\ud83d\"}' | line 1",
        "'{\"job\":\"a\",\"state\":\"\\ude00x\"}' | line 1",
      })
  void refusesWhatItCannotBeSureOf(String text, String cause) {
    assertThatThrownBy(() -> read(text + "\n"))
        .isInstanceOf(Failure.class)
        .hasMessageContaining(cause);
  }

  @Test
  void anIgnoredColumnCountsForNothing() throws IOException {
    reader.ignored = List.of("rank");
    assertReads(4, "job,rank\nnorth,1\nsouth,2\neast,3\nwest,job\n");
    assertReads(1, "job\trank\nnorth\t\\N\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "job,label:day,state\nrent,1,95000\ngym,1,3500\ninsurance,2,12000",
        "job,state\nLN-20411,50000\nLN-20412,72000\n8841207,26000",
        "job,state\npayroll-2027-weekly,420\npayroll-2027-monthly,9100\npayroll-directors,800",
        "EXTRACT\nEntity;Example Bank\nDate;31.03.2027\n\njob;state\n701;100\n702;170\n703;90",
      })
  void aBanksOrdinaryFileIsRead(String text) throws IOException {
    assertReads(3, text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "job,state\nann,5000\nbo,5000\ncy,10000",
        "job,state\nLN-1,5\nLN-2,7\nSO-1,9",
        "job,state\nalder,5\nTotal Energies,7\nPension lump sum,9",
        "job\n70\n50\n3",
        "Entity,Bank\njob,state\nann,1\nbo,5\ncy,9",
        "job\nloan-1\nloan-2\nrent\n(3 rows)",
      })
  void onlyTheRightCountLetsAFileIn(String text) throws IOException {
    give();
    assertThatThrownBy(() -> read(text)).hasMessageContaining("give --count N");
    give("--count", "2");
    assertThatThrownBy(() -> read(text)).hasMessageContaining("more rows than --count 2");
    give("--count", "4");
    assertThatThrownBy(() -> read(text)).hasMessageContaining("fewer rows than --count 4");
    give("--count", "3");
    assertThat(read(text)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "job,state\nLN-20410,100\nLN-20411,500\nLN-20412,720\nLN-20413,180\n",
        "job,state\na-1,500\na-2,720\na-3,180\nEOF,100\n"
      })
  void aBalanceOrATrailerIsRefusedWithNoFigureThatWouldLetItIn(String text) {
    for (String options : List.of("", "--count 3", "--count 4 --sum state=1400")) {
      give(Splitter.on(' ').omitEmptyStrings().splitToStream(options).toArray(String[]::new));
      assertThatThrownBy(() -> read(text))
          .isInstanceOfSatisfying(
              Failure.class, it -> assertThat(it.exitCode()).isEqualTo(Exit.BAD_INPUT))
          .message()
          .doesNotContain("has 4", "count 4", "1500");
    }
  }

  @Test
  void instructionsAndJsonLinesNeedACountToo() {
    give();
    assertThatThrownBy(() -> readInstructions("a,net-1,1")).hasMessageContaining("give --count N");
    assertThatThrownBy(() -> read("{\"job\":\"a\"}")).hasMessageContaining("give --count N");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rate-04,loan-1,3.25\nrate-04,loan-2,3.25\nrate-04,,3.25",
        "invoice-1,net-1,100\ninvoice-2,net-1,40\nclose,net-1,close early",
        "invoice-1,net-1,100\ninvoice-2,net-1,40\nrefund-1,net-1,140",
      })
  void ordinaryInstructionsAreRead(String rows) throws IOException {
    give("--count", "3");
    assertThat(readInstructions(rows)).hasSize(3);
  }

  @Test
  void aKeyTwiceForOneJobIsRefused() {
    assertThatThrownBy(() -> readInstructions("a,net-1,1\na,,2"))
        .hasMessageContaining("line 3: a is also on line 2");
  }

  private List<Row> readInstructions(String rows) throws IOException {
    Path file = Files.writeString(directory.resolve("sends.csv"), "key,job,body\n" + rows);
    return reader.readInstructions(file, List.of("key", "job", "body"), "net-1", row -> row);
  }

  @Test
  void aCountFindsWhatNoRuleCan() {
    give("--count", "2");
    for (String text : List.of("job\niota\nkappa\nSumme", "job\niota", "job", "{\"job\":\"a\"}")) {
      assertThatThrownBy(() -> read(text)).hasMessageContaining("rows than --count 2");
    }
  }

  @Test
  void aControlSumFindsACutInTheLastAmount() throws IOException {
    give("--count", "2", "--sum", "State=1550.5");
    assertThat(read("job;state\nc-1;300,50\nc-2;1.250")).hasSize(2);
    assertThatThrownBy(() -> read("job;state\nc-1;300,50\nc-2;1"))
        .hasMessageContaining("does not add up to --sum State=1550.5");
    assertThatThrownBy(() -> read("job;state\nc-1;1550,50\nc-2;"))
        .hasMessageContaining("line 3: it has no amount");
    assertReads(1, "{\"job\":\"c-1\",\"state\":\"1550.50\"}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        ".47 | 0.47",
        "-.47 | -0.47",
        "\u201330.00 | -30",
        "+30 | 30",
        "(30.00) | -30",
        "30.00- | -30",
        "-€50 | -50",
        "R$ -1,250.50 | -1250.5",
        "1.250,50 € | 1250.5",
        "1 250 EUR | 1250",
        "CHF 1'250.5 | 1250.5",
        "1,00,000 | 100000",
        "0.250 | 0.25",
        "000140050 | 140050",
      })
  void aSumReadsAnAmountInOneWay(String cell, BigDecimal value) throws IOException {
    String text = "job;state\na;" + cell;
    give("--count=1", "--sum=state=" + value);
    assertThat(read(text)).hasSize(1);
    for (BigDecimal other :
        List.of(value.negate(), value.movePointRight(2), value.movePointRight(3))) {
      give("--count=1", "--sum=state=" + other);
      assertThatThrownBy(() -> read(text)).hasMessageContaining("does not add up");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "30.00 DR",
        "30 DBT",
        "30.-",
        "1.5k",
        "(30",
        "-(30)",
        "1,2,3",
        "03.01.2027",
        "5,50"
      })
  void aSumRefusesTheLineOfAnAmountThatItCannotRead(String cell) {
    give("--count=2", "--sum=state=130");
    assertThatThrownBy(() -> read("job;state\na;100.00\nb;" + cell))
        .hasMessageContaining("line 3: it has no amount");
  }

  @Test
  void aSumAsksWhatAMarkBeforeThreeDigitsMeans() throws IOException {
    String text = "job;state\na;500\nb;1,250";
    for (String sum : List.of("1750", "501.25")) {
      give("--count=2", "--sum=state=" + sum);
      assertThatThrownBy(() -> read(text)).hasMessageContainingAll("line 3", "--decimal-mark");
    }
    give("--count=2", "--sum=state=1750", "--decimal-mark=.");
    assertThat(read(text)).hasSize(2);
    give("--count=2", "--sum=state=1750", "--decimal-mark=,");
    assertThatThrownBy(() -> read(text)).hasMessageContaining("does not add up");
  }

  @Test
  void aLineAboveAListOfJobsThatExistIsRefusedOnlyIfItNamesOne() throws IOException {
    Path file = Files.writeString(directory.resolve("moves.csv"), "May\njob,zone\na,z01\né,z02\n");
    give();

    assertThat(reader.readExisting(file, COLUMNS, _ -> false, RowFileTest::describe))
        .isEqualTo(CLEAN);
    assertThatThrownBy(() -> reader.readExisting(file, COLUMNS, "May"::equals, row -> row))
        .hasMessageContaining("line 1: it is above the header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "40,012,877",
        "40.012.877",
        "40 012 877",
        "40\u202f012\u202f877",
        "40'012'877",
        "4,00,12,877",
        "40,012,877.00",
        "40.012.877,00 €",
        "'0040012877",
        "４００１２８７７",
        "`40012877`",
        "40012877job"
      })
  void noCountLetsInASecondSpellingOfAnId(String id) {
    give("--count", "2");
    assertThatThrownBy(() -> read("job\n\"" + id + "\"\n40012903\n"))
        .hasMessageContainingAll("line 2: ", "use JSON Lines");
  }

  @Test
  void aSecondHeaderMayBeginWithAnIgnoredColumn() {
    reader.ignored = List.of("customer");
    assertThatThrownBy(() -> read("job,customer\na,Ann\ncustomer,job\nBo,b\n"))
        .hasMessageContaining("line 3: it may be another file");
  }

  /** A cut in the last cell and outside quotes leaves a valid file, which looks whole. */
  @Test
  void aFileThatIsCutInsideARowIsRefused() throws IOException {
    String row = "b,z01,\"{\"\"owed\"\":1250}\"";
    for (int length = 1; length <= row.length(); length++) {
      String last = row.substring(0, length);
      String cut = "job,zone,state\na,z01,7\n" + last;
      boolean isInsideQuotes = last.chars().filter(it -> it == '"').count() % 2 == 1;
      if (isInsideQuotes || !last.startsWith("b,z01,")) {
        assertThatThrownBy(() -> read(cut), cut).hasMessageContaining("line 3");
      } else {
        assertThat(read(cut)).hasSize(2);
      }
    }
  }

  @Test
  void aStateKeepsItsBytes() throws IOException {
    String text = "job,state,zone\na,\"  12 \",z01\r\nb, \"x,\ny \" , z01\nc,\" \",\nd,1 2, z01\n";
    Path file = Files.writeString(directory.resolve("jobs.csv"), text);
    give("--count", "4");
    assertThat(reader.<String>read(file, COLUMNS, row -> row.cells().getOrDefault("state", "")))
        .containsExactly("  12 ", "x,\ny ", " ", "1 2");
  }

  @Test
  void aLabelThatIsWrittenOutInJsonMayBeEmpty() throws IOException {
    String text = "{\"job\":\"a\",\"labels\":{\"pinned\":\"\",\"tier\":null},\"label:x\":\"\"}";
    Path file = Files.writeString(directory.resolve("jobs.jsonl"), text);
    give("--count", "1");
    assertThat(reader.read(file, COLUMNS, Row::cells))
        .containsExactly(Map.of("job", "a", "label:pinned", ""));
  }

  @Test
  void idsThatOnlyResembleNotesOrNumbersAreRead() throws IOException {
    assertReads(2, "job\nLoan 1\nLoan 2\n");
    assertReads(3, "job,state\nzone,1\na,job\nb,job\n");
    assertReads(2, "job\n\"a;1\"\n\"b|2\"\n");
    assertReads(2, "job\n123456789012345000\n123456789012345001\n");
    assertReads(2, "job\n#1001\n#1002\n");
    assertReads(5, "job\ntotal-eur\nsummit\n12e45\n1.5\n123456789012345678\n");
    assertReads(3, "{\"job\":1001}\n{\"job\":\"Total\"}\n{\"job\":\"1.0\"}");
    assertReads(1, "job\tstate\na\t\"x\\ty\"\n");
  }

  @Test
  void anotherEncodingMustBeNamed() throws IOException {
    Charset windows = Charset.forName("windows-1252");
    Path file =
        Files.writeString(directory.resolve("jobs.csv"), "job,zone\na,z01\né,z02\n", windows);
    assertThatThrownBy(() -> read(file)).hasMessageContaining("--encoding");

    reader.encoding = windows;
    assertThat(read(file)).isEqualTo(CLEAN);
  }

  @Test
  void idsComeBackAsTheyWereListed() throws IOException {
    String listed = "job,zone\n'-1,a\n''=x,b\n'tis,c\nloan 1,d\nTotal,e\n1.0,f\n1e+5,g\n";
    Path file = Files.writeString(directory.resolve("moves.csv"), listed);
    give();
    assertThat(reader.readExisting(file, COLUMNS, "1e+5"::equals, RowFileTest::describe))
        .containsExactly(
            "-1 in a",
            "'=x in b",
            "'tis in c",
            "loan 1 in d",
            "Total in e",
            "1.0 in f",
            "1e+5 in g");
    assertThatThrownBy(() -> reader.readExisting(file, COLUMNS, _ -> false, RowFileTest::describe))
        .hasMessageContaining("line 8: 1e+5 is a number that a tool rounded");
  }

  @Test
  void aListOfJobsThatExistMayRepeatItsHeader() throws IOException {
    Path file =
        Files.writeString(directory.resolve("moves.csv"), "job,zone\na,z01\njob,zone\né,z02\n");

    assertThat(reader.readExisting(file, COLUMNS, _ -> false, RowFileTest::describe))
        .isEqualTo(CLEAN);
  }

  @Test
  void anIdKeepsANoBreakSpaceOnlyIfThereIsSuchAJob() throws IOException {
    Path file =
        Files.writeString(directory.resolve("moves.csv"), "job,zone\na\u00a0,z01\nb\u00a0,z01\n");

    List<String> ids =
        reader.readExisting(
            file, COLUMNS, "a\u00a0"::equals, row -> row.cells().getOrDefault("job", ""));

    assertThat(ids).containsExactly("a\u00a0", "b");
  }

  @Test
  void aFileOverTheLimitIsRefusedUnread() throws IOException {
    Path file = directory.resolve("huge.csv");
    try (var sparse = new RandomAccessFile(file.toFile(), "rw")) {
      sparse.setLength(600 << 20);
    }
    assertThatThrownBy(() -> read(file)).hasMessageContaining("up to 512 MiB");
  }

  @Test
  void anIgnoredColumnIsPassedOver() throws IOException {
    reader.ignored = List.of("Owner name");
    assertThat(read("job,owner name,zone\na,Ann,z01\né,Bo,z02\n")).isEqualTo(CLEAN);
  }

  @Property(seed = "1")
  void anyTextIsReadOrRefusedCleanly(
      @ForAll("headers") String header,
      @ForAll @Chars({'a', ',', ';', '"', '\n', '\r', '{', '}', ':', ' ', '\\'}) String body,
      @ForAll boolean endsItsLine,
      @ForAll @IntRange(min = 1, max = 3) int count)
      throws IOException {
    give("--count=" + count);
    Path file =
        Files.writeString(
            Files.createTempFile("rows", ".txt"), header + body + (endsItsLine ? "\n" : ""));
    try {
      assertThat(reader.read(file, COLUMNS, row -> row.text("job", "")))
          .doesNotHaveDuplicates()
          .doesNotContain("");
    } catch (Failure refused) {
      assertThat(refused.exitCode()).isEqualTo(Exit.BAD_INPUT);
    } finally {
      Files.delete(file);
    }
  }

  @Provide
  Arbitrary<String> headers() {
    return Arbitraries.of(
        "", "job\n", "job,zone\n", "job;zone;state\r\n", "{\"job\":", "{\"labels\":{");
  }

  private void assertReads(int count, String text) throws IOException {
    reader.controls.count = (long) count;
    assertThat(read(text)).hasSize(count);
  }

  private void give(String... options) {
    reader = new RowFile();
    new CommandLine(reader).parseArgs(options);
  }

  private List<String> read(String text) throws IOException {
    return read(Files.writeString(directory.resolve("jobs.csv"), text));
  }

  private List<String> read(Path file) throws IOException {
    return reader.read(file, COLUMNS, RowFileTest::describe);
  }

  private static String describe(Row row) {
    return row.text("job", "") + " in " + row.text("zone", "");
  }
}
