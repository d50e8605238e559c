package custody.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.Alarm;
import custody.api.CustodyRecord;
import custody.api.DrainedJob;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.lineage.HashedRecord;
import custody.lineage.Succession;
import custody.promises.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Checks what must still hold after whole zones have been restored from backups.
 *
 * <p>Only these may go wrong. Two zones may compute one epoch. A move may return after "done", if
 * both of its ends were restored. A restored zone may give a request a new outcome. And a job may
 * stay stopped, if a zone that is still on its backup sealed it, was sent it, or has lost its last
 * record. Once the zone is recovered, every call and drain ends, and a job may stay stopped only if
 * no zone has a state of it.
 */
final class RestoredZones {
  private static final int REST_MS = 300_000;
  private static final int LATE_MS = 30_000;
  private static final int STEP_MS = 250;
  private static final int LOST_BRANCH_MS = 40_000;

  private record Done(String job, long epoch, String from, String to) {}

  private record Asked(String zone, MoveRequest move) {}

  private record Link(String zone, String job, ByteString previous) {}

  private final World world;
  private final Set<String> restored = new HashSet<>();
  private final Set<String> soundAgain = new HashSet<>();

  /** For a zone's first restore, the records that it lost and that their shards can show it. */
  private final Map<String, Set<CustodyRecord>> exposed = new HashMap<>();

  private final Set<String> jobs = new TreeSet<>();
  private final Set<Link> links = new HashSet<>();
  private final Set<String> forgottenCreates = new HashSet<>();
  private final Set<CustodyRecord> signedOnBackups = new HashSet<>();
  private final List<Done> done = new ArrayList<>();
  private final Map<Asked, MoveReply.Outcome> outcomes = new HashMap<>();

  RestoredZones(World world) {
    this.world = world;
  }

  void onRestored(SimulatedZone zone, Set<ByteString> forgotten, boolean mustNotice) {
    var shown = new HashSet<CustodyRecord>();
    for (ByteString hash : forgotten) {
      CustodyRecord record = requireNonNull(world.lineages.withHash(hash));
      String job = record.getJob();
      world.trace.reachIf(record.getType() == RecordType.ABORT, Rarity.ABORT_FORGOTTEN);
      if (world.books.hasTaken(job, hash)) {
        shown.add(record);
        if (record.getType() == RecordType.CREATE) {
          forgottenCreates.add(job);
        }
      }
    }
    // A shard that is not finalized keeps no checkpoint, and a deposed leader may have an old one.
    world.sinks.stream()
        .filter(it -> world.startingFormats.containsKey(it.name) || it.hasDeposedLeader())
        .forEach(shard -> shown.removeIf(it -> shardOf(it).equals(shard.name)));
    exposed.remove(zone.name);
    soundAgain.remove(zone.name);
    if (restored.add(zone.name) && mustNotice) {
      exposed.put(zone.name, shown);
    }
    world.trace.reachIf(hasOldKeys(zone), Rarity.RESTORED_BEFORE_ROTATION);
  }

  private String shardOf(CustodyRecord record) {
    return world.shards.siteOf(record.getJob());
  }

  /** The job's shard has lost the end of its chain, and so cannot show those records. */
  void onLostWithSink(String job) {
    for (Set<CustodyRecord> shown : exposed.values()) {
      shown.removeIf(
          it -> it.getJob().equals(job) && !world.books.hasTaken(job, HashedRecord.of(it).hash()));
    }
    if (world.books.head(job) == null) {
      forgottenCreates.remove(job);
    }
  }

  /**
   * Whether a record that the sink has lost need not come back: its writer cannot bring it, or
   * another has taken its place. The job may then stop, or be disputed, until zones are recovered.
   */
  private boolean hasLostForGood(String job) {
    CustodyRecord head = world.books.head(job);
    return world
        .books
        .stillLost(job)
        .anyMatch(
            it -> (head != null && head.getPosition() >= it.getPosition()) || cannotBring(it));
  }

  /** A zone that signs on a backup reuses leaves, and the log may have those as confirmed. */
  boolean cannotBring(CustodyRecord record) {
    return signedOnBackups.contains(record)
        || !world
            .zone(record.getZone())
            .view()
            .recordHashes()
            .contains(HashedRecord.of(record).hash());
  }

  private static boolean hasOldKeys(SimulatedZone zone) {
    return zone.view().roster().version() < zone.newestRoster();
  }

  void onTrueDisks(SimulatedZone zone, boolean mustBeSound) {
    world.trace.reachIf(mustBeSound, Rarity.TRUE_DISKS_PUT_BACK);
    if (mustBeSound) {
      soundAgain.add(zone.name);
    }
  }

