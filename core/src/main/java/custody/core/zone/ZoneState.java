package custody.core.zone;

import custody.api.Advanced;
import custody.api.Advert;
import custody.api.Certificate;
import custody.api.Envelopes;
import custody.api.Policy;
import custody.api.SenderGrant;
import custody.api.Site;
import custody.core.Committed;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Key;
import custody.core.KnownSites;
import custody.core.Refused;
import custody.core.Store;
import custody.core.log.Command;
import custody.core.log.ReceiveJobs;
import custody.core.log.TakenLeaves;
import custody.core.migration.Format1;
import custody.core.migration.Format2Transfers;
import custody.core.rows.Episode;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.TransferRow;
import custody.core.rows.TrustRow;
import custody.core.rows.UncountedMove;
import custody.core.rows.ZoneRow;
import custody.lineage.OpenBundle;
import custody.lineage.Roster;
import custody.lineage.StandbyNote;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A zone's state machine. Every replica applies the same entries and so writes the same records.
 * The leader has made each decision (R15). What is checked here is epochs, standing, the versions
 * that it decided by, and foreign evidence (R9).
 */
public final class ZoneState {
  /** Entries of formats 1 and 2 are still applied, but never written. */
  private static final int OLDEST_WRITTEN = 3;

  private final String name;
  private final Store store;
  private final ZoneRow.Builder row;
  private final KnownSites trust;
  private final ZoneArchive archive;
  private final States states;
  private final ZoneJobs jobs;
  private final Transfers transfers;
  private final Copies copies;
  private final AheadStates aheadStates;
  private final StandbyPositions standbyPositions;
  private final History history;
  private final Workforce workers;
  private final KnownPeers peers;
  private final Drains drains;
  private final LeafDates dates;
  private final Pieces pieces;
  private final PendingTakeovers takeovers;
  private final RefusedMoves refusedMoves;
  private final Restoration restoration;
  private final HopRecords hopRecords = new HopRecords();
  private final Routing routing = new Routing(this);
  private final ZoneRoom room = new ZoneRoom(this);
  private final Format1 format1 = new Format1(this);
  private boolean changed;

  /** Of the entry that is being applied. */
  private long entryTimeMs;

  /** It has applied no entry yet. */
  private boolean isNew;

  /** For a zone whose ids nobody chooses to collide, as in a simulation. */
  public ZoneState(String name, Store store) {
    this(name, store, 0);
  }

  /** The seed is for hashing ids in memory, and should be secret. No result depends on it. */
  public ZoneState(String name, Store store, long hashSeed) {
    this.name = name;
    this.store = store;
    ZoneRow found = store.get(Keys.ZONE, ZoneRow.parser());
    ZoneRow stored = Objects.requireNonNullElse(found, ZoneRow.getDefaultInstance());
    isNew = found == null;
    var sites = new ArrayList<TrustRow>();
    store.forEach(Key.of(Keys.TRUST), TrustRow.parser(), (_, site) -> sites.add(site));
    Committed.checkFormat(stored.getFormat());
    row = stored.toBuilder();
    trust =
        new KnownSites(
            sites, site -> store.put(Key.of(Keys.TRUST, site.getSite().getName()), site));
    archive = new ZoneArchive(store, stored);
    states = new States(store, this::format);
    jobs = new ZoneJobs(store, states, hashSeed);
    transfers = new Transfers(jobs);
    copies = new Copies(this);
    aheadStates = new AheadStates(this);
    standbyPositions = new StandbyPositions(this);
    history = new History(store);
    Format2Transfers.moveIntoJobs(store, this::adopt);
    workers = new Workforce(store, stored);
    peers = new KnownPeers(store, this::format);
    drains = new Drains(store, this::usesFormat4);
    dates = new LeafDates(store);
    pieces = new Pieces(store);
    takeovers = new PendingTakeovers(store);
    refusedMoves = new RefusedMoves(store, row);
    restoration = new Restoration(this, row);
    store.holdBack(this::writeRow);
    Keys.WITH_SECRETS.forEach(store::purgeDeletedFrom);
  }

  private void adopt(TransferRow stored) {
    ZoneJob job = jobs.find(stored.getSeal().getJob());
    transfers.add(job, Transfer.of(stored, job));
    jobs.adopt(job);
  }

