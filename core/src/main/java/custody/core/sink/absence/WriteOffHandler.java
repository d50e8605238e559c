package custody.core.sink.absence;

import static java.util.Objects.requireNonNull;

import custody.api.AdvanceRequest;
import custody.api.Caller;
import custody.api.LostZone;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.Site;
import custody.api.WriteOffReply;
import custody.api.WriteOffReply.Stage;
import custody.api.WriteOffRequest;
import custody.core.Allowance;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Host;
import custody.core.Inputs;
import custody.core.KnownSites;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.Setting;
import custody.core.log.Command;
import custody.core.sink.SinkRequests;
import custody.core.sink.SinkState;
import custody.core.sink.shipping.Shipper;
import custody.core.sink.shipping.SiteChanges.Kind;
import custody.lineage.Descriptions;
import custody.lineage.StandbyNote;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Takes a write-off through its two stages, neither of which can be undone.
 *
 * <ol>
 *   <li>On an operator's call, a zone that has long been silent is <b>declared lost</b>.
 *   <li>Once every remaining zone has caught up with that, and saved the jobs that it can, the
 *       write-off becomes <b>final</b>. Only then are the jobs stranded and listed, since until
 *       then those zones can change the list.
 * </ol>
 */
public final class WriteOffHandler {
  /**
   * What some callers wait for. A caller that has gone is not noticed, so each such group has its
   * own share, and calls that wait for one write-off never keep out another that it needs.
   */
  private record Wait(String site, String zone, boolean forOtherZones) {}

  private record Waiter(String zone, Answer answer) {}

  private final SinkState state;
  private final KnownSites trust;
  private final LostZones lost;
  private final Proposals<Reply.Builder> proposals;
  private final Shipper shipper;
  private final Predicate<String> owesLostRecords;
  private final Silence silence;

  private final CatchUpReports reports;
  private final Allowance<Wait> openCalls = new Allowance<>(2 << 20, "write-offs are waiting");
  private final List<Waiter> awaitingFinal = new ArrayList<>();
  private int silenceMs = Setting.WRITE_OFF_SILENCE_MS.in(Map.of());
  private boolean isFinishing;

  public WriteOffHandler(
      SinkState state,
      Proposals<Reply.Builder> proposals,
      Shipper shipper,
      Predicate<String> owesLostRecords,
      Host host,
      Silence.Log silences,
      long random) {
    this.state = state;
    this.trust = state.trust();
    this.lost = state.ledger().lostZones();
    this.reports = new CatchUpReports(lost, state.ledger().absences(), random);
    this.proposals = proposals;
    this.shipper = shipper;
    this.owesLostRecords = owesLostRecords;
    this.silence = new Silence(state.shard().site(), this::zonesInService, host, silences);
  }

  public void setSilenceMs(int ms) {
    silenceMs = ms;
  }

  /** A lost zone's workers go on calling, so only a replica shows that its zone runs. */
  public void hear(Caller caller, Request request) {
    if (caller.role() != Caller.Role.PEER || !trust.isZone(caller.site())) {
      return;
    }
    AdvanceRequest advance = request.getAdvance();
    silence.onCall(caller.site());
    for (String zone : advance.getHeardList()) {
      if (trust.isZone(zone)) {
        silence.onHeard(zone, caller.site());
      }
    }
    // Only a zone's own probes have a testimony. A relay could make a report up.
    if (advance.hasTestimony() && advance.getZone().equals(caller.site())) {
      reports.hear(caller.site(), advance);
    }
  }

  /** For the answer to a zone's own probe. */
  public long stamp() {
    return reports.stamp();
  }

  /** Every refusal comes before the first change. */
  public void onRequest(Caller caller, WriteOffRequest request, Answer answer) {
    String zone = knownZone(request.getZone());
    String reason = Inputs.reason(request.getReason());
    WriteOffReply.Builder reply = replyAbout(zone);
    if (reply.getStage() == Stage.IN_SERVICE) {
      requireFinalized();
      if (!request.getForce()) {
        silence.addWhatIsLeft(zone, silenceMs, reply);
      }
    }
    if (request.getDryRun()) {
      answer.send(Reply.newBuilder().setWriteOff(reply));
      return;
    }
    if (reply.getWaitMs() > 0) {
      throw Refused.notNow(reply.getObstacle());
    }
    if (reply.getStage() == Stage.IN_SERVICE) {
      // The zone would be fenced, and the others would not hear of it.
      shipper.requireWorking("a write-off");
    }
    boolean givesUp = request.getGiveUp() != 0 && reply.getStage() != Stage.FINAL;
    if (givesUp && (reply.getStage() == Stage.IN_SERVICE || request.getGiveUp() != stamp())) {
      throw Refused.notNow("the jobs that are left may have changed, so list them again");
    }
    var wait =
        new Wait(caller.site(), zone, !request.getNoWait() && reply.getStage() != Stage.FINAL);
    var waiter = new Waiter(zone, openCalls.take(wait, 0, answer));
    if (givesUp) {
      reports.giveUp();
    }
    Runnable onceDeclared =
        request.getNoWait() ? () -> acknowledge(waiter) : () -> awaitingFinal.add(waiter);
    if (reply.getStage() == Stage.IN_SERVICE) {
      if (!reason.isEmpty() && state.format().has(Feature.TAKEOVERS)) {
        proposals.submitWithNext(
            logged(
                caller,
                WriteOffRequest.newBuilder().setZone(zone).setReason(caller + ": " + reason)));
      }
      proposals.submit(Command.newBuilder().setDeclareLost(zone), _ -> onceDeclared.run());
    } else if (request.getNoted() > 0 && state.format().has(Feature.GROWN_LISTS)) {
      proposals.submit(logged(caller, request.toBuilder().clearReason()), _ -> onceDeclared.run());
    } else {
      onceDeclared.run();
    }
  }

