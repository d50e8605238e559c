package custody.core.leader;

import custody.api.Caller;
import custody.api.CreateJobReply;
import custody.api.CreateJobRequest;
import custody.api.JobInfo;
import custody.api.Limits;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ReserveRequest;
import custody.api.RetireJobReply;
import custody.api.RetireJobRequest;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.core.log.RetireJob;
import custody.core.rows.Episode;
import custody.core.rows.JobRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Answers requests to create and retire jobs. */
final class JobDesk {
  private static final int MAX_CREATING_BYTES = 48 << 20;
  private static final int BYTES_BESIDE_STATE = 1000;
  private static final int RESERVATIONS_PER_CALL = 1000;
  private static final int RETRY_MS = 100;

  private record Creation(CreateJob command, Answer answer) {}

  private final Term term;
  private final SinkLink sink;
  private final Catalogue catalogue;
  private final Queue<Creation> unreserved = new ArrayDeque<>();
  private long creatingBytes;
  private long pausedUntilMs = Long.MIN_VALUE;

  JobDesk(Term term, SinkLink sink, Catalogue catalogue) {
    this.term = term;
    this.sink = sink;
    this.catalogue = catalogue;
  }

  void create(Caller caller, CreateJobRequest request, Answer answer) {
    Inputs.atMost("the job's state", request.getState().size(), Limits.STATE_BYTES, "bytes");
    CreateJob command =
        CreateJob.newBuilder()
            .setJob(Inputs.name("the job's id", request.getJob()))
            .setKind(Inputs.name("the job's kind", request.getKind()))
            .setLabels(Inputs.labels(request.getLabelsMap()))
            .setState(request.getState())
            .setRequestedBy(caller.toString())
            .setRequestId(
                request.getRequestId().isEmpty()
                    ? ""
                    : Inputs.name("the request id", request.getRequestId()))
            .build();
    if (creatingBytes > MAX_CREATING_BYTES) {
      throw Refused.overloaded("jobs are being created");
    }
    int bytes = BYTES_BESIDE_STATE + request.getState().size();
    creatingBytes += bytes;
    var counted =
        new Answer(
            answer.id(),
            reply -> {
              creatingBytes -= bytes;
              answer.caller().accept(reply);
            });
    try {
      queue(new Creation(command, counted));
    } catch (Refused _) {
      term.barriers().after(counted, () -> queue(new Creation(command, counted)));
    }
  }

  /** Checks first, since a reservation is for ever. */
  private void queue(Creation creation) {
    if (!term.state().jobs().get(creation.command().getJob()).hasHead()) {
      term.state().routing().checkMayCreate(creation.command());
    }
    unreserved.add(creation);
  }

  /** R8: the sink names the one zone that may start each chain. */
  void flush() {
    while (!unreserved.isEmpty() && sink.isReachable() && term.nowMs() >= pausedUntilMs) {
      var reservation = new Reservation(new ArrayList<>());
      var request = ReserveRequest.newBuilder();
      while (!unreserved.isEmpty() && request.getJobsCount() < RESERVATIONS_PER_CALL) {
        request.addJobs(unreserved.element().command().getJob());
        reservation.creations.add(unreserved.remove());
      }
      if (!sink.call(Request.newBuilder().setReserve(request), 0, reservation)) {
        reservation.onLost();
      }
    }
  }

  private final class Reservation implements SinkLink.Outcome {
    final List<Creation> creations;

    Reservation(List<Creation> creations) {
      this.creations = creations;
    }

    @Override
    public void onLost() {
      unreserved.addAll(creations);
      pausedUntilMs = term.nowMs() + RETRY_MS;
    }

    @Override
    public void onReply(Reply reply, boolean relayed) {
      if (reply.getReserve().getZonesCount() != creations.size()) {
        onLost();
        return;
      }
      for (int i = 0; i < creations.size(); i++) {
        onReserved(creations.get(i), reply.getReserve().getZones(i));
      }
    }
  }

  private void onReserved(Creation creation, String zone) {
    Answer answer = creation.answer();
    if (!zone.equals(term.state().name())) {
      answer.send(created(false, zone));
      return;
    }
    CreateJob command = creation.command();
    String job = command.getJob();
    String requestId = command.getRequestId();
    term.proposals()
        .submitBulk(
            Command.newBuilder().setCreate(command),
            applied ->
                answer.attempt(() -> {
                  applied.check();
                  boolean ours =
                      !applied.leaves().isEmpty()
                          || (!requestId.isEmpty() && requestId.equals(creatorOf(job)));
                  term.jobs()
                      .watch(
                          job,
                          () -> {
                            JobRow row = term.jobs().get(job);
                            boolean confirmed =
                                row.getUnconfirmedCount() == 0
                                    || row.getUnconfirmed(0).getPosition() > 0;
                            if (confirmed) {
                              answer.send(created(ours, zone));
                            }
                            return confirmed;
                          });
                }));
  }

  private String creatorOf(String job) {
    Episode creation = term.state().archive().ending(job, 0);
    return creation == null
        ? ""
        : term.state().archive().record(creation.getRecords(0)).getRequestId();
  }

  private static Reply.Builder created(boolean created, String zone) {
    return Reply.newBuilder()
        .setCreateJob(CreateJobReply.newBuilder().setCreated(created).setZone(zone));
  }

  void retire(Caller caller, RetireJobRequest request, Answer answer) {
    String job = Inputs.name("the job's id", request.getJob());
    var retire =
        RetireJob.newBuilder()
            .setJob(job)
            .setRequestedBy(caller.toString())
            .setReason(Inputs.reason(request.getReason()));
    if (term.proposals().isBacklogged() || term.jobs().isCrowded()) {
      throw Refused.overloaded("commands are waiting");
    }
    term.proposals()
        .submit(
            Command.newBuilder().setRetire(retire),
            _ -> {
              if (term.state().jobs().get(job).getStanding() == JobRow.Standing.RETIRED) {
                term.jobs().awaitEnd(job, _ -> answer.send(retired(job)));
              } else {
                answer.send(retired(job));
              }
            });
  }

  private Reply.Builder retired(String job) {
    JobInfo info = catalogue.describe(job);
    return Reply.newBuilder()
        .setRetireJob(
            RetireJobReply.newBuilder()
                .setRetired(info.getStatus() == JobInfo.Status.RETIRED)
                .setJob(info));
  }
}
