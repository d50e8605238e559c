package custody.core.sink.restore;

import custody.api.Caller;
import custody.api.ConfirmedStep;
import custody.api.HeadsReply;
import custody.api.KnownStep;
import custody.api.Limits;
import custody.api.Payment;
import custody.api.RecoveringZone;
import custody.api.RecoveringZone.Stage;
import custody.api.RecoveryInfo;
import custody.api.Reply;
import custody.api.ReportStepsReply;
import custody.api.ReportStepsRequest;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.Answer;
import custody.core.Host;
import custody.core.Inputs;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.log.RecoveryChange;
import custody.core.sink.SinkRequests;
import custody.core.sink.SinkState;
import custody.core.sink.time.Calendar;
import custody.lineage.Receipts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The leader's part of a {@link Recovery}: it takes the zones' reports, and logs the end. */
public final class RecoveryHandler {
  private static final int IMPORT_BYTES = 512 << 10;

  private final SinkState state;
  private final Recovery recovery;
  private final Calendar calendar;
  private final Host host;
  private final Proposals<Reply.Builder> proposals;

  /** Each zone's last report, without its steps. */
  private final Map<String, ReportStepsRequest> reports = new HashMap<>();

  private boolean isEnding;

  public RecoveryHandler(
      SinkState state, Proposals<Reply.Builder> proposals, Calendar calendar, Host host) {
    this.calendar = calendar;
    this.state = state;
    this.host = host;
    this.recovery = state.recovery();
    this.proposals = proposals;
  }

  /** Whether the request is one of those that the recovery waits for. */
  public boolean wants(Caller caller, Request request) {
    int number = request.getAdvance().getRecovery();
    return request.hasReportSteps()
        || (number > 0
            && number == recovery.number()
            && recovery.describe().getTakesRecords()
            && !holdsBack(caller, request));
  }

  /**
   * Whether it is from a zone, or a worker of one, that has yet to send its steps; or brings
   * records for a recovery out of turn.
   */
  public boolean holdsBack(Caller caller, Request request) {
    if (request.getAdvance().getRecovery() > 0 && !recovery.awaitsRecordsOf(caller.site())) {
      return true;
    }
    return recovery.number() > 0
        && (caller.role() == Caller.Role.PEER || caller.role() == Caller.Role.WORKER)
        && (recovery.awaitsStepsOf(caller.site())
            || recovery.awaitsStepsOf(request.getAdvance().getZone()));
  }

  public void onReport(Caller caller, ReportStepsRequest report, Answer answer) {
    check(report);
    if (recovery.isImporting()) {
      // A step in doubt would take the sequence of a payment that the database has.
      throw Refused.unavailable("the sink is reading its database");
    }
    if (isWarmingUp() && report.getStepsCount() + report.getConfirmedCount() > 0) {
      throw Refused.unavailable("the sink is reading its jobs");
    }
    var news = ReportStepsRequest.newBuilder();
    if (caller.role() == Caller.Role.PEER) {
      news = report.toBuilder().clearSteps().clearConfirmed();
      reports.put(caller.site(), news.build());
    }
    var reply = ReportStepsReply.newBuilder();
    state.ledger().expect(report.getStepsList().stream().map(KnownStep::getJob).toList());
    for (KnownStep known : report.getStepsList()) {
      if (state.inDoubt().isLost(known)) {
        news.addSteps(known);
        reply.addToReplay(known.getJob());
      } else if (state.inDoubt().givesDueTimeOfImported(caller.site(), known)) {
        news.addSteps(known);
      } else if (state.inDoubt().lacksEffects(known.getJob(), known.getStep())) {
        reply.addToReplay(known.getJob());
      }
    }
    report.getConfirmedList().stream()
        .filter(state.inDoubt()::wantsHashOf)
        .forEach(news::addConfirmed);
    if (news.getStepsCount() + news.getConfirmedCount() == 0
        && !recovery.isNews(caller.site(), news.build())) {
      send(caller, reply, answer);
    } else if (proposals.isBacklogged()) {
      throw Refused.overloaded("reports are waiting at the sink");
    } else {
      proposals.submit(
          dated(caller, news),
          applied -> {
            if (applied.hasRefusal()) {
              answer.send(applied);
            } else {
              send(caller, reply.mergeFrom(applied.getReportSteps()), answer);
            }
          });
    }
  }

  /**
   * R12: the next delay may count from the date of a step in doubt, so no one clock decides that.
   */
  private Command.Builder dated(Caller caller, ReportStepsRequest.Builder report) {
    long nowMs = calendar.notBehindMs();
    if (nowMs == 0 && (report.getStepsCount() > 0 || recovery.hasUndatedImport())) {
      throw Refused.unavailable(Calendar.UNKNOWN);
    }
    Command.Builder command =
        SinkRequests.command(caller.site(), Request.newBuilder().setReportSteps(report).build());
    command.getSinkCallBuilder().setAnchorMs(nowMs);
    return command;
  }

  /** The reports name every job, and reading the jobs in order is far quicker than finding each. */
  public void flush() {
    if (isWarmingUp()) {
      state.ledger().warmUp();
      host.askForTurn();
    }
  }

  private boolean isWarmingUp() {
    return isUnderWay() && !state.ledger().isWarm();
  }

