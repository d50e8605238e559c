package custody.core.leader;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.CreateJobReply;
import custody.api.CreateJobRequest;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.JobInfo;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.RetireJobReply;
import custody.api.RetireJobRequest;
import custody.api.SinkJob;
import custody.api.Versions;
import custody.core.Allowance;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.core.log.RetireJob;
import custody.core.moves.Arrivals;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.queries.LeaderView;
import custody.core.rows.Episode;
import custody.core.rows.JobRow;
import custody.core.term.Term;
import custody.core.zone.Applied;
import custody.core.zone.ZoneJob;
import custody.lineage.Hashes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers requests to create and retire jobs. */
final class JobHandler {
  private static final String RETIRE_IN_DOUBT =
      "the sink was recovered, and has yet to show that it kept the job's end; ask again";

  private static final int CREATING_BYTES = 96 << 20;

  private final Term term;
  private final SinkLinks sink;
  private final List<ReservationRequests> reservations;
  private final LeaderView leader;
  private final Arrivals arrivals;
  private final Retirements retirements;

  /** By shard, so that a dead one holds up only its own jobs. */
  private final Allowance<Integer> creating =
      new Allowance<>(CREATING_BYTES, "jobs are being created");

  JobHandler(
      Term term, SinkLinks sink, LeaderView leader, Arrivals arrivals, Retirements retirements) {
    this.retirements = retirements;
    this.arrivals = arrivals;
    this.term = term;
    this.sink = sink;
    this.reservations =
        sink.all().stream().map(link -> new ReservationRequests(term, link)).toList();
    this.leader = leader;
  }

  void create(Caller caller, CreateJobRequest request, Answer answer) {
    Inputs.atMost("the job's state", request.getState().size(), Limits.STATE_BYTES, "bytes");
    CreateJob command =
        CreateJob.newBuilder()
            .setJob(Inputs.name("the job's id", request.getJob()))
            .setKind(Inputs.name("the job's kind", request.getKind()))
            .setLabels(Inputs.labels(request.getLabelsMap()))
            .setState(request.getState())
            .setVersion(request.getVersion())
            .setSalt(term.host().randomBytes(Hashes.SALT_BYTES))
            .setRequestedBy(caller.toString())
            .setRequestId(
                request.getRequestId().isEmpty()
                    ? ""
                    : Inputs.name("the request id", request.getRequestId()))
            .build();
    decide(
        command,
        creating.take(
            sink.shards().indexOf(command.getJob()), command.getSerializedSize(), answer));
  }

  private void decide(CreateJob command, Answer answer) {
    if (term.ruleTime().isUp()) {
      term.ruleTime().later(() -> decide(command, answer));
      return;
    } else if (term.ruleTime().spend(() -> refusal(command, answer)) == null) {
      reserve(command, answer);
      return;
    }
    term.barriers()
        .after(() -> {
          Refused refused = refusal(command, answer);
          if (refused == null) {
            reserve(command, answer);
          } else {
            refuse(command, answer, refused);
          }
        });
  }

  private @Nullable Refused refusal(CreateJob command, Answer answer) {
    try {
      ZoneJob job = term.state().jobs().find(command.getJob());
      if (job.hasOnlyVoidRecords()) {
        // A second Create in its tree would be a fork.
        return Refused.notNow(
            "%s cannot create %s, since it has records of that id which the sink refused after a restore; if the id is free, create it in another zone"
                .formatted(term.state().name(), job.id()));
      } else if (!job.hasHead()) {
        term.state().routing().checkMayCreate(command);
        checkVersion(command);
        String lack = sink.of(job.id()).lackOfDisk();
        if (lack != null) {
          return Refused.notNow(lack + "; see `custody status`");
        }
        return answer.hasExpired() ? Refused.expired() : null;
      }
      return null;
    } catch (Refused refused) {
      return refused;
    }
  }

  /** A shard that is not finalized would take the job for one at version 1. */
  private void checkVersion(CreateJob command) {
    int version =
        term.state().workers().code().versionToCreate(command.getKind(), command.getVersion());
    if (version > Versions.FIRST || command.getVersion() != 0) {
      sink.of(command.getJob()).requireFinalized(Feature.CODE_VERSIONS, "a job's version");
      term.state().routing().checkEveryZoneHas(Feature.CODE_VERSIONS, "a job's version");
    }
  }

  /**
   * This attempt or an earlier one may have reserved the id, and a refusal must leave it free. It
   * must not go out while an earlier one may still make the job.
   */
  private void refuse(CreateJob command, Answer answer, Refused refused) {
    Runnable again = () -> decide(command, answer);
    // The sink may take long, and a copy may have joined since the cause was mended.
    Runnable released =
        () -> {
          if (refusal(command, answer) == null) {
            again.run();
          } else {
            answer.send(refused.reply());
          }
        };
    reservationsOf(command.getJob()).release(command.getJob(), released, again);
  }

