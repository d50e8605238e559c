package custody.drill.check;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.GsonBuilder;
import custody.promises.Promise;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What report.json holds. docs/drills.md defines each field.
 *
 * @param violations the first thousand of {@code violationCount}
 */
public record Report(
    int format,
    List<Violation> violations,
    long violationCount,
    List<String> problems,
    Moves moves,
    Spread handoffMs,
    Spread overheadMs,
    Spread blackoutMs,
    Spread firstPaymentMs,
    Map<String, Spread> byPrefix,
    List<Drain> drains,
    long peakUnsettled,
    double settleAfterHealMs,
    double longestStallMs,
    Caught caughtByCuts,
    Payments payments,
    Audits audits,
    Cost cost,
    @Nullable Carriers carriers,
    double donePerSecond,
    List<LeaderPause> leaderPauses,
    Spread refusalMs,
    Spread sendLagMs,
    Checked checked,
    double setUpSeconds,
    List<Second> bySecond) {

  /** A broken promise. The job is empty if it is not about one. */
  public record Violation(Promise promise, Check check, String job, String evidence) {}

  /** How the {@code move} lines ended. {@code failures} splits {@code failed} by reason. */
  public record Moves(
      long requested,
      long done,
      long returned,
      long failed,
      long unsettled,
      Map<String, Long> refused,
      Map<String, Long> failures) {}

  /** How a {@code drain} line ended. */
  public record Drain(String zone, long moved, long left, double seconds, Spread handoffMs) {}

  /** The transfers that were under way when a cut between their sites healed. */
  public record Caught(Spread settleAfterHealMs, long admittedBeforeHeal, long returned) {}

  /** What the ledger shows. The probes' writes are left out of {@code staleRejected}. */
  public record Payments(long accepted, long staleRejected, long doubled, long lost, long early) {}

  /** How the {@code audit} lines ended. */
  public record Audits(long verified, long failed) {}

  /**
   * Each is null if the cluster was not the drill's own, or if it is per move and none was done.
   */
  public record Cost(
      @Nullable Double cpuMsPerMove,
      @Nullable Double signaturesPerMove,
      @Nullable Double replicaRssMibMax,
      @Nullable Double diskBytesPerMove,
      @Nullable Double diskBytesPerMovePerReplica,
      @Nullable Double drillCpuMsPerMove) {}

  /**
   * The longest that a site's waiting moves went without one being done, after a leader's fault.
   */
  public record LeaderPause(int line, String op, String zone, double atMs, double pauseMs) {}

  /** Messages between sites, by what carried them. */
  public record Carriers(long quic, long grpc) {}

  /** How much evidence there was. */
  public record Checked(long jobs, long records, long staleProbes) {}

  /**
   * The moves heard done in one second of the run, and the handoff of those that fell due in it.
   */
  public record Second(long second, long done, Spread handoffMs) {}

  public boolean promisesHeld() {
    return violationCount == 0;
  }

  /** A run with a problem was not the one that its scenario describes, so it proves nothing. */
  public boolean passed() {
    return promisesHeld() && problems.isEmpty();
  }

  public String toJson() {
    return new GsonBuilder()
        .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
        .serializeNulls()
        .disableHtmlEscaping()
        .setPrettyPrinting()
        .create()
        .toJson(this);
  }
}
