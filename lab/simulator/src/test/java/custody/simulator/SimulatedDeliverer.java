package custody.simulator;

import custody.api.Caller;
import custody.api.Reply;
import custody.api.Request;
import custody.client.deliver.Bank;
import custody.client.deliver.Deliverer;
import custody.client.deliver.Shard;
import custody.core.Refused;
import java.util.List;
import java.util.function.Consumer;

/** One process of {@code custody deliver}, which can be paused or killed. */
final class SimulatedDeliverer implements Shard, Bank {
  static final String URL = "https://bank.example/payments";

  private static final int TIMEOUT_MS = 3000;

  final Deliverer rules;
  final Loop loop;
  String url = URL;
  boolean isCutFromBank;

  private final World world;
  private final SimulatedSink sink;
  private final SimulatedBank bank;

  SimulatedDeliverer(World world, SimulatedSink sink, SimulatedBank bank, long copy) {
    this.world = world;
    this.sink = sink;
    this.bank = bank;
    loop = new Loop(world.time, () -> {});
    rules = new Deliverer(this, this, world.time::nowMs, copy, Long.MAX_VALUE);
    world.time.after(0, this::tick);
  }

  private void tick() {
    loop.run(() -> {
      rules.tick();
      world.time.after(Deliverer.TICK_MS, this::tick);
    });
  }

  @Override
  public String name() {
    return sink.name;
  }

  /** Like the real client, it sends a call again if that gets no answer. */
  @Override
  public void call(Request.Builder request, Consumer<Reply> done) {
    var operator = new Caller(sink.name, Caller.Role.OPERATOR, "deliver");
    var call = new Call(world, sink, operator, request.build());
    call.then(reply -> world.time.after(0, () -> loop.run(() -> done.accept(reply))));
    world.time.after(
        TIMEOUT_MS,
        () -> {
          if (!call.isAnswered()) {
            call.giveUp();
            call.then(_ -> {});
            loop.run(() -> done.accept(Refused.expired().reply().build()));
          }
        });
  }

  @Override
  public String endpoint() {
    return url;
  }

  @Override
  public Runnable post(List<Line> payments, Consumer<Result> done) {
    Consumer<Result> onLoop = result -> loop.run(() -> done.accept(result));
    if (isCutFromBank) {
      world.time.after(1, () -> onLoop.accept(new Unreachable("cut")));
    } else {
      bank.post(payments, onLoop);
    }
    // The bank may still pay a request whose connection is closed.
    return () -> {};
  }
}
