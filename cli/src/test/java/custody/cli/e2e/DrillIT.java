package custody.cli.e2e;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.ObjectArrays;
import com.google.gson.FieldNamingPolicy;
import com.google.gson.GsonBuilder;
import custody.drill.check.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the scenarios in lab/scenarios/ on real processes. Each is a method, and so a job of its own
 * in ./test.
 */
class DrillIT {
  @TempDir Path directory;

  @Test
  void theTourMovesDrainsAuditsAndCanBeCheckedAgain() {
    Report report = drill("tour");

    assertThat(report.moves().done()).isEqualTo(3);
    assertThat(report.moves().refused()).isEqualTo(Map.of("already_there", 1L));
    assertThat(report.drains().getFirst().left()).as("jobs that no zone admits").isEqualTo(3);
    assertThat(report.audits().verified()).isEqualTo(1);
    assertThat(report.checked().jobs()).isEqualTo(506);
    assertThat(report.checked().staleProbes()).isPositive();
    assertThat(report.cost().signaturesPerMove()).isPositive();
    assertThat(report(custody().ok("drill", "--check", "out", "--json"))).isEqualTo(report);
    assertThat(ProcessHandle.allProcesses().map(it -> it.info().commandLine().orElse("")))
        .noneMatch(command -> command.contains(directory.toString()));
  }

  @Test
  void anUndoBringsBackOnlyTheJobsThatTheDrainMoved() {
    assertThat(drill("there-and-back").drains())
        .extracting(Report.Drain::zone, Report.Drain::moved, Report.Drain::undo)
        .containsExactly(tuple("z01", 200L, false), tuple("z01", 200L, true));
  }

  @Test
  void anUndoFromOneZoneBringsBackItsJobs() throws IOException {
    undoFromZ02AfterADrainTo("z02", /* broughtBack= */ 200);
  }

  @Test
  void anUndoFromOneZoneLeavesTheJobsOfTheOther() throws IOException {
    undoFromZ02AfterADrainTo("z03", /* broughtBack= */ 0);
  }

  private void undoFromZ02AfterADrainTo(String destination, long broughtBack) throws IOException {
    Path scenario =
        write(
            """
            {"op":"cluster","zones":3}
            {"op":"create","zone":"z01","prefix":"j","count":200,"step_ms":1000}
            {"at_ms":0,"op":"drain","zone":"z01","to":["%s"]}
            {"at_ms":0,"op":"undo","zone":"z01","from":"z02"}
            """
                .formatted(destination));

    Report report = report(custody().ok("drill", scenario, "--out", "out", "--json"));

    assertThat(report.problems()).isEmpty();
    assertThat(report.drains())
        .extracting(Report.Drain::moved, Report.Drain::undo)
        .containsExactly(tuple(200L, false), tuple(broughtBack, true));
  }

  @Test
  void aJobRefusedOnArrivalReturnsAndPaysAtHome() {
    assertThat(drill("refused-on-arrival").moves().returned()).isEqualTo(1);
  }

  @Test
  void aDrainGoesOnAsUdpIsBlockedLetThroughAndBlockedAgain() {
    Report report = drill("udp-blocked");
    assertThat(report.drains().getFirst().moved()).isEqualTo(300);
    Report.Carriers carriers = requireNonNull(report.carriers());
    assertThat(List.of(carriers.quic(), carriers.grpc())).allMatch(messages -> messages > 100);
  }

  @Test
  void aJobMayComeHomeBeforeTheVerdictOnItsDeparture() {
    assertThat(drill("home-before-the-verdict").moves().done()).isEqualTo(1);
  }

  @Test
  void workersThatPauseDieOrAreCutOffPayNothingTwice() {
    assertThat(drill("zombie-worker").moves().done()).isEqualTo(4);
  }

  @Test
  void everyMoveEndsWhenEveryReplyIsLate() {
    Report.Moves moves = drill("late-replies").moves();

    assertThat(moves.failed() + moves.unsettled()).isZero();
  }

  @Test
  void aDrainMovesEveryJobDespiteFrozenLeaders() {
    assertThat(drained("frozen-leaders")).isEqualTo(500);
  }

  @Test
  void aDrainMovesEveryJobDespiteFaultsWhileItsStatesGoAhead() throws IOException {
    Report.Drain drain = drill("faults-while-states-go-ahead").drains().getFirst();
    assertThat(List.of(drain.moved(), drain.left())).containsExactly(1604L, 0L);
    assertThat(drain.waitedFor()).containsKey("link");

    var logs = new StringBuilder();
    try (var files = Files.newDirectoryStream(directory.resolve("out/logs"), "z01-replica-*")) {
      for (Path log : files) {
        logs.append(Files.readString(log));
      }
    }
    assertThat(List.of("z02 by TCP", "z03 by TCP", "by UDP in place of a TCP socket"))
        .allMatch(words -> logs.indexOf(words) >= 0);
  }

