package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.GetSinkRequest;
import custody.api.GetTakenRecordsRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.WriteOffRequest;
import custody.core.Format;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Z8: z3 has never heard from z1, so it has a Seal of z1 and not the roster that signed it. */
final class OldRecordsOfStrangersTest extends Script {
  private final SimulatedSink sink = world.sinks.getFirst();

  OldRecordsOfStrangersTest() {
    sink.setUpOffsiteLog();
    world.startingFormats.put(SINK, new Format(6));
    network.cut("z1", "z3");
  }

  @Test
  void theShardChecksItsCopyByItsOwnRoster() {
    Network.Tap advances = network.hold(it -> it.isAdvance() && !it.from().equals("z3"));
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z2.operator.move(JOB, "z3");
    until(() -> holds(z3));
    assertPaysIn(z3);
    advances.remove();
    List<String> lost = List.of("z1", "z2");
    lost.forEach(zone -> world.sites().forEach(site -> network.cut(zone, site.name)));
    sink.finalizeFormat();
    for (String zone : lost) {
      var writeOff = WriteOffRequest.newBuilder().setZone(zone).setForce(true).setNoWait(true);
      assertThat(call(Request.newBuilder().setWriteOff(writeOff)).hasWriteOff()).isTrue();
    }

    var info = Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance());
    until(() -> call(info).getGetSink().getOwedOldRecordsCount() == 0);

    var seal = GetTakenRecordsRequest.newBuilder();
    seal.addRecordsBuilder().setJob(JOB).setPosition(1);
    assertThat(
            call(Request.newBuilder().setGetTakenRecords(seal))
                .getGetTakenRecords()
                .getBundlesList())
        .as("the sink's copy of the first Seal")
        .hasSize(1);
  }

  private Reply call(Request.Builder request) {
    return new Call(world, sink, new Caller(SINK, Caller.Role.OPERATOR, "ada"), request.build())
        .await();
  }
}
