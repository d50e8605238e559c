package custody.simulator;

import static java.util.Collections.nCopies;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.VerifyException;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultimap;
import com.google.protobuf.ByteString;
import custody.api.DrainPlan;
import custody.api.RecordType;
import custody.api.Request;
import custody.core.Leader;
import custody.core.log.Command;
import custody.core.rows.JobRow.Standing;
import custody.core.zone.Unconfirmed;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneJobs;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Shows that the leaders' invariants can fail. Each line gives one private field a wrong value,
 * expects the invariant that names the fault, and puts the value back.
 */
class InvariantsTest extends Script {
  private static final String STAYING = "staying";

  /** One job stays in z1. The other is sealed, and neither z2 nor the sink has heard of that. */
  @BeforeEach
  void stopAMoveHalfWay() {
    z1.operator.create(STAYING, "eu").await();
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Network.Tap advances =
        network.hold(it -> it.body() instanceof Request r && r.getAdvance().getBundlesCount() > 0);
    z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    awaitPacket(advances);
  }

  @AfterEach
  void everyValueIsBack() {
    leaders().forEach(Leader::checkInvariants);
  }

  private List<Leader> leaders() {
    return List.of(
        requireNonNull(z1.leader()).leader(),
        requireNonNull(world.sinks.getFirst().leader()).leader());
  }

  private Innards zone(String path) {
    return new Innards(leaders().getFirst()).at(path);
  }

  private Innards sink(String path) {
    return new Innards(leaders().getLast()).at(path);
  }

  private ZoneJob job(String id) {
    return ((ZoneJobs) zone("term.state.jobs").root()).find(id);
  }

  private void breaks(Innards owner, String field, @Nullable Object value, String invariant) {
    owner.with(
        field,
        value,
        () ->
            assertThatThrownBy(() -> leaders().forEach(Leader::checkInvariants), invariant)
                .isInstanceOf(VerifyException.class)
                .hasMessageContaining(invariant));
  }

  private static Queue<Object> queueOf(Object item) {
    return new ArrayDeque<>(List.of(item));
  }

  @Test
  void ofAJob() {
    var held = new Innards(job(STAYING));
    var sealed = new Innards(job(JOB));
    breaks(held, "type", RecordType.SEAL, "a held job's head opens an epoch");
    breaks(held, "hasStay", false, "a held job has a state");
    sealed.with(
        "type",
        RecordType.RETURN,
        () -> breaks(sealed, "standing", Standing.HELD, "a held job is not on its way out"));
    breaks(sealed, "type", RecordType.ADMIT, "a sealed job's head is a Seal");
    breaks(sealed, "transfers", List.of(), "a sealed job has a transfer");
    breaks(sealed, "hasStay", false, "a Seal with no state is only reclaimed");
  }

  @Test
  void ofAllJobs() {
    Innards jobs = zone("term.state.jobs");
    var held = new Innards(job(STAYING));
    breaks(held, "standing", Standing.DEPARTED, "only active jobs are in memory");
    breaks(held, "standing", Standing.DISPUTED, "each standing's count equals its jobs");
    breaks(held, "stateBytes", 1, "the held bytes equal");
    breaks(jobs, "footprints", Map.of(), "the room that is needed equals");
    breaks(held, "standby", "z3", "the standbys' counts equal");
    breaks(jobs, "unconfirmed", 0, "the unconfirmed count equals");
    breaks(
        held,
        "unconfirmed",
        List.of(new Unconfirmed(1, ByteString.EMPTY, 0, 999)),
        "an unconfirmed leaf leads to its job");
    breaks(jobs.at("awaiting.blocks.*"), "count", 9, "only unconfirmed leaves are awaited");
  }

  @Test
  void ofTheRestoreCheck() {
    breaks(zone("restores"), "restoredUnder", 1L, "only a recovery ends a zone's restore");
  }

  @Test
  void ofTransfers() {
    Innards transfers = zone("term.state.transfers");
    breaks(new Innards(job(JOB)), "unsettledAt", 1, "at its place in the list");
    breaks(transfers, "unsettled", List.of(job(JOB), job(STAYING)), "only jobs with transfers");
    breaks(transfers, "countByDestination", Map.of(), "the destinations' counts equal");
  }

  @Test
  void ofARoute() {
    Innards route = zone("moves.routes.z2");
    breaks(route, "stoppedJobs", 1, "the stopped jobs equal");
    breaks(route, "unsettled", new LinkedHashSet<>(), "each transfer has one move");
    breaks(route.at("neighbour.room"), "onTheWayBytes", 0L, "reserved room equals");
    breaks(route.at("pace.undecided"), "bytes", new long[] {1}, "the window holds");
    breaks(route.at("pace.unsent"), "bytes", new long[] {1}, "the link's queue holds");
    breaks(route, "inTime", new LinkedHashSet<>(Set.of("a run")), "only an unsettled run waits");
    breaks(route.at("waiting"), "count", 1, "the waiting count equals");
    breaks(route.at("admission"), "openByShard", new int[] {-1}, "no move is answered twice");
    Innards run = route.at("unsettled.*");
    breaks(run, "unsettled", 2, "a run counts its unsettled moves");
    run.at("moves.*")
        .with("transfer", null, () -> breaks(run, "unsettled", 0, "lets a settled run go"));
  }

