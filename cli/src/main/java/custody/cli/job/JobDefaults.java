package custody.cli.job;

import static custody.client.CustodyClient.await;

import com.google.protobuf.ByteString;
import custody.api.CreateJobRequest;
import custody.api.Limits;
import custody.api.ZoneInfo;
import custody.cli.input.LabelOptions;
import custody.cli.input.Spelling;
import custody.cli.input.Times;
import custody.client.CustodyClient;
import custody.client.Polling;
import custody.core.Inputs;
import custody.drill.job.SettlementJob;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a new job is, unless its row in a file says otherwise. */
final class JobDefaults {
  private static final int SETTLEMENT_STATE_BYTES = 256;

  /** A zone has no worker for a moment after it, its leader or its only worker starts. */
  private static final Duration WAIT_FOR_A_WORKER = Duration.ofSeconds(10);

  @Option(names = "--zone", paramLabel = "ZONE", description = "Where it starts.")
  String zone = "";

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description = "Its step function. Default: settlement, where workers have that stand-in.")
  String kind = "";

  @Option(
      names = "--code-version",
      paramLabel = "N",
      description = "The version of its kind. Default: the oldest that its zone accepts.")
  int version;

  @Option(
      names = "--no-wait-for-copy",
      description =
          "Do not wait until a standby has the copy. Until then, a job dies with its zone.")
  boolean noWaitForCopy;

  @Mixin LabelOptions labels;

  @Option(
      names = "--every",
      paramLabel = "TIME",
      converter = Times.AsDuration.class,
      description = "How often a settlement job that is given no state pays. Default: 10s.")
  Duration every = Duration.ofSeconds(10);

  private final Map<String, Boolean> hasStandIn = new HashMap<>();

  /** The kind that was asked for, or else the stand-in, if the zone's workers have it. */
  String kindIn(CustodyClient client, String zone, String asked) {
    return kindIn(zone, () -> await(client.zone(zone).info()), asked);
  }

  String kindIn(String zone, Supplier<ZoneInfo> info, String asked) {
    if (!asked.isEmpty()) {
      return asked;
    }
    if (!hasStandIn.computeIfAbsent(zone, _ -> hasStandIn(info))) {
      throw new IllegalArgumentException(
          "say what kind of job it is, with --kind KIND: no worker of %s has the stand-in"
              .formatted(zone));
    }
    return SettlementJob.KIND;
  }

  private static boolean hasStandIn(Supplier<ZoneInfo> zone) {
    return Polling.until(zone, it -> it.getWorkersCount() > 0, WAIT_FOR_A_WORKER)
        .getWorkersList()
        .stream()
        .anyMatch(worker -> worker.getKindsList().contains(SettlementJob.KIND));
  }

  /** Checks the request as its zone will, so that a file with a bad row can be refused whole. */
  CreateJobRequest request(
      String job, String kind, Map<String, String> labels, @Nullable ByteString given) {
    ByteString state = given != null ? given : defaultState(job, kind);
    var _ = Inputs.name("a job's id", job);
    var _ = Inputs.name("a job's kind", kind);
    var _ = Inputs.labels(labels);
    var _ = Spelling.requireOne(job);
    labels.forEach((key, value) -> Spelling.requireOne(key + "=" + value));
    Inputs.atMost("the state", state.size(), Limits.STATE_BYTES, "bytes");
    return CreateJobRequest.newBuilder()
        .setJob(job)
        .setKind(kind)
        .setVersion(version)
        .setNoWaitForCopy(noWaitForCopy)
        .putAllLabels(new TreeMap<>(labels))
        .setState(state)
        .build();
  }

  private ByteString defaultState(String job, String kind) {
    return kind.equals(SettlementJob.KIND)
        ? SettlementJob.initialState(job, SETTLEMENT_STATE_BYTES, every.toMillis())
        : ByteString.EMPTY;
  }
}
