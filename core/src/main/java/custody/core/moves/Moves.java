package custody.core.moves;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.api.AbortCause;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.Head;
import custody.api.MoveReply;
import custody.api.RecordType;
import custody.core.KnownSites;
import custody.core.Rota;
import custody.core.log.Command;
import custody.core.peers.Neighbours;
import custody.core.peers.SinkLink;
import custody.core.rows.DrainRow;
import custody.core.term.Term;
import custody.core.workers.Peeks;
import custody.core.workers.Stops;
import custody.core.workers.Workers;
import custody.core.zone.Applied;
import custody.core.zone.JobNotes;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneJob;
import custody.lineage.HashedRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Every move that is under way from this zone. It takes the two answers that a sealed move waits
 * for, the destination's and the sink's, and says "done" when both are in (R6).
 */
public final class Moves {
  private record Settled(ZoneJob job, Transfer transfer) {}

  final Sealing sealing = new Sealing();
  final Shortage shortage;
  final UplinkRoom uplink;
  final UnstoredStates unstored;

  private final Term term;
  private final Neighbours neighbours;
  private final Destinations destinations;
  private final Workers workers;
  private final Outcomes outcomes;
  private final Handoffs handoffs;
  private final Map<String, MoveRoute> routes = new TreeMap<>();
  private final Rota ticks;
  private final Rota flushes;

  /** Every route that is not idle. Only these are ticked and flushed. */
  private final Set<MoveRoute> busy = new LinkedHashSet<>();

  /** Each job's latest move, until it has been answered and settled. */
  private final JobNotes.Column<Move> byJob;

  /** The Seals in the entry that is being applied, until their runs have taken them. */
  private final Queue<Transfer> sealed = new ArrayDeque<>();

  private final List<Settled> settled = new ArrayList<>();

  /** The moves whose verdicts are in that entry. */
  private final List<Move> settling = new ArrayList<>();

  private Predicate<String> verdictMustWait = _ -> false;

  public Moves(Term term, Neighbours neighbours, Destinations destinations, Workers workers) {
    this.term = term;
    this.shortage = new Shortage(term);
    this.uplink = new UplinkRoom(term, sealing);
    this.unstored = new UnstoredStates(term.host().memoryBytes() / 4);
    this.ticks = new Rota(term.host());
    this.flushes = new Rota(term.host());
    this.neighbours = neighbours;
    this.destinations = destinations;
    this.workers = workers;
    this.byJob = term.notes().newColumn();
    this.outcomes = new Outcomes(term);
    this.handoffs = new Handoffs(term);
    term.state()
        .transfers()
        .all()
        .sorted(Comparator.comparingLong(Transfer::leaf))
        .forEach(this::resume);
  }

  /** It could otherwise call a void move done (T9), or write a second Return (Z2). */
  public void ignoreVerdictsWhile(Predicate<String> mustWait) {
    verdictMustWait = mustWait;
  }

  /** R4: goes on with a transfer that this leader did not seal. */
  public void resume(Transfer transfer) {
    Head seal = transfer.seal();
    Cause cause = Cause.inherited(transfer.drain());
    long sealedMs = term.nowMs() - Math.max(0, term.host().wallMs() - transfer.sealedMs());
    Move move = inherit(find(seal.getJob()), seal, transfer, cause, sealedMs);
    // R18: an unstored state has gone with its leader, so this one can only ask for the verdict.
    move.reclaiming = transfer.isReclaimed() || isCancelled(cause) || transfer.isUnstored();
    move.run().route.resume(move.run());
    busy.add(move.run().route);
  }

  private ZoneJob find(String id) {
    return term.state().jobs().find(id);
  }

  private Move inherit(
      ZoneJob job, Head seal, @Nullable Transfer transfer, Cause cause, long sealedMs) {
    int stateBytes = transfer == null ? 0 : transfer.stateBytes();
    var move = new Move(job, seal.getEpoch(), stateBytes, "", sealedMs, sealedMs);
    move.transfer = transfer;
    Traffic traffic = cause.isDrain() ? Traffic.BACKLOG : Traffic.of(stateBytes);
    var run = new Run(term, route(seal.getPeer()), cause, traffic, Traffic.isSmall(stateBytes));
    run.add(move);
    run.inherit(sealedMs);
    remember(move);
    return move;
  }

