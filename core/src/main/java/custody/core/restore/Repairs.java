package custody.core.restore;

import com.google.protobuf.ByteString;
import custody.api.AdvanceReply;
import custody.api.Advanced;
import custody.api.CustodyRecord;
import custody.api.GetTakenRecordsRequest;
import custody.api.Head;
import custody.api.Limits;
import custody.api.PeerCall;
import custody.api.RecordType;
import custody.api.RecordsReply;
import custody.api.Request;
import custody.api.ReviewMoves;
import custody.api.SinkJob;
import custody.api.WantedRecord;
import custody.core.Committed;
import custody.core.Feature;
import custody.core.log.Command;
import custody.core.log.RepairJobs;
import custody.core.log.ZoneRecoveryStep;
import custody.core.rows.CopyRow;
import custody.core.rows.JobRow.Standing;
import custody.core.standby.ForeignCopies;
import custody.core.term.Lane;
import custody.core.workers.Footprints;
import custody.core.zone.Confirmations;
import custody.core.zone.Unconfirmed;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Compares one batch of jobs with the sink's heads, and logs the next repair of each. It is used
 * once.
 *
 * <ol>
 *   <li>If the sink has gone past the zone's head, the zone catches up. Its state becomes a copy.
 *       The job has then left, or it is the zone's and counts as lost.
 *   <li>If a lost job's head is a Seal, the zone reclaims it. A Return leaves it lost again.
 *   <li>Any other lost job starts from its copy, which may first have to be fetched.
 * </ol>
 */
final class Repairs {
  private final AtShard shard;
  private final ZoneState zone;
  private final Findings findings;
  private final ForgottenRecords forgotten;
  private final Map<WantedRecord, HashedRecord> records = new HashMap<>();
  private final RepairJobs.Builder repairs = RepairJobs.newBuilder();
  private final List<String> withoutState = new ArrayList<>();
  private final Map<String, ReviewMoves.Builder> reminders = new TreeMap<>();

  Repairs(AtShard shard, Findings findings) {
    this.shard = shard;
    this.zone = shard.term().state();
    this.findings = findings;
    this.forgotten = new ForgottenRecords(shard.term());
  }

  /** Runs {@code done} once what it has decided is in the log. */
  void run(List<SinkJob> all, Runnable done) {
    all.stream().filter(it -> !it.hasHead()).forEach(this::dropIfRefused);
    List<SinkJob> jobs = all.stream().filter(SinkJob::hasHead).toList();
    read(jobs.stream().flatMap(this::recordsNeededFor).toList(), jobs, done);
  }

  /** On other disks the job's first zone refused that create, and gave the id back. */
  private void dropIfRefused(SinkJob unknown) {
    ZoneJob job = zone.jobs().find(unknown.getJob());
    if (job.standing() == Standing.DISPUTED) {
      repair(job).setDropCreate(true);
    } else if (shard.lostBranches().isLost(job.id())) {
      shard
          .term()
          .host()
          .note("%s is lost, since the sink has lost its Create".formatted(job.id()));
      repair(job).getCatchUpBuilder().setGoesBack(true);
    } else if (shard.lostBranches().isInDoubt(job.id())) {
      findings.unsettled.add(job.id());
    }
  }

  private Stream<WantedRecord> recordsNeededFor(SinkJob atSink) {
    Head head = atSink.getHead();
    Stream.Builder<WantedRecord> wanted = Stream.builder();
    if (isMoving(head) && Succession.holder(head).equals(zone.name())) {
      wanted.add(sealOf(head));
    }
    ZoneJob job = zone.jobs().findActive(head.getJob());
    if (job != null && job.step() == 0 && !job.mayRun() && job.hasState()) {
      wanted.add(createOf(head.getJob()));
    }
    ZoneJob known = zone.jobs().find(head.getJob());
    if (isHere(atSink) && !isAwaited(known) && isStale(known, head, /* isHere= */ true)) {
      // A Seal at the chain's end is signed again when it is reclaimed.
      long last = isMoving(head) ? sealOf(head).getPosition() - 1 : head.getPosition();
      forgotten.through(last, known).forEach(wanted);
    }
    return wanted.build();
  }

