package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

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
    Object[] command = {"job", "import", file, "--every", "1d"};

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

  @Test
  void aListShowsEachJobOnceWhileTheyMove() throws IOException {
    List<String> ids = IntStream.range(0, 5000).mapToObj(i -> "-" + i).toList();
    Path file =
        Files.writeString(CLUSTER.file("signed.csv"), "job\n" + String.join("\n", ids) + "\n");
    CLUSTER.ok("job", "import", file, "--zone", "z01", "-l", "test=list", "--every", "1d");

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
        .run("job", "import", file)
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
        .ok("job", "import", file, "--zone", "z01", "--kind", "idle", "--timeout", "2m")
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

    CLUSTER.ok("job", "import", file, "--zone", "z01").says("2 imported");
    CLUSTER.ok("move", "--file", moves).says("2 done");
    CLUSTER.ok("job", "import", file, "--zone", "z01").says("2 already there");
    CLUSTER.ok("move", "--file", moves).says("2 already there");
    CLUSTER.ok("job", "show", "j1").says("z02", "tier=gold");

    Files.writeString(file, "{\"job\":\"j1\",\"labels\":{\"tier\":\"tin\"}}\n{\"job\":\"j3\"}\n");
    CLUSTER
        .run("job", "import", file, "--zone", "z01")
        .exits(1)
        .says("line 1: j1: id taken", "1 imported");
    Files.writeString(moves, "job,to\nj3,z02\nj4,z02\n");
    CLUSTER.run("move", "--file", moves).exits(1).says("line 3: j4: refused", "1 done");
  }
}
