package custody.cli.e2e;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import custody.client.CustodyClient;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** An auditor's questions, about a job that went from z01 through z02 to z03. */
@ExtendWith(Cluster.Shared.class)
class LineageIT {
  private static final String JOB = "traced";
  private static final String REASON = "=rule 7, \"EU only\" für alle";

  @BeforeAll
  static void travel(Cluster cluster) {
    try (CustodyClient client = cluster.client()) {
      Journeys.travel(client, JOB, REASON, "z01", "z02", "z03");
    }
  }

  @Test
  void oneZonesAuditorSeesTheWholeChain(Cluster cluster) {
    Path auditor = cluster.home().resolve("z02/auditor");
    assertThat(cluster.ok("lineage", "show", JOB, "--credentials", auditor).out())
        .containsSubsequence("create", "seal to z02", "admit from z01", "seal to z03", "admit")
        .contains("z01/operator/operator", REASON, "Verified traced: 5 records", "held by z03");
  }

  @Test
  void saysWhereTheJobWas(Cluster cluster) {
    assertThat(where(cluster, timeOf(cluster, 0).minusMillis(1))).isEqualTo("NOT_CREATED  ");
    assertThat(where(cluster, timeOf(cluster, 1))).isEqualTo("IN_TRANSIT z01 z02");
    assertThat(where(cluster, timeOf(cluster, 2))).isEqualTo("HELD z02 ");
    assertThat(where(cluster, "now")).isEqualTo("HELD z03 ");
  }

  @Test
  void aDateIsTheWholeDay(Cluster cluster) {
    assertThat(cluster.ok("lineage", "where", JOB, "--at", dayOf(cluster, 2), "--json").jsonLines())
        .map(row -> row.get("state").getAsString() + " " + row.get("zone").getAsString())
        .containsSubsequence("IN_TRANSIT z01", "HELD z02");
    assertThat(visits(cluster, JOB, "--zone", "z02", "--on", dayOf(cluster, 2)))
        .containsExactly("traced z02 MOVED");
    assertThat(visits(cluster, JOB, "--through", dayOf(cluster, 0))).contains("traced z01 MOVED");
    assertThat(visits(cluster, JOB, "--until", dayOf(cluster, 0))).isEmpty();
  }

  @Test
  void saysWhichJobsWereEverInSomeZonesThoughTheyHaveEnded(Cluster cluster) {
    cluster.ok("job", "create", "ended", "--zone", "z01", "-l", "customer=acme");
    cluster.ok("move", "ended", "--to", "z02");
    cluster.ok("job", "retire", "ended");

    assertThat(visits(cluster, "-l", "customer=acme", "--zone", "z02,z03"))
        .containsExactly("ended z02 RETIRED");
    cluster
        .ok("lineage", "visits", "-l", "customer=acme", "--zone", "z03")
        .says("No such job was there", "Verified 1 lineage");
    cluster.run("lineage", "visits", JOB, "nobody").exits(2).says("leaves out 1 job", "nobody");
    cluster.run("lineage", "visits", "--zone", "z09").exits(2).says("no zone");
    cluster.run("lineage", "visits", "-l", "customer=acmee").exits(2).says("customer=acmee");
  }

  @Test
  void aJobThatIsNamedTwiceHasEachVisitListedOnce(Cluster cluster) {
    assertThat(visits(cluster, JOB, JOB, "--zone", "z02")).containsExactly("traced z02 MOVED");
  }

  private static List<String> visits(Cluster cluster, Object... options) {
    Object[] command =
        Stream.concat(Stream.of("lineage", "visits", "--json"), Stream.of(options)).toArray();
    return cluster.ok(command).jsonLines().stream()
        .map(row ->
            Stream.of("job", "zone", "outcome")
                .map(it -> row.get(it).getAsString())
                .collect(joining(" ")))
        .toList();
  }

  private static LocalDate dayOf(Cluster cluster, int position) {
    return LocalDate.ofInstant(timeOf(cluster, position), ZoneOffset.UTC);
  }

  @Test
  void saysWhatLeftAZoneInAPeriodAndWhy(Cluster cluster) throws IOException {
    Instant sealed = timeOf(cluster, 3);
    Object until = sealed.plusMillis(1);
    String csv =
        cluster
            .ok("lineage", "departures", "z02", "--from", sealed, "--until", until, "--csv")
            .out();
    List<CSVRecord> rows = CSVFormat.RFC4180.parse(new StringReader(csv)).getRecords();
    assertThat(rows.getFirst()).startsWith("time", "job", "epoch", "to", "outcome");
    assertThat(rows)
        .filteredOn(row -> row.get(1).equals(JOB))
        .singleElement()
        .extracting(row -> row.toList().subList(2, 7))
        .isEqualTo(List.of("2", "z03", "ADMITTED", "z02/operator/operator", "'" + REASON));

    assertThat(cluster.ok("lineage", "departures", "z02", "--json").jsonLines())
        .filteredOn(row -> row.get("job").getAsString().equals(JOB))
        .map(row -> row.get("reason").getAsString())
        .containsExactly(REASON);
    assertThat(cluster.ok("lineage", "departures", "z02", "--until", sealed).out())
        .doesNotContain(JOB);
    assertThat(cluster.ok("lineage", "departures", "z02", "--from", until).out())
        .doesNotContain(JOB);
  }

  @Test
  void aFailedExportLeavesTheOldFileAlone(Cluster cluster, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("kept.jsonl"), "kept");
    cluster.run("lineage", "export", JOB, "nobody", "--out", file).exits(2).says("nobody");
    assertThat(file).hasContent("kept");
    assertThat(directory.toFile().list()).containsExactly("kept.jsonl");
  }

  @Test
  void badQuestionsAreRefusedWithTheirCause(Cluster cluster) {
    cluster.run("lineage", "show", "nobody").exits(2).says("no record of the job nobody");
    cluster.run("lineage", "where", JOB, "--at", "noon").exits(2).says("is not a time");
    cluster.run("lineage", "where", JOB, "--at", "2999-01-01").exits(2).says("in the future");
    cluster.run("lineage", "departures", "z09").exits(2).says("no zone z09");
    cluster
        .run("lineage", "departures", "z01", "--from", "now", "--until", "1h")
        .exits(2)
        .says("swap");
    cluster.run("verify", "missing.jsonl").exits(2).says("missing.jsonl does not exist");
  }

  private static Instant timeOf(Cluster cluster, int position) {
    JsonArray records =
        cluster.ok("lineage", "show", JOB, "--json").json().getAsJsonArray("records");
    return Instant.ofEpochMilli(records.get(position).getAsJsonObject().get("time_ms").getAsLong());
  }

  private static String where(Cluster cluster, Object time) {
    JsonObject row = cluster.ok("lineage", "where", JOB, "--at", time, "--json").json();
    return String.join(
        " ",
        row.get("state").getAsString(),
        row.get("zone").getAsString(),
        row.get("destination").getAsString());
  }
}