  private static boolean isOver(SinkJob atSink) {
    return atSink.getHead().getType() == RecordType.RETIRE || !atSink.getStrandedBy().isEmpty();
  }

  private boolean isHere(SinkJob atSink) {
    return !isOver(atSink) && Succession.holder(atSink.getHead()).equals(zone.name());
  }

  private boolean isAwaited(ZoneJob job) {
    return job.awaitsSink() || zone.takeovers().isPending(job.id());
  }

  private static boolean isMoving(Head head) {
    return head.getType() == RecordType.SEAL || head.getType() == RecordType.ABORT;
  }

  private static WantedRecord sealOf(Head moving) {
    long position = moving.getPosition() - (moving.getType() == RecordType.ABORT ? 1 : 0);
    return WantedRecord.newBuilder().setJob(moving.getJob()).setPosition(position).build();
  }

  private static WantedRecord createOf(String job) {
    return WantedRecord.newBuilder().setJob(job).build();
  }

  private void read(List<WantedRecord> wanted, List<SinkJob> jobs, Runnable done) {
    if (wanted.isEmpty()) {
      jobs.forEach(this::decide);
      act(done);
      return;
    }
    var page = wanted.subList(0, Math.min(wanted.size(), Limits.PAGE_ITEMS));
    shard.ask(
        Request.newBuilder()
            .setGetTakenRecords(GetTakenRecordsRequest.newBuilder().addAllRecords(page)),
        reply -> {
          if (reply.hasGetTakenRecords()) {
            keepCertified(reply.getGetTakenRecords());
            int next = Math.clamp(reply.getGetTakenRecords().getNextIndex(), 1, page.size());
            read(wanted.subList(next, wanted.size()), jobs, done);
          } else {
            jobs.forEach(job -> findings.unsettled.add(job.getJob()));
            findings.hasStaleJob = true;
            done.run();
          }
        });
  }

  /** The zone will sign a Seal again, so the sink's word is not enough. */
  private void keepCertified(RecordsReply reply) {
    List<OpenBundle> certified =
        reply.getBundlesList().stream()
            .filter(bundle ->
                reply.getRostersList().stream()
                    .anyMatch(
                        roster -> zone.trust().certifiesUnder(roster, bundle.getCertificate())))
            .flatMap(bundle -> Stream.ofNullable(Committed.tryOpen(bundle)))
            .toList();
    certified.forEach(forgotten::signAgain);
    certified.stream()
        .flatMap(bundle -> bundle.records().stream())
        .forEach(it ->
            records.put(
                WantedRecord.newBuilder()
                    .setJob(it.record().getJob())
                    .setPosition(it.record().getPosition())
                    .build(),
                it));
  }

  private void decide(SinkJob atSink) {
    Head head = atSink.getHead();
    ZoneJob job = zone.jobs().find(head.getJob());
    boolean isOver = isOver(atSink);
    boolean isHere = isHere(atSink);
    if (!isOver && isMoving(head) && !awaitsFinalizing(job, head)) {
      awaitMove(head);
    }
    if (shard.lostBranches().isInDoubt(job.id())) {
      findings.unsettled.add(job.id());
    }
    if (shard.lostBranches().isLost(job.id())) {
      catchUp(job, head, isHere);
    } else if (isAwaited(job)) {
      findings.unsettled.add(job.id());
      findings.hasStaleJob |= job.hasState() && isPast(head, job);
      refuseRivalOf(head, job);
    } else if (isStale(job, head, isHere) || (isOver && isStuck(job))) {
      catchUp(job, head, isHere);
    } else if (job.standing() == Standing.LOST && isHere) {
      recoverLost(job, atSink);
    }
  }

