package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.Request;
import custody.api.WriteOffRequest;
import custody.knownbug.KnownBug;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A rotation of a zone's signing keys stops no job. */
final class RotationTest extends Script {
  /** A job that has stopped never settles. */
  @AfterEach
  @Override
  void settle() {
    world.sites().forEach(SimulatedSite::checkReplay);
  }

  @Test
  @KnownBug(value = "unlisted-job-of-a-lost-zone", failsWith = "steps of new")
  void aJobPaysThoughItLeftALostZoneUnderKeysThatTheSinkNeverHeardOf() {
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.create("new", "eu");
    awaitPacket(advances);
    cutOffTheSink();
    z1.operator.rotateKeys().await();
    z1.operator.move("new", "z2");
    until(() -> z2.view().holds("new"));
    network.heal();
    List.of(SINK, "z2", "z3").forEach(site -> network.cut("z1", site));

    var writeOff = WriteOffRequest.newBuilder().setZone("z1").setForce(true);
    var operator = new Caller(SINK, Caller.Role.OPERATOR, "ada");
    Request request = Request.newBuilder().setWriteOff(writeOff).build();
    new Call(world, world.sinks.getFirst(), operator, request).await();

    assertPays("new");
  }

  @Test
  void aJobPaysThoughARestoredZoneForgotItsHopAndChangedKeys() {
    seconds(2);
    SimulatedSite.Backup backup = z2.backUp();
    cutOffTheSink();
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));

    z2.restore(backup);
    z2.operator.rotateKeys();
    seconds(2);
    network.cut("z1", "z2");
    network.heal("z2", SINK);
    seconds(5);
    network.heal();

    assertPays(JOB);
  }

  private void cutOffTheSink() {
    world.zones().forEach(zone -> network.cut(zone.name, SINK));
  }

  private void assertPays(String job) {
    long steps = world.books.steps(job);
    seconds(30);
    assertThat(world.books.steps(job)).as("steps of %s", job).isGreaterThan(steps);
  }
}
