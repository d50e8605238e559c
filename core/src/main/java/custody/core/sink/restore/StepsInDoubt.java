package custody.core.sink.restore;

import com.google.protobuf.ByteString;
import custody.api.ConfirmedStep;
import custody.api.Decision;
import custody.api.GetHeadsRequest;
import custody.api.JobVersions;
import custody.api.KnownStep;
import custody.api.ListInDoubtReply;
import custody.api.ListInDoubtRequest;
import custody.api.Payment;
import custody.api.PaymentIds;
import custody.api.RecordType;
import custody.api.RecoveringZone;
import custody.api.RecoveryInfo;
import custody.api.ReportStepsReply;
import custody.api.ReportStepsRequest;
import custody.api.ReserveRequest;
import custody.api.Resolution;
import custody.api.Resolution.Outcome;
import custody.api.ResolveInDoubtRequest;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.StepOfJob;
import custody.api.Versions;
import custody.api.Write;
import custody.core.Feature;
import custody.core.Key;
import custody.core.KnownSites;
import custody.core.Store;
import custody.core.log.ShardNote;
import custody.core.log.UnprovenStep;
import custody.core.sink.Ledger;
import custody.core.sink.delivery.Decisions;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.ledger.Steps;
import custody.core.sink.ledger.Tables;
import custody.core.sink.reads.TablePage;
import custody.core.sink.restore.ConfirmedEffects.Verdict;
import custody.core.sink.time.Offset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * S8: the steps that the shard confirmed before a recovery, and that its off-site log lacked.
 *
 * <p>Each gets a line in the ledger with no effects and no hash. So it is never paid again, a
 * reader moves no money for it, and a replay accepts whatever it computes. The first replay's
 * effects are kept beside the ledger, for the operator to release or settle.
 */
public final class StepsInDoubt {
  private static final char TABLE = Tables.STEPS_IN_DOUBT;

  /** A copy of each that is released, until it is delivered. */
  private static final char RELEASED = Tables.RELEASED_STEPS;

  /** Steps whose zone is not known to have held the job. The record that shows it may follow. */
  private static final char UNPROVEN = Tables.UNPROVEN_STEPS;

  /** So that applying an entry stays quick, whatever a zone claims. */
  private static final int MOST_IN_REPORT = 20_000;

  private static final int MOST_IN_WRITE = 1000;

  private final Ledger ledger;
  private final Store store;
  private final KnownSites trust;
  private final Recovery recovery;
  private final SinkInfo.Builder totals;
  private final ConfirmedEffects confirmed;
  private long lastReplayAt;

  public StepsInDoubt(Ledger ledger, KnownSites trust, Recovery recovery, SinkInfo.Builder totals) {
    this.ledger = ledger;
    this.store = ledger.store();
    this.trust = trust;
    this.recovery = recovery;
    this.totals = totals;
    this.confirmed = new ConfirmedEffects(store);
  }

  /** Whether the ledger lacks this step, and may have lost it. */
  boolean isLost(KnownStep known) {
    LedgerJob job = ledger.find(known.getJob());
    return believed(job, known).getStep() > job.lastStep() && mayHaveLostSteps(job);
  }

  /** Whether the step is in doubt, or may turn out to be. */
  boolean wantsHashOf(ConfirmedStep step) {
    return ledger.has(Feature.PROVEN_REPLAYS)
        && (has(step.getJob(), step.getStep())
            || isLost(
                KnownStep.newBuilder().setJob(step.getJob()).setStep(step.getStep()).build()));
  }

  /** Whether the job's holder knows when the step after an imported one falls due. */
  boolean givesDueTimeOfImported(String zone, KnownStep known) {
    LedgerJob job = ledger.find(known.getJob());
    return known.getDueMs() != 0
        && known.getStep() == job.lastStep()
        && !job.hasSchedule()
        && recovery.wasImported(job.lastSequence())
        && !has(job.id(), job.lastStep())
        && zone.equals(job.hasHead() ? holderOf(job) : job.reservedBy());
  }

  private long dateOfGiven(KnownStep known, long sequence) {
    return recovery.dateOfGiven(known.getDueMs(), sequence, ledger.offset().ms());
  }

