package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.DrainPlan;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Request;
import custody.api.Shards;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import custody.core.Setting;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Clients, peers and workers send nonsense, made up or mutated from real traffic. Nothing may
 * throw: an entry that threw would stop every replica of its site, and again at each restart.
 */
class BadInputTest {
  private static final int SEEDS = Integer.getInteger("fuzz.seeds", 60);

  static LongStream seeds() {
    return LongStream.rangeClosed(1, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingThrowsAndReplicasStillAgree(long seed) {
    var world = new World(seed, 3, Shards.ONE, 50, null);
    world.settings.put(Setting.WITNESS_EVERY_MS, 1000);
    world.lineages.expectForks();
    Network.Tap traffic =
        world.network.record(
            packet -> !(packet.body() instanceof Request request && request.hasWrite()));
    world.start(1);
    Operator operator = world.zone("z1").operator;
    List.of("job", "other").forEach(job -> operator.create(job, "eu").await());
    world.network.cut("z2", Caller.SINK);
    world.time.runFor(2000);
    operator.move("job", "z2").await();
    operator
        .drain(DrainPlan.newBuilder().setId("night").setPerMinute(1).putLabels("region", "us"))
        .await();
    world.zone("z2").operator.move("job", "z1").await();
    operator.getZone().await();
    Consumer<WorkerOrders> stream = _ -> {};
    var mutator = new Mutator(world.dice);

    for (int round = 0; round < 400; round++) {
      SimulatedZone zone = world.dice.pick(world.zones());
      sendMutated(world, mutator, world.dice.pick(traffic.packets()));
      send(world, world.dice.pick(world.sites()), mutator.mutate(Request.newBuilder()).build());
      WorkerReport report = mutator.mutate(WorkerReport.newBuilder()).build();
      zone.deliver(term -> term.leader().onWorkerReport(stream, report));
      if (world.dice.percent(1)) {
        world.dice.pick(world.sites()).replaceLeader();
      }
      world.time.runFor(20);
    }

    traffic.remove();
    world.sites().forEach(SimulatedSite::checkReplay);
    assertThat(world.zone("z1").operator.getZone().await().hasGetZone()).isTrue();
  }

  private static void sendMutated(World world, Mutator mutator, Packet real) {
    switch (mutator.mutate(real.body().toBuilder()).build()) {
      case PeerCall call -> world.zone(real.to()).hearCall(real.from(), call);
      case PeerAnswer answer -> world.zone(real.to()).hearAnswer(real.from(), answer);
      case Request request ->
          send(
              world,
              real.to().equals(Caller.SINK) ? world.sinks.getFirst() : world.zone(real.to()),
              request);
      default -> {}
    }
  }

  private static void send(World world, SimulatedSite<?> site, Request request) {
    Caller caller =
        request.hasWrite()
            ? new Caller("z1", Caller.Role.WORKER, "w")
            : request.hasAdvance() || request.hasReserve()
                ? new Caller("z1", Caller.Role.PEER, "1")
                : new Caller(site.name, Caller.Role.OPERATOR, "ada");
    world.books.expectCreate(request.getCreateJob().getState());
    site.call(Call.CLIENT, caller, request, _ -> {});
  }
}
