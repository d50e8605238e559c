package custody.drill.scenario;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import custody.api.Shards;
import custody.drill.Node;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.zip.GZIPOutputStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioReaderTest {
  private static final String SET_UP =
      """
      {"op":"cluster","zones":3}
      {"op":"create","zone":"z01","prefix":"eu-","count":20,"labels":{"residency":"eu"}}
      """;
  private static final String SCENARIO =
      SET_UP
          + """
          {"at_ms":0,"op":"move","job":"eu-17","to":"z02"}

          {"at_ms":500,"op":"drain","zone":"z01","per_minute":30000}
          {"at_ms":900,"op":"cut","a":["z01"],"b":["z03","sink"],"for_ms":8000}
          {"at_ms":900,"op":"wipe","zone":"sink","who":2,"for_ms":1}
          """;

  @Test
  void readsOpsWithTheirDefaults() {
    Scenario scenario = ScenarioReader.parse(SCENARIO);

    assertThat(scenario.cluster()).isEqualTo(new Op.Cluster(3, 3, 3, 1, Shards.ONE, 0, Map.of()));
    assertThat(scenario.op(2))
        .isEqualTo(
            new Op.Create(
                "z01",
                "eu-",
                20,
                256,
                60_000,
                Map.of("residency", "eu"),
                0,
                OptionalInt.empty(),
                0));
    assertThat(scenario.timed())
        .containsExactly(
            new Line(3, 0, new Op.Move("eu-17", "z02", 1)),
            new Line(5, 500, new Op.Drain("z01", List.of(), Map.of(), 30_000, false, false)),
            new Line(6, 900, new Op.Cut(List.of("z01"), List.of("z03", "sink"), 8000, "", false)),
            new Line(7, 900, new Op.Harm(Op.Harm.Kind.WIPE, List.of("sink"), "2", 1, "", 0, 0)));
  }

  @Test
  void readsTheOpsOfAnEvacuation() {
    Scenario scenario =
        ScenarioReader.parse(
            """
            {"op":"cluster","zones":2,"shards":2,"workers":3,"sink_replicas":5}
            {"op":"site","zone":"sink"}
            {"op":"create","zone":"z01","prefix":"j","count":1,"due_at_ms":0,"churn":0.25}
            {"at_ms":0,"op":"site","zone":"z01","uplink_mbit_s":150,"loss":0.03,"burst":5,"spread_ms":2}
            {"at_ms":0,"op":"drain","zone":"z01"}
            {"at_ms":9,"op":"cancel","zone":"z01"}
            {"at_ms":9,"op":"kill","zone":"sink","who":5,"for_ms":1}
            """);

    assertThat(scenario.cluster().plan().nodes("z01"))
        .map(Node::isReplica)
        .containsExactly(true, true, true, false, false, false);
    assertThat(scenario.cluster().plan().nodes("sink-2-of-2")).hasSize(5);
    assertThat(scenario.ops(Op.Site.class))
        .containsExactly(
            new Op.Site(List.of("sink-1-of-2", "sink-2-of-2"), 0, 0, 1, 0),
            new Op.Site(List.of("z01"), 150, 0.03, 5, 2));
    assertThat(scenario.op(3))
        .isEqualTo(new Op.Create("z01", "j", 1, 256, 60_000, Map.of(), 0, OptionalInt.of(0), 0.25));
    assertThat(scenario.op(6)).isEqualTo(new Op.Cancel("z01"));
  }

  @Test
  void theSinkStandsForEveryShardAndAShardForItself() {
    String oneShard =
        """
        {"at_ms":900,"op":"cut","a":["z01"],"b":["sink-2-of-2"],"for_ms":1}
        """;
    Scenario scenario =
        ScenarioReader.parse(SCENARIO.replace(":3}", ":3,\"shards\":2}") + oneShard);

    assertThat(scenario.ops(Op.Cut.class).map(Op.Cut::b))
        .containsExactly(List.of("z03", "sink-1-of-2", "sink-2-of-2"), List.of("sink-2-of-2"));
    assertThat(scenario.ops(Op.Harm.class).map(Op.Harm::sites))
        .containsExactly(List.of("sink-1-of-2", "sink-2-of-2"));
    assertThat(ScenarioReader.parse(SCENARIO + oneShard, new Shards(2)).timed())
        .isEqualTo(scenario.timed());
  }

  @Test
  void aGzippedFileFromWindowsReadsLikeACleanOne() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(bytes)) {
      gzip.write(("\uFEFF" + SCENARIO.replace("\n", "\r\n")).getBytes(UTF_8));
    }

    String text = ScenarioReader.text(new ByteArrayInputStream(bytes.toByteArray()));

    assertThat(ScenarioReader.parse(text).timed())
        .isEqualTo(ScenarioReader.parse(SCENARIO).timed());
  }

  @Test
  void anotherEncodingIsNamed() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ScenarioReader.text(new ByteArrayInputStream(SCENARIO.getBytes(UTF_16))))
        .withMessageContaining("not UTF-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          move eu-1 z02                                               | not a JSON object
          {"op":"link","a":["z01"],"b":["z02"],"loss":NaN}            | goes wrong after "loss"
          {"op":"move","job":"eu-1","to":"z02","to":"z03"}            | "to" is given twice
          {"op":"audit","job":"eu-1"},                                | no array around them
          {"op":"site","zone":"z01","uplink_mbit_s":0}                | Leave it out for no cap
          {"op":"site","zone":"z01","burst":0}                        | 1 or more
          {"op":"undo","zone":"z01","from":"z02","at_ms":1}           | no earlier line drains z01
          {"op":"cancel","zone":"z01","at_ms":1}                      | no earlier line drains z01
          {"op":"create","zone":"z01","prefix":"a","count":1,"churn":2} | a number from 0 to 1
          {"op":"create","zone":"z01","prefix":"a","count":1,"at_ms":5,"due_at_ms":5} | before they exist
          {"op":"fly"}                                                | no op "fly"
          {"op":"move","job":"eu-20","to":"z02"}                      | no earlier line creates "eu-20"
          {"op":"move","job":"eu-01","to":"z02"}                      | no earlier line creates "eu-01"
          {"op":"move","job":"eu-1","to":"z04"}                       | no zone "z04"
          {"op":"move","job":"eu-1","to":"sink"}                      | the sink holds no jobs
          {"op":"move","job":"eu-1","to":"sink-1-of-2"}               | the sink holds no jobs
          {"op":"kill","zone":"sink-1-of-2","who":1,"for_ms":1}       | the cluster has one sink
          {"op":"move","job":"eu-1"}                                  | "to" is missing
          {"op":"move","job":"eu-1","to":"z02","copy":2}              | no field "copy"
          {"op":"create","zone":"z01","prefix":"eu-1","count":1}      | also creates "eu-10"
          {"op":"create","zone":"z01","prefix":"a","count":1,"hops":3} | Make it even
          {"op":"link","a":["z01"],"b":["z02"],"loss":2}              | a number from 0 to 1
          {"op":"drain","zone":"z01","to":["z01"]}                    | cannot drain into itself
          {"op":"slow","zone":"z01","who":"leader","for_ms":1}        | stop_ms
          {"op":"kill","zone":"z01","who":1,"for_ms":1,"until":"eu-20"} | no earlier line creates "eu-20"
          {"op":"kill","zone":"z01","who":1,"for_ms":1,"until":"handover"} | only a leader hands over
          {"op":"link","a":["z01"],"b":["z02"],"burst":0.5}           | 1 or more
          {"op":"wipe","zone":"z01","who":"worker","for_ms":1}        | a worker has no disk
          {"op":"kill","zone":"z01","who":4,"for_ms":1}               | a number from 1 to 3
          """)
  void aBadLineIsNamedWithItsCause(String line, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ScenarioReader.parse(SET_UP + line))
        .withMessageStartingWith("Scenario line 3: ")
        .withMessageContaining(cause);
  }

  @Test
  void timedLinesMustBeSorted() {
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            ScenarioReader.parse(SCENARIO + "{\"at_ms\":1,\"op\":\"audit\",\"job\":\"eu-1\"}"))
        .withMessageContaining("Sort the lines");
  }

  @Property(seed = "1", tries = 5000)
  void damageIsReadOrRefusedByLine(
      @ForAll @IntRange(max = 300) int at,
      @ForAll @IntRange(max = 8) int removed,
      @ForAll @StringLength(max = 3) String inserted) {
    String damaged = SCENARIO.substring(0, at) + inserted + SCENARIO.substring(at + removed);
    try {
      assertThat(ScenarioReader.parse(damaged).zones()).contains("z01");
    } catch (IllegalArgumentException refused) {
      assertThat(refused).hasMessageStartingWith("Scenario line ");
    }
  }
}
