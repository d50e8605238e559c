package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ImportIT {
  @AutoClose private static final Cluster CLUSTER = Cluster.up("--zones", 2);

  @Test
  void aSpreadsheetOfAHundredThousandJobsIsImportedAndAnInterruptedImportResumed()
      throws IOException {
    String rows =
        IntStream.range(0, 100_000)
            .mapToObj(i -> "big-%d;z0%d;big\r\n".formatted(i, 1 + i % 2))
            .collect(joining());
    Path file =
        Files.writeString(
            CLUSTER.file("big.csv"),
            "\ufeffMarch;;\r\n;;\r\nJob;Zone;Label:test\r\n" + rows + ";;\r\n");
    Object[] command = {"job", "import", file, "--count=100000", "--every", "1d"};

    try (Custody.Running _ = CLUSTER.custody().start(command)) {
      eventually(() -> CLUSTER.ok("job", "show", "big-0"));
    }

    CLUSTER.ok(command).says("100,000 jobs: ", "imported", "already there");
    assertThat(CLUSTER.ok("job", "list", "-l", "test=big", "--csv").out().lines())
        .hasSize(100_001)
        .doesNotHaveDuplicates();
    assertThat(
            CLUSTER
                .ok("job", "list", "--csv")
                .out()
                .lines()
                .filter(row -> row.startsWith("big-"))
                .map(row -> row.substring(0, row.indexOf(','))))
        .hasSize(100_000)
        .isSorted();
  }

  /** How programs save a table whose clean form has commas and ends each line with a line feed. */
  enum Saving {
    CLEAN,
    EXCEL_UTF_8,
    EXCEL_IN_EUROPE,
    EXCEL_UNICODE_TEXT,
    GOOGLE_SHEETS,
    POWERSHELL,
    OLD_MAC,
    TYPED;

    Charset encoding() {
      return switch (this) {
        case EXCEL_IN_EUROPE -> Charset.forName("windows-1252");
        case EXCEL_UNICODE_TEXT -> StandardCharsets.UTF_16;
        default -> StandardCharsets.UTF_8;
      };
    }

    String of(String clean) {
      return switch (this) {
        case CLEAN -> clean;
        case EXCEL_UTF_8 -> "\ufeff" + clean.replace("\n", "\r\n");
        case EXCEL_IN_EUROPE -> ("Liste für März\n\n" + clean).replace(',', ';');
        case EXCEL_UNICODE_TEXT -> clean.replace(',', '\t').replace("\n", "\r\n");
        case GOOGLE_SHEETS -> clean.strip().replace("\n", "\r\n");
        case POWERSHELL -> "#TYPE Selected.Object\n" + clean.replaceAll("[^,\n]+", "\"$0\"");
        case OLD_MAC -> clean.replace('\n', '\r');
        case TYPED -> clean.replace("job", "Job").replace(",", ", ").replace("\n", " \n\n");
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void filesOfJobsMovesAndIdsReadLikeCleanOnesHoweverTheyAreSaved(Saving saving)
      throws IOException {
    String a = "00" + List.of(Saving.values()).indexOf(saving);
    String b = "prêt-" + a;
    String jobs =
        "job,zone,label:city,label:form\n%1$s,z01,Zürich,%3$s\n%2$s,z02,Genève,%3$s\n"
            .formatted(a, b, saving);

    give(saving, jobs, "job", "import", "--count=2", "--every=1d").says("2 imported");
    give(saving, "job,to,reason\n%s,z02,näher\n%s,z01,fermé\n".formatted(a, b), "move", "--file")
        .says("2 done");
    give(saving, "job\n%s\n%s\n".formatted(a, b), "move", "--to=z02", "--file")
        .says("1 done", "1 already there");

    assertThat(
            CLUSTER.ok("job", "list", "--zone=z02", "-l", "form=" + saving, "--json").jsonLines())
        .map(row -> row.get("job").getAsString() + " " + row.get("labels").getAsString())
        .containsExactly(a + " city=Zürich,form=" + saving, b + " city=Genève,form=" + saving);
    CLUSTER.ok("lineage", "show", a).says("näher");
  }

  /** A file that is not UTF-8 is first refused, with the option that reads it. */
  private static Result give(Saving saving, String clean, String... command) throws IOException {
    var args = new ArrayList<Object>(List.of(command));
    args.add(Files.writeString(CLUSTER.file("saved.csv"), saving.of(clean), saving.encoding()));
    if (!saving.encoding().equals(StandardCharsets.UTF_8)) {
      CLUSTER.run(args.toArray()).exits(2).says("--encoding " + saving.encoding());
      args.add("--encoding=" + saving.encoding());
    }
    return CLUSTER.ok(args.toArray());
  }

  @Test
  void aListShowsEachJobOnceWhileTheyMove() throws IOException {
    List<String> ids = IntStream.range(0, 5000).mapToObj(i -> "-" + i).toList();
    Path file =
        Files.writeString(CLUSTER.file("signed.csv"), "job\n" + String.join("\n", ids) + "\n");
    CLUSTER.ok(
        "job", "import", file, "--count=5000", "--zone", "z01", "-l", "test=list", "--every", "1d");

    try (Custody.Running drain =
        CLUSTER.custody().start("drain", "z01", "-l", "test=list", "--per-minute", 30_000)) {
      do {
        assertThat(CLUSTER.ok("job", "list", "-l", "test=list", "--json").jsonLines())
            .map(job -> job.get("job").getAsString())
            .isEqualTo(ids.stream().sorted().toList());
      } while (drain.process().isAlive());
      drain.await().exits(0);
    }
  }

  @Test
  void anArgumentArrivesAsTypedInALocaleThatIsNotInstalled() {
    CLUSTER
        .custody()
        .script(
            "set +x; LC_ALL=xx_XX.UTF-8 custody job create city --zone z01 -l $'city=Z\\xc3\\xbcrich'")
        .exits(0);
    CLUSTER.ok("job", "show", "city").says("city=Zürich");
    CLUSTER
        .custody()
        .script("set +x; LC_ALL=C.UTF-8 custody job create latin --zone z01 -l $'city=Z\\xfcrich'")
        .exits(2)
        .says("is not UTF-8 text");
  }

  @Test
  void badRowsAreNamedAndNothingIsCreated() throws IOException {
    Path file =
        Files.writeString(
            CLUSTER.file("bad.csv"),
            "job,zone,labels\nfine,z01,\nlost,z07,\nodd,z01,gold\n" + "x".repeat(129) + ",z01,\n");

    CLUSTER
        .run("job", "import", file, "--count=4")
        .exits(2)
        .says(
            "3 bad lines",
            "line 3: there is no zone \"z07\"",
            "line 4: \"gold\" is not a label",
            "line 5: a job's id");
    CLUSTER.run("job", "show", "fine").exits(2);
  }

  @Test
  void statesThatTogetherExceedTheClientsQueueAreAllImported() throws IOException {
    String state = "x".repeat(1 << 20);
    String rows =
        IntStream.range(0, 300).mapToObj(i -> "heavy-" + i + "," + state + "\n").collect(joining());
    Path file = Files.writeString(CLUSTER.file("heavy.csv"), "job,state\n" + rows);
    CLUSTER
        .ok(
            "job",
            "import",
            file,
            "--count=300",
            "--zone",
            "z01",
            "--kind",
            "idle",
            "--timeout",
            "2m")
        .says("300 imported");
  }

  @Test
  void runningAgainIsSafeButAnotherJobWithTheSameIdIsReported() throws IOException {
    Path file =
        Files.writeString(
            CLUSTER.file("jobs.jsonl"),
            "{\"job\":\"j1\",\"labels\":{\"tier\":\"gold\"}}\n{\"job\":\"j2\"}\n");
    Path moves =
        Files.writeString(
            CLUSTER.file("moves.csv"), "Job\tTo\tReason\nj1\tz02\tcloser\nj2\tz02\t\n");

    CLUSTER.ok("job", "import", file, "--count=2", "--zone", "z01").says("2 imported");
    CLUSTER.ok("move", "--file", moves).says("2 done");
    CLUSTER.ok("job", "import", file, "--count=2", "--zone", "z01").says("2 already there");
    CLUSTER.ok("move", "--file", moves).says("2 already there");
    CLUSTER.ok("job", "show", "j1").says("z02", "tier=gold");

    Files.writeString(file, "{\"job\":\"j1\",\"labels\":{\"tier\":\"tin\"}}\n{\"job\":\"j3\"}\n");
    CLUSTER
        .run("job", "import", file, "--count=2", "--zone", "z01")
        .exits(1)
        .says("line 1: j1: id taken", "1 imported");
    Files.writeString(moves, "job,to\nj3,z02\nj4,z02\n");
    CLUSTER.run("move", "--file", moves).exits(1).says("line 3: j4: refused", "1 done");
  }
}
