package custody.core.sink.absence;

import custody.api.Absence;
import custody.api.AdvanceReply;
import custody.api.Caller;
import custody.api.OrderTakeoverReply;
import custody.api.OrderTakeoverRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.core.Answer;
import custody.core.Host;
import custody.core.Inputs;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.sink.SinkState;
import custody.lineage.StandbyNote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * T5 and T6: begins a zone's absence on an order or after long silence, and ends it on hearing the
 * zone.
 */
public final class AbsenceHandler {
  /** A zone calls twice a second. One that has called within this time is in touch. */
  private static final int IN_TOUCH_MS = 3000;

  private final SinkState state;
  private final Absences absences;
  private final Proposals<Reply.Builder> proposals;
  private final WriteOffHandler writeOffs;
  private final Host host;
  private final JobSearch jobs;
  private final long ledSinceMs;
  private final Map<String, Long> calledMs = new HashMap<>();
  private final Set<String> beingLogged = new HashSet<>();

  public AbsenceHandler(
      SinkState state,
      Proposals<Reply.Builder> proposals,
      WriteOffHandler writeOffs,
      Host host,
      BiConsumer<Request, Answer> reader) {
    this.state = state;
    this.absences = state.ledger().absences();
    this.proposals = proposals;
    this.writeOffs = writeOffs;
    this.host = host;
    this.jobs = new JobSearch(host, reader);
    this.ledSinceMs = host.monotonicMs();
  }

  /** Only a zone's own replica counts. Its workers outlive it, and a relay could lie. */
  public void hear(Caller caller) {
    if (caller.role() == Caller.Role.PEER) {
      calledMs.put(caller.site(), host.monotonicMs());
    }
  }

  public void onOrder(Caller caller, OrderTakeoverRequest request, Answer answer) {
    String zone = writeOffs.knownZone(request.getZone());
    String reason = Inputs.reason(request.getReason());
    requirePossible(zone);
    long waitMs = IN_TOUCH_MS - silenceMs(zone);
    if (waitMs > 0 && !absences.isAbsent(zone) && !isLost(zone)) {
      answer.send(
          Reply.newBuilder().setOrderTakeover(OrderTakeoverReply.newBuilder().setWaitMs(waitMs)));
      return;
    }
    proposals.submit(
        Command.newBuilder()
            .setNoteAbsence(
                Absence.newBuilder()
                    .setZone(zone)
                    .setRequestedBy(caller.toString())
                    .setReason(reason)),
        _ -> {
          var reply = OrderTakeoverReply.newBuilder();
          Optional.ofNullable(absences.of(zone)).ifPresent(reply::setAbsence);
          answer.send(Reply.newBuilder().setOrderTakeover(reply));
        });
  }

  private void requirePossible(String zone) {
    if (state.trust().isWrittenOff(zone)) {
      throw Refused.notNow(zone + " is written off, so the jobs that it still had are stranded");
    } else if (state.trust().standbysOf(zone).isEmpty()) {
      throw Refused.notNow(
          zone
              + " has named no standbys, so no zone may take over its jobs. If it is lost, write it off");
    } else if (!state.ledger().outbox().hasLog()) {
      throw Refused.notNow(
          state.shard().site()
              + " needs an off-site log for takeovers. See `custody ledger init-offsite`");
    }
  }

  /** Adds the absences, and how long each zone has been silent. */
  public void describe(SinkInfo.Builder info) {
    for (Absence absence : absences.latest()) {
      if (absence.getEnded() && !isLost(absence.getZone())) {
        info.addEndedAbsences(absence);
      } else if (!absence.getEnded() && !state.trust().isWrittenOff(absence.getZone())) {
        info.addAbsences(absence);
      }
    }
    zonesInService().forEach(zone -> info.putZoneSilenceMs(zone, silenceMs(zone)));
  }

  /** T13: a zone that has an absent zone's states may have missed that zone's last note. */
  public void addNotes(AdvanceReply.Builder reply) {
    for (Absence absence : reply.getView().getAbsencesList()) {
      StandbyNote note = state.trust().standbyNote(absence.getZone());
      if (note != null && !absence.getEnded()) {
        reply.getViewBuilder().putStandbyNotes(absence.getZone(), note.note());
      }
    }
  }

  private long silenceMs(String zone) {
    return host.monotonicMs() - calledMs.getOrDefault(zone, ledSinceMs);
  }

  private List<String> zonesInService() {
    return state.trust().sites().stream()
        .map(Site::getName)
        .filter(it -> state.trust().isZone(it) && !isLost(it))
        .toList();
  }

  /** Call it only while the shard serves. */
  public void tick() {
    for (String zone : zonesInService()) {
      if (absences.isAbsent(zone) && isInTouch(zone)) {
        log(Absence.newBuilder().setZone(zone).setEnded(true));
      } else if (!absences.isAbsent(zone) && hasBeenSilentTooLong(zone)) {
        // A zone that was drained for maintenance has nothing to take over, and must raise no
        // alarm.
        jobs.ifAnyWaitsFor(zone, () -> beginIfStillSilent(zone));
      }
    }
  }

  private void beginIfStillSilent(String zone) {
    if (hasBeenSilentTooLong(zone)) {
      log(Absence.newBuilder().setZone(zone));
    }
  }

  private boolean hasBeenSilentTooLong(String zone) {
    return writeOffs.consentsToTakeover(zone) && state.ledger().outbox().hasLog();
  }

  private boolean isInTouch(String zone) {
    Long lastMs = calledMs.get(zone);
    return lastMs != null && host.monotonicMs() - lastMs < IN_TOUCH_MS;
  }

  private boolean isLost(String zone) {
    return state.ledger().lostZones().contains(zone) || state.trust().isWrittenOff(zone);
  }

  private void log(Absence.Builder change) {
    if (beingLogged.add(change.getZone())) {
      proposals.submit(
          Command.newBuilder().setNoteAbsence(change), _ -> beingLogged.remove(change.getZone()));
    }
  }
}