  /** A job that has paid since the recovery has not, nor has one that was created since. */
  private boolean mayHaveLostSteps(LedgerJob job) {
    if (recovery.number() == 0 || job.isFinished() || job.isRetired() || job.isStranded(trust)) {
      return false;
    }
    if (recovery.isUnderWay()) {
      return true;
    }
    RecoveryInfo latest = recovery.describe();
    if (job.lastStep() == 0) {
      // A Create that came late, and with no reservation, is one that the log had lost.
      SinkJob row = job.row();
      return !job.hasHead()
          || row.getReservedMs() == 0
          || ledger.createNumber(row) <= latest.getRecords();
    }
    return job.lastSequence() <= latest.getPayments() || has(job.id(), job.lastStep());
  }

  /**
   * J4: a version whose first step was fixed since the recovery computed no step that was lost. So
   * a later report counts only up to that step. The rest are paid as new, as if nobody knew of
   * them.
   */
  private KnownStep believed(LedgerJob job, KnownStep known) {
    JobVersions versions = job.versions();
    if (versions.getRecoveries() == 0 || versions.getRecoveries() < recovery.number()) {
      return known;
    }
    return cutAt(versions.getStartsList().getLast().getFirstStep() - 1, known);
  }

  private static KnownStep cutAt(long step, KnownStep known) {
    return step >= known.getStep() ? known : known.toBuilder().setStep(step).clearDueMs().build();
  }

  public ReportStepsReply.Builder apply(String zone, ReportStepsRequest report, long timeMs) {
    ShardNote note = ledger.note();
    if (note != null && timeMs > 0) {
      // The report may be dated by wall clocks that the shard has yet to follow back.
      recovery.onOffset(timeMs - note.getElapsedMs());
    }
    recovery.dateImports(timeMs);
    long room = MOST_IN_REPORT;
    for (KnownStep known : report.getStepsList()) {
      if (givesDueTimeOfImported(zone, known)) {
        LedgerJob job = ledger.find(known.getJob());
        job.beginSchedule(dateOfGiven(known, job.lastSequence()), ledger.offset());
        ledger.save(job);
      }
      room -= room > 0 && isLost(known) ? take(zone, known, room, timeMs) : 0;
    }
    if (ledger.has(Feature.PROVEN_REPLAYS) && report.getConfirmedCount() > 0) {
      report.getConfirmedList().forEach(confirmed::add);
      ledger.onDecided();
    }
    recovery.onReport(zone, report);
    return ReportStepsReply.newBuilder().setMore(room == 0);
  }

  /** Takes at most so many of the steps, and returns how many. */
  private long take(String zone, KnownStep known, long room, long timeMs) {
    LedgerJob job = ledger.find(known.getJob());
    boolean isHolder = zone.equals(holderOf(job));
    UnprovenStep kept = isHolder ? null : store.get(unprovenKey(job, zone), UnprovenStep.parser());
    long from = Math.max(job.lastStep(), kept == null ? 0 : kept.getKnown().getStep());
    long count = Math.clamp(known.getStep() - from, 0, room);
    KnownStep taken = cutAt(from + count, known);
    if (isHolder) {
      enter(job, taken, timeMs);
    } else if (count > 0) {
      store.put(
          unprovenKey(job, zone),
          UnprovenStep.newBuilder().setKnown(taken).setReportedMs(timeMs).build());
      recovery.countUnprovenSteps(kept == null ? 1 : 0);
    }
    return count;
  }

  /**
   * Call it when a job's chain has grown. Only a zone that held the job is believed. Once it has
   * brought all its records, a new one shows nothing of the past.
   */
  public void onRecord(LedgerJob job) {
    UnprovenStep kept = recovery.hasUnprovenSteps() ? removeUnproven(job, holderOf(job)) : null;
    if (kept != null && !recovery.hasAllOf(holderOf(job))) {
      enter(job, kept.getKnown(), kept.getReportedMs());
    }
  }

  /**
   * A zone that reserves an id has forgotten any job of that id. Its steps are not the new one's.
   */
  public void onReserve(String zone, ReserveRequest request) {
    for (int i = 0; i < request.getJobsCount() && recovery.hasUnprovenSteps(); i++) {
      LedgerJob job = ledger.find(request.getJobs(i));
      if (!job.hasHead()) {
        var _ = removeUnproven(job, zone);
      }
    }
  }

