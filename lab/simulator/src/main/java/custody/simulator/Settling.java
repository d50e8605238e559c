package custody.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Caller;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.GetRecordsRequest;
import custody.api.GetTakenRecordsRequest;
import custody.api.Head;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.RecordsReply;
import custody.api.Reply;
import custody.api.Request;
import custody.core.zone.Governance;
import custody.lineage.CertifiedRecord;
import custody.lineage.Chain;
import custody.lineage.LineageException;
import custody.lineage.OpenBundle;
import custody.lineage.Roster;
import custody.lineage.Rosters;
import custody.lineage.Succession;
import custody.promises.Promise;
import custody.promises.Violation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What must become true once every fault has ended. */
final class Settling {
  private static final int PROMISED_MS = 30_000;

  /** Drains have their pace to keep, and wait for a destination before they give up on a job. */
  private static final int REST_MS = 300_000;

  private static final int STEP_MS = 250;

  private final World world;

  Settling(World world) {
    this.world = world;
  }

  void check() {
    if (!world.lineages.isHonest()) {
      // Jobs may stall for ever. The books go on checking what is paid.
      world.time.runFor(PROMISED_MS / 2);
      world.remainingZones().forEach(this::checkContainment);
      return;
    }
    long healedMs = world.time.nowMs();
    Map<String, Long> steps = new TreeMap<>();
    chains().forEach(chain -> steps.put(chain.job(), world.books.steps(chain.job())));
    await(
        Promise.SETTLES,
        PROMISED_MS,
        () -> Stream.concat(sealedBefore(healedMs), notPayingSince(healedMs, steps)));
    await(Promise.ON_TIME_AGAIN, REST_MS, this::behindSchedule);
    await(Promise.DRAINS_END, REST_MS, this::runningDrains);
    await(
        Promise.SETTLES,
        REST_MS,
        () ->
            Stream.of(
                    unanswered(_ -> false),
                    runningDrains(),
                    outOfPlace(),
                    misplaced(),
                    world.copies.misplaced())
                .flatMap(Function.identity()));
    await(Promise.RESIDENCY, StatesSentAhead.ERASED_WITHIN_MS, world.ahead::leftovers);
    world.remainingZones().forEach(this::checkAtRest);
    checkVerifiable();
    world.sinks.stream()
        .filter(shard -> !world.startingFormats.containsKey(shard.name))
        .forEach(this::checkSinkHasWholeChains);
  }

  /** This much must hold after a zone's restore too, though some jobs may stay stopped. */
  void checkWorkEnds(Predicate<Call> mayStayOpen, BiPredicate<SimulatedZone, String> mayRunOn) {
    await(Promise.DRAINS_END, REST_MS, () -> runningDrains(mayRunOn));
    await(Promise.SETTLES, REST_MS, () -> unanswered(mayStayOpen));
  }

  private List<Chain> chains() {
    return world.lineages.chains().stream()
        .filter(it -> !world.writeOffs.isGone(it.job()))
        .toList();
  }

  private void await(Promise promise, int limitMs, Supplier<Stream<String>> problems) {
    if (!world.time.runUntil(() -> problems.get().findAny().isEmpty(), STEP_MS, limitMs)) {
      throw new Violation(
          promise,
          "after %d s, %s".formatted(limitMs / 1000, problems.get().limit(3).toList()),
          null);
    }
  }

  private Stream<String> sealedBefore(long healedMs) {
    return world.remainingZones().stream()
        .flatMap(zone -> zone.view().unsettledSeals().stream())
        .filter(seal -> world.lineages.committedMs(seal.getHash()) <= healedMs)
        .map(seal -> seal.getJob() + " is unsettled at " + seal.getZone());
  }

  private Stream<String> notPayingSince(long healedMs, Map<String, Long> steps) {
    return steps.keySet().stream()
        .filter(job -> world.books.steps(job) == requireNonNull(steps.get(job)))
        .filter(job -> owesAStep(job, healedMs + PROMISED_MS))
        .map(job -> job + " has not paid");
  }

  /** A job that is not due yet must still be ready to step, on a worker of its present epoch. */
  private boolean owesAStep(String job, long byMs) {
    CustodyRecord head = world.lineages.of(job).getLast();
    boolean resting =
        Succession.opensEpoch(head.getType())
            && world.runners.wasReady(job, head.getEpoch())
            && world.timetable.promisedMs(job) > byMs;
    return head.getType() != RecordType.RETIRE && !resting;
  }

  private Stream<String> behindSchedule() {
    return chains().stream()
        .filter(chain -> chain.head().getType() != RecordType.RETIRE)
        .map(Chain::job)
        .filter(job -> world.timetable.behindMs(job) > 0)
        .map(job -> "%s is %d ms behind".formatted(job, world.timetable.behindMs(job)));
  }