  /**
   * A sender may have the only copy of an Admit that this zone has forgotten, so it is reminded.
   */
  private void awaitMove(Head head) {
    String sender = Succession.holder(head);
    String receiver = head.getType() == RecordType.SEAL ? head.getPeer() : head.getZone();
    if (receiver.equals(zone.name())) {
      reminders.computeIfAbsent(sender, _ -> ReviewMoves.newBuilder()).addJobs(head.getJob());
    } else if (!sender.equals(zone.name())) {
      return;
    }
    findings.unsettled.add(head.getJob());
    findings.awaitedZones.add(receiver.equals(zone.name()) ? sender : receiver);
  }

  /**
   * Whether the record says that another stands in the place of the sink's head, by being there or
   * by following it. The sink refuses such a record for certain, unless that head can give way
   * (Z1).
   */
  static boolean contradicts(Head head, ByteString hash, CustodyRecord record) {
    long distance = record.getPosition() - head.getPosition();
    return (distance == 0 || distance == 1)
        && !(distance == 0 ? hash : record.getPrevious()).equals(head.getHash())
        && head.getType() != RecordType.ABORT
        && head.getType() != RecordType.TAKEOVER;
  }

  /** The sink cannot judge a branch that passes through keys which have since been replaced. */
  private void refuseRivalOf(Head head, ZoneJob job) {
    for (Unconfirmed rival : Confirmations.firstBranch(job.unconfirmed(), zone.archive())) {
      if (contradicts(head, rival.hash(), zone.archive().record(rival.place()))) {
        var refusal =
            Advanced.newBuilder()
                .setJob(job.id())
                .setResult(Advanced.Result.FORKED)
                .setHash(rival.hash())
                .setWriter(zone.archive().record(rival.place()).getZone());
        shard
            .term()
            .proposals()
            .submit(Command.newBuilder().setConfirm(AdvanceReply.newBuilder().addJobs(refusal)));
      }
    }
  }

  /**
   * Only a finalized receiver aborts a Seal that it is not shown. The job stays lost until then,
   * and the recovery does not wait for that.
   */
  private boolean awaitsFinalizing(ZoneJob job, Head moving) {
    return job.standing() == Standing.LOST
        && moving.getType() == RecordType.SEAL
        && !records.containsKey(sealOf(moving))
        && !zone.peers().format(moving.getPeer()).has(Feature.ZONE_RECOVERY);
  }

  private static boolean isStuck(ZoneJob job) {
    return job.standing() == Standing.LOST || job.standing() == Standing.DISPUTED;
  }

  /** The head was read a moment ago, so the zone may rightly be ahead of it. */
  private boolean isStale(ZoneJob job, Head head, boolean isHere) {
    if (Succession.endedEpoch(head) < job.endedEpoch()) {
      return false;
    }
    if (zone.restoration().recovery().getRosterVersion() == 0) {
      // Only its own operator may have a zone go on from a record that it does not remember.
      return job.standing() == Standing.DISPUTED && !isHere;
    }
    return switch (job.standing()) {
      case DISPUTED -> true;
      case HELD, SEALED, LOST -> isPast(head, job);
      case DEPARTED, RETIRED -> isHere && isPast(head, job);
      case STRANGER, TAKEN_OVER -> isHere;
      case STRANDED, UNRECOGNIZED -> false;
    };
  }

  /** An Abort is not past its Seal, since the sender will hear it as usual. */
  private static boolean isPast(Head head, ZoneJob job) {
    return head.getEpoch() > job.epoch()
        || (head.getEpoch() == job.epoch()
            && Succession.opensEpoch(job.type())
            && !Succession.opensEpoch(head.getType()));
  }

