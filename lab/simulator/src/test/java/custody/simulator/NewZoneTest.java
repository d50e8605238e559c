package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import custody.api.MoveReply.Outcome;
import custody.api.Policy;
import custody.api.Reply;
import custody.api.Shards;
import custody.core.Leader;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** z2 joins the federation. A site that does not know it yet takes no connection from it. */
final class NewZoneTest {
  enum Step {
    TELL_A_PEER,
    TELL_THE_SINK,
    RESTART,
    CHANGE_KEYS,
    SET_POLICY
  }

  private final World world = new World(1, 3, Shards.ONE, Leader.TICK_MS, null);
  private final SimulatedZone z1 = world.zone("z1");
  private final SimulatedZone z2 = world.zone("z2");
  private final SimulatedSink sink = world.sinks.getFirst();

  @BeforeEach
  void startUnknown() {
    sink.unannounced.add("z2");
    world.sites().forEach(site -> world.network.cut("z2", site.name));
    world.start(1);
    z1.operator.create("job", "eu").await();
  }

  static Collection<List<Step>> orders() {
    return Collections2.permutations(List.of(Step.values()));
  }

  @ParameterizedTest
  @MethodSource("orders")
  void itTakesAPolicyAtAnyPoint(List<Step> order) {
    order.forEach(this::take);

    assertThat(z1.operator.move("job", "z2").outcome()).isEqualTo(Outcome.FORBIDDEN);
  }

  @Test
  void evenIfTheSinkIsToldWhileTheCallWaits() {
    Call change = forbidArrivals();
    world.time.runFor(2000);
    take(Step.TELL_THE_SINK);

    assertThat(change.await().hasSetPolicy()).isTrue();
  }

  @Test
  void aBackupOfThatAgeTakesNoneIfASiteShowsItItsLoss() {
    SimulatedSite.Backup backup = z2.backUp();
    take(Step.TELL_THE_SINK);
    z2.operator.create("later", "eu").await();
    z2.restore(backup);

    assertThat(forbidArrivals().await().getRefusal().getMessage()).contains("was restored");
  }

  @Test
  void onceItHasHeardTheSinkItIsNewNoLonger() {
    take(Step.TELL_THE_SINK);
    world.network.cut("z2", sink.name);
    take(Step.RESTART);

    assertThat(forbidArrivals().await().getRefusal().getMessage()).contains("has not heard");
  }

  private void take(Step step) {
    switch (step) {
      case TELL_A_PEER -> world.network.heal("z2", "z1");
      case TELL_THE_SINK -> {
        sink.unannounced.clear();
        sink.replaceLeader();
        world.network.heal("z2", sink.name);
      }
      case RESTART -> {
        z2.restartProcesses();
        z2.replaceLeader();
      }
      case CHANGE_KEYS -> assertThat(z2.operator.forceNewKeys().await().hasSetRoster()).isTrue();
      case SET_POLICY -> assertThat(forbidArrivals().await()).matches(Reply::hasSetPolicy);
    }
    world.time.runFor(3000);
  }

  private Call forbidArrivals() {
    return z2.operator.setPolicy(Policy.newBuilder().setEnter("false"));
  }
}
