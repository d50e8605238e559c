package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.FinalizeRequest;
import custody.api.GetZoneRequest;
import custody.api.ListRecordsRequest;
import custody.api.Request;
import custody.api.SetStandbysRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A zone names its standbys in a signed note, which its peers and the sink learn. */
final class StandbyNoteTest extends Script {
  @Test
  void aNoteHasTheSinksDateBesideTheZones() {
    requireNonNull(z1.leader()).jumpClocks(0, 86_400_000);
    long namedMs = World.START_OF_TIME_MS + world.time.nowMs();

    z1.operator.setStandbys(0, "z3").await();

    var ask =
        Request.newBuilder().setGetZone(GetZoneRequest.newBuilder().setWithStandbyNotes(true));
    var auditor = new Caller("z1", Caller.Role.AUDITOR, "ada");
    assertThat(new Call(world, z1, auditor, ask.build()).await().getGetZone().getStandbyNotesList())
        .last()
        .matches(it -> it.getTimeMs() >= namedMs + 86_400_000)
        .matches(it -> Math.abs(it.getSinkTimeMs() - namedMs) < 1000);
  }

  @Test
  void theNoteIsALeafOfTheTreeAndEverySiteLearnsIt() {
    long leaf = z1.view().treeSize();
    assertThat(z1.operator.setStandbys(0, "z2").await().getSetStandbys().getVersion()).isOne();

    seconds(5);
    assertThat(z3.view().standbysOf("z1")).containsExactly("z2");
    assertThat(versionAtSink()).isOne();
    var list =
        Request.newBuilder().setListRecords(ListRecordsRequest.newBuilder().setFromIndex(leaf));
    assertThat(z1.operator.call(list).await().getListRecords().getRosterLeaves(0).getStandbyNote())
        .contains("standby z2\n");
  }

  @Test
  void aRestoredZoneTakesNoSecondNoteOfAVersionThatItHasForgotten() {
    SimulatedSite.Backup backup = z1.backUp();
    String second = z1.keys.standbyNote(1, List.of("z3"), 0);
    z1.operator.setStandbys(0, "z2").await();
    until(() -> versionAtSink() == 1);
    z1.restore(backup);
    until(() -> z1.view().hasLoggedRestore());
    z1.operator.forceNewKeys().await();

    assertThat(refusalOf(second)).contains("had forgotten");

    assertThat(z1.operator.setStandbys(0, "z3").await().hasSetStandbys()).isTrue();
    until(() -> versionAtSink() == 2);
  }

  @Test
  void aNoteIsRefusedIfItIsOldOrAnothersOrNamesNoKnownZone() {
    String old = z1.keys.nextStandbyNote(List.of("z3"), 0);
    z1.operator.setStandbys(0, "z2").await();

    assertThat(refusalOf(old)).contains("standby note 2 is in force");
    assertThat(refusalOf(z2.keys.nextStandbyNote(List.of("z3"), 0))).contains("of the zone z2");
    assertThat(refusalOf(new Keyring("z1", "thief").nextStandbyNote(List.of("z3"), 0)))
        .contains("not signed by that zone's root key");
    assertThat(refusalOf(z1.keys.nextStandbyNote(List.of("z9"), 0))).contains("knows no zone z9");
    assertThat(z1.view().standbysOf("z1")).containsExactly("z2");
  }

  @Test
  @StartsWithFormat(
      number = 4,
      sites = {"z2", SINK})
  void aSiteLogsNoNoteUntilItIsFinalized() {
    assertThat(z2.operator.setStandbys(0, "z1").await().getRefusal().getMessage())
        .contains("custody finalize z2");
    nameStandbyBeforeAnOldZoneJoined(z1, "z2");
    seconds(5);
    assertThat(z2.view().standbysOf("z1")).isEmpty();
    assertThat(versionAtSink()).isZero();

    Request finalize =
        Request.newBuilder().setFinalize(FinalizeRequest.getDefaultInstance()).build();
    z2.operator.call(finalize.toBuilder()).await();
    new Call(world, world.sinks.getFirst(), new Caller(SINK, Caller.Role.OPERATOR, "ada"), finalize)
        .await();
    seconds(5);
    assertThat(z2.view().standbysOf("z1")).containsExactly("z2");
    assertThat(versionAtSink()).isOne();
  }

  private long versionAtSink() {
    return advance(z1, z1.foundingRoster, List.of()).getLastSeen().getStandbyNoteVersion();
  }

  private String refusalOf(String note) {
    var set = Request.newBuilder().setSetStandbys(SetStandbysRequest.newBuilder().setNote(note));
    return z1.operator.call(set).await().getRefusal().getMessage();
  }
}