  private static Command.Builder logged(Caller caller, WriteOffRequest.Builder request) {
    return SinkRequests.command(caller.site(), Request.newBuilder().setWriteOff(request).build());
  }

  /** The refusal of a shard that waits, after a cold start, for the very zone that is lost. */
  public static Refused mustExcuseFirst(String zone, String awaiting) {
    return Refused.unavailable(
        """
        the sink %2$s. To stop waiting for %1$s, \
        run `custody federation excuse %1$s --accept-risk`. If the sink was restored from a backup, \
        the list will then lack payments that only %1$s knew of, and you would pay those again\
        """
            .formatted(zone, awaiting));
  }

  private void requireFinalized() {
    if (!state.format().has(Feature.STAGED_WRITE_OFFS)) {
      throw Refused.notNow(
          "%1$s cannot write off a zone until its upgrade is finished with `custody finalize %1$s`"
              .formatted(state.shard().site()));
    }
  }

  /** Throws {@link Refused} if the list of a zone's stranded jobs may yet change. */
  public void requireFinal(String zone) {
    if (!trust.isWrittenOff(knownZone(zone))) {
      throw Refused.notNow("the write-off of " + zone + " is not final, so it has no list yet");
    }
  }

  /** Call it only while the shard serves, since the last steps must be the true ones. */
  public void tick() {
    if (state.format().has(Feature.LOGGED_SILENCE)) {
      long longestMs = zonesInService().stream().mapToLong(this::consentedMs).max().orElse(0);
      silence.log(Math.clamp(longestMs, silenceMs, Integer.MAX_VALUE));
    }
    List<String> declared = state.declaredLost();
    if (!declared.isEmpty()
        && !isFinishing
        && zonesBehind(declared).isEmpty()
        && declared.stream().allMatch(this::isDeclaredForGood)) {
      isFinishing = true;
      declared.forEach(zone -> proposals.submit(makeFinal(zone), _ -> isFinishing = false));
    }
    List<Waiter> done = awaitingFinal.stream().filter(it -> trust.isWrittenOff(it.zone())).toList();
    awaitingFinal.removeAll(done);
    done.forEach(this::acknowledge);
  }

  private boolean isDeclaredForGood(String zone) {
    return !shipper.lacks(state.ledger().siteChanges().positionOf(Kind.DECLARED_LOST, zone));
  }

  /** The write-offs that are not final yet. */
  public List<LostZone> describe() {
    List<String> declared = state.declaredLost();
    var shared = LostZone.newBuilder().addAllWaitingFor(zonesBehind(declared)).setStamp(stamp());
    shared.getWaitingForList().stream()
        .filter(zone -> hasBroughtRecords(zone, declared))
        .forEach(zone -> shared.putSaving(zone, reports.waitOf(zone)));
    return declared.stream().map(zone -> shared.setZone(zone).build()).toList();
  }

  private List<String> zonesBehind(List<String> declared) {
    return zonesInService().stream()
        .filter(zone -> !hasBroughtRecords(zone, declared) || !reports.waitOf(zone).isEmpty())
        .toList();
  }

  /**
   * A zone must have caught up with every lost zone. Otherwise it could still get, from a second
   * one, a job with a Seal to the first. After a recovery it must also have brought what the shard
   * lost.
   */
  private boolean hasBroughtRecords(String zone, List<String> declared) {
    return reports.hasBroughtRecords(zone, declared) && !owesLostRecords.test(zone);
  }

  private List<String> zonesInService() {
    return trust.sites().stream()
        .map(Site::getName)
        .filter(zone -> trust.isZone(zone) && stageOf(zone) == Stage.IN_SERVICE)
        .toList();
  }

  private Command.Builder makeFinal(String zone) {
    Site writtenOff = Descriptions.writtenOff(requireNonNull(trust.site(zone)));
    return SinkRequests.command(
        state.shard().site(),
        Request.newBuilder().setSetSite(SetSiteRequest.newBuilder().setSite(writtenOff)).build());
  }

  private void acknowledge(Waiter waiter) {
    waiter.answer().send(Reply.newBuilder().setWriteOff(replyAbout(waiter.zone())));
  }

  String knownZone(String name) {
    if (!trust.isZone(Inputs.name("the zone's name", name))) {
      throw Refused.notFound("zone " + name + " is unknown here; check its name");
    }
    return name;
  }

  private WriteOffReply.Builder replyAbout(String zone) {
    return WriteOffReply.newBuilder().setStage(stageOf(zone));
  }

  private Stage stageOf(String zone) {
    if (trust.isWrittenOff(zone)) {
      return Stage.FINAL;
    }
    return lost.contains(zone) ? Stage.DECLARED_LOST : Stage.IN_SERVICE;
  }

  /** T6: whether the zone has been silent for so long that it consents to a takeover. */
  boolean consentsToTakeover(String zone) {
    long consentedMs = consentedMs(zone);
    return consentedMs > 0 && silence.hasLasted(zone, consentedMs);
  }

  /** The silence that its note names, or 0. */
  private long consentedMs(String zone) {
    StandbyNote note = trust.standbyNote(zone);
    return note == null || note.takeoverAfterMs() == 0 || note.standbys().isEmpty()
        ? 0
        : Math.max(note.takeoverAfterMs(), StandbyNote.LEAST_SILENCE_MS);
  }
}