  private @Nullable UnprovenStep removeUnproven(LedgerJob job, String zone) {
    UnprovenStep kept = store.get(unprovenKey(job, zone), UnprovenStep.parser());
    if (kept != null) {
      store.delete(unprovenKey(job, zone));
      recovery.countUnprovenSteps(-1);
    }
    return kept;
  }

  /**
   * A worker writes a step only once the one before it is confirmed. So a write that skips steps,
   * in the open epoch, also reports them. Returns whether it did.
   */
  public boolean fillGapBefore(LedgerJob job, Write write, long timeMs) {
    long gap = write.getStep() - 1 - job.lastStep();
    KnownStep known = KnownStep.newBuilder().setJob(job.id()).setStep(write.getStep() - 1).build();
    boolean fills = gap <= MOST_IN_WRITE && isLost(known);
    if (fills) {
      enter(job, known, timeMs);
    }
    return fills;
  }

  private void enter(LedgerJob job, KnownStep reported, long timeMs) {
    KnownStep last = believed(job, reported);
    recovery.countStepsInDoubt(Math.max(0, last.getStep() - job.lastStep()));
    while (job.lastStep() < last.getStep()) {
      long step = job.lastStep() + 1;
      totals.setPayments(totals.getPayments() + 1).setOpenInDoubt(totals.getOpenInDoubt() + 1);
      var line =
          Payment.newBuilder()
              .setInDoubt(true)
              .setJob(job.id())
              .setStep(step)
              .setEpoch(job.epoch())
              .setZone(holderOf(job))
              .setSequence(totals.getPayments())
              .setPreviousSequence(job.lastSequence())
              .setTimeMs(timeMs)
              .setNextDueMs(step == last.getStep() ? dateOfGiven(last, totals.getPayments()) : 0);
      store.put(Key.of(TABLE, job.id(), step), line.build());
      ledger.pay(job, line.build(), ledger.offset());
    }
    ledger.save(job);
  }

  /** Takes a line that an earlier recovery entered, and that only the database still had. */
  void onImported(Payment line) {
    recovery.countStepsInDoubt(1);
    totals.setOpenInDoubt(totals.getOpenInDoubt() + 1);
    store.put(Key.of(TABLE, line.getJob(), line.getStep()), line);
  }

  /** Whether a recovery has lost the hash and the input of the job's last step. */
  public boolean endsInDoubtOrImported(LedgerJob job) {
    return has(job.id(), job.lastStep()) || recovery.wasImported(job.lastSequence());
  }

  /**
   * Whether a recovery may have lost what a step of this live job saw. A job that has become live
   * with a version that follows its steps in doubt has lost nothing.
   */
  public boolean mayHaveLostInput(LedgerJob job, long liveStep) {
    long last = job.lastStep();
    return recovery.wasImported(job.lastSequence())
        || (has(job.id(), last)
            && (job.isLive()
                || Versions.at(job.versions(), liveStep) <= Versions.at(job.versions(), last)));
  }

  /**
   * The same for a job that may have been live, though the log that was left does not show that.
   */
  public boolean mayHaveLostShippedInputs(LedgerJob job) {
    return recovery.hasImported() && endsInDoubtOrImported(job);
  }

  /** J7: whether the job must wait until an operator has looked at its inbox. */
  public boolean mayHaveLostSkip(LedgerJob job) {
    return recovery.mayHaveLostSkipIn(job.live());
  }

  /** A pause is the operator's word for that, unless its zone is bringing back a lost one. */
  public void onPaused(LedgerJob job) {
    if (mayHaveLostSkip(job) && recovery.hasAllOf(job.zone())) {
      job.setLive(job.live().toBuilder().setCheckedRecovery(recovery.number()).build());
    }
  }

  /** See {@link Recovery#delayBeginsMs}. */
  public long delayBeginsMs(Payment payment) {
    return recovery.delayBeginsMs(payment);
  }

  /** The due time that a write gives for the step after such a one, for {@link #dateAfter}. */
  public long dueMsGivenBy(LedgerJob job, Write write) {
    long sequence = job.lastSequence();
    return recovery.dateOfGiven(write.getDueMs(), sequence, recovery.offsetMsFor(sequence));
  }

  /** Whether the job has a line that a recovery entered or imported, or a later one. */
  public boolean hasLinesSinceRecovery(LedgerJob job) {
    return recovery.hasBegunBefore(job.lastSequence());
  }