  public MoveRoute route(String zone) {
    return routes.computeIfAbsent(zone, _ -> new MoveRoute(term, this, neighbours.get(zone)));
  }

  /** Takes the number of moves to that zone that wait outside its line. */
  boolean isFull(String job, String to, int alsoWaiting) {
    MoveRoute route = routes.get(to);
    return route != null
        && (route.admission().isFull()
            || route.waiting().isFullFor(job)
            || route.waiting().count() + alsoWaiting >= Waiting.MAX_MOVES_AFTER_FAULT);
  }

  public Destinations destinations() {
    return destinations;
  }

  public Handoffs handoffs() {
    return handoffs;
  }

  /** Takes a requested move of a held job that {@linkplain #isLeaving is not leaving} already. */
  void request(String to, Cause cause, Move move) {
    remember(move);
    MoveRoute route = route(to);
    route.admission().onRequested(move);
    route.waiting().add(cause, move);
    busy.add(route);
  }

  void remember(Move move) {
    move.earlier = byJob.get(move.job);
    byJob.set(move.job, move);
  }

  Peeks peeks() {
    return workers.peeks();
  }

  /** Returns false if the route has no room for the move's state. */
  boolean sendAhead(MoveRoute route, Cause cause, Move move) {
    busy.add(route);
    return route.ahead().offer(cause, move);
  }

  void start(Run run) {
    if (!run.moves.isEmpty()) {
      busy.add(run.route);
      run.route.onStarted(run);
      run.start(workers, this);
    }
  }

  /** Whether a move of the job is under way that has no Seal yet. */
  public boolean isLeaving(ZoneJob job) {
    Move move = byJob.get(job);
    while (move != null && move.run().isSealed()) {
      move = move.earlier;
    }
    return move != null;
  }

  /** The move that this zone's Seal of that epoch began, if it is still under way. */
  private @Nullable Move sealed(ZoneJob job, long epoch) {
    Move move = byJob.get(job);
    while (move != null
        && (move.epoch != epoch || (move.transfer == null && !move.run().isSealed()))) {
      move = move.earlier;
    }
    return move;
  }

  /** By the Seal's hash, since a peer that lies can make this zone seal one epoch twice. */
  private @Nullable Move carrying(Head seal) {
    return carrying(term.state().jobs().findActive(seal.getJob()), seal.getHash());
  }

  private @Nullable Move carrying(@Nullable ZoneJob job, ByteString sealHash) {
    Move move = byJob.get(job);
    while (move != null && (move.transfer == null || !move.transfer.hash().equals(sealHash))) {
      move = move.earlier;
    }
    return move;
  }

  /** Tells the listener, now or later, the outcome of this zone's Seal of that epoch. */
  public void follow(String id, long epoch, String to, Move.Listener listener) {
    ZoneJob job = find(id);
    Move move = sealed(job, epoch);
    if (move == null) {
      Head seal = Head.newBuilder().setJob(id).setEpoch(epoch).setPeer(to).build();
      move = inherit(job, seal, null, Cause.inherited(""), term.nowMs());
    }
    move.addListener(listener);
    move.fenced |= outcomes.isFenced(job, epoch);
    review(move);
  }

  /** Whether the transfer of this Seal is unsettled, though a certified Admit has been heard. */
  public boolean isAdmitted(Head seal) {
    Move move = carrying(seal);
    return move != null && move.verdict == RecordType.ADMIT;
  }

  /** Closes each transfer by what the shard took after its Seal. Later sweeps ask again. */
  public void closeEnded(SinkLink shard, List<Transfer> transfers) {
    new TakenVerdicts(term, shard).closeEnded(transfers);
  }

  /** Of an unsettled transfer. Within a term, no setting of a clock changes it. */
  public long ageMs(Transfer transfer) {
    Move move = carrying(transfer.seal());
    // The Seals of one run may be in several entries, and its time begins with the last.
    return move == null || !move.run().isSealed()
        ? 0
        : term.nowMs() - move.run().enteredMs(Run.Phase.SIGNING);
  }

