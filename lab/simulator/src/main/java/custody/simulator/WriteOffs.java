package custody.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import custody.api.Caller;
import custody.api.CustodyRecord;
import custody.api.GetSinkRequest;
import custody.api.ListHeadsRequest;
import custody.api.LostZone;
import custody.api.OrderTakeoverRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.WriteOffReply.Stage;
import custody.api.WriteOffRequest;
import custody.core.log.Command;
import custody.lineage.Chain;
import custody.promises.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The sink's operator in a seeded run, who writes off zones, and the checks on the lists that come
 * of that. A lost zone comes back at the heal, and the simulator has no TLS to keep it out.
 */
final class WriteOffs {
  private static final Caller OPERATOR = new Caller(Caller.SINK, Caller.Role.OPERATOR, "ada");
  private static final int POLL_MS = 300;
  private static final int FINAL_WITHIN_MS = 30_000;

  /** One zone's write-off at one shard. */
  private record Part(SimulatedSink shard, String zone) {}

  final SavableJobs savable;

  private final World world;
  private final Dice dice;
  private final List<Part> parts = new ArrayList<>();

  /** The calls that have arrived, are no dry runs, and have not been refused. */
  private final Multiset<Part> accepted = HashMultiset.create();

  /** The first list that each gave: the last step of each job. */
  private final Map<Part, Map<String, Long>> lists = new HashMap<>();

  private final Set<String> lost = new TreeSet<>();
  private final Set<Part> finished = new HashSet<>();
  private boolean healed;

  WriteOffs(World world, Dice dice) {
    this.world = world;
    this.dice = dice;
    this.savable = new SavableJobs(world);
  }

  /** Whether some shard has declared the zone lost. */
  boolean isLost(String zone) {
    return lost.contains(zone);
  }

  /** Whether the job is stranded, or was lost with its zone before the sink had its Create. */
  boolean isGone(String job) {
    CustodyRecord head = world.books.head(job);
    return head == null
        ? world.lineages.of(job).stream().limit(1).anyMatch(first -> isLost(first.getZone()))
        : isStranded(head);
  }

  private boolean isStranded(CustodyRecord head) {
    boolean inMove = head.getType() == RecordType.SEAL || head.getType() == RecordType.ABORT;
    return head.getType() != RecordType.RETIRE
        && (isLost(head.getZone()) || (inMove && isLost(head.getPeer())));
  }

  /** A zone dies, is cut off or only seems to be, and the operator tries to write it off. */
  void loseAZone() {
    SimulatedZone zone = dice.pick(world.zones());
    if (dice.percent(40)) {
      // Each zone's records are late, so the sink does not know where the jobs in flight are.
      Network.Tap late = world.network.hold(Packet::isAdvance);
      world.time.after(dice.spread(500, 20_000), late::remove);
    }
    moveJobsToAndFrom(zone);
    boolean keepsTalking = dice.percent(20);
    if (!keepsTalking) {
      world.time.after(dice.spread(1, 2000), () -> silence(zone.name));
    }
    for (SimulatedSink shard : world.sinks) {
      var part = new Part(shard, zone.name);
      parts.add(part);
      poll(part);
      for (int tries = dice.between(1, 6); tries > 0; tries--) {
        world.time.after(dice.spread(500, 30_000), () -> attempt(part, keepsTalking));
      }
      if (dice.percent(20)) {
        world.time.after(dice.spread(100, 15_000), () -> startCold(part));
      }
    }
  }

  /**
   * A zone falls silent in the middle of moves, and the operator orders a takeover at most shards.
   */
  void takeOverAZone() {
    SimulatedZone zone = dice.pick(world.zones());
    moveJobsToAndFrom(zone);
    world.time.after(dice.spread(1, 2000), () -> silence(zone.name));
    var order = OrderTakeoverRequest.newBuilder().setZone(zone.name);
    for (SimulatedSink shard : world.sinks) {
      for (int tries = dice.between(1, 4); tries > 0; tries--) {
        world.time.after(
            dice.between(3000, 10_000),
            () -> {
              if (!healed) {
                send(
                    new Part(shard, zone.name),
                    Request.newBuilder().setOrderTakeover(order),
                    _ -> {});
              }
            });
      }
    }
  }

  private void moveJobsToAndFrom(SimulatedZone lostZone) {
    for (Chain chain : world.lineages.chains()) {
      for (SimulatedZone holder : world.zones()) {
        if (holder.view().holds(chain.job()) && dice.percent(50)) {
          SimulatedZone to = holder.equals(lostZone) ? dice.pick(world.zones()) : lostZone;
          holder.operator.move(chain.job(), to.name);
        }
      }
    }
  }