  /** Returns each command's result. */
  public List<Applied> apply(Committed entry, Changes changes) {
    isNew = false;
    entryTimeMs = entry.timeMs();
    entry.readAhead().forEach(Runnable::run);
    if (entry.format() > Format.V4.number()) {
      raiseFormat(entry.format());
    }
    var recordWriter = new RecordWriter(this, entry.timeMs(), changes);
    var results = new ArrayList<Applied>(entry.commands().size());
    for (Command command : entry.commands()) {
      try {
        Command decided = entry.format() == 1 ? format1.decide(command, entry) : command;
        results.add(decided == null ? Applied.OK : apply(decided, entry, recordWriter));
      } catch (Refused refused) {
        results.add(new Applied(refused, new long[0]));
      }
    }
    drains.flush();
    jobs.limitUnwritten();
    changed = true;
    return results;
  }

  private void raiseFormat(int format) {
    Committed.checkFormat(format);
    if (format > row.getFormat()) {
      var next = new Format(format);
      if (!usesFormat4() && next.has(Feature.REFUSED_BRANCHES)) {
        Confirmations.noteEarlierRefusals(this);
      }
      if (isFounded()
          && !format().has(Feature.ORIGINAL_DISKS)
          && next.has(Feature.ORIGINAL_DISKS)) {
        // Z2: an earlier backup may have no key for tags. It lacks this leaf, which peers witness.
        onDated(entryTimeMs);
        archive.append(roster());
      }
      if (!format().has(Feature.ZONE_RECOVERY) && next.has(Feature.ZONE_RECOVERY)) {
        restoration.noteWhereItStands();
      }
      row.setFormat(format);
      if (next.has(Feature.RESTORE_CHECK)) {
        var _ = readvertise();
        otherZones().forEach(peer -> peers.acceptRecovery(peer, trust));
      }
    }
  }

  /** Reads from the disk what applying the entry will need. Any one thread may call it first. */
  public void readAhead(Committed entry) {
    var needed = new NeededRows(entry, takeovers);
    entry.readAhead().add(jobs.pastRows.readAhead(needed.pastJobs));
    entry.readAhead().add(copies.rows.readAhead(needed.copies));
    aheadStates.openAhead(entry.allPreparedSeals());
  }

  public Pieces pieces() {
    return pieces;
  }

  private void writeRow() {
    if (changed) {
      row.setTreeSize(archive.tree().size()).setCopies(archive.copies());
      store.put(Keys.ZONE, workers.writeTo(row).build());
      changed = false;
    }
  }

  public Senders senders() {
    return new Senders(this);
  }

  public List<SenderGrant> senderGrants() {
    return row.getSendersList();
  }

  public PendingTakeovers takeovers() {
    return takeovers;
  }

  public RefusedMoves refusedMoves() {
    return refusedMoves;
  }

  public Restoration restoration() {
    return restoration;
  }

  public RetireWishes retireWishes() {
    return new RetireWishes(store);
  }

  public Sizes sizes() {
    return new Sizes(store);
  }

  public SinkMarks sinkMarks() {
    return new SinkMarks(store);
  }

  /** None of the zone's records is dated later. */
  public long latestTimeMs() {
    return row.getLatestTimeMs();
  }

  /** Call this before each leaf is appended. */
  void onDated(long timeMs) {
    dates.onAppended(archive.tree().size(), timeMs, latestTimeMs());
    row.setLatestTimeMs(Math.max(row.getLatestTimeMs(), timeMs));
  }

