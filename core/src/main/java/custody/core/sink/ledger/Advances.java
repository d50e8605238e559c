package custody.core.sink.ledger;

import custody.api.Absence;
import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.api.Advanced;
import custody.api.Advanced.Result;
import custody.api.AdvertNews;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.LastSeen;
import custody.api.PaymentIds;
import custody.api.RecordType;
import custody.api.ShardView;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.api.Site;
import custody.core.Committed;
import custody.core.Feature;
import custody.core.KnownSites;
import custody.core.TakeoverRule;
import custody.core.log.ShardNote;
import custody.core.log.SinkCall;
import custody.core.sink.Ledger;
import custody.core.sink.Shard;
import custody.core.sink.absence.GrownLists;
import custody.core.sink.ledger.OfferedRecords.Offered;
import custody.core.sink.ledger.OfferedRecords.Weight;
import custody.core.sink.restore.DatabaseImport;
import custody.core.sink.restore.StepsInDoubt;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import custody.lineage.Pauses;
import custody.lineage.Roster;
import custody.lineage.SaltTags;
import custody.lineage.Succession;
import custody.lineage.Upgrades;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The rules of `advance`: which records extend their jobs' chains. */
public record Advances(
    Shard shard, Ledger ledger, KnownSites trust, SinkInfo.Builder totals, StepsInDoubt inDoubt) {
  /** The reply to an advance with no records, which tells the zone of the others. */
  public AdvanceReply.Builder emptyReply(AdvanceRequest request) {
    var view = ShardView.newBuilder();
    for (Site site : trust.sites()) {
      if (site.getWrittenOff()) {
        view.addWrittenOff(site.getName());
      } else if (ledger.lostZones().contains(site.getName())) {
        view.addDeclaredLost(site.getName());
      } else if (!Shards.isSink(site.getName())) {
        view.addZones(site.getName());
      }
    }
    ledger.absences().latest().stream()
        .filter(absence -> !trust.isWrittenOff(absence.getZone()))
        .forEach(view::addAbsences);
    view.setFormat(totals.getFormat());
    // A zone is never forgotten, a write-off is never undone, and a format never falls.
    int zones = view.getZonesCount() + view.getDeclaredLostCount() + view.getWrittenOffCount();
    int stages = ledger.lostZones().all().size() + view.getWrittenOffCount();
    view.setVersion(1 + zones + stages + ledger.absences().changes() + view.getFormat());
    var reply = AdvanceReply.newBuilder().setLastSeen(lastSeen(request));
    Roster adopted = trust.roster(request.getZone());
    if (adopted != null && ledger.has(Feature.ZONE_RECOVERY)) {
      reply.setAdoptedRosterVersion(adopted.version());
    }
    owed().wantedFrom(request.getZone()).ifPresent(reply::setWantedOldRecords);
    return view.getVersion() == request.getViewVersion() ? reply : reply.setView(view);
  }

  public OwedRecords owed() {
    return new OwedRecords(shard, ledger, trust, totals);
  }

  private LastSeen.Builder lastSeen(AdvanceRequest request) {
    Certificate checkpoint = ledger.checkpoints().of(request.getZone());
    AdvertNews advert = ledger.checkpoints().advertOf(request.getZone());
    var seen =
        LastSeen.newBuilder()
            .setCheckpoint(checkpoint)
            .setAdvertVersion(advert.getVersion())
            .setAdvertTag(advert.getTag())
            .setLatestTimeMs(ledger.checkpoints().latestMsOf(request.getZone()))
            .setStandbyNoteVersion(trust.standbyNoteVersion(request.getZone()));
    Certificate earlier = ledger.checkpoints().earlierOf(request.getZone());
    if (earlier.getSize() > 0) {
      seen.setEarlierCheckpoint(earlier);
    }
    Roster adopted = trust.roster(request.getZone());
    String newest =
        adopted == null || adopted.version() < checkpoint.getRosterVersion()
            ? ledger.checkpoints().rosterAhead(request.getZone())
            : adopted.note();
    return newest.equals(request.getRoster()) ? seen : seen.setRoster(newest);
  }

  /** Whether the caller's roster is another than the shard's, and may take its place now. */
  public boolean offersRoster(AdvanceRequest request) {
    Roster adopted = trust.roster(request.getZone());
    return (adopted == null || !adopted.note().equals(request.getRoster()))
        && (!ledger.has(Feature.STAGED_ROTATION) || OfferedRosters.mayAdoptCallers(trust, request));
  }

  /** Z2: whether the request has an advert that the shard would keep. */
  public boolean offersAdvert(AdvanceRequest request) {
    return ledger.has(Feature.ORIGINAL_DISKS)
        && ledger.checkpoints().takesAdvertIn(request)
        && trust.isZone(request.getZone())
        && !ledger.lostZones().contains(request.getZone());
  }

  public AdvanceReply.Builder apply(SinkCall call, Committed entry) {
    AdvanceRequest request = call.getRequest().getAdvance();
    if (offersRoster(request)) {
      trust.learn(request.getZone(), request.getRoster());
    }
    if (offersAdvert(request)) {
      ledger.checkpoints().keepAdvertIn(request);
    }
    if (ledger.has(Feature.STANDBYS) && !request.getStandbyNote().isEmpty()) {
      trust.learn(trust.openStandbyNote(request.getZone(), request.getStandbyNote()));
    }
    if (request.getBundlesCount() == 0) {
      owed().apply(call, entry);
      return emptyReply(request);
    }
    var offered = new OfferedRecords(shard, ledger, trust, call);
    for (Bundle bundle : request.getBundlesList()) {
      OpenBundle open = entry.opened(bundle);
      if (open != null) {
        offered.add(open);
      }
    }
    Map<String, List<Offered>> byJob = offered.believedByJob();
    ledger.expect(new ArrayList<>(byJob.keySet()));
    var reply = AdvanceReply.newBuilder();
    byJob.forEach((id, records) -> extend(id, records, call, entry.timeMs(), reply));
    return reply;
  }

  private void extend(
      String id, List<Offered> records, SinkCall call, long timeMs, AdvanceReply.Builder reply) {
    LedgerJob job = ledger.find(id);
    records.removeIf(it -> it.source().weight() == Weight.RETIRED && !isBesideOpenAbort(job, it));
    if (records.isEmpty()) {
      return;
    }
    long headNumber = job.headNumber();
    Result result = Result.TAKEN;
    Offered last = records.getFirst();
    for (int i = 0; i < records.size() && result == Result.TAKEN; i++) {
      last = records.get(i);
      HashedRecord record = last.record();
      if (replacesAbort(job, record)) {
        append(id, job, last, ledger.previousRecordNumber(job.headNumber()));
      }
      if (!job.hasHead() && ledger.history().wasRecovered()) {
        new Reservations(ledger, totals).restore(job, record, call.getRequest().getAdvance());
      }
      result = judge(job, record);
      if (result == Result.TAKEN && (!job.hasHead() || last.position() > job.position())) {
        if (!job.hasHead() && job.lastStep() == 0 && call.getAnchorMs() != 0) {
          job.beginSchedule(call.getAnchorMs(), ledger.offset(call.getOffsetMs()));
        }
        append(id, job, last, job.headNumber());
        if (job.type() == RecordType.RETURN
            && ledger.has(Feature.ORIGINAL_DISKS)
            && i > 0
            && records.get(i - 1).isAbortOnBackup()) {
          abortsOnBackups().addFinal(alone(records.get(i - 1)));
        }
        inDoubt.onRecord(job);
        new DatabaseImport(ledger, totals, inDoubt).onRecord(job);
      }
    }
    if (job.headNumber() != headNumber) {
      if (job.isRetired() && ledger.has(Feature.JOB_DATES)) {
        job.dateRetirement(timeMs);
      }
      ledger.save(job);
      GrownLists.onExtended(job, trust, totals);
      ledger.lostZones().onExtended(job);
      if (job.isStranded(trust)) {
        ledger.inboxes().answers().keepInboxOf(job);
      }
    }
    if (result == Result.FORKED) {
      totals.setForksRefused(totals.getForksRefused() + (isVoid(job, last.record()) ? 0 : 1));
    } else if (job.isStranded(trust) || awaitsALostCreate(job)) {
      result = Result.STRANDED;
    } else if (result == Result.TAKEN && lacksReturn(job, last, call)) {
      result = Result.BEHIND;
    }
    long endedEpoch = job.hasHead() ? Succession.endedEpoch(job) : 0;
    if (result == Result.TAKEN && answersByLeaf(last, call) && last.position() == job.position()) {
      reply
          .getHeadsBuilder()
          .addLeaves(last.leaf())
          .addEndedEpochs(endedEpoch)
          .addLastSteps(job.lastStepToTell());
    } else {
      reply.addJobs(
          Advanced.newBuilder()
              .setJob(id)
              .setResult(result)
              .setAwaitsLostZone(
                  result == Result.BEHIND && ledger.lostZones().writeNextRecordOf(job))
              .setOverruled(
                  result == Result.FORKED
                      && (last.isAbortOnBackup()
                          || abortsOnBackups().overrule(last.record().record())))
              .setPosition(last.position())
              .setHash(last.record().hash())
              .setHeadPosition(job.position())
              .setEndedEpoch(endedEpoch)
              .setLastStep(job.lastStepToTell())
              .setDueMs(Steps.nextDueMs(job, ledger.offset())));
    }
  }

  /** Its Create did not count, as under revoked keys, and its zone can never sign that again. */
  private boolean awaitsALostCreate(LedgerJob job) {
    return !job.hasHead()
        && trust.isWrittenOff(job.reservedBy())
        && ledger.has(Feature.GROWN_LISTS);
  }

  private static boolean answersByLeaf(Offered record, SinkCall call) {
    AdvanceRequest request = call.getRequest().getAdvance();
    return request.getByLeaf() && record.source().roster().zone().equals(request.getZone());
  }

  private void append(String id, LedgerJob job, Offered offered, long previousNumber) {
    HashedRecord record = offered.record();
    long bundle = ledger.has(Feature.RECORDS_AT_SINK) ? offered.storeIn(ledger) : 0;
    job.extend(
        record,
        ledger.addRecordHash(id, offered.position(), record.hash(), previousNumber, bundle));
    if (offered.position() == 0 && ledger.has(Feature.DELIVERY)) {
      job.setTag(record.hash().substring(0, PaymentIds.TAG_BYTES));
    }
    if (offered.isAbortOnBackup() && ledger.has(Feature.ORIGINAL_DISKS)) {
      abortsOnBackups().add(record.record());
    }
    if (offered.position() == 0 && ledger.has(Feature.SALT_TAGS)) {
      job.setSaltTag(SaltTags.statedBy(record.record()));
    }
    if (ledger.has(Feature.LIVE_JOBS)) {
      job.setPaused(Pauses.isPausedAfter(record.record(), job.isPaused()));
    }
    if (ledger.has(Feature.SECOND_DATES)) {
      ledger.checkpoints().onTaken(record.record());
    }
    if (Pauses.isPausedAfter(record.record(), /* wasPaused= */ false)) {
      inDoubt.onPaused(job);
    }
    if (ledger.has(Feature.CODE_VERSIONS)) {
      job.setVersions(Upgrades.after(record.record(), job.versions()));
    }
  }

  private static Bundle alone(Offered record) {
    return record.source().bundle().select(new int[] {record.offset()});
  }

  private AbortsOnBackups abortsOnBackups() {
    return new AbortsOnBackups(ledger.store());
  }

  private boolean isBesideOpenAbort(LedgerJob job, Offered offered) {
    return endsInOpenAbort(job) && offered.position() == job.position();
  }

  /**
   * Z1: an Abort is final only with its Return. Until then another verdict on the same Seal takes
   * its place, since the sender may have heard only that one. A sound zone never writes two.
   */
  private boolean replacesAbort(LedgerJob job, HashedRecord record) {
    return followsAbortedSeal(job, record) && permission(job, record) == Result.TAKEN;
  }

  private boolean followsAbortedSeal(LedgerJob job, HashedRecord record) {
    if (!endsInOpenAbort(job)
        || record.record().getPosition() != job.position()
        || job.hasHash(record.hash())
        || job.isStranded(trust)) {
      return false;
    }
    SinkJob row = job.row();
    Head seal = Succession.sealBefore(row.getHead(), ledger.recordHash(row, job.position() - 1));
    return Succession.objection(seal, record) == null;
  }

  /** Z1: only its writer may forget such an Abort. The others must bring it with its Return. */
  private boolean lacksReturn(LedgerJob job, Offered last, SinkCall call) {
    return isBesideOpenAbort(job, last)
        && !job.zone().equals(call.getRequest().getAdvance().getZone());
  }

  private boolean endsInOpenAbort(LedgerJob job) {
    return job.hasHead() && job.type() == RecordType.ABORT && ledger.has(Feature.RESTORE_CHECK);
  }

  /** Whether an honest zone may have written this refused record, because of a takeover. */
  private static boolean isVoid(LedgerJob job, HashedRecord refused) {
    return refused.record().getType() == RecordType.TAKEOVER || isBeforeTakeover(job, refused);
  }

  private static boolean isBeforeTakeover(LedgerJob job, HashedRecord record) {
    return record.record().getEpoch() < Succession.lastTakeoverEpoch(job.epoch());
  }

  /** T7: a Takeover needs its absence. It is refused for good only if that can never permit it. */
  private Result permission(LedgerJob job, HashedRecord hashed) {
    CustodyRecord record = hashed.record();
    if (record.getType() != RecordType.TAKEOVER) {
      return Result.TAKEN;
    }
    Absence permit =
        new TakeoverRule(ledger.absences()::of, ledger.lostZones()::contains)
            .permitting(record.getZone(), job);
    if (permit != null) {
      return permit.getNumber() == record.getAbsence() ? Result.TAKEN : Result.FORKED;
    }
    return whileItMayFollow(record);
  }

  /** A record waits for whatever it lacks, but a Takeover no longer than its absence lasts. */
  private Result whileItMayFollow(CustodyRecord record) {
    boolean lasts =
        record.getType() != RecordType.TAKEOVER
            || ledger.absences().latest().stream()
                .anyMatch(it -> it.getNumber() == record.getAbsence() && !it.getEnded());
    return lasts ? Result.BEHIND : Result.FORKED;
  }

  private Result judge(LedgerJob job, HashedRecord record) {
    long position = record.record().getPosition();
    long next = job.hasHead() ? job.position() + 1 : 0;
    if (position >= next && isBeforeTakeover(job, record)) {
      return Result.FORKED;
    } else if (record.record().getType() == RecordType.TAKEOVER
        && followsAbortedSeal(job, record)) {
      return permission(job, record);
    }
    if (Long.compareUnsigned(position, next) > 0 || (position == next && job.isStranded(trust))) {
      return job.isStranded(trust) ? Result.BEHIND : whileItMayFollow(record.record());
    }
    boolean fits;
    if (!job.hasHead()) {
      fits =
          Succession.objection(null, record) == null
              && record.record().getZone().equals(job.reservedBy())
              && !job.isReleased();
    } else if (position == next) {
      fits = Succession.objectionAfter(job, record) == null;
    } else if (position == job.position()) {
      fits = job.hasHash(record.hash());
    } else {
      fits = ledger.recordHash(job.row(), position).equals(record.hash());
    }
    if (!fits) {
      // Z1: it may follow a verdict that has yet to replace this Abort.
      return position == next && endsInOpenAbort(job) ? Result.BEHIND : Result.FORKED;
    }
    if (position != next) {
      return Result.TAKEN;
    }
    return leavesAwaitedZone(job, record) ? Result.BEHIND : permission(job, record);
  }

  /** Only 0.3.1 logs whom it awaits, and its entries must apply as they did. */
  private boolean leavesAwaitedZone(LedgerJob job, HashedRecord record) {
    ShardNote note = ledger.note();
    return note != null
        && record.record().getType() == RecordType.ADMIT
        && note.getAwaited().getSendersList().contains(job.zone());
  }
}
