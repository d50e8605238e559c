package custody.drill.check;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.GsonBuilder;
import custody.promises.Promise;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What report.json holds, with names in snake case. Requests in the warm-up are not measured.
 *
 * @param otherBuild with {@code --build}, the version of the replicas and workers; otherwise null
 * @param violations the first thousand of {@code violationCount}
 * @param problems how the run differed from its scenario: a process crashed, a line failed, the
 *     proxies lost packets, or most messages went over gRPC though no link blocks UDP
 * @param moves a refusal for overload is not retried, and counts as failed
 * @param handoffMs from a line's {@code at_ms} until the client hears "done"
 * @param overheadMs each handoff less the longer of the sender's round trips to the receiver and to
 *     the job's shard
 * @param blackoutMs from a job's stop at the sender until the receiver's worker logs that it may
 *     step. Drained jobs count
 * @param firstPaymentMs from that stop to the first payment from the receiver, for the jobs that
 *     were due by the time they could step
 * @param firstPaymentOverheadMs each of those less the one-way trips from sender to receiver to
 *     shard
 * @param latenessMs from each step's due time until the sink took it, for the steps that fell due
 *     before every move had settled. One that was never paid counts until then
 * @param byPrefix the handoffs of each {@code create} line's jobs
 * @param drains their handoffs count from each job's slot in the pace
 * @param peakUnsettled the most transfers that the zones together reported. They are asked every 25
 *     ms times their number, and 100 ms apart at least
 * @param settleAfterHealMs the longest from a cut's end until a transfer that it caught was
 *     answered and its job started, and paid if it was due
 * @param longestStallMs what promise 4 is judged by: the longest that a transfer stayed stalled
 *     after a fault in its way, with no other in force. A killed process heals at its restart, so
 *     the JVM's start counts. A transfer that never settled is a violation, and is left out
 * @param cost CPU of every process, the drill's included; memory and growth on disk of the zones'
 *     replicas, with job state and Raft log
 * @param refusalMs how long refusals for overload took
 * @param sendLagMs how late the drill itself sent moves, which is part of {@code handoffMs}
 * @param begunMs the drill's clock when {@code at_ms} was 0, in Unix time
 */
public record Report(
    int format,
    @Nullable String otherBuild,
    List<Violation> violations,
    long violationCount,
    List<String> problems,
    Moves moves,
    Spread handoffMs,
    Spread overheadMs,
    Spread blackoutMs,
    Spread firstPaymentMs,
    Spread firstPaymentOverheadMs,
    Spread latenessMs,
    Map<String, Spread> byPrefix,
    Map<String, Spread> blackoutByPrefix,
    Map<String, Spread> latenessByPrefix,
    List<Drain> drains,
    List<CutOff> cutOffs,
    List<Takeover> takeovers,
    @Nullable Instructions instructions,
    long peakUnsettled,
    double settleAfterHealMs,
    double longestStallMs,
    Caught caughtByCuts,
    Payments payments,
    Audits audits,
    Cost cost,
    @Nullable Carriers carriers,
    @Nullable Proxies proxies,
    double donePerSecond,
    List<LeaderPause> leaderPauses,
    Spread refusalMs,
    Spread sendLagMs,
    Checked checked,
    double setUpSeconds,
    long begunMs,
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

  /**
   * How a {@code drain} line ended, and what happened meanwhile. A state's crossing time is what it
   * needs to pass the narrowest cap on its way, with that cap to itself.
   *
   * @param stateBytes the size of the states that it moved
   * @param wireBytes all that the zone sent to other sites meanwhile, lost or not, with packets'
   *     headers; null if no line of the scenario needs the proxies
   * @param uplinkShare {@code stateBytes} over what the zone's uplink could have carried meanwhile;
   *     null if it has no cap
   * @param blackoutOverFloorMs its jobs' blackouts, each less the one-way trip and the crossing
   *     time, by the size of the state in bytes
   * @param latenessMs of every job's steps that were due and unpaid at some moment of the drain
   * @param otherMovesOverFloorMs the overhead of each single move that was asked for meanwhile and
   *     done, less its crossing time
   * @param waitedFor how often the zone named each limit, when the drill asked once a second
   */
  public record Drain(
      String zone,
      long moved,
      long left,
      boolean cancelled,
      boolean undo,
      double seconds,
      Spread handoffMs,
      long stateBytes,
      @Nullable Long wireBytes,
      @Nullable Double uplinkShare,
      Map<Integer, Spread> blackoutOverFloorMs,
      Spread latenessMs,
      Spread otherMovesOverFloorMs,
      Map<String, Long> waitedFor) {}

  /**
   * The jobs that fell due together, at one {@code due_at_ms}.
   *
   * @param allPaidMs from that time until the last had paid, or until the run's end if some had not
   * @param latestMs the most that one of them was late, from its own due time. Jobs that fell due
   *     at one exact instant would have needed between this and {@code allPaidMs}
   * @param dueAfterMs from that time until each really fell due, which is as long as the sink took
   *     to hear of its creation
   */
  public record CutOff(
      long dueAtMs, long jobs, long unpaid, long allPaidMs, long latestMs, Spread dueAfterMs) {}

  /**
   * How well the proxies kept up with UDP packets.
   *
   * @param lost by falling behind, which is a problem
   * @param late delivered over 10 ms after the time that the scenario gives them
   */
  public record Proxies(long packets, long lost, long late, double lagMsMax) {}

  /** The transfers that were under way when a cut between their sites healed. */
  public record Caught(Spread settleAfterHealMs, long admittedBeforeHeal, long returned) {}

  /** What the ledger shows. The probes' writes are left out of {@code staleRejected}. */
  public record Payments(long accepted, long staleRejected, long doubled, long lost, long early) {}

  /**
   * What came of a {@code fence} line.
   *
   * @param stranded the jobs that were left with the zone at the end
   * @param seconds from the line until the last job had replayed, and paid if it was due
   */
  public record Takeover(String zone, long jobs, long stranded, double seconds) {}

  /**
   * Counts the instructions that were acknowledged.
   *
   * @param unanswered those that were not, and that may or may not have been paid
   * @param waitMs from a line's {@code at_ms} to its payment
   */
  public record Instructions(
      long sent,
      long paid,
      long doubled,
      long lost,
      long reordered,
      long unanswered,
      Spread waitMs) {}

  /** How the {@code audit} lines ended. */
  public record Audits(long verified, long failed) {}

  /**
   * Each is null if the cluster was not the drill's own, or if it is per move and none was done.
   *
   * @param writtenBytesPerStateByte what all replicas wrote to their disks, the sink's included,
   *     over the size of the states that were moved
   */
  public record Cost(
      @Nullable Double cpuMsPerMove,
      @Nullable Double signaturesPerMove,
      @Nullable Double replicaRssMibMax,
      @Nullable Double diskBytesPerMove,
      @Nullable Double diskBytesPerMovePerReplica,
      @Nullable Double drillCpuMsPerMove,
      @Nullable Double writtenBytesPerStateByte) {}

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