  @Test
  void aDrainMovesEveryJobDespiteIllLeaders() {
    assertThat(drained("ill-leaders")).isEqualTo(300);
  }

  @Test
  void aDrainMovesEveryJobDespiteOneNarrowLink() {
    assertThat(drained("one-narrow-link")).isEqualTo(150);
  }

  @Test
  void aDrainMovesEveryJobDespiteASilentDestination() {
    assertThat(drained("silent-destination")).isEqualTo(2000);
  }

  @Test
  void aDrainMovesEveryJobDespiteACutFromTheSink() {
    assertThat(drained("cut-from-the-sink")).isEqualTo(300);
  }

  @Test
  void aDrainMovesEveryJobDespiteEverythingBeingKilled() {
    assertThat(drained("everything-killed")).isEqualTo(500);
  }

  @Test
  void aDrainMovesEveryJobDespiteLostDisks() {
    assertThat(drained("lost-disks")).isEqualTo(400);
  }

  /**
   * Each fault lasts until its move is answered or its leader is replaced, and the drill reports
   * one that waits in vain. On a busy machine the slowed leader falls silent, so an ordinary
   * election is right too. ReplicaTest has a stall that only a handover can end.
   */
  @Test
  void movesDoNotWaitForAnIllLeaderToRecover() {
    assertThat(drill("lasting-illness").moves().done()).isEqualTo(2);
  }

  @Test
  void instructionsFollowAJobThroughAMoveAndATakeover() {
    assertThat(drill("instructions-follow").instructions()).extracting("paid").isEqualTo(28L);
  }

  /** Here too, the faults last until the moves that they must not hold up are answered. */
  @Test
  void aShardsFaultHoldsUpOnlyItsOwnJobs() {
    Report report = drill("one-shard-at-a-time");

    assertThat(report.moves().done()).isEqualTo(3);
    assertThat(report.drains().getFirst().moved()).isEqualTo(300);
    assertThat(report.audits().verified()).isEqualTo(2);
    // Its shard is dead for at least that long after the move is due.
    assertThat(report.byPrefix().get("stalled-").max()).isGreaterThan(10_000);
  }

  @Test
  @Tag("postgresql")
  void noPaymentIsDoubledOrLostWhenPostgresIsKilled() {
    assertThat(drill("postgres-killed").drains().getFirst().left()).isZero();
  }

  @Test
  void drillsAClusterThatIsAlreadyRunning() throws IOException {
    Path scenario =
        write(
            """
            {"op":"cluster","zones":2}
            {"op":"create","zone":"z01","prefix":"j","count":50,"step_ms":200}
            {"at_ms":0,"op":"move","job":"j1","to":"z02"}
            """);
    try (Cluster cluster = Cluster.up("--zones", 2)) {
      Object[] drill = {"drill", scenario, "--cluster", cluster.home(), "--json", "--out"};

      Report report = report(custody().ok(ObjectArrays.concat(drill, "first")));
      Result again = custody().run(ObjectArrays.concat(drill, "second"));

      assertThat(report.moves().done()).isEqualTo(1);
      assertThat(report.checked().jobs()).isEqualTo(50);
      assertThat(again.exits(1).err()).contains("already has a job", "another prefix");
    }
  }

  @Test
  void aBadScenarioStartsNothing() throws IOException {
    Path scenario = write("{\"op\":\"cluster\",\"zones\":2}\n{\"op\":\"fly\"}");

    assertThat(custody().run("drill", scenario, "--out", "out").exits(2).err()).contains("line 2");
    assertThat(directory.resolve("out")).doesNotExist();
  }

  private long drained(String scenario) {
    return drill(scenario).drains().getFirst().moved();
  }

  private Report drill(String scenario) {
    Path file = Custody.ROOT.resolve("lab/scenarios/" + scenario + ".jsonl");
    Report report = report(custody().ok("drill", file, "--out", "out", "--json"));
    assertThat(report.problems()).isEmpty();
    return report;
  }

  static Report report(Result result) {
    return new GsonBuilder()
        .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
        .create()
        .fromJson(result.out(), Report.class);
  }

  private Path write(String scenario) throws IOException {
    return Files.writeString(directory.resolve("scenario.jsonl"), scenario);
  }

  private Custody custody() {
    return Custody.in(directory);
  }
}
