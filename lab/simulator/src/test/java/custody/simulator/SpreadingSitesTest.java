package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.GetSitesRequest;
import custody.api.PeerAnswer;
import custody.api.Pong;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.Site;
import custody.lineage.Descriptions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R19: z1 cannot reach z3, which has a new description. */
class SpreadingSitesTest extends Script {
  @BeforeEach
  void cutZ1FromZ3() {
    network.cut("z1", "z3");
    seconds(15);
  }

  @Test
  void aZoneLearnsFromAPeerOfASiteThatItCannotReach() {
    tell(z2, z3.keys.revoking(9));

    within(5000, () -> z1.view().versionOf("z3") == 2);
  }

  @Test
  void itLearnsFromTheSinkOfARevocationByASiteThatItStillReaches() {
    var set = SetSiteRequest.newBuilder().setSite(z2.keys.revoking(9));
    var operator = new Caller(SINK, Caller.Role.OPERATOR, "ada");
    new Call(world, world.sinks.getFirst(), operator, Request.newBuilder().setSetSite(set).build())
        .await();

    within(15_000, () -> z1.view().versionOf("z2") == 2);
    assertThat(z2.view().versionOf("z2")).as("no other site changes a zone's own").isOne();
  }

  @Test
  void itTakesNothingFromAPeerThatTheKnownRootKeyDidNotSign() {
    Site signed = z3.keys.revoking(9);

    offer(signed.toBuilder().setVersion(3).build());
    offer(new Keyring("z3", "forger").revoking(9));
    offer(Descriptions.writtenOff(signed));
    offer(new Keyring("z4", "z4").revoking(9));
    offer(z1.keys.revoking(9));
    assertThat(z1.view().versionOf("z3")).isOne();
    assertThat(z1.view().versionOf("z1")).isOne();
    assertThat(sitesNewerThan(Map.of("z4", 0L))).isEmpty();

    offer(signed);
    offer(z3.keys.site());
    assertThat(sitesNewerThan(Map.of("z3", 1L, "z2", 1L))).containsExactly(signed);
  }

  @Test
  void aWorkerIsSentOnceWhatItSaysThatItLacks() {

    worker(z1)
        .setMistake(report ->
            report.hasInventory()
                ? report.toBuilder()
                    .setInventory(report.getInventory().toBuilder().putSiteVersions("z3", 1))
                    .build()
                : report);
    seconds(3);
    assertThat(worker(z1).offeredSites()).isEmpty();

    tell(z1, z3.keys.revoking(9));
    seconds(5);

    assertThat(worker(z1).offeredSites()).containsExactly(z3.keys.revoking(9));
  }

  private static void tell(SimulatedZone zone, Site site) {
    assertThat(
            zone.operator
                .call(Request.newBuilder().setSetSite(SetSiteRequest.newBuilder().setSite(site)))
                .await()
                .hasSetSite())
        .isTrue();
  }

  private void offer(Site site) {
    PeerAnswer pong = PeerAnswer.newBuilder().setPong(Pong.newBuilder().addSites(site)).build();
    z1.hearAnswer("z2", pong);
    seconds(1);
  }

  private List<Site> sitesNewerThan(Map<String, Long> versions) {
    return z1.operator
        .call(
            Request.newBuilder().setGetSites(GetSitesRequest.newBuilder().putAllVersions(versions)))
        .await()
        .getGetSites()
        .getSitesList();
  }
}