  /** What an unsettled transfer waits for. */
  public String awaited(Transfer transfer) {
    Move move = carrying(transfer.seal());
    Certificate certificate = term.certifier().newest();
    if (move == null || !move.awaitsVerdict()) {
      return "this zone's log";
    } else if (certificate == null || certificate.getSize() <= transfer.leaf()) {
      return "this zone's signatures";
    }
    if (move.run().route.neighbour().room().isRestored()) {
      return "a verdict from " + move.run().to() + ", which was restored from a backup";
    }
    return (move.reclaiming ? "an answer to its abort request from " : "a verdict from ")
        + move.run().to()
        + (move.run().route.neighbour().isSilent() ? ", which is silent" : "");
  }

  /** Asks for the job back from wherever it is going. Returns whether it is going anywhere. */
  boolean reclaim(ZoneJob job) {
    boolean any = false;
    for (Move move = byJob.get(job); move != null; move = move.earlier) {
      if (move.transfer != null) {
        move.run().route.reclaim(move);
        any = true;
      } else if (!move.run().isSealed()) {
        move.reclaiming = true;
        any = true;
      }
    }
    return any;
  }

  boolean isCancelled(Cause cause) {
    DrainRow drain = cause.isDrain() ? term.state().drains().find(cause.drain()) : null;
    return drain != null && drain.getInfo().getState() == DrainInfo.State.CANCELLED;
  }

  /** Asks for the sealed jobs of cancelled drains back. */
  public void reclaimCancelled() {
    busy.forEach(MoveRoute::reclaimCancelled);
  }

  /** How many of a drain's jobs are sealed, with no verdict. */
  public long countSealed(String drain) {
    return busy.stream().mapToLong(route -> route.countSealed(drain)).sum();
  }

  /** Call it while the entry is being applied. */
  public void onSealed(Transfer transfer) {
    sealed.add(transfer);
  }

  List<Transfer> takeSealed(int count) {
    var run = new ArrayList<Transfer>(count);
    while (run.size() < count) {
      run.add(sealed.remove());
    }
    return run;
  }

  /** Call it before the verdicts that these came with. */
  public void onAbortCauses(String zone, Map<String, AbortCause> causes) {
    causes.forEach((job, cause) -> {
      Move move = byJob.get(term.state().jobs().findActive(job));
      if (move != null && move.awaitsVerdict() && move.run().to().equals(zone)) {
        move.abortCause = cause;
      }
    });
  }

  /** Takes verdicts by what they say, whichever call they answer, and then goes on. */
  public void onVerdicts(String zone, Bundle verdicts, Runnable then) {
    Shipment likely = shipmentAnsweredBy(verdicts);
    KnownSites trust = term.state().trust();
    term.sidework()
        .run(
            verdicts.getRecordsCount(),
            () -> Verdicts.open(verdicts, likely, trust),
            opened -> {
              if (opened != null) {
                take(zone, opened);
              }
              then.run();
            });
  }

  /** A guess, by the first verdict's job. */
  private Shipment shipmentAnsweredBy(Bundle verdicts) {
    if (verdicts.getRecordsCount() == 0) {
      return Shipment.NONE;
    }
    try {
      String job = CustodyRecord.parseFrom(verdicts.getRecords(0)).getJob();
      Move move = byJob.get(term.state().jobs().findActive(job));
      return move == null ? Shipment.NONE : move.shipment;
    } catch (InvalidProtocolBufferException _) {
      return Shipment.NONE;
    }
  }

  /** A certified Admit is final, so a drain goes on without waiting for this zone's log. */
  private void take(String zone, Verdicts heard) {
    Certificate certificate = heard.bundle.bundle().getCertificate();
    // Z2: a restored zone may have forgotten an earlier verdict. One of 0.4.1 gives more, marked.
    if (!term.state().trust().certifies(certificate)
        || certificate.getByRestoredZone()
        || neighbours.get(zone).room().isRestored()) {
      neighbours.get(zone).askForNews();
      return;
    }
    List<Command.Builder> states = takeUnstoredStates(heard.aborts());
    if (!states.isEmpty()) {
      // Other commands overtake these, so the verdicts are judged afresh afterwards.
      Command.Builder last = states.removeLast();
      states.forEach(state -> term.proposals().submitBulk(state, _ -> {}));
      term.proposals().submitBulk(last, _ -> take(zone, heard));
      return;
    }
    take(heard);
    for (HashedRecord abort : heard.aborts()) {
      Move move = decidedBy(abort);
      if (move != null) {
        // It now waits for its shard, so it needs neither the link nor a place in the window.
        move.reclaiming = true;
        move.run().route.release(move);
      }
    }
  }

