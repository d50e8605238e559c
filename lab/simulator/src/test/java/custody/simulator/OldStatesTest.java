package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.OrderTakeoverRequest;
import custody.api.PeerCall;
import custody.api.Request;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A live job goes on from any state of it, however old, and reads what it was told in other zones
 * since. Any change to the key of its instructions must keep that.
 */
final class OldStatesTest extends Script {
  private static final String LIVE = "live";

  private final SimulatedSink sink = world.sinks.getFirst();

  OldStatesTest() {
    sink.setUpOffsiteLog();
  }

  @BeforeEach
  void createALiveJob() {
    seconds(3);
    z1.operator.createLive(LIVE, "eu", 3_600_000).await();
    until(() -> world.books.steps(LIVE) == 1);
  }

  @Test
  void aZoneIsRestoredToBeforeTheJobLeftAndCameBack() {
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.move(LIVE, "z2").await();
    tell(z2, "while away");
    z2.operator.move(LIVE, "z1").await();
    tell(z1, "once back");

    z1.restore(backup);
    worker(z1).kill();
    z1.addWorker();
    until(() -> z1.view().hasLoggedRestore());
    z1.operator.recover();
    until(() -> !z1.view().recovery().getSearching());

    tell(z1, "after the recovery");
  }

  @Test
  void aStandbyTakesOverFromTheStateThatTheSenderLent() {
    z2.operator.setStandbys(0, "z3").await();
    seconds(3);
    var _ = network.hold(it -> it.body() instanceof PeerCall call && call.getCopies().hasStore());
    z1.operator.move(LIVE, "z2").await();
    tell(z2, "before its copy");

    world.sites().forEach(site -> network.cut("z2", site.name));
    seconds(15);
    var order =
        Request.newBuilder().setOrderTakeover(OrderTakeoverRequest.newBuilder().setZone("z2"));
    new Call(world, sink, new Caller(SINK, Caller.Role.OPERATOR, "ada"), order.build()).await();
    until(() -> z3.view().holds(LIVE));

    tell(z3, "after the takeover");
  }

  private void tell(SimulatedZone zone, String text) {
    long consumed = world.books.live(LIVE).consumed();
    until(() ->
        zone.operator
                .live()
                .send(LIVE, List.of(text.replace(' ', '-')))
                .await()
                .getSendToJob()
                .getAcceptedCount()
            == 1);
    assertThat(world.time.runUntil(() -> world.books.live(LIVE).consumed() > consumed, 1, 30_000))
        .as("the job has consumed what it was told %s", text)
        .isTrue();
  }
}