  private void reserve(CreateJob command, Answer answer) {
    reservationsOf(command.getJob())
        .reserve(
            command.getJob(),
            owner -> {
              if (owner.zone().equals(term.state().name())) {
                // A deposed leader would log the state by a policy that may have been replaced.
                term.barriers()
                    .after(() -> arrivals.betweenPolicies(() -> propose(command, answer, owner)));
              } else {
                reservationsOf(command.getJob()).onUsed(command.getJob());
                answer.send(
                    owner.hasCreated()
                        ? Reply.newBuilder().setCreateJob(ownedBy(owner))
                        : notReserved(owner).reply());
              }
            });
  }

  /** The state enters the log only for a new job, and only if the policy now in force allows it. */
  private void propose(CreateJob command, Answer answer, ReservationRequests.Owner owner) {
    String job = command.getJob();
    if (term.state().jobs().find(job).hasHead()) {
      reservationsOf(job).onUsed(job);
      answerOnceConfirmed(job, answer, repeated(command, owner));
    } else if (owner.hasCreated()) {
      reservationsOf(job).onUsed(job);
      answer.send(forgotten(job).reply());
    } else if (refusal(command, answer) != null) {
      reservationsOf(job).onUsed(job);
      decide(command, answer);
    } else {
      term.proposals()
          .submitBulk(
              term.decide().create(command, term.state().policy().getVersion()),
              applied -> onApplied(command, answer, applied, owner));
    }
  }

  /** Z3: the sink has this zone's Create of the job, and the zone does not. */
  private Refused forgotten(String job) {
    return Refused.notNow(
        "%1$s has created %2$s before and has forgotten it, so it was probably restored from a backup; see `custody lineage show %2$s` and `custody status %1$s`"
            .formatted(term.state().name(), job));
  }

  private Refused notReserved(ReservationRequests.Owner owner) {
    String zone = owner.zone();
    if (owner.equals(ReservationRequests.Owner.NONE)) {
      return Refused.notNow(
          term.state().name()
              + " is declared lost, so the sink takes nothing from it; create the job in another zone");
    } else if (term.state().trust().isWrittenOff(zone)) {
      return Refused.notNow(
          zone
              + " had begun to create a job with this id, and is written off; give the job another id");
    }
    return Refused.notNow(
        zone
            + " has begun to create a job with this id; try again, or send the create there to finish it");
  }

  private void onApplied(
      CreateJob command, Answer answer, Applied applied, ReservationRequests.Owner owner) {
    String job = command.getJob();
    reservationsOf(job).onUsed(job);
    if (applied.isOutdated()) {
      decide(command, answer);
    } else if (applied.refusal() != null) {
      Reply.Builder reply = applied.refusal().reply();
      reservationsOf(job).release(job, () -> answer.send(reply), () -> decide(command, answer));
    } else if (applied.leaves().length == 0) {
      answerOnceConfirmed(job, answer, repeated(command, owner));
    } else {
      answerOnceConfirmed(job, answer, ownedBy(owner).setCreated(true).setSame(true));
    }
  }

  private void answerOnceConfirmed(String job, Answer answer, CreateJobReply.Builder reply) {
    term.jobs()
        .watch(
            job,
            () -> {
              JobRow row = term.jobs().get(job);
              boolean confirmed =
                  row.getUnconfirmedCount() == 0 || row.getUnconfirmed(0).getPosition() > 0;
              if (confirmed) {
                // The Create that the zone forgot may have reached the sink after it was asked.
                boolean isRefused =
                    row.getStanding() == JobRow.Standing.DISPUTED
                        && row.getHead().getType() == RecordType.CREATE;
                answer.send(
                    isRefused ? forgotten(job).reply() : Reply.newBuilder().setCreateJob(reply));
              }
              return confirmed;
            });
  }

  void onSinkConnected(int shard) {
    reservations.get(shard).onConnected();
  }

  void flush() {
    reservations.forEach(ReservationRequests::flush);
  }

  private ReservationRequests reservationsOf(String job) {
    return reservations.get(sink.shards().indexOf(job));
  }

  /** Compares the request with the Create, since a request id alone says nothing of its content. */
  private CreateJobReply.Builder repeated(CreateJob command, ReservationRequests.Owner owner) {
    Episode creation = term.state().ending(command.getJob(), 0);
    if (creation == null) {
      // A zone that was rebuilt has lost its Creates.
      Head head = term.jobs().get(command.getJob()).getHead();
      return ownedBy(owner)
          .setUncompared(
              head.getKind().equals(command.getKind())
                  && head.getLabels().equals(command.getLabels()));
    }
    CustodyRecord create = term.state().archive().record(creation.getRecords(0));
    // A Create of 0.2.0 has no salt.
    ByteString firstState =
        creation.getFirstStateHash().isEmpty()
            ? create.getStateHash()
            : creation.getFirstStateHash();
    boolean same =
        create.getKind().equals(command.getKind())
            && create.getLabels().equals(command.getLabels())
            && (command.getVersion() == 0
                || command.getVersion() == Math.max(Versions.FIRST, creation.getFirstVersion()))
            && firstState.equals(Hashes.sha256(command.getState()));
    String requestId = command.getRequestId();
    return ownedBy(owner)
        .setSame(same)
        .setCreated(same && !requestId.isEmpty() && requestId.equals(create.getRequestId()));
  }