  /** Where a date that counts from such a step falls under this offset. */
  public long dateAfter(LedgerJob job, long dateMs, Offset offset) {
    return dateMs + Math.max(0, offset.ms() - recovery.offsetMsFor(job.lastSequence()));
  }

  /**
   * Whether steps before this one may have been shipped, and lost from both the log and the
   * database.
   */
  public boolean mayLackShippedSteps(LedgerJob job, long nextStep) {
    return recovery.hasImported()
        && (has(job.id(), job.lastStep()) || nextStep > job.lastStep() + 1);
  }

  boolean has(String job, long step) {
    return find(job, step) != null;
  }

  /** Whether the step is in doubt, and has not been replayed since. */
  public boolean lacksEffects(String job, long step) {
    Payment doubted = find(job, step);
    return doubted != null && doubted.getStateHash().isEmpty();
  }

  /** See {@code HeadsReply.unreplayed}. No replay can help a job that may have lost an input. */
  public List<String> unreplayed(GetHeadsRequest request) {
    return request.getJobsList().stream()
        .filter(request::containsUnreplayedAfter)
        .filter(job -> hasUnreplayedAfter(job, request.getUnreplayedAfterOrThrow(job)))
        .filter(job -> !ledger.find(job).isLive() && !mayHaveLostShippedInputs(ledger.find(job)))
        .toList();
  }

  private boolean hasUnreplayedAfter(String job, long step) {
    var found = new ArrayList<Payment>();
    store.scan(
        Key.of(TABLE, job),
        Key.of(TABLE, job, step + 1),
        Payment.parser(),
        (_, doubted) -> {
          if (doubted.getStateHash().isEmpty() && !doubted.hasResolution()) {
            found.add(doubted);
          }
          return found.isEmpty();
        });
    return !found.isEmpty();
  }

  /** Takes a write that repeats a step of the ledger. */
  public void onRepeated(Write write) {
    Payment doubted = find(write.getJob(), write.getStep());
    if (doubted == null || !doubted.getStateHash().isEmpty() || !Steps.isHashed(write)) {
      return;
    }
    Verdict verdict = confirmed.judge(write.getJob(), write.getStep(), write.getEffectsList());
    if (verdict == Verdict.OTHER) {
      return;
    } else if (ledger.has(Feature.PROVEN_REPLAYS)) {
      ledger.onDecided();
    }
    lastReplayAt = ledger.history().position() + 1;
    boolean isUnproven =
        write.getEffectsCount() == 0
            && verdict == Verdict.UNREPORTED
            && ledger.has(Feature.PROVEN_REPLAYS);
    if (write.getEffectsCount() == 0 && !isUnproven && !doubted.hasResolution()) {
      totals.setOpenInDoubt(totals.getOpenInDoubt() - 1);
    }
    store.put(
        Key.of(TABLE, write.getJob(), write.getStep()),
        doubted.toBuilder()
            .addAllEffects(write.getEffectsList())
            .setStateHash(write.getStateHash())
            .setUnproven(isUnproven)
            .build());
  }

  /**
   * The position of the last replay that this process applied. Format 7 counts it as no decision.
   */
  public long lastReplayAt() {
    return lastReplayAt;
  }

  /** D4. Returns why not, or empty. */
  public String resolve(StepOfJob which, ResolveInDoubtRequest request, Decision decision) {
    boolean release = request.getRelease();
    Payment step = find(which.getJob(), which.getStep());
    if (step == null) {
      return "it is not in doubt";
    } else if (step.hasResolution()) {
      Resolution earlier = step.getResolution();
      String verb = earlier.getOutcome() == Outcome.SETTLED ? "settled" : "released";
      return Decisions.refusalAfter(earlier.getDecision(), verb, decision);
    } else if (paysNothing(step)) {
      return "it pays nothing, so there is nothing to decide";
    } else if (release && step.getStateHash().isEmpty()) {
      return "its payments are not known. If they are still unknown once its job pays again, settle it";
    }
    String doubt = release ? doubtAboutReplay(step, request) : "";
    if (!doubt.isEmpty()) {
      return doubt;
    }
    totals.setOpenInDoubt(totals.getOpenInDoubt() - 1);
    Payment.Builder resolved = step.toBuilder();
    Outcome released = step.getEffectsCount() > 0 ? Outcome.RELEASED : Outcome.DELIVERED;
    resolved
        .getResolutionBuilder()
        .setOutcome(release ? released : Outcome.SETTLED)
        .setDecision(decision);
    store.put(Key.of(TABLE, step.getJob(), step.getStep()), resolved.build());
    if (resolved.getResolution().getOutcome() == Outcome.RELEASED) {
      totals.setReleasedInDoubt(countReleased() + 1);
      store.put(Key.of(RELEASED, step.getJob(), step.getStep()), resolved.build());
    }
    return "";
  }

