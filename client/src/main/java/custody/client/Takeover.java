package custody.client;

import static custody.client.CustodyClient.await;

import custody.api.OrderTakeoverReply;
import custody.api.SinkJob;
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
    client.sink().shards().stream()
        .gather(Gatherers.mapConcurrent(client.sink().shards().size(), this::tryOrder))
        .flatMap(Optional::stream)
        .toList()
        .forEach(failure -> {
          throw failure;
        });
  }

  /** The jobs that the zone still holds, or that are on their way to or from it. */
  public Stream<SinkJob> remaining() {
    return client.sink().shards().stream().flatMap(shard -> shard.waitingFor(zone));
  }

  /** A job that has not been taken over, and why not. */
  public record Left(SinkJob job, String why) {}

  /** The jobs that {@link #remaining} gives, each with the reasons that the zones give for it. */
  public List<Left> explainRemaining() {
    return new TakeoverLeftovers(client, zone).explain(remaining().toList());
  }

  /** How many jobs {@link #remaining} would list. It takes far fewer round trips. */
  public long countRemaining() {
    return client.sink().shards().stream().mapToLong(shard -> shard.countWaitingFor(zone)).sum();
  }

  private Optional<CustodyException> tryOrder(ShardClient shard) {
    try {
      OrderTakeoverReply reply =
          Polling.until(
              () -> await(shard.orderTakeover(zone)), OrderTakeoverReply::hasAbsence, PATIENCE);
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
