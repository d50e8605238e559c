package custody.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import custody.api.Caller;
import custody.api.CustodyRecord;
import custody.api.GetSinkRequest;
import custody.api.Head;
import custody.api.ListInDoubtReply;
import custody.api.ListInDoubtRequest;
import custody.api.Payment;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.MemoryStore;
import custody.core.Store;
import custody.core.log.Entry;
import custody.core.log.OffsiteFile;
import custody.lineage.Succession;
import custody.promises.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Recovers one shard from its off-site log, and checks what becomes of the steps that this loses.
 */
final class SinkRecovery {
  private final World world;
  private final SimulatedSink sink;

  /** By job, the last step that each zone had stored when the shard was last replaced. */
  private final Map<String, Map<String, Long>> stored = new HashMap<>();

  /** By job, its holder in the log that the shard was last rebuilt from. */
  private final Map<String, String> holders = new HashMap<>();

  /** By job, the zones that had held it between that log's end and the recovery. */
  private final SetMultimap<String, String> laterHolders = HashMultimap.create();

  private final Set<String> excused = new HashSet<>();
  private int stepsPaidAgain;

  /** Where the log ended, at the first recovery. */
  private long logEnd = Long.MAX_VALUE;

  SinkRecovery(World world, SimulatedSink sink) {
    this.world = world;
    this.sink = sink;
    world.books.expectLostSteps();
  }

  /** The old replicas run on until {@link #replaceReplicas}. */
  void claim() {
    world.trace.note("the off-site log of %s is claimed", sink.name);
    requireNonNull(sink.offsite).claim();
    sink.expectHalt();
  }

  void replaceReplicas() {
    if (sink.leader() != null) {
      sink.depose().loop().kill();
    }
    SimulatedOffsite offsite = requireNonNull(sink.offsite);
    OffsiteFile claim = offsite.lastFile();
    logEnd = Math.min(logEnd, claim.getEnd().getPosition());
    long lost = sink.ledger().history().position() - claim.getEnd().getPosition() + 1;
    var log = new ArrayList<>(sink.backUp().log().subList(0, sink.countEntries() - (int) lost));
    log.add(Store.parse(claim.getEntries(0), Entry.parser()));
    for (String job : world.books.jobs()) {
      for (SimulatedZone zone : world.zones()) {
        stored
            .computeIfAbsent(job, _ -> new HashMap<>())
            .merge(zone.name, zone.view().lastKnownStep(job), Math::max);
      }
    }
    MemoryStore rows = offsite.rebuild();
    sink.recoverOn(new SimulatedSite.Backup(rows.rows(), log, 0), this);
    for (String job : jobs()) {
      noteHolders(job, row(job).getHead());
      CustodyRecord head = world.books.head(job);
      world.books.onRecovery(job, row(job), offsite.hasLostItsEnd());
      if (head != null
          && !head.equals(world.books.head(job))
          && world.restoredZones.cannotBring(head)) {
        // It was a Takeover, and may have been all that its zone had forgotten.
        world.restoredZones.onLostWithSink(job);
      }
    }
    dropWhatBothHaveLost();
  }

  private void noteHolders(String job, Head inLog) {
    holders.put(job, Succession.holder(inLog));
    laterHolders.replaceValues(job, world.lineages.holdersAfter(job, inLog.getEpoch()));
  }

  /** S7. A later holder needs a chain of records, so a gap may hide it. */
  private boolean mustBeBelieved(String zone, String job) {
    return !excused.contains(zone)
        && (zone.equals(holders.get(job))
            || (laterHolders.containsEntry(job, zone) && !world.books.hasLostAny(job)));
  }

  /** The zone cannot report what it has forgotten. */
  void onRestored(SimulatedZone zone) {
    stored.forEach(
        (job, steps) -> steps.merge(zone.name, zone.view().lastKnownStep(job), Math::min));
    dropWhatBothHaveLost();
  }

  /** No promise keeps a record that the log lacks, once its writer has been restored without it. */
  private void dropWhatBothHaveLost() {
    if (world.lineages.isHonest()) {
      return;
    }
    for (String job : jobs()) {
      if (world.books.dropWhatBothHaveLost(job, row(job), world.restoredZones::cannotBring)) {
        world.trace.reach(Rarity.RECORD_LOST_BY_ZONE_AND_SINK);
        world.restoredZones.onLostWithSink(job);
      }
    }
  }

  private List<String> jobs() {
    return world.books.jobs().stream()
        .filter(it -> world.shards.siteOf(it).equals(sink.name))
        .toList();
  }

  private SinkJob row(String job) {
    return requireNonNullElse(sink.ledger().job(job), SinkJob.getDefaultInstance());
  }

  void run() {
    claim();
    replaceReplicas();
  }

  void excuse(String zone) {
    startExcusing(zone).await();
  }

  Call startExcusing(String zone) {
    excused.add(zone);
    return sink.excuse(zone);
  }

  /** Takes a line of the ledger for a step that the old replicas had paid. */
  void onLostStep(Payment line) {
    if (line.getInDoubt()) {
      Promise.PAID_ONCE.require(line.getEffectsCount() == 0, "a step in doubt moved money");
      world.timetable.onStepInDoubt(line.getJob(), () -> sink.dateSetSinceMs(logEnd));
      return;
    } else if (line.getStateHash().isEmpty()) {
      // It was imported from the database.
      return;
    }
    stepsPaidAgain++;
    for (SimulatedZone zone : world.zones()) {
      long known = stored.getOrDefault(line.getJob(), Map.of()).getOrDefault(zone.name, 0L);
      Promise.PAID_ONCE.require(
          line.getStep() > known || !mustBeBelieved(zone.name, line.getJob()),
          "the recovered %s paid step %d of %s again, though %s knew of it",
          sink.name,
          line.getStep(),
          line.getJob(),
          zone.name);
    }
  }

  /** The lost steps that nobody reported. No reader had got them. */
  int stepsPaidAgain() {
    return stepsPaidAgain;
  }

  SinkInfo info() {
    return ask(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance())).getGetSink();
  }

  /** The first page. */
  List<Payment> inDoubt() {
    var list = Request.newBuilder().setListInDoubt(ListInDoubtRequest.getDefaultInstance());
    return ask(list).getListInDoubt().getStepsList();
  }

  /** S10. Call it once everything has settled. */
  void checkAmountsAreKnown() {
    var list = ListInDoubtRequest.newBuilder();
    do {
      ListInDoubtReply page = ask(Request.newBuilder().setListInDoubt(list)).getListInDoubt();
      for (Payment step : page.getStepsList()) {
        Promise.CONFIRMED_HAS_AMOUNTS.require(
            !step.getStateHash().isEmpty() || isLostWithItsZone(step.getJob()),
            "step %d of %s is in doubt, and its amounts are unknown",
            step.getStep(),
            step.getJob());
      }
      list.setFrom(page.getNext());
    } while (!list.getFrom().isEmpty());
  }

  /** Whether a write-off or a zone's restore has left nobody to run the job. */
  private boolean isLostWithItsZone(String job) {
    return world.writeOffs.isGone(job)
        || (!world.lineages.isHonest()
            && world.zones().stream()
                .flatMap(zone -> zone.workers().stream())
                .allMatch(worker -> worker.epochOf(job) == 0));
  }

  private Reply ask(Request.Builder request) {
    return new Call(
            world, sink, new Caller(sink.name, Caller.Role.OPERATOR, "admin"), request.build())
        .await();
  }
}