  /** Why the step's replay may differ from what was confirmed, or empty. */
  private String doubtAboutReplay(Payment step, ResolveInDoubtRequest request) {
    Verdict verdict = confirmed.judge(step.getJob(), step.getStep(), step.getEffectsList());
    String kind = ledger.find(step.getJob()).kind();
    if (verdict == Verdict.SAME || !ledger.has(Feature.PROVEN_REPLAYS)) {
      return "";
    } else if (verdict == Verdict.OTHER) {
      return "its replay paid other amounts than were confirmed. Settle it";
    }
    if (!request.getKindsWithOneBuildList().contains(kind)) {
      return ("its worker has not reported it, and another build of %s may have replayed it. Try again"
              + " if a zone was silent. Otherwise check its amounts, and settle it")
          .formatted(kind);
    }
    return possiblePayers(step).stream()
        .filter(zone -> !request.getZonesAskedList().contains(zone))
        .findFirst()
        .map(
            ("its worker has not reported it, and nothing shows which builds %s had. Finalize that zone,"
                    + " or refresh a federation file that lacks it. Otherwise check the step's amounts, and settle it")
                ::formatted)
        .orElse("");
  }

  /** A zone that was written off before the log's end has paid no step that the log lost. */
  private List<String> possiblePayers(Payment step) {
    RecoveryInfo latest = recovery.describe();
    return step.getSequence() > latest.getPayments()
        ? latest.getZonesList().stream().map(RecoveringZone::getZone).toList()
        : trust.sites().stream().map(Site::getName).filter(it -> !Shards.isSink(it)).toList();
  }

  private static boolean paysNothing(Payment step) {
    return !step.getStateHash().isEmpty() && step.getEffectsCount() == 0 && !step.getUnproven();
  }

  public long countReleased() {
    return totals.getReleasedInDoubt();
  }

  public void onDelivered(StepOfJob which) {
    Payment step = find(which.getJob(), which.getStep());
    if (step != null && step.getResolution().getOutcome() == Outcome.RELEASED) {
      Payment.Builder delivered = step.toBuilder();
      delivered.getResolutionBuilder().setOutcome(Outcome.DELIVERED);
      store.put(Key.of(TABLE, step.getJob(), step.getStep()), delivered.build());
      store.delete(Key.of(RELEASED, step.getJob(), step.getStep()));
      totals.setReleasedInDoubt(countReleased() - 1);
    }
  }

  /** Each step gets its job's tag now, since one that was imported came before the Create. */
  public ListInDoubtReply.Builder list(ListInDoubtRequest request) {
    char table = request.getReleased() ? RELEASED : TABLE;
    var page = TablePage.of(store, table, request.getFrom(), Payment.parser());
    var reply = ListInDoubtReply.newBuilder().setNext(page.next());
    for (Payment step : page.rows()) {
      ByteString tag = ledger.find(step.getJob()).tag();
      reply.addSteps(PaymentIds.addedTo(step.toBuilder().setJobTag(tag).build()));
    }
    return reply;
  }

  private @Nullable Payment find(String job, long step) {
    return recovery.number() == 0 ? null : store.get(Key.of(TABLE, job, step), Payment.parser());
  }

  /** The zone whose epoch is open, or was last. */
  private static String holderOf(LedgerJob job) {
    return job.hasHead() && job.type() == RecordType.ABORT ? job.peer() : job.zone();
  }

  /** A report counts in one recovery only. The log may have lost the reservation that ended it. */
  private ByteString unprovenKey(LedgerJob job, String zone) {
    return Key.of(UNPROVEN, job.id(), recovery.number()).concat(ByteString.copyFromUtf8(zone));
  }
}