  private void silence(String zone) {
    if (healed) {
      return;
    }
    world.trace.note("%s falls silent", zone);
    boolean workersPay = dice.percent(60);
    Network.Tap cut =
        world.network.hold(packet ->
            (packet.from().equals(zone) || packet.to().equals(zone))
                && !(workersPay && isPayment(packet)));
    if (dice.percent(40)) {
      world.time.after(dice.spread(1000, 30_000), dice.percent(50) ? cut::deliver : cut::remove);
    }
  }

  private static boolean isPayment(Packet packet) {
    return (packet.body() instanceof Request request && request.hasWrite())
        || (packet.body() instanceof Reply reply && reply.hasWrite());
  }

  private void startCold(Part part) {
    if (!healed && part.shard().leader() != null) {
      part.shard().restartProcesses();
      part.shard().replaceLeader();
      world.trace.reachIf(isLost(part.zone()), Rarity.COLD_START_AFTER_A_LOSS);
      world.time.after(dice.spread(100, 10_000), () -> excuse(part));
    }
  }

  /** Not from a recovery, which would give up the zone's lost records. */
  private void excuse(Part part) {
    if (!world.dataLosses.isRecovering()) {
      var _ = part.shard().excuse(part.zone());
    }
  }

  private void attempt(Part part, boolean force) {
    if (!healed) {
      writeOff(
          part,
          WriteOffRequest.newBuilder()
              .setDryRun(dice.percent(30))
              .setForce(dice.percent(force ? 70 : 10))
              .setNoWait(dice.percent(50)));
    }
  }

  private void writeOff(Part part, WriteOffRequest.Builder request) {
    int change = request.getDryRun() ? 0 : 1;
    send(
        part,
        Request.newBuilder().setWriteOff(request.setZone(part.zone())),
        () -> accepted.add(part, change),
        reply -> {
          if (reply.hasRefusal()) {
            accepted.remove(part, change);
            world.trace.reach(Rarity.WRITE_OFF_REFUSED);
          }
          Promise.EXACT_WRITE_OFF.require(
              reply.hasRefusal()
                  || request.getDryRun()
                  || request.getNoWait()
                  || reply.getWriteOff().getStage() == Stage.FINAL,
              "the write-off of %s was answered before it was final",
              part.zone());
        });
  }

  void beforeApply(SimulatedSink shard, Command command) {
    Site site = command.getSinkCall().getRequest().getSetSite().getSite();
    if (command.hasDeclareLost()) {
      onDeclared(shard, command.getDeclareLost());
    } else if (site.getWrittenOff() && isFinishing(shard, site.getName())) {
      savable.check(shard, site.getName());
    }
  }

  /** True only once, and never for a write-off that has no stages. */
  private boolean isFinishing(SimulatedSink shard, String zone) {
    return shard.ledger().lostZones().contains(zone) && finished.add(new Part(shard, zone));
  }

  private void onDeclared(SimulatedSink shard, String zone) {
    lost.add(zone);
    var part = new Part(shard, zone);
    Promise.EXACT_WRITE_OFF.require(
        !parts.contains(part) || accepted.contains(part),
        "%s declared %s lost on a dry run, or on a call that it refused",
        shard.name,
        zone);
  }

  /** Asks for the list all the time, so that one which is given too soon is seen. */
  private void poll(Part part) {
    var list = ListHeadsRequest.newBuilder().setStrandedBy(part.zone());
    send(part, Request.newBuilder().setListHeads(list), reply -> onList(part, reply));
    world.time.after(lists.containsKey(part) ? 10L * POLL_MS : POLL_MS, () -> poll(part));
  }

  private void onList(Part part, Reply reply) {
    if (reply.hasRefusal()) {
      return;
    }
    var list = new TreeMap<String, Long>();
    for (SinkJob job : reply.getListHeads().getJobsList()) {
      list.put(job.getJob(), job.getLastStep());
    }
    Map<String, Long> first = lists.computeIfAbsent(part, _ -> list);
    // A restored or lying zone can bring a Seal that it had not written when it caught up.
    Promise.EXACT_WRITE_OFF.require(
        world.lineages.isHonest()
            ? list.equals(first)
            : list.entrySet().containsAll(first.entrySet()),
        "the list of %s at %s was %s, and is now %s",
        part.zone(),
        part.shard().name,
        first,
        list);
  }

  /** After the heal, the operator repeats each write-off that has begun, until it has its lists. */
  void finish() {
    healed = true;
    boolean isDone = world.time.runUntil(this::repeatUnfinished, 1000, FINAL_WITHIN_MS);
    Promise.SETTLES.require(
        isDone || !world.lineages.isHonest(), "the write-offs of %s are not final", lost);
  }