  private Applied apply(Command command, Committed entry, RecordWriter recordWriter) {
    var holder = new Holder(this, recordWriter);
    var sender = new Sender(this, recordWriter);
    var governance = new Governance(this, entry.timeMs());
    switch (command.getCommandCase()) {
      case RECEIVE -> {
        Envelopes envelopes = command.getReceive().getEnvelopes();
        governance.learnRoster(
            envelopes.getSeals().getCertificate().getZone(), envelopes.getRoster());
        OpenBundle seals = certifiedSeals(command.getReceive(), entry.opened(envelopes.getSeals()));
        List<OpenBundle> carried =
            envelopes.getUnconfirmedList().stream()
                .flatMap(bundle -> Stream.ofNullable(entry.opened(bundle)))
                .toList();
        peers.onSeals(seals.bundle().getCertificate());
        var receiver = new Receiver(this, recordWriter, carried);
        return new Applied(
            null, receiver.receive(seals, entry.preparedSeals(command.getReceive())));
      }
      case PIECE -> {
        Committed whole = pieces.add(command.getPiece(), entry.timeMs());
        if (whole != null) {
          return apply(whole.commands().getFirst(), whole, recordWriter);
        }
      }
      case CREATE -> {
        return new Applied(null, holder.create(command.getCreate()));
      }
      case SEAL -> {
        return new Applied(null, sender.seal(command.getSeal()));
      }
      case SETTLE ->
          sender.settle(
              certified(entry.opened(command.getSettle().getVerdicts())),
              command.getSettle().getWorkersMap());
      case TAKEOVER -> new Taker(this, recordWriter).apply(command.getTakeover());
      case RECLAIM -> sender.reclaim(command.getReclaim());
      case CONFIRM -> command.getConfirm().getJobsList().forEach(answer -> confirm(answer, sender));
      case TAKEN -> confirm(command.getTaken());
      case CLOSE_AS_ADMITTED -> sender.closeAsAdmitted(command.getCloseAsAdmitted());
      case RESTART_EVICTION ->
          drains.restartEviction(command.getRestartEviction(), policy(), archive.tree().size());
      case ASSIGN -> holder.assign(command.getAssign());
      case ASSIGN_JOBS -> {
        return new Applied(null, holder.assign(command.getAssignJobs()));
      }
      case CHECKPOINT -> holder.checkpoint(command.getCheckpoint());
      case SALT -> holder.salt(command.getSalt());
      case CHANGE -> {
        return new Applied(null, holder.change(command.getChange()));
      }
      case RETIRE -> holder.retire(command.getRetire());
      case DROP_RETIRE_WISH -> retireWishes().remove(command.getDropRetireWish());
      case SET_CODE -> workers.setCode(command.getSetCode(), format());
      case JOIN_WORKER -> workers.join(command.getJoinWorker(), format());
      case QUARANTINE -> workers.quarantine(command.getQuarantine(), usesFormat4());
      case NOTE_SIZES -> sizes().note(command.getNoteSizes());
      case DROP_WORKER -> workers.drop(command.getDropWorker());
      case ADOPT_POLICY -> governance.adopt(command.getAdoptPolicy());
      case USE_FORMAT -> raiseFormat(command.getUseFormat());
      case START_DRAIN -> governance.startDrain(command.getStartDrain());
      case NOTE_EMPTIED -> readvertise().setEmptied(isEmptied());
      case UPDATE_DRAIN -> drains.update(command.getUpdateDrain(), entry.timeMs());
      case LEAVE_BEHIND -> drains.leaveBehind(command.getLeaveBehind(), entry.timeMs());
      case NOTE_CANARIES -> drains.note(command.getNoteCanaries());
      case REOPEN -> governance.reopen();
      case CLOSE -> readvertise().setClosed(true);
      case SET_SENDER -> senders().apply(command.getSetSender());
      case LEARN_SITE -> governance.learnSite(command.getLearnSite());
      case SET_ROSTER -> governance.setRoster(command.getSetRoster());
      case SET_STANDBYS ->
          governance.setStandbys(command.getSetStandbys(), command.getSinkTimeMs());
      case STORE_COPIES -> {
        return new Applied(null, copies.store(command.getStoreCopies()));
      }
      case STORE_AHEAD -> aheadStates.store(command.getStoreAhead(), entry.timeMs());
      case ERASE_AHEAD -> aheadStates.eraseThrough(command.getEraseAhead());
      case CHECK_STANDBY -> standbyPositions.apply(command.getCheckStandby());
      case ERASE_COPIES -> copies.erase(command.getEraseCopies());
      case PLACE_COPIES -> holder.placeCopies(command.getPlaceCopies());
      case LEARN_ADVERT -> governance.learnAdvert(command.getLearnAdvert());
      case WITNESS -> {
        if (trust.certifies(command.getWitness().getCertificate())) {
          peers.witness(command.getWitness(), entry.timeMs());
        }
      }
      case REFUSE_MOVE -> refusedMoves.add(command.getRefuseMove(), archive.tree().size());
      case NOTE_RESTORED -> restoration.note(command.getNoteRestored());
      case ZONE_RECOVERY -> new Repairer(this, recordWriter).apply(command.getZoneRecovery());
      case START_ADVERT_TAGS -> restoration.startTags(command.getStartAdvertTags());
      case NOTE_FORCED_ROSTER -> row.setForcedRoster(command.getNoteForcedRoster());
      case ADOPT_RECORDS -> {
        return new Applied(null, new Adoption(this).adopt(command.getAdoptRecords()));
      }
      case NOTE_ABORTS_ADOPTED -> restoration.note(command.getNoteAbortsAdopted());
      case DISPUTE -> holder.dispute(command.getDispute());
      case KEEP_MARK -> sinkMarks().keep(command.getKeepMark());
      case SINK_CALL,
          LEDGER_MARK,
          COPY_ROWS,
          START_MARKS,
          JUDGE_MARK,
          PLAN_ARCHIVE_FILE,
          ADD_ARCHIVE_FILE,
          FREE_PAYMENTS,
          NOTE_SHARD,
          DECLARE_LOST,
          NOTE_ABSENCE,
          USE_OFFSITE_LOG,
          NOTE_SHIPPED,
          DUE_TIMES_CHECKED,
          RECOVERY,
          UNDECIDED_SEAL,
          UNDECIDED_RECEIVE,
          UNDECIDED_SETTLE,
          UNDECIDED_POLICY,
          COMMAND_NOT_SET ->
          throw new IllegalStateException(
              "the zone's log holds an unknown command; run a newer release");
    }
    return Applied.OK;
  }

