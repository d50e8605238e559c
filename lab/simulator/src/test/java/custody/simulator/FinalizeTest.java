package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.FinalizeRequest;
import custody.api.RecordType;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.core.Committed;
import custody.core.Format;
import org.junit.jupiter.api.Test;

/** What a leader does with {@code Finalize}, once its host has heard from every replica. */
class FinalizeTest extends Script {
  private static final int NEWEST = Committed.FORMAT;

  private Call call(SimulatedSite<?> site, String by, FinalizeRequest.Builder request) {
    var operator = new Caller(by, Caller.Role.OPERATOR, "ada");
    return new Call(world, site, operator, Request.newBuilder().setFinalize(request).build());
  }

  private Reply finalizeSite(SimulatedSite<?> site) {
    return call(site, site.name, FinalizeRequest.newBuilder()).await();
  }

  private int formatOf(SimulatedSite<?> site) {
    var dryRun = FinalizeRequest.newBuilder().setDryRun(true);
    return call(site, site.name, dryRun).await().getFinalize().getFormatBefore();
  }

  @Test
  @StartsWithFormat(number = 6, sites = SINK)
  void untilThenTheSinkIgnoresABundleWithATakeoverAs041Does() {
    world.lineages.expectForks();
    var forger = new Forger("z3", z3.keys);
    var takeover =
        forger.after(z1.view().head(JOB), RecordType.TAKEOVER).setPeer("z1").setAbsence(1);

    assertThat(advance(z3, forger.certify(takeover)).getJobsList()).isEmpty();
  }

  @Test
  @StartsWithFormat(sites = {SINK, "z1", "z2", "z3"})
  void sitesAreFinalizedOneByOneWhileAJobMovesBetweenThem() {
    for (SimulatedSite<?> site : world.sites()) {
      site.replaceLeader();
      moveAndWait(z1, z2);
      assertThat(formatOf(site)).isEqualTo(4);
      assertThat(finalizeSite(site).getFinalize().getFormat()).isEqualTo(NEWEST);
      assertThat(formatOf(site)).isEqualTo(NEWEST);
      moveAndWait(z2, z1);
    }
    assertPaysIn(z1);
  }

  @Test
  @StartsWithFormat(sites = "z2")
  void otherZonesHearOfIt() {
    assertThat(Format.orV4(z1.view().advertOf("z2").getFormat())).isEqualTo(Format.V4);
    var _ = finalizeSite(z2);
    until(() -> z1.view().advertOf("z2").getFormat() == NEWEST);
  }

  @Test
  @StartsWithFormat(sites = SINK)
  void aCallWhoseLeaderFallsIsFinishedByItsRepeat() {
    SimulatedSink sink = world.sinks.getFirst();
    sink.onNextProposal(sink::replaceLeader);
    assertThat(finalizeSite(sink).getFinalize().getFormat()).isEqualTo(NEWEST);
    assertThat(formatOf(sink)).isEqualTo(NEWEST);
  }

  @Test
  @StartsWithFormat(sites = "z1")
  void anotherSitesOperatorAndAnUnknownFormatAreRefused() {
    assertThat(call(z1, "z2", FinalizeRequest.newBuilder()).await().getRefusal().getCode())
        .isEqualTo(Refusal.Code.PERMISSION_DENIED);
    for (int format : new int[] {NEWEST + 1, -1}) {
      Reply reply = call(z1, "z1", FinalizeRequest.newBuilder().setFormat(format)).await();
      assertThat(reply.getRefusal().getMessage()).contains("reads only up to format " + NEWEST);
    }
    assertThat(formatOf(z1)).isEqualTo(4);
  }
}