  private Stream<String> runningDrains() {
    return runningDrains((_, _) -> false);
  }

  private Stream<String> runningDrains(BiPredicate<SimulatedZone, String> mayRunOn) {
    return world.remainingZones().stream()
        .flatMap(zone ->
            zone.view().drains().stream()
                .filter(drain -> drain.getState() == DrainInfo.State.RUNNING)
                .filter(drain -> !mayRunOn.test(zone, drain.getPlan().getId()))
                .map(drain -> zone.name + " still runs " + drain.getPlan().getId()));
  }

  private Stream<String> outOfPlace() {
    return world.remainingZones().stream()
        .flatMap(zone ->
            zone.view().awaitingEviction().stream()
                .map(job -> job + " stays against the rule of " + zone.name));
  }

  private Stream<String> unanswered(Predicate<Call> mayStayOpen) {
    return world.calls.stream()
        .filter(call -> !call.isAnswered() && !world.writeOffs.isLost(call.siteName()))
        .filter(mayStayOpen.negate())
        .map(call -> call + " has no answer");
  }

  /** Everything is at rest when zones, workers and the sink all agree with the chains. */
  private Stream<String> misplaced() {
    var problems = new ArrayList<String>();
    for (Chain chain : chains()) {
      String job = chain.job();
      Head head = chain.head();
      boolean live = head.getType() != RecordType.RETIRE;
      if (!world.books.hasTaken(job, head.getHash()) || (live && world.books.hasFinished(job))) {
        problems.add("the sink lacks the end of " + job);
      } else if (live && !world.runners.wasReady(job, head.getEpoch())) {
        problems.add(job + " is not ready to step in epoch " + head.getEpoch());
      } else if (live && (isOverdue(job) || ignoresAnInstruction(job))) {
        problems.add(job + " has a step overdue");
      }
      for (SimulatedZone zone : world.remainingZones()) {
        boolean holder = live && zone.name.equals(head.getZone());
        ZoneView view = zone.view();
        List<Long> running =
            zone.workers().stream()
                .map(worker -> worker.epochOf(job))
                .filter(epoch -> epoch > 0)
                .toList();
        if (holder != view.holds(job)
            || view.unconfirmedRecords(job) > 0
            || zone.view().isUnsettled(job)) {
          problems.add(
              "%s has %s at its %s, with %d records unconfirmed"
                  .formatted(
                      zone.name, job, view.head(job).getType(), view.unconfirmedRecords(job)));
        } else if (!running.equals(holder ? List.of(head.getEpoch()) : List.of())) {
          problems.add("%s runs the epochs %s of %s".formatted(zone.name, running, job));
        }
      }
    }
    return problems.stream();
  }

  /** A job takes an instruction only once its own time has reached the instruction's. */
  private boolean ignoresAnInstruction(String job) {
    return world.books.live(job).owesAStep()
        && !world.timetable.isCatchingUpWithTheDate(job)
        && !world.timetable.isWaitingByASlowDate(job);
  }

  private boolean isOverdue(String job) {
    return world.timetable.promisedMs(job) + PROMISED_MS < world.time.nowMs();
  }

  void checkAtRest(SimulatedZone zone) {
    Promise.NO_FALSE_ALARM.require(
        zone.view().countDisputed() == 0 && zone.view().alarms().isEmpty(),
        "%s suspects an honest peer",
        zone.name);
    // A stranded job's state is kept until it is retired.
    long states =
        PayingJob.countStatesIn(zone.store())
            + StatesSentAhead.countCiphertextsIn(zone.store())
            - zone.view().countSentAhead()
            - zone.view().countStranded()
            - zone.view().copies().size();
    Promise.RESIDENCY.require(
        states == zone.view().countHeld(),
        "%s keeps %d states for %d jobs",
        zone.name,
        states,
        zone.view().countHeld());
    for (DrainInfo drain : zone.view().drains()) {
      if (drain.getState() == DrainInfo.State.FINISHED) {
        checkFinished(zone, drain);
      }
    }
  }

  private void checkFinished(SimulatedZone zone, DrainInfo drain) {
    String id = drain.getPlan().getId();
    List<String> named = zone.view().namedAsLeftBy(id);
    world.trace.reachIf(!named.isEmpty(), Rarity.DRAIN_LEFT_A_JOB);
    world.trace.reachIf(Governance.isEviction(id) && drain.getMoved() > 0, Rarity.EVICTED);
    for (String job : zone.view().remainingOf(id)) {
      Promise.DRAINS_END.require(
          named.contains(job), "%s of %s finished without moving or naming %s", id, zone.name, job);
    }
  }

