package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.WriteOffReply;
import custody.api.WriteOffRequest;
import org.junit.jupiter.api.Test;

/** A restored shard counts through versions of its view that the zones have already heard. */
final class FallenViewTest extends Script {
  @Test
  void aWriteOffBecomesFinalThoughTheSinkHasLostAZonesJoining() {
    SimulatedSink sink = world.sinks.getFirst();
    z1.operator.retire(JOB).await();
    seconds(3);
    SimulatedSite.Backup backup = sink.backUp();
    var joining = SetSiteRequest.newBuilder().setSite(new Keyring("z4", "z4").revoking(9));
    assertThat(call(Request.newBuilder().setSetSite(joining)).hasSetSite()).isTrue();
    seconds(2);

    sink.restore(backup);
    world.zones().forEach(zone -> requireNonNull(zone.leader()).reconnect());
    seconds(15);

    var writeOff = WriteOffRequest.newBuilder().setZone("z3").setForce(true);
    assertThat(call(Request.newBuilder().setWriteOff(writeOff)).getWriteOff().getStage())
        .isEqualTo(WriteOffReply.Stage.FINAL);
  }

  private Reply call(Request.Builder request) {
    var operator = new Caller(SINK, Caller.Role.OPERATOR, "ada");
    return new Call(world, world.sinks.getFirst(), operator, request.build()).await();
  }
}
