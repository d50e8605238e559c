package custody.drill.run;

import custody.api.Federation;
import custody.api.Site;
import custody.drill.ClusterLayout;
import custody.drill.record.Outage;
import custody.drill.record.Relayed;
import custody.drill.record.Usage;
import custody.drill.scenario.Line;
import custody.drill.scenario.Op;
import custody.drill.scenario.Scenario;
import custody.transport.Route;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** A cluster that somebody else runs. Its links are real, and its faults come from outside. */
record RunningStage(Federation federation, ClusterLayout layout) implements Stage {
  /** Throws if the scenario asks for what this cluster lacks, or for a fault. */
  void checkCanPlay(Scenario scenario) {
    List<String> zones = federation.getZonesList().stream().map(Site::getName).toList();
    for (String zone : scenario.zones()) {
      if (!zones.contains(zone)) {
        throw new IllegalArgumentException(
            "The scenario needs a zone %s, and the cluster has only %s. Lower \"zones\"."
                .formatted(zone, String.join(", ", zones)));
      }
    }
    Optional<Line> fault = scenario.lines().filter(it -> it.op() instanceof Op.Fault).findFirst();
    if (fault.isPresent()) {
      throw new IllegalArgumentException(
          "Scenario line %d: a drill causes faults only in a cluster of its own. Remove the line, and cause the fault from outside."
              .formatted(fault.get().number()));
    }
  }

  @Override
  public Route route(String site) {
    return Route.DIRECT;
  }

  @Override
  public boolean sharesClock() {
    return false;
  }

  /** Here a {@code link} line only tells the report what the real round trip is. */
  @Override
  public void setLink(Op.Link link) {}

  /** And a {@code site} line, what the real uplink is. */
  @Override
  public void setSite(Op.Site site) {}

  @Override
  public Optional<String> otherVersion() {
    return Optional.empty();
  }

  @Override
  public OptionalLong sentBytes(String site) {
    return OptionalLong.empty();
  }

  @Override
  public Optional<Relayed> relayed() {
    return Optional.empty();
  }

  @Override
  public List<CompletableFuture<Outage.Builder>> inflict(Op.Fault fault, Span span) {
    throw new IllegalStateException("a scenario with faults should have been refused");
  }

  @Override
  public void endSetUp() {}

  @Override
  public void startMeter() {}

  @Override
  public Optional<Usage> readMeter() {
    return Optional.empty();
  }

  @Override
  public List<String> mishaps() {
    return List.of();
  }

  @Override
  public void close() {}
}