  @Test
  void ofAllMoves() {
    Innards moves = zone("moves");
    breaks(moves, "busy", Set.of(), "a route with work is served");
    breaks(moves.at("sealing.load"), "bytes", new long[] {1}, "the sealing window holds");
    breaks(moves, "sealed", queueOf("a transfer"), "each Seal is taken by its run");
    breaks(moves.at("routes.z2.admission"), "openByShard", new int[] {2}, "only open calls count");
    breaks(zone("requests.rerunsOfMoves.*"), "open", 2, "reruns count their open calls");
    breaks(zone("calls"), "copiesBytes", 1L, "the copies' bytes equal");
  }

  @Test
  void ofTheWorkersPool() {
    Innards pool = zone("workers.pool");
    Innards worker = pool.at("links.*");
    breaks(worker, "placed", 9, "counts the jobs that are placed on it");
    breaks(worker, "jobs", 9, "counts the jobs that it has started");
    var failed = HashMultimap.create(ImmutableMultimap.of(PayingJob.KIND, STAYING));
    breaks(worker, "failed", failed, "lists the jobs that have failed on it");
    breaks(worker, "unobeyedBytes", -1L, "the unobeyed bytes equal");
    breaks(worker.at("load"), "placedBytes", 1L, "used room equals the footprints");
    breaks(worker.at("load"), "startedBytes", 1L, "started bytes equal the footprints");
    breaks(pool, "links", Map.of(), "each live worker has a link");
    breaks(pool.at("unplaced"), "bytesByKind", Map.of("kind", 1L), "equals their needs");
    breaks(pool, "sealed", pool.at("unplaced").root(), "room is kept for exactly the sealed jobs");
  }

  @Test
  void ofADrain() {
    z1.operator.create("waiting", "eu");
    until(() -> z1.view().holds("waiting"));
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    until(() -> count(RecordType.SEAL) == 2);
    Innards drain = zone("drains.active.all");
    Runnable cancel = () -> {};
    breaks(drain, "underWay", -1, "no move of a drain ends twice");
    breaks(drain, "awaitingNames", queueOf(cancel), "being cancelled does not go on");
    drain.with(
        "underWay", 0, () -> breaks(drain, "later", List.of(), "is in line, under way or named"));
    breaks(drain.at("canaries.sent.*"), "jobs", nCopies(9, "a job"), "only a few canaries");
  }

  @Test
  void ofTheLinkToTheSink() throws ReflectiveOperationException {
    Innards link = zone("sink.all.*");
    Predicate<String> anyJob = _ -> true;
    Object report =
        Innards.make(
            "custody.core.peers.RecoveryReport", zone("term").root(), link.root(), 7, anyJob);
    breaks(link, "viewVersion", -1, "claims only the view that it has");
    breaks(link, "adoptableRoster", 9L, "no roster that the zone lacks");
    breaks(link, "recovery", report, "reports to the newest recovery");
    breaks(link.at("direct"), "bytes", 0L, "a channel's bytes equal its calls");
    breaks(link.at("direct"), "replacedId", Long.MAX_VALUE, "no call waits on a replaced stream");
  }

  @Test
  void ofProposals() throws ReflectiveOperationException {
    Innards proposals = zone("term.proposals");
    Consumer<Object> nobody = _ -> {};
    Object proposal =
        Innards.make(
            "custody.core.Proposals$Proposal", Command.getDefaultInstance(), 0, nobody, false);
    proposals.with(
        "proposed",
        queueOf(Innards.make("custody.core.Proposals$Proposed", 0, 0, nobody)),
        () -> breaks(proposals, "inFlightHasBulk", new ArrayDeque<>(), "each proposer waits"));
    breaks(proposals, "bulkEntriesInFlight", 9, "the bulk count equals its entries");
    proposals.with(
        "dueMs",
        Long.MAX_VALUE,
        () -> breaks(proposals.at("ordered"), "waiting", queueOf(proposal), "is due some time"));
    breaks(proposals, "unappliedBytes", -1L, "the disk that is reserved equals");
    sink("proposals")
        .with(
            "unappliedBytes",
            -1L,
            () -> breaks(sink("proposals.bulk"), "bytes", -1L, "a backlog equals its commands"));
  }

  @Test
  void ofTheSink() {
    Innards gate = sink("gate");
    Object[] states = gate.at("lastChecked").root().getClass().getEnumConstants();
    breaks(gate, "passed", false, "resumes only once it has passed the check");
    breaks(
        gate, "lastChecked", states[states.length - 1], "never goes back, as from HALTED to OPEN");
    breaks(
        sink("early"), "bytesByZone", HashMultiset.create(List.of("z1")), "room for early writes");
  }
}