  private boolean repeatUnfinished() {
    List<Part> unfinished =
        parts.stream().filter(it -> hasBegun(it.zone()) && !lists.containsKey(it)).toList();
    unfinished.forEach(part -> writeOff(part, WriteOffRequest.newBuilder().setForce(true)));
    unfinished.forEach(this::endWaitsForClosedZones);
    return unfinished.isEmpty();
  }

  /**
   * A standby is opened. If a drain keeps it closed, the jobs that only it could save are given up.
   */
  private void endWaitsForClosedZones(Part part) {
    var get = Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance());
    send(
        part,
        get,
        reply ->
            reply.getGetSink().getDeclaredLostList().stream()
                .filter(it -> it.getZone().equals(part.zone()))
                .forEach(it -> endWaitsForClosedZones(part, it)));
  }

  private void endWaitsForClosedZones(Part part, LostZone writeOff) {
    List<String> closed =
        writeOff.getWaitingForList().stream()
            .filter(it -> writeOff.getSavingOrDefault(it, "").contains("custody zone open"))
            .toList();
    world.trace.reachIf(!closed.isEmpty(), Rarity.WRITE_OFF_AWAITED_A_CLOSED_ZONE);
    for (String zone : closed) {
      world
          .zone(zone)
          .operator
          .reopen()
          .then(reply -> {
            if (reply.hasRefusal() && closed.equals(writeOff.getWaitingForList())) {
              savable.onGivenUp(closed);
              writeOff(part, WriteOffRequest.newBuilder().setGiveUp(writeOff.getStamp()));
            }
          });
    }
  }

  /** A call that a shard has accepted may have yet to be logged. */
  private boolean hasBegun(String zone) {
    return isLost(zone) || accepted.stream().anyMatch(part -> part.zone().equals(zone));
  }

  /** Call it once everything else has settled. */
  void checkLists() {
    var listed = new TreeMap<String, Long>();
    for (Part part : parts.stream().distinct().filter(lists::containsKey).toList()) {
      requireNonNull(lists.get(part))
          .forEach((job, step) -> {
            Promise.EXACT_WRITE_OFF.require(
                listed.put(job, step) == null, "%s is on two lists", job);
            Promise.EXACT_WRITE_OFF.require(
                world.books.stepsPaidAndNotLost(job).getAsLong() == step,
                "%s has paid past its listed step %d",
                job,
                step);
          });
    }
    world.trace.reachIf(!listed.isEmpty(), Rarity.JOB_STRANDED);
    if (world.lineages.isHonest()) {
      world.lineages.chains().forEach(chain -> check(chain, listed.containsKey(chain.job())));
    }
  }

  private void check(Chain chain, boolean isListed) {
    String job = chain.job();
    CustodyRecord head = world.books.head(job);
    boolean owes = head != null && isStranded(head) && !world.books.hasFinished(job);
    Promise.EXACT_WRITE_OFF.require(
        isListed == owes, "%s is %s", job, owes ? "stranded, and on no list" : "wrongly listed");
    // The sink cannot check what a lost zone signed with keys that it never told the sink of.
    if (head != null && owes && lost.stream().noneMatch(this::hasRotatedKeys)) {
      world.lineages.of(job).stream()
          .filter(record -> record.getPosition() > head.getPosition() && !isLost(record.getZone()))
          .findFirst()
          .ifPresent(record ->
              Promise.EXACT_WRITE_OFF.require(
                  record.getType() != RecordType.ADMIT,
                  "%s is stranded, though %s had admitted it",
                  job,
                  record.getZone()));
    }
  }

  private boolean hasRotatedKeys(String zone) {
    return world.zone(zone).view().roster().version() > 1;
  }

  private void send(Part part, Request.Builder request, Consumer<Reply> onReply) {
    send(part, request, () -> {}, onReply);
  }

  /** Sends it once. The reply is seen as it leaves, so that no check depends on the network. */
  private void send(Part part, Request.Builder call, Runnable onArrival, Consumer<Reply> onReply) {
    Request request = call.build();
    boolean wasHealed = healed;
    Consumer<SinkTerm> serve =
        term -> {
          if (healed != wasHealed) {
            // A straggler would begin a write-off that nobody finishes.
            return;
          }
          onArrival.run();
          world.answers.onRequest(request);
          term.leader().onRequest(OPERATOR, request, onReply);
        };
    world.network.send(Call.CLIENT, part.shard().name, request, () -> part.shard().deliver(serve));
  }
}