  /** Reads the chains as an auditor would, trusting only the root keys. */
  private void checkVerifiable() {
    var wanted = new HashSet<ByteString>();
    var request = GetRecordsRequest.newBuilder();
    for (Chain chain : chains().stream().limit(Limits.PAGE_ITEMS).toList()) {
      request.addJobs(chain.job());
      chain.records().forEach(record -> wanted.add(record.hash()));
    }
    var rosters = new Rosters(world.federation());
    for (SimulatedZone zone : world.zones()) {
      do {
        RecordsReply page =
            zone.operator.call(Request.newBuilder().setGetRecords(request)).await().getGetRecords();
        certifiedIn(page, rosters).forEach(wanted::remove);
        request.setAfter(page.getNext());
      } while (!request.getAfter().isEmpty());
    }
    Promise.VERIFIABLE.require(wanted.isEmpty(), "no zone serves %d of the records", wanted.size());
  }

  /** Z8: the sink alone gives enough to verify the chain. */
  private void checkSinkHasWholeChains(SimulatedSink shard) {
    await(
        Promise.VERIFIABLE,
        PROMISED_MS,
        () ->
            shard.ledger().totals().getOwedOldRecordsList().stream()
                .filter(it -> !world.writeOffs.isLost(it.getZone()))
                .map(it -> it.getZone() + " owes its old records to " + shard.name));
    var request = GetTakenRecordsRequest.newBuilder();
    var wanted = new HashSet<ByteString>();
    chains().stream()
        .filter(chain -> world.shards.siteOf(chain.job()).equals(shard.name))
        .flatMap(chain -> chain.records().stream())
        .filter(it -> world.books.mustKeep(it, world.writeOffs.isLost(it.record().getZone())))
        .limit(Limits.PAGE_ITEMS)
        .forEach(it -> {
          request
              .addRecordsBuilder()
              .setJob(it.record().getJob())
              .setPosition(it.record().getPosition());
          wanted.add(it.hash());
        });
    var auditor = new Caller(Caller.SINK, Caller.Role.AUDITOR, "ada");
    Request call = Request.newBuilder().setGetTakenRecords(request).build();
    long deadlineMs = world.time.nowMs() + PROMISED_MS;
    Reply reply = new Call(world, shard, auditor, call).await();
    // If no job owes a step, the run may have settled while the shard still checks a cold start.
    while (reply.hasRefusal() && world.time.nowMs() < deadlineMs) {
      world.time.runFor(STEP_MS);
      reply = new Call(world, shard, auditor, call).await();
    }
    List<ByteString> given =
        certifiedIn(reply.getGetTakenRecords(), new Rosters(world.federation()));
    Promise.VERIFIABLE.require(
        wanted.equals(Set.copyOf(given)),
        "%s gives %d records of the %d that it took",
        shard.name,
        given.size(),
        wanted.size());
  }

  private static List<ByteString> certifiedIn(RecordsReply page, Rosters rosters) {
    try {
      List<Roster> named = page.getRostersList().stream().map(rosters::open).toList();
      var hashes = new ArrayList<ByteString>();
      for (Bundle bundle : page.getBundlesList()) {
        Certificate certificate = bundle.getCertificate();
        Roster roster = Rosters.find(named, certificate.getZone(), certificate.getRosterVersion());
        CertifiedRecord.allOf(OpenBundle.open(bundle), roster)
            .forEach(record -> hashes.add(record.hashed().hash()));
      }
      return hashes;
    } catch (LineageException e) {
      throw new Violation(Promise.VERIFIABLE, "a zone served bad evidence: " + e.getMessage(), e);
    }
  }

  private void checkContainment(SimulatedZone zone) {
    for (DrainInfo drain : zone.view().drains()) {
      for (CustodyRecord seal : zone.view().countedBy(drain.getPlan().getId())) {
        world.answers.checkSealTaken(zone.name, seal.getJob(), seal.getEpoch(), seal.getPeer());
      }
    }
    for (Head head : zone.view().heads()) {
      Promise.NO_FALSE_ALARM.require(
          !world.answers.tellsBranchesApart()
              || !zone.view().disputes(head.getJob())
              || world.books.hasLostAny(head.getJob())
              || !Objects.equals(
                  world.books.head(head.getJob()), world.lineages.withHash(head.getHash())),
          "%s disputes %s, though it has the sink's head",
          zone.name,
          head.getJob());
    }
    world.trace.reachIf(zone.view().countDisputed() > 0, Rarity.JOB_DISPUTED);
    world.trace.reachIf(!zone.view().alarms().isEmpty(), Rarity.ALARM_RAISED);
  }
}