  /** None once its operator has begun its recovery, after which it may sign again. */
  private Set<String> shardsThatExpose(SimulatedZone zone) {
    if (zone.view().recovery().getRosterVersion() > 0) {
      return Set.of();
    }
    return exposed.getOrDefault(zone.name, Set.of()).stream()
        .map(this::shardOf)
        .collect(Collectors.toSet());
  }

  void onCommitted(SimulatedZone zone, HashedRecord hashed) {
    CustodyRecord record = hashed.record();
    String job = record.getJob();
    jobs.add(job);
    if (isSuspect(zone.name) && zone.view().recovery().getRosterVersion() == 0) {
      signedOnBackups.add(record);
    }
    // A zone may write a Takeover beside its own Abort, or again in a later absence.
    if (!world.lineages.hasOnlyRestoredZones() || record.getType() == RecordType.TAKEOVER) {
      return;
    }
    Promise.ONE_CHAIN.require(
        links.add(new Link(zone.name, job, record.getPrevious())) || restored.contains(zone.name),
        "%s forked %s, though it was never restored",
        zone.name,
        job);
    checkMaySign(zone, record);
    Promise.CREATED_ONCE.require(
        record.getType() != RecordType.CREATE || !forgottenCreates.contains(job),
        "%s created %s again, though the sink had its first Create",
        zone.name,
        job);
  }

  /** Z2: not even an Abort. */
  void checkMaySign(SimulatedZone zone, CustodyRecord record) {
    Promise.RESTORE_IS_NOTICED.require(
        !world.lineages.hasOnlyRestoredZones() || !shardsThatExpose(zone).contains(shardOf(record)),
        "%s wrote a %s of %s, though the sink had records that it had lost",
        zone.name,
        record.getType(),
        record.getJob());
  }

  void onReply(String zone, Request request, Reply reply) {
    MoveRequest move = request.getMove();
    MoveReply.Outcome outcome = reply.getMove().getOutcome();
    if (outcome == MoveReply.Outcome.DONE) {
      done.add(new Done(move.getJob(), move.getEpoch(), zone, move.getTo()));
    }
    for (DrainedJob moved : reply.getWatchDrain().getDoneList()) {
      done.add(new Done(moved.getJob(), moved.getEpoch() - 1, zone, moved.getTo()));
    }
    if (reply.hasMove() && outcome != MoveReply.Outcome.STRANDED) {
      MoveReply.Outcome first = outcomes.computeIfAbsent(new Asked(zone, move), _ -> outcome);
      Promise.TRUTHFUL_ANSWERS.require(
          outcome == first || restored.contains(zone) || !world.lineages.hasOnlyRestoredZones(),
          "%s heard %s, and then %s",
          move.getRequestId(),
          first,
          outcome);
    }
  }

  /** Call it once every fault has ended. */
  void settle() {
    // Until a shard is finalized, it keeps the first Abort that it gets.
    boolean areFinalized =
        world.sinks.stream().noneMatch(sink -> world.startingFormats.containsKey(sink.name));
    if (world.lineages.hasOnlyRestoredZones() && areFinalized) {
      checkSettles();
    }
    for (SimulatedZone zone : world.zones()) {
      Promise.NO_FALSE_ALARM.require(
          !zone.view().isRestored() || isSuspect(zone.name) || zone.keys.areMisused(),
          "%s takes itself for restored",
          zone.name);
    }
  }

  private boolean isSuspect(String zone) {
    return restored.contains(zone) && !soundAgain.contains(zone);
  }

  private void checkSettles() {
    if (!restored.isEmpty()) {
      world.zones().stream().filter(it -> restored.contains(it.name)).forEach(this::followRunbook);
      boolean isAtRest = world.time.runUntil(() -> stopped().isEmpty(), STEP_MS, REST_MS);
      Promise.SETTLES.require(isAtRest, "after a restore, these do not pay: %s", stopped());
      new Settling(world).checkWorkEnds(this::mayStayOpen, this::awaitsRestoredZone);
      done.forEach(this::checkKept);
      if (soundAgain.equals(restored)
          && world.startingFormats.isEmpty()
          && jobs.stream().noneMatch(this::hasLostForGood)) {
        checkNothingIsSpoiled();
      }
    }
    world.zones().forEach(this::checkBlame);
    if (!restored.isEmpty()) {
      checkRecovers();
    }
  }