  /**
   * R18: returns the commands that store these jobs' states, so that they need not replay. Those
   * that the disks have no room for do.
   */
  private List<Command.Builder> takeUnstoredStates(List<HashedRecord> aborts) {
    var commands = new ArrayList<Command.Builder>();
    long bytes = 0;
    for (HashedRecord abort : aborts) {
      Move move = decidedBy(abort);
      if (move != null && move.unstored != null) {
        if (term.state().room().mayReplace(bytes + move.unstored.bytes())) {
          bytes += move.unstored.bytes();
          commands.add(Stops.storing(move.jobId, move.epoch, move.unstored.read()));
        }
        move.releaseState();
        move.reclaiming = true;
      }
    }
    return commands;
  }

  /** Z2: an Abort makes the zone sign a Return. One that is left out is asked for again. */
  private void take(Verdicts heard) {
    Verdicts verdicts = heard.withAbortsOnlyOf(job -> destinations.sink().of(job).maySign());
    if (verdicts == null) {
      return;
    }
    int count = verdicts.bundle.records().size();
    var decided = new ArrayList<Move>(count);
    long nowMs = term.nowMs();
    for (int offset = 0; offset < count; offset++) {
      Move move = decide(verdicts, offset, nowMs);
      if (move != null) {
        decided.add(move);
      }
    }
    if (!decided.isEmpty()) {
      settle(verdicts, decided);
      decided.forEach(move -> endIfOver(move, nowMs));
    }
  }

  /** Returns the move that awaited this verdict, if one did. */
  private @Nullable Move decide(Verdicts verdicts, int offset, long nowMs) {
    Move move = verdicts.admitted(offset);
    RecordType type = RecordType.ADMIT;
    if (move == null) {
      HashedRecord verdict = verdicts.bundle.records().get(offset);
      move = decidedBy(verdict);
      type = verdict.record().getType();
      if (move != null && type == RecordType.ABORT) {
        move.run().route.neighbour().onAbort(verdict.record().getPolicyVersion());
      }
    }
    if (move == null
        || !move.awaitsVerdict()
        || move.stranded
        || verdictMustWait.test(move.job.id())) {
      return null;
    }
    move.verdict = type;
    move.verdictMs = nowMs;
    move.shipment = Shipment.NONE;
    if (move.weighs) {
      move.run().onVerdict(nowMs);
    }
    move.run().route.release(move);
    return move;
  }

  private @Nullable Move decidedBy(HashedRecord verdict) {
    ZoneJob job = term.state().jobs().findActive(verdict.record().getJob());
    for (Move move = byJob.get(job); move != null; move = move.earlier) {
      if (move.transfer != null && move.verdict == null && move.transfer.isDecidedBy(verdict)) {
        return move;
      }
    }
    return null;
  }

  /** Only a job that comes back waits for its settlement. A caller that waits hurries the rest. */
  private void settle(Verdicts verdicts, List<Move> decided) {
    Command.Builder command = term.decide().settle(verdicts.bundle, verdicts.others());
    Consumer<Applied> applied = _ -> settling.addAll(decided);
    if (decided.stream().allMatch(move -> move.verdict == RecordType.ADMIT)) {
      term.proposals().submitUnhurried(command, applied);
    } else {
      term.proposals().submit(command, applied);
    }
  }

  /** The log refuses a verdict whose roster was replaced on the way. */
  private void askAgainIfUnsettled(Move move) {
    if (move.transfer != null) {
      move.verdict = null;
      move.run().route.askAgain(move);
    }
  }

  /** The sink has taken some of the job's records. */
  public void onTaken(ZoneJob job, long endedEpoch, long nowMs) {
    for (Move move = byJob.get(job); move != null; move = move.earlier) {
      if (!move.fenced && endedEpoch >= move.epoch) {
        move.fenced = true;
        move.fencedMs = nowMs;
      }
      endIfOver(move, nowMs);
    }
  }