  /** T7: an absent sender cannot sign again, so any roster will do whose keys are not revoked. */
  private OpenBundle certifiedSeals(ReceiveJobs run, @Nullable OpenBundle seals) {
    return seals != null
            && run.getForAbsentSender()
            && trust.certifiesUnder(run.getEnvelopes().getRoster(), seals.bundle().getCertificate())
        ? seals
        : certified(seals);
  }

  private OpenBundle certified(@Nullable OpenBundle bundle) {
    if (bundle == null || !trust.certifies(bundle.bundle().getCertificate())) {
      throw Refused.invalid("the records are not certified");
    }
    return bundle;
  }

  private void confirm(Advanced answer, Sender sender) {
    ZoneJob job = jobs.findActive(answer.getJob());
    if (answer.getResult() == Advanced.Result.STRANDED) {
      sender.strand(answer);
    } else if (job != null && !job.unconfirmed.isEmpty()) {
      boolean wasDisputed = job.standing == Standing.DISPUTED;
      boolean namesForks =
          answer.getResult() == Advanced.Result.FORKED && format().has(Feature.ORIGINAL_DISKS);
      if (namesForks) {
        Confirmations.dropCopiesBefore(answer.getHash(), job);
      }
      List<UncountedMove> admitted = namesForks ? Drains.admitted(job) : List.of();
      List<Unconfirmed> before = job.unconfirmed;
      if (usesFormat4()) {
        Confirmations.takeIn(job, answer, archive);
      } else {
        Confirmations.takeIn(job, answer);
      }
      if (answer.getOverruled() && format().has(Feature.SINK_RECOVERY)) {
        before.stream()
            .filter(it -> it.isOwn() && !job.unconfirmed.contains(it))
            .forEach(it -> archive.noteOverruled(it.index()));
      }
      drains.onForked(job, admitted, entryTimeMs);
      if (!wasDisputed
          && job.standing == Standing.DISPUTED
          && answer.getOverruled()
          && format().has(Feature.ORIGINAL_DISKS)) {
        sender.dropOverruled(job);
      }
      drains.countEnded(job);
      jobs.save(job);
    }
  }

  private void confirm(TakenLeaves taken) {
    for (int i = 0; i < taken.getLeavesCount(); i++) {
      confirm(taken.getLeaves(i), taken.getEndedEpochs(i), taken.getLastSteps(i));
    }
  }

  private void confirm(long leaf, long endedEpoch, long lastStep) {
    ZoneJob job = jobs.atLeaf(leaf);
    if (job != null) {
      Confirmations.takeIn(job, leaf, endedEpoch, lastStep);
      drains.countEnded(job);
      jobs.save(job);
    }
  }

