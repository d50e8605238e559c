package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.Request;
import custody.api.SetSiteRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Earlier releases signed revocations of keys that were cut short. Those keys are revoked too. */
final class CutKeysTest extends Script {
  /** A job whose records are under revoked keys does not settle. */
  @AfterEach
  @Override
  void settle() {
    world.sites().forEach(SimulatedSite::checkReplay);
  }

  @Test
  void theSinkTakesNoRecordUnderThem() {
    var operator = new Caller("z1", Caller.Role.OPERATOR, "ada");
    var revoke = new Call(world, world.sinks.getFirst(), operator, revocation(z1.keys, 2).build());
    assertThat(revoke.await().hasSetSite()).isTrue();
    world.zones().forEach(zone -> network.cut(zone.name, SINK));
    z1.operator.rotateKeys().await();
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));

    network.heal();
    world.sites().forEach(site -> network.cut("z1", site.name));
    seconds(30);

    assertThat(world.books.hasTaken(JOB, z1.view().head(JOB).getHash())).isFalse();
  }

  @Test
  void aRestoredZoneSignsNoRecordAgainOnTheirWord() {
    seconds(2);
    SimulatedSite.Backup backup = z2.backUp();
    world.zones().forEach(zone -> network.cut(zone.name, SINK));
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));
    z2.restore(backup);
    z2.operator.forceNewKeys().await();
    assertThat(z2.operator.call(revocation(z2.keys, 1)).await().hasSetSite()).isTrue();
    seconds(2);
    network.cut("z1", "z2");
    network.heal("z2", SINK);
    var operator = new Caller("z2", Caller.Role.OPERATOR, "ada");
    new Call(world, world.sinks.getFirst(), operator, revocation(z2.keys, 1).build()).await();
    seconds(5);
    long size = z2.view().treeSize();

    network.heal();
    seconds(30);

    assertThat(z2.view().treeSize()).isEqualTo(size);
  }

  private static Request.Builder revocation(Keyring keys, long rosterVersion) {
    var cut = SetSiteRequest.newBuilder().setSite(keys.revoking(rosterVersion, 1));
    return Request.newBuilder().setSetSite(cut);
  }
}