  private void check(ReportStepsRequest report) {
    if (recovery.number() == 0 || report.getRecovery() != recovery.number()) {
      throw Refused.notNow("the report is not for this shard's latest recovery");
    } else if (report.getStage() == Stage.UNRECOGNIZED) {
      throw Refused.invalid("the report's stage is unknown");
    }
    Inputs.atMost("the request", report.getStepsCount(), Limits.WRITES_PER_REQUEST, "steps");
    Inputs.atMost(
        "the request", report.getUnheardWorkersCount(), Limits.UNHEARD_WORKERS, "workers");
    report.getUnheardWorkersList().forEach(worker -> Inputs.name("a worker's id", worker));
    for (KnownStep known : report.getStepsList()) {
      state.shard().requireOwn(Inputs.name("a job's id", known.getJob()));
    }
    Inputs.atMost("the request", report.getConfirmedCount(), Limits.WRITES_PER_REQUEST, "hashes");
    for (ConfirmedStep step : report.getConfirmedList()) {
      state.shard().requireOwn(Inputs.name("a job's id", step.getJob()));
      Inputs.atMost("a hash of effects", step.getEffectsHash().size(), Receipts.BYTES, "bytes");
    }
  }

  private void send(Caller caller, ReportStepsReply.Builder reply, Answer answer) {
    if (caller.role() == Caller.Role.PEER) {
      RecoveryInfo all = recovery.describe();
      var own = all.getZonesList().stream().filter(it -> it.getZone().equals(caller.site()));
      reply.clearToReplay().setRecovery(all.toBuilder().clearZones().addAllZones(own.toList()));
    }
    answer.send(Reply.newBuilder().setReportSteps(reply));
  }

  /** With the workers that each zone still waits for. */
  public RecoveryInfo describe() {
    RecoveryInfo.Builder info = recovery.describe().toBuilder();
    for (RecoveringZone.Builder part : info.getZonesBuilderList()) {
      if (part.getStage() == Stage.SENDING_STEPS) {
        part.addAllUnheardWorkers(lastReport(part.getZone()).getUnheardWorkersList());
      }
    }
    return info.build();
  }

  public boolean isImporting() {
    return recovery.isImporting();
  }

  /** Logs the database's next payments, or with none the end of the import. */
  public void importRows(List<Payment> payments, Runnable done) {
    var change = RecoveryChange.newBuilder();
    if (payments.isEmpty()) {
      change.setEndImport(true);
    }
    int bytes = 0;
    for (int i = 0; i < payments.size() && bytes < IMPORT_BYTES; i++) {
      change.getImportRowsBuilder().addPayments(payments.get(i));
      bytes += payments.get(i).getSerializedSize();
    }
    proposals.submit(Command.newBuilder().setRecovery(change), _ -> done.run());
  }

  /** Whether an import has gone at least as far as this payment. */
  public boolean hasImportedThrough(long sequence) {
    return recovery.describe().getImportedList().stream()
        .anyMatch(it -> it.getThrough() >= sequence);
  }

  boolean isUnderWay() {
    return recovery.isUnderWay();
  }

  /** The zones that keep the recovery from its next stage, or from its end. */
  List<String> awaitedZones() {
    RecoveryInfo info = recovery.describe();
    return info.getZonesList().stream()
        .filter(part -> !part.getExcused() && isAwaited(part, info))
        .map(RecoveringZone::getZone)
        .toList();
  }

  /** Whether any zone that is not declared lost {@linkplain #awaitsMoreOf may bring more}. */
  public boolean awaitsMore() {
    return !zonesWithMore().isEmpty();
  }

  /** A job that the shard lacks may have been created after the off-site log's end. */
  public void markUnknown(HeadsReply.Builder heads) {
    if (heads.getJobsList().stream().allMatch(SinkJob::hasHead)) {
      return;
    }
    List<String> zones = zonesWithMore();
    heads.getJobsBuilderList().stream()
        .filter(job -> !job.hasHead())
        .forEach(job -> job.addAllMayBeIn(zones));
  }

  private List<String> zonesWithMore() {
    RecoveryInfo info = recovery.describe();
    return info.getZonesList().stream()
        .filter(
            part -> !state.ledger().lostZones().contains(part.getZone()) && isAwaited(part, info))
        .map(RecoveringZone::getZone)
        .toList();
  }

  /** Whether the zone, even an excused one, may yet bring something that the shard can take. */
  public boolean awaitsMoreOf(String zone) {
    RecoveryInfo info = recovery.describe();
    return info.getZonesList().stream()
        .anyMatch(part -> part.getZone().equals(zone) && isAwaited(part, info));
  }

  /**
   * A zone's records may follow those of an excused zone. So a zone has done all that it can once
   * it has offered them since the shard last took any record.
   */
  private boolean isAwaited(RecoveringZone part, RecoveryInfo info) {
    if (!info.getTakesRecords()) {
      return part.getStage() == Stage.SENDING_STEPS;
    }
    ReportStepsRequest last = lastReport(part.getZone());
    return part.getStage() != Stage.DONE
        && !(last.hasRefusedSince() && last.getRefusedSince() == info.getRecords());
  }

  private ReportStepsRequest lastReport(String zone) {
    return reports.getOrDefault(zone, ReportStepsRequest.getDefaultInstance());
  }

  void excuse(String zone) {
    log(RecoveryChange.newBuilder().setExcuse(zone));
  }

  /** Call it only once the shard has compared itself with its off-site log and its database. */
  void endIfComplete() {
    if (isUnderWay()
        && !isEnding
        && recovery.describe().getTakesRecords()
        && awaitedZones().isEmpty()) {
      isEnding = true;
      log(RecoveryChange.newBuilder().setEnd(true));
    }
  }

  private void log(RecoveryChange.Builder change) {
    proposals.submit(Command.newBuilder().setRecovery(change));
  }
}