  private void catchUp(ZoneJob job, Head head, boolean isHere) {
    Head next = head;
    if (isHere && head.getType() == RecordType.ABORT) {
      HashedRecord seal = records.get(sealOf(head));
      next = Succession.sealBefore(head, seal == null ? head.getHash() : seal.hash());
    }
    HashedRecord create = records.get(createOf(job.id()));
    repair(job)
        .getCatchUpBuilder()
        .setHead(next)
        .setIsHere(isHere)
        .setGoesBack(shard.lostBranches().isLost(job.id()))
        .setHasFalseState(
            create != null
                && job.step() == 0
                && job.standing() == Standing.DISPUTED
                && !create.record().getStateHash().equals(job.stay().getStateHash()));
  }

  private void recoverLost(ZoneJob job, SinkJob atSink) {
    if (job.type() == RecordType.SEAL) {
      reclaim(job, atSink.getHead());
      return;
    }
    CopyRow copy = zone.copies().find(job.id());
    String keeper = shard.missing().keeperOfUnchecked(job.id());
    if (copy != null && ForeignCopies.eraseIfForeign(shard.term(), copy, atSink)) {
      findings.unsettled.add(job.id());
    } else if (copy != null) {
      long bytes = Footprints.toStart(copy.getState().getBytes(), copy.getFootprintBytes());
      repair(job).setResumeOn(shard.term().pool().choose(job.id(), job.kind(), bytes));
    } else if (!zone.restoration().recovery().getSearching()) {
      withoutState.add(job.id());
    } else if (keeper != null && shard.missing().unsureZones(job.id()).isEmpty()) {
      // A lost job is fetched again after the search, by when the operator can name a standby.
      shard
          .term()
          .host()
          .note(
              "%s has a state of %s of which the sink has no hash. To trust it, name it a standby"
                  .formatted(keeper, job.id()));
    } else if (!shard.missing().isNowhere(job.id())) {
      withoutState.add(job.id());
      findings.unsettled.add(job.id());
      findings.awaitedZones.addAll(shard.missing().unsureZones(job.id()));
    }
  }

  /**
   * The sink keeps no Seal that it took before format 7, and the zone signs none again on the word
   * of revoked keys. Both zones then go by the sink's head.
   */
  private void reclaim(ZoneJob job, Head head) {
    if (!isMoving(head) || sealOf(head).getPosition() != job.head().getPosition()) {
      return;
    }
    HashedRecord seal = records.get(sealOf(head));
    if (seal != null && seal.hash().equals(job.hash())) {
      repair(job).setReclaim(seal.bytes());
    } else if (head.getType() == RecordType.ABORT) {
      repair(job).setReturnAfter(head);
    } else {
      reminders
          .computeIfAbsent(head.getPeer(), _ -> ReviewMoves.newBuilder())
          .addReclaimedJobs(job.id());
    }
  }

  private RepairJobs.Item.Builder repair(ZoneJob job) {
    findings.hasRepaired = true;
    findings.unsettled.add(job.id());
    return repairs.addJobsBuilder().setJob(job.id()).setIfHead(job.hash());
  }

  private void act(Runnable done) {
    shard.missing().fetch(withoutState);
    reminders.forEach((peer, moves) -> {
      var _ =
          shard
              .term()
              .host()
              .toPeer(peer, Lane.BULK, PeerCall.newBuilder().setReviewMoves(moves).build());
    });
    if (repairs.getJobsCount() == 0) {
      done.run();
      return;
    }
    shard
        .term()
        .proposals()
        .submitBulk(
            Command.newBuilder().setZoneRecovery(ZoneRecoveryStep.newBuilder().setRepair(repairs)),
            _ -> {
              findings.hasStaleJob |= repairs.getJobsList().stream().anyMatch(this::wasVoid);
              done.run();
            });
  }

  private boolean wasVoid(RepairJobs.Item item) {
    ZoneJob job = zone.jobs().findActive(item.getJob());
    return item.hasCatchUp() && job != null && job.hasState();
  }
}