  /** Z4: afterwards every job pays, unless no zone has a state of it, and nothing is in dispute. */
  private void checkRecovers() {
    List<SimulatedZone> zones = world.remainingZones();
    zones.stream()
        .filter(it -> world.startingFormats.containsKey(it.name))
        .forEach(SimulatedZone::finalizeFormat);
    world.time.runFor(2000);
    zones.stream().filter(it -> isSuspect(it.name)).forEach(it -> it.operator.recover());
    if (jobs.stream().anyMatch(this::hasLostForGood)) {
      world.time.runFor(LOST_BRANCH_MS);
      zones.stream().filter(this::hasJobCutOffByALoss).toList().forEach(this::declareAndRecover);
    }
    boolean isAtRest = world.time.runUntil(() -> unrecovered().isEmpty(), STEP_MS, REST_MS);
    Promise.SETTLES.require(isAtRest, "after a recovery: %s", unrecovered());
    new Settling(world).checkWorkEnds(_ -> false, (_, _) -> false);
    done.forEach(this::checkKept);
    for (SimulatedZone zone : zones) {
      world.trace.reachIf(zone.view().recovery().getResumedJobs() > 0, Rarity.JOB_RECOVERED);
      world.trace.reachIf(jobs.stream().anyMatch(zone.view()::hasLost), Rarity.JOB_LOST);
    }
  }

  /** Whether the zone has such a job, or the sink says that it does, and that is not settled. */
  private boolean hasJobCutOffByALoss(SimulatedZone zone) {
    ZoneView view = zone.view();
    return !view.recovery().getSearching()
        && jobs.stream()
            .filter(this::hasLostForGood)
            .anyMatch(job -> {
              CustodyRecord head = world.books.head(job);
              boolean isHolder =
                  head != null
                      && (head.getType() == RecordType.ABORT ? head.getPeer() : head.getZone())
                          .equals(zone.name);
              return isHolder
                  ? !pays(job)
                  : view.holds(job)
                      || view.disputes(job)
                      || view.isUnsettled(job)
                      || view.unconfirmedRecords(job) > 0;
            });
  }

  /** As the manual says for a sink that was lost while a zone was restored. */
  private void declareAndRecover(SimulatedZone zone) {
    restored.add(zone.name);
    soundAgain.remove(zone.name);
    zone.operator.recover();
  }

  private List<String> unrecovered() {
    var problems = new ArrayList<String>();
    for (SimulatedZone zone : world.remainingZones()) {
      ZoneView view = zone.view();
      if (view.isRestored() || view.recovery().getSearching()) {
        problems.add(zone.name + " is not recovered");
      }
      view.alarms().stream()
          .filter(it -> !world.writeOffs.isLost(it.getZone()))
          .forEach(it -> problems.add(zone.name + " suspects " + it.getZone()));
      view.unsettledSeals().forEach(it -> problems.add(zone.name + " has sealed " + it.getJob()));
      for (String job : jobs) {
        if ((view.disputes(job) || view.unconfirmedRecords(job) > 0)
            && restored.stream().noneMatch(world.writeOffs::isLost)) {
          problems.add(zone.name + " and the sink disagree about " + job);
        }
      }
    }
    jobs.stream()
        .filter(job -> !pays(job) && !isBeyondRecovery(job))
        .forEach(job -> problems.add(job + " does not pay"));
    return problems;
  }

  private boolean isBeyondRecovery(String job) {
    CustodyRecord head = world.books.head(job);
    if (head == null || head.getType() == RecordType.RETIRE || world.writeOffs.isGone(job)) {
      return mayStayStopped(job);
    }
    return world.zone(head.getZone()).view().hasLost(job)
        && world.remainingZones().stream().noneMatch(zone -> zone.view().hasStateOf(job));
  }

  /** Whether the zone was restored, and may fetch the job's state as its holder. */
  boolean wasHolder(SimulatedZone zone, String job) {
    return restored.contains(zone.name)
        && world.books.hasTaken(
            job, it -> Succession.opensEpoch(it.getType()) && it.getZone().equals(zone.name));
  }

  /** Once the true disks are back, no false copy or state is left anywhere. */
  private void checkNothingIsSpoiled() {
    var _ =
        world.time.runUntil(
            () ->
                world.remainingZones().stream()
                    .allMatch(it ->
                        it.view().countUnconfirmed() == 0 && it.view().unsettledSeals().isEmpty()),
            STEP_MS,
            REST_MS);
    world.remainingZones().forEach(new Settling(world)::checkAtRest);
  }

  private void followRunbook(SimulatedZone zone) {
    zone.workers().forEach(SimulatedWorker::kill);
    zone.addWorker();
    if (hasOldKeys(zone)) {
      zone.operator.forceNewKeys().await();
    }
  }

  private List<String> stopped() {
    return jobs.stream()
        .filter(job -> !pays(job) && !mayStayStopped(job) && !hasLostForGood(job))
        .toList();
  }

  private boolean pays(String job) {
    CustodyRecord head = world.books.head(job);
    if (head == null || !Succession.opensEpoch(head.getType())) {
      return false;
    }
    return isHeld(head)
        && world.runners.wasReady(job, head.getEpoch())
        && world.timetable.promisedMs(job) + LATE_MS >= world.time.nowMs();
  }

