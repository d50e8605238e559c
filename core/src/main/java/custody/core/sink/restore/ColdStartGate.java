package custody.core.sink.restore;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import custody.api.AdvanceRequest;
import custody.api.ExcuseZonesReply;
import custody.api.ExcuseZonesRequest;
import custody.api.Federation;
import custody.api.Limits;
import custody.api.Request;
import custody.api.Shards;
import custody.api.Site;
import custody.core.Feature;
import custody.core.Host;
import custody.core.Inputs;
import custody.core.KnownSites;
import custody.core.Refused;
import custody.core.log.Awaited;
import custody.core.sink.ShardMetadata;
import custody.core.sink.SinkRequests;
import custody.core.sink.SinkState;
import custody.core.sink.restore.OutsideCopy.State;
import custody.core.sink.shipping.OffsiteChoice;
import custody.core.sink.shipping.Shipper;
import custody.lineage.Hashes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * R14: after a cold start, a shard serves nothing until it has checked that it lost nothing. From
 * inside, a restore from a backup looks like any other cold start.
 *
 * <p>The check asks the database, the off-site log and every zone for their newest marks. If the
 * log was keeping up, a few zones may stay silent past {@link #ZONES_WAIT_MS}. The shard then
 * resumes, by logging its running {@link Processes}. Nothing else about the check is logged, so a
 * new leader starts it again.
 *
 * <p>Zones can be restored too, so only a log is sure to show a restore. A shard of format 6
 * therefore resumes only once it has begun one, or its operator has chosen to go without.
 *
 * <p>A recovered shard also stays shut until its {@link Recovery} has ended, which asks the zones
 * more.
 *
 * <p>{@link GateState} lists the states and their transitions. {@code lab/models/coldsink.cc}
 * models the rule.
 */
public final class ColdStartGate {
  static final long ZONES_WAIT_MS = 10_000;

  private static final int MOST_NAMED = 8;

  private final SinkState state;
  private final KnownSites trust;
  private final MarkChain history;
  private final Federation federation;
  private final ShardMetadata metadata;
  private final Processes processes;
  private final MarkHandler marks;
  private final OutsideCopy database;
  private final Shipper offsiteLog;
  private final OffsiteChoice choice;
  private final RecoveryHandler recovery;
  private final Host host;
  private final long ledSinceMs;

  /** Differs in each term, so that no answer to an earlier check counts for this one. */
  private final long inquiry;

  private final Set<String> answeredOrExcused = new HashSet<>();
  private boolean excusedLog;

  // Each is set once and for good, in this order.
  private boolean passed;
  private boolean resumed;

  /** As the invariants last saw it. Nothing else reads this. */
  private GateState lastChecked = GateState.CHECKING;

  public ColdStartGate(
      SinkState state,
      Federation federation,
      ShardMetadata metadata,
      Processes processes,
      MarkHandler marks,
      OutsideCopy database,
      Shipper offsiteLog,
      OffsiteChoice choice,
      RecoveryHandler recovery,
      Host host,
      ByteString secret) {
    this.state = state;
    this.trust = state.trust();
    this.history = state.ledger().history();
    this.federation = federation;
    this.metadata = metadata;
    this.processes = processes;
    this.marks = marks;
    this.database = database;
    this.offsiteLog = offsiteLog;
    this.choice = choice;
    this.recovery = recovery;
    this.host = host;
    this.ledSinceMs = host.monotonicMs();
    this.inquiry = Hashes.sha256(secret).asReadOnlyByteBuffer().getLong() | 1;
  }

  private GateState stage() {
    if (isHalted()) {
      return GateState.HALTED;
    } else if (!passed) {
      return GateState.CHECKING;
    } else if (marks.isJudging()) {
      return GateState.JUDGING;
    } else if (!resumed) {
      return GateState.AWAITING_LOG;
    }
    return recovery.isUnderWay() ? GateState.RECOVERING : GateState.OPEN;
  }

  /** Whether the shard may decide, confirm, list or release anything. */
  public boolean isOpen() {
    return stage() == GateState.OPEN;
  }

  /** Whether it may at least take what a recovery waits for. */
  public boolean mayDecide() {
    return isOpen() || stage() == GateState.RECOVERING;
  }

  /** Whether the shard has lost nothing, for all that anyone has shown. */
  public boolean hasPassed() {
    return mayDecide() || stage() == GateState.AWAITING_LOG;
  }

  /** Whether this leader has seen that the start was not cold, or has finished the check. */
  public boolean hasResumed() {
    return resumed;
  }

  /** Why it is not open. A caller should try again, unless the shard has halted. */
  public Refused refusal() {
    if (isHalted()) {
      return Refused.dataLoss("the sink has halted: " + history.halted());
    }
    String awaiting = describe();
    if (awaiting.isEmpty()) {
      return Refused.unavailable("the sink is checking that it lost nothing");
    }
    String wayOut = ". If one cannot come back, see `custody federation excuse --help`";
    boolean canExcuse = awaitsEarlierLog() || !awaitedZones().isEmpty();
    return Refused.unavailable("the sink " + awaiting + (canExcuse ? wayOut : ""));
  }

  /** For a request that has waited since it passed, in which time the shard may have halted. */
  public void requireOpenFor(Request request) {
    if (!isOpen() && !SinkRequests.passesShutGate(request)) {
      throw refusal();
    }
  }

  /** Resumes if it can. Returns whether it has just done so. */
  public boolean update() {
    if (mayDecide()) {
      recovery.endIfComplete();
    }
    if (isChecking() && !marks.isJudging() && processes.haveMostAnswered() && !awaitsChoice()) {
      // 0.3.1 logs its processes at once, beside those whom it awaits.
      boolean isWarm = processes.areMostLogged() && !awaitsAnyone(metadata.note.getAwaited());
      passed = isWarm || (recovery.isUnderWay() ? awaitedCopies() : awaited()).isEmpty();
      if (passed) {
        marks.begin();
      }
    }
    if (stage() != GateState.AWAITING_LOG || needsLog()) {
      return false;
    }
    resumed = true;
    if (metadata.note.hasAwaited()) {
      metadata.edit().clearAwaited();
    }
    processes.log();
    return true;
  }

  /** Notes whether the log is behind, for the check of any copy that is made of the data now. */
  public void tick() {
    boolean was = metadata.note.getLogIsBehind();
    boolean is = offsiteLog.isFallingBehind() || (was && !offsiteLog.hasCaughtUp());
    if (is != was && isOpen() && state.format().has(Feature.REQUIRED_LOG)) {
      metadata.edit().setLogIsBehind(is);
    }
  }

  private static boolean awaitsAnyone(Awaited logged) {
    return logged.getDatabase() || logged.getZonesCount() > 0;
  }

  /**
   * Takes a call that a zone made itself, once all of its marks have passed. Returns the inquiry
   * that the zone has yet to answer, or 0.
   */
  public long onCall(AdvanceRequest call) {
    if (call.getTestimony() == inquiry && !recovery.isUnderWay()) {
      answeredOrExcused.add(call.getZone());
    }
    return resumed || answeredOrExcused.contains(call.getZone()) ? 0 : inquiry;
  }

  /** The operator gives up whatever only these witnesses know, for this check alone. */
  public ExcuseZonesReply.Builder excuse(ExcuseZonesRequest request) {
    if (isHalted()) {
      throw refusal();
    }
    Inputs.atMost("the request", request.getZonesCount(), Limits.PAGE_ITEMS, "zones");
    if (request.getZonesCount() == 0 && !request.getEarlierLog()) {
      throw Refused.invalid("name the zones to excuse");
    }
    List<String> known = zones().toList();
    for (String zone : request.getZonesList()) {
      if (!known.contains(Inputs.name("a zone's name", zone))) {
        throw Refused.notFound("zone " + zone + " is unknown here; check its name");
      }
    }
    List<String> excused =
        awaitedZones().stream().filter(request.getZonesList()::contains).toList();
    answeredOrExcused.addAll(excused);
    if (recovery.isUnderWay()) {
      excused.forEach(recovery::excuse);
    }
    boolean excusesLog = request.getEarlierLog() && awaitsEarlierLog();
    excusedLog |= excusesLog;
    return ExcuseZonesReply.newBuilder()
        .addAllExcused(excused)
        .setExcusedEarlierLog(excusesLog)
        .setAwaiting(describe());
  }

  /** For the operator, worded to follow "the sink". Empty if it waits for nobody. */
  public String describe() {
    if (awaitsChoice()) {
      return "serves nothing until it has an off-site log. " + OffsiteChoice.HOW;
    }
    List<String> who = awaited();
    if (who.isEmpty()) {
      return stage() == GateState.AWAITING_LOG
          ? "serves nothing until it has begun its off-site log"
          : "";
    }
    return (recovery.isUnderWay()
            ? "is being recovered, and serves nothing until it has heard from "
            : "has restarted, and serves nothing until it has heard that it lost nothing from ")
        + String.join(", ", who.subList(0, Math.min(who.size(), MOST_NAMED)))
        + (who.size() > MOST_NAMED ? " and " + (who.size() - MOST_NAMED) + " more" : "");
  }

  public List<String> awaitedZones() {
    if (recovery.isUnderWay() && !isHalted()) {
      return recovery.awaitedZones().stream()
          .filter(it -> !answeredOrExcused.contains(it))
          .toList();
    }
    // A new shard asks too, since it cannot tell itself from a wiped one.
    if (!isChecking() || awaitsChoice()) {
      return List.of();
    }
    List<String> asked = zones().filter(zone -> !trust.isWrittenOff(zone)).toList();
    List<String> silent = asked.stream().filter(zone -> !answeredOrExcused.contains(zone)).toList();
    return silent.size() <= mayStaySilent(asked.size()) ? List.of() : silent;
  }

  /**
   * Only zones know of decisions that the log lacks. A copy that went on without them would ship
   * its own, and the true data could then never come back.
   */
  private int mayStaySilent(int zones) {
    boolean logSuffices = offsiteLog.state() == State.COMPARED && !metadata.note.getLogIsBehind();
    boolean isTimeUp = host.monotonicMs() - ledSinceMs >= ZONES_WAIT_MS;
    return logSuffices && isTimeUp ? Math.max(1, (zones - 1) / 2) : 0;
  }

  /**
   * An empty log may have replaced one that knew better, even one that these rows are too old to
   * name. A shard of format 4 cannot begin a log, so it finds an empty one at every restart.
   */
  private boolean awaitsEarlierLog() {
    boolean hasPast = state.ledger().outbox().hasLog() || state.ledger().totals().getJobs() > 0;
    return isChecking()
        && offsiteLog.hasFoundEmptyLog()
        && hasPast
        && state.format().has(Feature.OFFSITE_LOG)
        && !excusedLog;
  }

  private List<String> awaited() {
    return Stream.concat(awaitedCopies().stream(), awaitedZones().stream()).toList();
  }

  private List<String> awaitedCopies() {
    var who = new ArrayList<String>();
    if (isChecking() && offsiteLog.state() == State.UNCOMPARED) {
      who.add("its off-site log");
    }
    if (awaitsEarlierLog()) {
      who.add("any off-site log that it had before this empty one");
    }
    if (isChecking() && (database.state() == State.UNCOMPARED || recovery.isImporting())) {
      who.add("its database");
    }
    return who;
  }

  /** A zone may have joined after the backup, so the federation file counts too. */
  private Stream<String> zones() {
    return Stream.concat(trust.sites().stream(), federation.getZonesList().stream())
        .map(Site::getName)
        .filter(name -> !Shards.isSink(name))
        .distinct()
        .sorted();
  }

  private boolean isChecking() {
    return stage() == GateState.CHECKING;
  }

  private boolean needsLog() {
    return state.format().has(Feature.REQUIRED_LOG) && choice.lacksLog();
  }

  private boolean awaitsChoice() {
    return !resumed && !isHalted() && needsLog() && !choice.expectsLog();
  }

  private boolean isHalted() {
    return !history.halted().isEmpty();
  }

  public void checkInvariants() {
    verify(passed || !resumed, "a shard resumes only once it has passed the check");
    verify(
        lastChecked.leadsTo(stage()),
        "the gate never goes back, as from %s to %s",
        lastChecked,
        stage());
    lastChecked = stage();
  }
}
