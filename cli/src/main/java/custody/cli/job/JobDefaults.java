package custody.cli.job;

import com.google.protobuf.ByteString;
import custody.api.CreateJobRequest;
import custody.api.Limits;
import custody.cli.input.LabelOptions;
import custody.cli.input.Times;
import custody.core.Inputs;
import custody.drill.job.SettlementJob;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a new job is, unless its row in a file says otherwise. */
final class JobDefaults {
  private static final int SETTLEMENT_STATE_BYTES = 256;

  @Option(names = "--zone", paramLabel = "ZONE", description = "Where it starts.")
  String zone = "";

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description = "Its step function. Default: settlement, the built-in stand-in.")
  String kind = SettlementJob.KIND;

  @Mixin LabelOptions labels;

  @Option(
      names = "--every",
      paramLabel = "TIME",
      converter = Times.AsDuration.class,
      description = "How often a settlement job that is given no state pays. Default: 10s.")
  Duration every = Duration.ofSeconds(10);

  /** Checks the request as its zone will, so that a file with a bad row can be refused whole. */
  CreateJobRequest request(
      String job, String kind, Map<String, String> labels, @Nullable ByteString given) {
    ByteString state = given != null ? given : defaultState(job, kind);
    var _ = Inputs.name("a job's id", job);
    var _ = Inputs.name("a job's kind", kind);
    var _ = Inputs.labels(labels);
    Inputs.atMost("the state", state.size(), Limits.STATE_BYTES, "bytes");
    return CreateJobRequest.newBuilder()
        .setJob(job)
        .setKind(kind)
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