  private boolean isHeld(CustodyRecord head) {
    ZoneView holder = world.zone(head.getZone()).view();
    return holder.holds(head.getJob())
        && head.equals(world.lineages.withHash(holder.head(head.getJob()).getHash()));
  }

  /**
   * A restored zone that is finalized keeps paying the jobs that it rightly holds. It retires and
   * resumes none, and its accepted builds are as old as its backup.
   */
  private boolean mustGoOn(CustodyRecord head) {
    ZoneView holder = world.zone(head.getZone()).view();
    int version = world.books.version(head.getJob());
    return isHeld(head)
        && !world.books.hasFinished(head.getJob())
        && (version == 1 || holder.accepts(holder.head(head.getJob()).getKind(), version))
        && !world.books.pausedJobs().contains(head.getJob())
        && !world.startingFormats.containsKey(head.getZone());
  }

  private boolean mayStayStopped(String job) {
    CustodyRecord head = world.books.head(job);
    if (world.writeOffs.isGone(job)) {
      return true;
    } else if (head == null) {
      return world.remainingZones().stream()
          .noneMatch(zone ->
              zone.view().holds(job)
                  && !restored.contains(zone.name)
                  && zone.view().head(job).getType() == RecordType.CREATE);
    }
    return switch (head.getType()) {
      case RETIRE -> true;
      case SEAL -> mayStayUnsettled(job, head.getZone(), head.getPeer());
      case ABORT -> mayStayUnsettled(job, head.getPeer(), head.getZone());
      default -> isSuspect(head.getZone()) && !mustGoOn(head);
    };
  }

  /** A move has no outcome while either end knows of its restore, since that zone signs nothing. */
  private boolean mayStayOpen(Call call) {
    String changed = jobChangedBy(call.request());
    if (jobs.contains(changed) && hasLostForGood(changed)) {
      return true;
    } else if (!call.request().hasMove()) {
      return false;
    }
    String job = call.request().getMove().getJob();
    ZoneView asked = world.zone(call.siteName()).view();
    return asked.unsettledSeals().stream()
        .anyMatch(it -> it.getJob().equals(job) && (asked.isRestored() || knows(it.getPeer())));
  }

  /** Or "". */
  private static String jobChangedBy(Request request) {
    return switch (request.getCallCase()) {
      case MOVE -> request.getMove().getJob();
      case CREATE_JOB -> request.getCreateJob().getJob();
      case RETIRE_JOB -> request.getRetireJob().getJob();
      case PAUSE_JOB -> request.getPauseJob().getJob();
      case UPGRADE_JOB -> request.getUpgradeJob().getJob();
      default -> "";
    };
  }

  private boolean awaitsRestoredZone(SimulatedZone zone, String drain) {
    return zone.view().awaitedBy(drain).stream().anyMatch(this::knows)
        || jobs.stream()
            .anyMatch(job -> hasLostForGood(job) && zone.view().unconfirmedRecords(job) > 0);
  }

  private boolean knows(String zone) {
    return world.zone(zone).view().isRestored();
  }

  private boolean mayStayUnsettled(String job, String from, String to) {
    return isSuspect(from)
        || knows(to)
        || (isSuspect(to)
            && world.zone(from).view().hasHeardAdmit(job, world.books.endedEpoch(job)));
  }

  private void checkKept(Done move) {
    boolean areBothRestored = restored.contains(move.from()) && restored.contains(move.to());
    world.trace.reachIf(areBothRestored, Rarity.BOTH_ENDS_RESTORED);
    Promise.DONE_IS_DURABLE.require(
        areBothRestored
            || world
                .books
                .stillLost(move.job())
                .anyMatch(it ->
                    it.getType() == RecordType.SEAL
                        && it.getZone().equals(move.from())
                        && it.getPeer().equals(move.to())
                        && it.getEpoch() == move.epoch())
            || !world.books.hasTaken(
                move.job(),
                it ->
                    it.getType() == RecordType.RETURN
                        && it.getZone().equals(move.from())
                        && it.getEpoch() == move.epoch() + 1),
        "%s was called done, and has returned",
        move);
  }

  private void checkBlame(SimulatedZone zone) {
    boolean knows = zone.view().isRestored();
    world.trace.reachIf(knows, Rarity.RESTORE_NOTICED);
    Promise.RESTORE_IS_NOTICED.require(
        knows || shardsThatExpose(zone).isEmpty(),
        "%s does not know that it was restored",
        zone.name);
    for (Alarm alarm : zone.view().alarms()) {
      Promise.NO_FALSE_ALARM.require(
          isSuspect(alarm.getZone()), "%s suspects %s", zone.name, alarm.getZone());
    }
  }
}