  /** The sink's word that the job is stranded is on its way to the log. */
  public void onStranded(ZoneJob job) {
    for (Move move = byJob.get(job); move != null; move = move.earlier) {
      move.stranded = true;
    }
  }

  /** The log has the sink's word that the job is forked or stranded. */
  public void onRefused(ZoneJob job) {
    for (Move move = byJob.get(job); move != null; move = move.earlier) {
      review(move);
    }
  }

  /** Call it while the entry is being applied. */
  public void onSettled(ZoneJob job, Transfer transfer) {
    settled.add(new Settled(job, transfer));
  }

  /** Call it once an entry's proposers have had their results. */
  public void onApplied() {
    settled.forEach(
        each -> onSettled(requireNonNull(carrying(each.job(), each.transfer().hash()))));
    settled.clear();
    settling.forEach(this::askAgainIfUnsettled);
    settling.clear();
  }

  private void onSettled(Move move) {
    move.transfer = null;
    move.releaseState();
    move.run().route.release(move);
    move.run().onSettled();
    if (move.listener == null) {
      forget(move);
    } else {
      review(move);
    }
  }

  /** The usual end needs no row: the move is admitted, and the sink has judged every record. */
  private void endIfOver(Move move, long nowMs) {
    if (move.listener == null || !move.fenced) {
      return;
    }
    if (move.verdict == RecordType.ADMIT && term.jobs().unconfirmed(move.job).isEmpty()) {
      finish(move, true, nowMs).onDone(move);
    } else if (move.verdict != null || move.transfer == null) {
      review(move);
    }
  }

  private void review(Move move) {
    if (move.listener != null && move.run().isSealed()) {
      MoveReply outcome =
          outcomes.of(move.job, move.epoch, move.run().to(), move.verdict == RecordType.ADMIT);
      if (outcome != null) {
        end(move, outcome);
      }
    }
  }

  /** With no outcome, the move has ended unsealed. */
  void end(Move move, @Nullable MoveReply outcome) {
    boolean isDone = outcome != null && outcome.getOutcome() == MoveReply.Outcome.DONE;
    finish(move, isDone, term.nowMs()).onEnd(move, outcome);
  }

  /** Returns who is to be told. */
  private Move.Listener finish(Move move, boolean isDone, long nowMs) {
    Move.Listener listener = requireNonNull(move.listener);
    move.listener = null;
    if (move.transfer == null) {
      move.run().route.release(move);
      forget(move);
    }
    if (!move.answered) {
      move.answered = true;
      move.run().onAnswered();
      move.run().route.admission().onAnswered(move);
      if (isDone && move.run().isTimed()) {
        handoffs.onDone(move, nowMs);
      }
    }
    return listener;
  }

  private void forget(Move move) {
    Move later = requireNonNull(byJob.get(move.job));
    if (later.equals(move)) {
      byJob.set(move.job, move.earlier);
      return;
    }
    while (!move.equals(later.earlier)) {
      later = requireNonNull(later.earlier);
    }
    later.earlier = move.earlier;
  }

  public void tick() {
    ticks.serve(busy, MoveRoute::tick);
    busy.removeIf(MoveRoute::isIdle);
    shortage.tick(busy, routes.size());
    unstored.tick(term.nowMs());
  }

  public void flush() {
    flushes.serve(busy, MoveRoute::flush);
  }

  /** How many moves count against the limits of {@link Admission}. */
  int countAdmitted() {
    int count = 0;
    for (MoveRoute route : routes.values()) {
      count += route.admission().countAll();
    }
    return count;
  }

  public void checkInvariants() {
    long stoppingBytes = 0;
    for (MoveRoute route : routes.values()) {
      route.checkInvariants();
      stoppingBytes += route.stoppingBytes();
      verify(route.isIdle() || busy.contains(route), "a route with work is served");
    }
    verify(stoppingBytes == sealing.bytes(), "the sealing window holds the stopped moves");
    verify(sealed.isEmpty(), "each Seal is taken by its run");
  }
}
