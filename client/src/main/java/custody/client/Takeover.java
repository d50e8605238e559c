package custody.client;

import static custody.client.CustodyClient.await;

import custody.api.OrderTakeoverReply;
import custody.api.SinkJob;
import custody.transport.Changes;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Has a silent zone's standbys take over its jobs. Each shard decides for itself, so this only asks
 * them all. Its methods block, and throw {@link CustodyException}. Each is safe to repeat.
 */
public final class Takeover {
  /** How long a zone's last calls may go on arriving. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final CustodyClient client;
  private final String zone;
  private final Consumer<String> progress;

  Takeover(CustodyClient client, String zone, Consumer<String> progress) {
    this.client = client;
    this.zone = zone;
    this.progress = progress;
  }

  /**
   * Has every shard log that the zone is absent. If one fails, the others have still been asked.
   */
  public void order() {
    order("");
  }

  /** The same, with a reason for each job's lineage. */
  public void order(String reason) {
    var _ = Operation.run(() -> orderAtEveryShard(reason));
  }

  private List<ShardClient> orderAtEveryShard(String reason) {
    Changes ofOrder = Changes.current();
    List<ShardClient> shards = client.sink().shards();
    shards.stream()
        .gather(
            Gatherers.mapConcurrent(
                shards.size(), shard -> ofOrder.during(() -> tryOrder(shard, reason))))
        .flatMap(Optional::stream)
        .toList()
        .forEach(failure -> {
          throw failure;
        });
    return shards;
  }

  /** The jobs that the zone still holds, or that are on their way to or from it. */
  public Stream<SinkJob> remaining() {
    return client.sink().shards().stream().flatMap(shard -> shard.waitingFor(zone));
  }

  /** Whether the sink has heard the zone again, so that no shard lets its jobs be taken over. */
  public boolean isZoneBack() {
    var sink = await(client.sink().info());
    return sink.getAbsencesList().stream().noneMatch(it -> it.getZone().equals(zone))
        && sink.getEndedAbsencesList().stream().anyMatch(it -> it.getZone().equals(zone));
  }

  /** A job that has not been taken over, and why not. */
  public record Left(SinkJob job, String why) {}

  /** The jobs that {@link #remaining} gives, each with the reasons that the zones give for it. */
  public List<Left> explainRemaining() {
    return new TakeoverLeftovers(client, zone).explain(remaining().toList());
  }

  /** How many jobs {@link #remaining} would list. It takes far fewer round trips. */
  public long countRemaining() {
    return client.sink().countWaitingFor(zone).jobs();
  }

  /**
   * Finds out what an order would do, and changes nothing. It asks only the sink and the standbys,
   * so the zone may be up or down.
   *
   * @param sample how many jobs of each kind each standby replays. Unless it is 0, this needs the
   *     sink's operator
   */
  public TakeoverForecast rehearse(int sample) {
    return new TakeoverRehearsal(client, zone, sample).run(remaining());
  }

  private Optional<CustodyException> tryOrder(ShardClient shard, String reason) {
    try {
      OrderTakeoverReply reply =
          Polling.until(
              () -> await(shard.orderTakeover(zone, reason)),
              OrderTakeoverReply::hasAbsence,
              PATIENCE);
      if (!reply.hasAbsence()) {
        return Optional.of(
            CustodyException.refused(
                Status.Code.FAILED_PRECONDITION,
                "%s is running: %s hears it. Drain it instead".formatted(zone, shard.name())));
      }
      progress.accept(
          "%s is absent at %s. Its standbys are %s."
              .formatted(
                  zone, shard.name(), String.join(", ", reply.getAbsence().getStandbysList())));
      return Optional.empty();
    } catch (CustodyException e) {
      return Optional.of(e);
    }
  }
}