  public List<String> otherZones() {
    return trust.sites().stream()
        .map(Site::getName)
        .filter(site -> trust.isZone(site) && !site.equals(name))
        .toList();
  }

  public Advert advert() {
    return Advert.newBuilder()
        .setVersion(advertVersion())
        .setSite(Objects.requireNonNull(trust.site(name)))
        .setRoster(roster().note())
        .setStandbyNote(standbyNote())
        .setPolicy(policy())
        .setClosed(isClosed())
        .setEmptied(row.getEmptied())
        .addAllSenders(senderGrants())
        .setTag(restoration.tag(advertVersion()))
        .setRecovering(restoration.recovery().getSearching())
        .setRecoveredRosterVersion(restoration.recovery().getRosterVersion())
        .setFormat(format().has(Feature.RESTORE_CHECK) ? format().number() : 0)
        .build();
  }

  /** A restored zone may have forgotten jobs, which then wait for it. */
  private boolean isEmptied() {
    return isClosed() && jobs.activeJobs().isEmpty() && !restoration.isRestoredOrSearching();
  }

  /** Whether the advert has yet to say that the zone has been emptied, or that it is no longer. */
  public boolean hasOutdatedEmptied() {
    return format().has(Feature.TAKEOVERS) && isEmptied() != row.getEmptied();
  }

  /** The roster that signed a certificate which this zone made or keeps. */
  public @Nullable String rosterOf(Certificate certificate) {
    return archive.rosterOf(certificate);
  }

  /** Whether the zone's first leader has logged its roster. */
  public boolean isFounded() {
    return trust.roster(name) != null;
  }

  public Roster roster() {
    return Objects.requireNonNull(trust.roster(name));
  }

  /** The signed text of the zone's standby note, or "". */
  public String standbyNote() {
    StandbyNote note = trust.standbyNote(name);
    return note == null ? "" : note.note();
  }

  public String name() {
    return name;
  }

  LeafDates dates() {
    return dates;
  }

  /** The zone's logged format. One that has logged nothing will start with the newest. */
  public Format format() {
    return isNew ? Format.NEWEST : new Format(Math.max(row.getFormat(), OLDEST_WRITTEN));
  }

  /** Whether it has rows for jobs' sizes, and for any number of quarantined jobs. */
  public boolean usesFormat4() {
    return format().has(Feature.REFUSED_BRANCHES);
  }

  public Policy policy() {
    return row.getPolicy();
  }

  public boolean isClosed() {
    return row.getClosed();
  }

  public long advertVersion() {
    return row.getAdvertVersion();
  }

  public KnownSites trust() {
    return trust;
  }

  public ZoneArchive archive() {
    return archive;
  }

  public ZoneJobs jobs() {
    return jobs;
  }

  public Copies copies() {
    return copies;
  }

  public AheadStates aheadStates() {
    return aheadStates;
  }

  public StandbyPositions standbyPositions() {
    return standbyPositions;
  }

  public Transfers transfers() {
    return transfers;
  }

  public History history() {
    return history;
  }

  /** How an epoch that this zone held was ended. Null while its transfer is unsettled. */
  public @Nullable Episode ending(String job, long epoch) {
    return history.ending(jobs.find(job), epoch);
  }

  /** Whether the job, as it was at an epoch that it had here, came at or after this leaf. */
  public boolean arrivedSince(String job, long epoch, long leaf) {
    return history.arrivedSince(jobs.find(job), epoch, leaf);
  }

  public Workforce workers() {
    return workers;
  }

  public KnownPeers peers() {
    return peers;
  }

  public Drains drains() {
    return drains;
  }

  public Routing routing() {
    return routing;
  }

  public ZoneRoom room() {
    return room;
  }

  HopRecords hopRecords() {
    return hopRecords;
  }

  States states() {
    return states;
  }

  public Store store() {
    return store;
  }

  /** The zone's row, for a change that peers should hear of. */
  ZoneRow.Builder readvertise() {
    restoration.adverts().raise(entryTimeMs, format());
    return row;
  }

  /** Refuses a command unless what the leader decided it by still holds. */
  void checkDecidedBy(long policyVersion, boolean restHolds) {
    if (policyVersion != policy().getVersion() || !restHolds) {
      throw Applied.outdated();
    }
  }
}
