package custody.drill.run;

import custody.drill.ClusterPlan;
import custody.drill.scenario.Op;
import custody.drill.scenario.Scenario;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/** Estimates how full a zone can get, so that a hundred heaps fit on one machine. */
final class Sizing {
  private Sizing() {}

  static ClusterPlan plan(Scenario scenario) {
    return scenario
        .cluster()
        .plan()
        .withJobs(
            mostInOneZone(scenario, _ -> 1), mostInOneZone(scenario, Op.Create::stateBytes) >> 20);
  }

  /** Counts every arrival and no departure. */
  private static long mostInOneZone(Scenario scenario, ToLongFunction<Op.Create> weight) {
    Map<String, Long> load = new HashMap<>();
    for (Op.Create create : scenario.jobs().creators()) {
      load.merge(create.zone(), create.count() * weight.applyAsLong(create), Long::sum);
    }
    long total = load.values().stream().reduce(0L, Long::sum);
    scenario
        .ops(Op.Move.class)
        .forEach(move -> {
          Op.Create creator = Objects.requireNonNull(scenario.jobs().creator(move.job()));
          load.merge(move.to(), weight.applyAsLong(creator), Long::sum);
        });
    scenario
        .ops(Op.Drain.class)
        .filter(drain -> !drain.undoes())
        .forEach(drain -> {
          List<String> to = drain.to().isEmpty() ? scenario.zones() : drain.to();
          long share = load.getOrDefault(drain.zone(), 0L) / Math.max(1, to.size() - 1);
          to.stream()
              .filter(zone -> !zone.equals(drain.zone()))
              .forEach(zone -> load.merge(zone, share, Long::sum));
        });
    return Math.min(total, load.values().stream().reduce(0L, Math::max));
  }
}