  private static CreateJobReply.Builder ownedBy(ReservationRequests.Owner owner) {
    return CreateJobReply.newBuilder().setZone(owner.zone()).setEnded(owner.hasRetired());
  }

  void retire(Caller caller, RetireJobRequest request, Answer answer) {
    String job = Inputs.name("the job's id", request.getJob());
    var retire =
        RetireJob.newBuilder()
            .setJob(job)
            .setRequestedBy(caller.toString())
            .setReason(Inputs.reason(request.getReason()));
    if (term.proposals().isBacklogged()) {
      throw Refused.overloaded("commands are waiting");
    }
    retire(request, retire.build(), answer);
  }

  private void retire(RetireJobRequest request, RetireJob retire, Answer answer) {
    ZoneJob job = term.state().jobs().find(request.getJob());
    boolean already = job.standing() == JobRow.Standing.RETIRED;
    Runnable again = () -> answer.attempt(() -> retire(request, retire, answer));
    int recovery = sink.of(job.id()).recoveries();
    Runnable onLogged =
        () -> {
          if (isYetToRetire(term.state().jobs().find(job.id()))) {
            again.run();
          } else {
            conclude(job.id(), already, recovery, answer);
          }
        };
    if (isForAnotherEpoch(request)) {
      Reply.Builder no = retired(job.id(), /* already= */ false);
      no.getRetireJobBuilder().setMayBePaused(retirements.hasPaused(job.id(), request.getEpoch()));
      term.barriers().after(answer, () -> answer.send(no));
    } else if (retirements.mustPause(job)) {
      Runnable onOver =
          () -> conclude(job.id(), already, sink.of(job.id()).recoveries(), afterPause(answer));
      retirements.join(retire, new Retirements.Waiter(answer, again, onOver));
    } else if (isYetToRetire(job)) {
      term.proposals().submit(Command.newBuilder().setRetire(retire), _ -> onLogged.run());
    } else {
      // A command that is on its way may bring the job here. A Retire behind it would not pause it.
      term.logged().after(onLogged);
    }
  }

  private static boolean isYetToRetire(ZoneJob job) {
    return job.canBeRetired() || (job.standing() == JobRow.Standing.STRANDED && job.hasStay());
  }

  /** A job that has ended has no later epoch to spare, nor has one that is about to. */
  private boolean isForAnotherEpoch(RetireJobRequest request) {
    var job = term.state().jobs().find(request.getJob());
    return request.getEpoch() != 0
        && !(job.canBeRetired() && job.epoch() == request.getEpoch())
        && !term.jobs().isRetiring(job.id())
        && job.standing() != JobRow.Standing.RETIRED
        && job.standing() != JobRow.Standing.STRANDED;
  }

  /** Even a Retire that the zone has written may be refused, while the pause before it stands. */
  private static Answer afterPause(Answer answer) {
    return answer.through(reply -> {
      Reply.Builder told = reply.toBuilder();
      if (reply.hasRetireJob()) {
        told.getRetireJobBuilder().setMayBePaused(!reply.getRetireJob().getRetired());
      }
      answer.send(told);
    });
  }

  private void conclude(String job, boolean already, int recovery, Answer answer) {
    if (isRetired(term.state().jobs().get(job))) {
      term.jobs().awaitEnd(job, _ -> confirmRetire(job, already, recovery, answer));
    } else {
      answer.send(retired(job, already));
    }
  }

  /** S2. An earlier call's Retire may be from before a recovery, which may have lost it. */
  private void confirmRetire(String job, boolean already, int recovery, Answer answer) {
    SinkLink shard = sink.of(job);
    Runnable reply = () -> term.logged().after(() -> answer.send(retired(job, already)));
    Runnable onLost = () -> answer.send(Refused.inDoubt(RETIRE_IN_DOUBT).reply());
    if (!already || recovery == 0) {
      shard.afterShipped(recovery, reply, onLost);
      return;
    }
    shard.askHeads(
        List.of(job),
        heads -> {
          SinkJob atSink = heads.getFirst();
          if (atSink.getHead().getType() == RecordType.RETIRE
              || !isRetired(term.state().jobs().get(job))) {
            shard.afterShipped(recovery, reply, onLost);
          } else {
            onLost.run();
          }
        },
        onLost);
  }

  /** A stranded job's chain takes no Retire. Its state is erased, but its write-off lists it. */
  private static boolean isRetired(JobRow row) {
    return row.getStanding() == JobRow.Standing.RETIRED;
  }

  private Reply.Builder retired(String job, boolean already) {
    JobInfo info = leader.describe(job, true);
    return Reply.newBuilder()
        .setRetireJob(
            RetireJobReply.newBuilder()
                .setRetired(isRetired(term.jobs().get(job)))
                .setAlready(already)
                .setJob(info));
  }
}
