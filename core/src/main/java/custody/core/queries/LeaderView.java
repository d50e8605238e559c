package custody.core.queries;

import custody.api.Certificate;
import custody.api.DrainInfo;
import custody.api.Head;
import custody.api.JobInfo;
import custody.api.MoveRequest;
import custody.api.Policy;
import custody.api.TransferInfo;
import custody.api.ZoneInfo;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneJob;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the leader knows beyond the replicated state. No call's cost grows with the zone's jobs. */
public interface LeaderView {
  /** R16: why a job failed may quote its state, so other sites are told less. */
  JobInfo describe(String job, boolean ownSite);

  /** See {@code JobInfo.move_epoch}. */
  long firstEpochOf(MoveRequest move);

  TransferInfo describe(Transfer transfer);

  /** Visits a page of moves with no transfer. Returns the job to go on after, or "" at the end. */
  String pageWaitingMoves(String after, int limit, Consumer<TransferInfo> visitor);

  ZoneInfo.Builder zone();

  /** Adds the rates of a drain that is running. */
  DrainInfo withProgress(DrainInfo logged);

  /**
   * Why the job could not be sealed there now, if this zone had that policy and had first sent so
   * much.
   */
  @Nullable String objection(Head job, String to, Policy own, long aheadBytes);

  /** Why its replicas could not take the job after so many others, with so many bytes of states. */
  @Nullable String lackInReplicas(String job, String to, long jobs, long stateBytes);

  /** How much more that zone's workers of the kind can take. */
  long room(String zone, String kind);

  /** The same for kinds that share their room there. */
  String roomName(String zone, String kind);

  /** The room that a held job takes now. */
  long footprint(String job);

  /** About how large a held job's state is now. */
  int stateBytes(ZoneJob job);

  /** Runs the action once every record written so far is certified. */
  void whenCertified(Consumer<Certificate> action);
}
