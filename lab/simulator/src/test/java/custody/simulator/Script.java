package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.api.Bundle;
import custody.api.Caller;
import custody.api.GetDrainReply;
import custody.api.MoveReply;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.Shards;
import custody.api.Site;
import custody.api.WorkerReport;
import custody.core.Committed;
import custody.core.Format;
import custody.core.Leader;
import custody.core.log.Command;
import custody.core.zone.Drains;
import custody.lineage.Descriptions;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;

/**
 * A test that plays one story on three zones with a worker each. The promises are checked
 * throughout, and once the story is over the faults end and everything must settle.
 */
abstract class Script {
  static final String JOB = "job";
  static final String SINK = Caller.SINK;

  final World world;
  final Network network;
  final SimulatedZone z1;
  final SimulatedZone z2;
  final SimulatedZone z3;

  Script() {
    this(Shards.ONE);
  }

  Script(Shards shards) {
    world =
        new World(
            1, 3, shards, Leader.TICK_MS, Boolean.getBoolean("trace") ? System.out::println : null);
    network = world.network;
    z1 = world.zone("z1");
    z2 = world.zone("z2");
    z3 = world.zone("z3");
  }

  @BeforeEach
  void startWithOneJobPayingInZ1(TestInfo test) {
    StartsWithFormat older =
        test.getTestMethod().orElseThrow().getAnnotation(StartsWithFormat.class);
    if (older != null) {
      for (String site : older.sites()) {
        world.startingFormats.put(site, new Format(older.number()));
      }
    }
    world.start(1);
    z1.operator.create(JOB, "eu").await();
    awaitPayment(JOB);
  }

  @AfterEach
  void settle() {
    world.settle();
    world.sites().forEach(SimulatedSite::checkReplay);
  }

  void seconds(int seconds) {
    world.time.runFor(seconds * 1000L);
  }

  void until(BooleanSupplier condition) {
    within(30_000, condition);
  }

  void within(int limitMs, BooleanSupplier condition) {
    assertThat(world.time.runUntil(condition, 1, limitMs))
        .as("true within %d ms", limitMs)
        .isTrue();
  }

  void awaitPayment(String job) {
    long steps = world.books.steps(job);
    until(() -> world.books.steps(job) > steps);
  }

  void assertPaysNothingFor(int seconds) {
    long steps = world.books.steps(JOB);
    seconds(seconds);
    assertThat(world.books.steps(JOB)).isEqualTo(steps);
  }

  void assertPaysIn(SimulatedZone zone) {
    awaitPayment(JOB);
    assertThat(requireNonNull(world.books.head(JOB)).getZone()).isEqualTo(zone.name);
  }

  List<String> createJobs(SimulatedZone zone, String region, int count, int periodMs) {
    List<String> jobs =
        IntStream.range(0, count).mapToObj(i -> zone.name + "-" + region + "-" + i).toList();
    jobs.stream()
        .map(job -> zone.operator.create(job, region, periodMs, PayingJob.FOR_EVER))
        .toList()
        .forEach(Call::await);
    jobs.forEach(job -> until(() -> world.books.steps(job) > 0));
    return jobs;
  }

  /** As if its worker had paid already, so that a drain sends it every job at once. */
  void skipCanariesTo(SimulatedZone zone) {
    worker(zone)
        .setMistake(report -> {
          WorkerReport.Builder changed = report.toBuilder();
          if (report.hasInventory()) {
            changed.getInventoryBuilder().clearKindsToProve().clearUnprovenKinds();
          }
          return changed.build();
        });
    seconds(1);
  }

  /** Makes the zone's worker one that answers no Peeks, so that drains send nothing ahead. */
  void stopJobsFirstIn(SimulatedZone zone) {
    worker(zone)
        .setMistake(report ->
            report.hasInventory()
                ? report.toBuilder()
                    .setInventory(report.getInventory().toBuilder().clearAnswersPeeks())
                    .build()
                : report);
    seconds(1);
  }

  void moveAndWait(SimulatedZone from, SimulatedZone to) {
    assertThat(from.operator.move(JOB, to.name).outcome()).isEqualTo(MoveReply.Outcome.DONE);
  }

  /** The job's committed records, as "z1 CREATE, z1 SEAL, z2 ADMIT". */
  String lineage() {
    return world.lineages.of(JOB).stream()
        .map(record -> record.getZone() + " " + record.getType())
        .collect(Collectors.joining(", "));
  }

  long count(RecordType type) {
    return world.lineages.count(type);
  }

  static SimulatedWorker worker(SimulatedZone zone) {
    return zone.workers().getLast();
  }

  static boolean holds(SimulatedZone zone) {
    return zone.view().holds(JOB);
  }

  void awaitPacket(Network.Tap tap) {
    until(() -> !tap.packets().isEmpty());
  }

  /** Calls the sink as one of the zone's replicas. */
  AdvanceReply advance(SimulatedZone zone, Bundle bundle) {
    return advance(zone, zone.foundingRoster, List.of(bundle));
  }

  AdvanceReply advance(SimulatedZone zone, String roster, List<Bundle> bundles) {
    var advance =
        AdvanceRequest.newBuilder().addAllBundles(bundles).setZone(zone.name).setRoster(roster);
    var replica = new Caller(zone.name, Caller.Role.PEER, "1");
    Reply reply =
        new Call(
                world,
                world.sinks.getFirst(),
                replica,
                Request.newBuilder().setAdvance(advance).build())
            .await();
    assertThat(reply.hasAdvance()).isTrue();
    return reply.getAdvance();
  }

  /** Logs the write-off of 0.3.1, which does not wait for the other zones' records. */
  void writeOffInOneStage(String zone) {
    Site lost = Descriptions.writtenOff(world.zone(zone).keys.site());
    var request = Request.newBuilder().setSetSite(SetSiteRequest.newBuilder().setSite(lost));
    var operator = new Caller(SINK, Caller.Role.OPERATOR, "ada");
    Reply reply = new Call(world, world.sinks.getFirst(), operator, request.build()).await();
    assertThat(reply.hasSetSite()).isTrue();
  }

  /** Logs the note directly, since a zone refuses it once it knows of one that is not finalized. */
  void nameStandbyBeforeAnOldZoneJoined(SimulatedZone zone, String standby) {
    var note = Command.newBuilder().setSetStandbys(zone.keys.nextStandbyNote(List.of(standby), 0));
    zone.depose().loop().kill();
    zone.commit(
        Committed.entry(World.START_OF_TIME_MS + world.time.nowMs(), List.of(note.build())),
        zone.restart(zone.store().rows()));
    zone.elect();
  }

  GetDrainReply awaitEnd(SimulatedZone zone, String id) {
    until(() ->
        zone.view().drains().stream()
            .anyMatch(drain -> drain.getPlan().getId().equals(id) && Drains.hasEnded(drain)));
    return zone.operator.getDrain(id).await().getGetDrain();
  }
}
