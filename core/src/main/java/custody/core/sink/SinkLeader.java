package custody.core.sink;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.api.ArchivePaymentsRequest;
import custody.api.Caller;
import custody.api.Federation;
import custody.api.HeadsReply;
import custody.api.Limits;
import custody.api.Mark;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.Shards;
import custody.api.Site;
import custody.core.Allowance;
import custody.core.Answer;
import custody.core.Barriers;
import custody.core.Committed;
import custody.core.Finalization;
import custody.core.Host;
import custody.core.Leader;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.ClockReading;
import custody.core.log.Command;
import custody.core.offsite.Offsite;
import custody.core.queries.Turns;
import custody.lineage.Hashes;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Orders the sink's calls into its log, with advances ahead of queued payments. */
public final class SinkLeader implements Leader {
  private static final String WAITING = "calls are waiting at the sink";
  private static final String NO_SETTING =
      "its leader lacks the setting ledger. Start every replica with it, or with ledger=none to give the database up";

  private final SinkState state;
  private final Proposals<Reply.Builder> proposals;
  private final Notebook notebook;
  private final Processes processes;
  private final DatabaseCopy database;
  private final OffsiteChoice offsiteChoice;
  private final Shipper shipper;
  private final Gate gate;
  private final Calendar calendar;
  private final DueTimeCheck dueTimeCheck;
  private final Payers payers;
  private final EarlyWrites early;
  private final Barriers barriers;
  private final Turns turns;
  private final MarkDesk marks;
  private final WriteOffDesk writeOffs;
  private final LateReserves lateReserves = new LateReserves();
  private final ReservationNews reservationNews;
  private final ArchiveReader archive;
  private final ArchiveWatch watch;
  private final Archiver archiver;
  private final WaitingLists waitingLists;
  private final PaymentReads paymentReads;

  /** Calls that came before a majority of the replicas had shown whether the start is cold. */
  private final Queue<Runnable> deferred = new ArrayDeque<>();

  private final Allowance<String> deferredBytes = new Allowance<>(32 << 20, WAITING);

  /** The secret must be random. It becomes the key of the shard's marks, if there is none yet. */
  public SinkLeader(
      SinkState state,
      Federation federation,
      Host host,
      Clocks clocks,
      ArchiveFiles files,
      ByteString secret) {
    this.state = state;
    this.proposals = new Proposals<>(host, state::format);
    this.barriers = new Barriers(host);
    this.reservationNews = new ReservationNews(state.ledger());
    this.turns = new Turns(host, barriers, state.ledger().store());
    this.notebook = new Notebook(state.ledger().note(), proposals, state::format);
    this.processes = new Processes(notebook, clocks, state::format);
    this.database = new DatabaseCopy(notebook, processes);
    this.marks = new MarkDesk(state.ledger().history(), proposals, host, secret, this::hasResumed);
    this.offsiteChoice = new OffsiteChoice(state.ledger().outbox(), processes);
    this.shipper = new Shipper(state, proposals, host, marks, offsiteChoice, this::hasPassed);
    this.gate =
        new Gate(
            state,
            federation,
            notebook,
            processes,
            marks,
            database,
            shipper,
            offsiteChoice,
            host,
            secret);
    this.calendar = new Calendar(host, clocks, notebook, state);
    this.writeOffs =
        new WriteOffDesk(
            state,
            proposals,
            shipper::afterShipped,
            host,
            new Silence.Log(notebook, clocks.process()));
    var lost = new LostFiles(state.ledger().payments(), notebook, files);
    this.archive = new ArchiveReader(state.ledger(), files, lost, host);
    long random = Hashes.sha256(secret).asReadOnlyByteBuffer().getLong();
    var identity = new ArchiveIdentity(state, notebook, files, random);
    this.watch = new ArchiveWatch(state.ledger(), files, identity, lost, host, random);
    this.archiver =
        new Archiver(
            state,
            files,
            identity,
            lost,
            proposals,
            host,
            () -> database.isUnfed() ? 0 : shipper.lastPayment());
    this.waitingLists = new WaitingLists(shipper, host);
    this.paymentReads =
        new PaymentReads(state.ledger(), turns, archive, shipper, gate, waitingLists);
    this.payers = new Payers(state.steps(), calendar, archive, proposals, barriers, host);
    this.dueTimeCheck = new DueTimeCheck(state, archive, calendar, proposals);
    this.early = new EarlyWrites(state.steps(), host);
    state.trust().newsIn(federation).forEach(site -> proposals.submit(learn(site)));
    // This only marks the start of the term, so it must bring no description that is not news.
    Site first = Shards.sinksIn(federation).getFirst();
    Site known = Objects.requireNonNullElse(state.trust().site(first.getName()), first);
    proposals.submit(learn(known), _ -> barriers.release());
  }

  /** From now on, nothing is archived past the last payment that the database is known to have. */
  public Feed feed(LongSupplier delivered) {
    archiver.awaitDelivery(delivered);
    database.onFeeding();
    return new Feed(state.ledger(), marks, gate, database, shipper, archive);
  }

  /** The operator says that the shard no longer has a database. */
  public void forgetDatabase() {
    database.giveUp();
  }

  public void setWriteOffSilenceMs(int ms) {
    writeOffs.setSilenceMs(ms);
  }

  /** Has the shard ship to this off-site log. Call it before the first flush. */
  public void shipTo(Offsite offsite) {
    offsiteChoice.onDirectory();
    shipper.shipTo(offsite);
  }

  /** The operator says that the shard may go without an off-site log. */
  public void forgetOffsiteLog() {
    offsiteChoice.onNone();
  }

  /** Whether shipping has failed for so long that another replica should try. For any thread. */
  public boolean keepsFailingToShip() {
    return shipper.keepsFailing();
  }

  public boolean failsToShip() {
    return !shipper.problem().isEmpty();
  }

  public boolean isBackingUp() {
    return shipper.isBackingUp();
  }

  /** Whether it has found an empty log, which it begins only if most replicas see it too. */
  public boolean hasFoundEmptyLog() {
    return shipper.hasFoundEmptyLog();
  }

  private boolean hasPassed() {
    return gate.hasPassed();
  }

  /** Empty if the shard has a log, has one to begin, or may go without. */
  private String noOffsiteLog() {
    return offsiteChoice.lacksLog() && !shipper.hasFoundEmptyLog()
        ? "has no off-site log. " + OffsiteChoice.HOW
        : "";
  }

  private boolean hasResumed() {
    return gate.hasResumed();
  }

  /** Whether this leader has found that the start was cold, and has not resumed since. */
  public boolean isWaiting() {
    return !gate.hasResumed() && processes.haveMostAnswered();
  }

  private void updateGate() {
    if (gate.update()) {
      calendar.refresh();
    }
    while (!deferred.isEmpty() && (gate.hasResumed() || isWaiting())) {
      deferred.remove().run();
    }
  }

  private Command.Builder learn(Site site) {
    return SinkRequests.command(
        state.shard().site(),
        Request.newBuilder().setSetSite(SetSiteRequest.newBuilder().setSite(site)).build());
  }

  @Override
  public void onRequest(Caller caller, Request marked, Consumer<Reply> reply) {
    Answer answer = marks.answer(caller, marked, new Answer(marked.getId(), reply));
    answer.attempt(() -> {
      SinkRequests.check(state.shard(), caller, marked);
      writeOffs.hear(caller, marked);
      waitingLists.hear(caller);
      calendar.hear(caller, marked.getAdvance());
      updateGate();
      if (gate.hasResumed() || isWaiting()) {
        admit(caller, marked, answer);
      } else {
        Answer counted = deferredBytes.take(caller.site(), marked.getSerializedSize(), answer);
        deferred.add(() -> counted.attempt(() -> admit(caller, marked, counted)));
      }
    });
  }

  /** R14: every call passes the gate here. */
  private void admit(Caller caller, Request marked, Answer answer) {
    Request request = marks.admit(caller, marked);
    if (SinkRequests.passesShutGate(request)) {
      serve(caller, request, answer);
    } else if (gate.isOpen()) {
      if (state.ledger().totals().getJobs() == 0) {
        marks.requireNoStrangers(caller);
      }
      serve(caller, request, answer);
    } else if (request.hasAdvance()) {
      // It takes no record. A zone of 0.3.1 answers the inquiry only if that is not a refusal.
      answer.send(Reply.newBuilder().setAdvance(probe(caller, request.getAdvance())));
    } else if (gate.awaitedZones().contains(request.getWriteOff().getZone())) {
      throw WriteOffDesk.mustExcuseFirst(request.getWriteOff().getZone(), gate.describe());
    } else {
      throw gate.refusal();
    }
  }

  private void serve(Caller caller, Request request, Answer answer) {
    if (!request.getListHeads().getStrandedBy().isEmpty()) {
      String zone = request.getListHeads().getStrandedBy();
      ifStillServing(
          answer,
          () ->
              writeOffs.onceListIsFinal(
                  caller, zone, answer, it -> listHeads(caller, request, it)));
    } else if (request.hasListHeads()) {
      listHeads(caller, request, answer);
    } else if (request.hasExcuseZones()) {
      answer.send(Reply.newBuilder().setExcuseZones(gate.excuse(request.getExcuseZones())));
    } else if (request.hasFinalize()) {
      if (!noOffsiteLog().isEmpty()) {
        throw Refused.notNow(state.shard().site() + " " + noOffsiteLog());
      }
      Runnable choice = dueTimeCheck.chosenIn(request.getFinalize());
      new Finalization(state::format, proposals, barriers)
          .onRequest(request.getFinalize(), answer, choice);
    } else if (request.hasAcceptClocks()) {
      Reply.Builder reply =
          Reply.newBuilder().setAcceptClocks(calendar.accept(request.getAcceptClocks()));
      proposals.submit(
          Command.newBuilder().setNoteShard(notebook.loggable()), _ -> answer.send(reply));
    } else if (request.hasWriteOff()) {
      ifStillServing(answer, () -> writeOffs.onRequest(caller, request.getWriteOff(), answer));
    } else if (request.hasArchivePayments()) {
      ArchivePaymentsRequest call = request.getArchivePayments();
      archiver.start(limitMs(call), calendar.reachedMs(), call.getAcceptLostFiles(), answer);
    } else if (request.hasListPayments()) {
      paymentReads.list(caller, request, answer);
    } else if (!SinkRequests.changesState(request)) {
      read(caller, request, answer);
    } else if (request.hasWrite()) {
      if (request.getWrite().getArrivals()) {
        // Its steps have only just fallen due. The clocks can say so while it awaits its Admit.
        var _ = calendar.nextRound();
      }
      early.hold(
          request.getWrite(),
          () -> answer.attempt(() -> payers.queue(caller.site(), request, answer)));
    } else if (SinkRequests.isProbe(request, state.advances()::offersRoster)) {
      keepAdvert(caller, request);
      answer.send(dated(Reply.newBuilder().setAdvance(probe(caller, request.getAdvance()))));
    } else {
      submit(caller, request, answer);
    }
  }

  /** A deposed leader may not know of a write-off, and passes no barrier. */
  private void ifStillServing(Answer answer, Runnable action) {
    barriers.after(
        answer,
        () -> {
          if (!gate.isOpen()) {
            throw gate.refusal();
          }
          action.run();
        });
  }

  private void listHeads(Caller caller, Request request, Answer answer) {
    if (request.getListHeads().getAllowIncomplete() || !state.ledger().outbox().hasLog()) {
      readHeads(caller, request, answer);
    } else {
      Answer counted = deferredBytes.take(caller.toString(), request.getSerializedSize(), answer);
      waitingLists.add(
          0,
          isCurrent ->
              counted.attempt(() -> {
                gate.requireOpenFor(request);
                if (!isCurrent) {
                  throw waitingLists.notCurrent();
                }
                readHeads(caller, request, counted);
              }));
    }
  }

  private void readHeads(Caller caller, Request request, Answer answer) {
    turns.readAside(
        caller,
        request,
        answer,
        () ->
            new HeadPage(
                    request.getListHeads(), state.trust().writtenOff(), state.ledger().offset())
                ::read);
  }

  /** Payments are dated by the calendar, which the caller's clock may be far ahead of. */
  private long limitMs(ArchivePaymentsRequest request) {
    long ageMs = request.getOlderThanMs();
    long nowMs = calendar.reachedMs();
    if (ageMs == 0) {
      return request.getBeforeMs();
    } else if (nowMs == 0) {
      throw Refused.unavailable(Calendar.UNKNOWN);
    }
    return Long.compareUnsigned(ageMs, nowMs) > 0
        ? 0
        : Math.min(request.getBeforeMs(), nowMs - ageMs);
  }

  private void submit(Caller caller, Request request, Answer answer) {
    if (proposals.isBacklogged()) {
      throw Refused.overloaded(WAITING);
    }
    lateReserves.check(caller.site(), request.getReserve());
    proposals.submit(
        anchored(SinkRequests.command(caller.site(), request)),
        applied -> {
          if (applied.hasReserve()) {
            reservationNews.onApplied(caller.site(), request.getReserve(), applied.getReserve());
          }
          early.onAdvanced();
          // A shut shard may need a description to hear its zones, but may be running on a backup.
          answer.send(
              applied.hasSetSite() && !gate.isOpen() ? gate.refusal().reply() : dated(applied));
        });
  }

  /**
   * The probe's answer does not wait for this. The zone repeats its advert until it is shown it.
   */
  private void keepAdvert(Caller caller, Request probe) {
    if (state.advances().offersAdvert(probe.getAdvance()) && !proposals.isBacklogged()) {
      proposals.submit(SinkRequests.command(caller.site(), probe));
    }
  }

  private AdvanceReply.Builder probe(Caller caller, AdvanceRequest probe) {
    AdvanceReply.Builder reply = state.advances().emptyReply(probe);
    boolean direct = caller.site().equals(probe.getZone());
    String holder = (direct ? "a worker or relay of " : "a relay of ") + probe.getZone();
    for (Mark mark : Iterables.limit(probe.getHearsayList(), Limits.HEARSAY_MARKS)) {
      var _ = marks.isKnown(holder, mark);
    }
    if (direct) {
      reservationNews.tell(probe.getZone(), reply);
      reply.setInquiry(gate.onCall(probe));
      reply.setCountMs(calendar.countMs()).setNotedMs(notebook.note.getElapsedMs());
    }
    return reply;
  }

  /** R12: a job's schedule begins when its Create arrives, if the time is known then. */
  private Command.Builder anchored(Command.Builder command) {
    if (command.getSinkCall().getRequest().hasAdvance()) {
      command
          .getSinkCallBuilder()
          .setDoubtsRetiredKeys(state.format().has(6))
          .setAnchorMs(calendar.anchorNowMs())
          .setOffsetMs(calendar.offsetMs());
    }
    return command;
  }

  private void read(Caller caller, Request request, Answer answer) {
    if (!SinkRequests.passesShutGate(request) && state.ledger().outbox().hasLog()) {
      waitingLists.requireAWitness();
    }
    answer.attempt(
        () -> turns.read(caller, request, answer, () -> withOwn(request, state.read(request))));
  }

  /** Adds what only the leader knows. */
  private Reply.Builder withOwn(Request request, Reply.Builder reply) {
    long overdueByMs = Integer.toUnsignedLong(request.getGetHeads().getOverdueByMs());
    if (overdueByMs > 0) {
      boolean pays = calendar.isAgreed() && gate.isOpen();
      // The rows lack a change of the date that is still on its way to the log.
      long nowMs = calendar.estimateMs() - calendar.offsetMs() + state.ledger().offset().ms();
      reply.setGetHeads(
          pays ? Overdue.among(reply.getGetHeads(), overdueByMs, nowMs) : HeadsReply.newBuilder());
    }
    if (reply.hasGetSink()) {
      reply
          .getGetSinkBuilder()
          .setClocksDisagree(calendar.doClocksDisagree())
          .setClockProblem(calendar.problem())
          .setUncountedMs(calendar.uncountedMs())
          .setSetBackMs(SetBack.ms(notebook.note))
          .setAwaiting(gate.describe())
          .setNoOffsiteLog(gate.hasResumed() && !offsiteChoice.expectsLog() ? noOffsiteLog() : "")
          .addAllDeclaredLost(writeOffs.describe())
          .addAllAwaitedZones(gate.awaitedZones())
          .setArchiveProblem(watch.problem().isEmpty() ? archive.problem() : watch.problem());
      shipper.describe(calendar.reachedMs()).ifPresent(reply.getGetSinkBuilder()::setOffsite);
      if (database.isUnfed()) {
        reply.getGetSinkBuilder().getDatabaseBuilder().setProblem(NO_SETTING);
      }
    }
    return reply;
  }

  /**
   * A calendar in doubt may be hours behind, and the zone would let jobs sleep that much longer.
   */
  private Reply.Builder dated(Reply.Builder reply) {
    if (reply.hasAdvance() && calendar.isAgreed()) {
      reply.getAdvanceBuilder().setTimeMs(calendar.estimateForZonesMs());
    }
    return reply;
  }

  /** Takes another replica's answer to {@link Clocks#ask}. */
  public void onClock(int replica, ClockReading answer) {
    if (gate.hasResumed() && notebook.process(answer.getProcess()) == null) {
      // A leader that was deposed unawares may hear from a restored replica. It must not log that
      // process, since a later election could commit the entry, and the start would then look warm.
      barriers.after(() -> takeClock(replica, answer));
    } else {
      takeClock(replica, answer);
    }
  }

  private void takeClock(int replica, ClockReading answer) {
    processes.onAnswer(replica, answer);
    database.onAnswer();
    if (gate.hasResumed()) {
      processes.log();
    }
    calendar.onReading(replica, answer);
  }

  @Override
  public void apply(Committed entry) {
    proposals.onApplied(state.apply(entry));
  }

  @Override
  public void tick() {
    watch.tick(gate.isOpen());
    if (gate.isOpen()) {
      writeOffs.tick();
      dueTimeCheck.tick();
    }
    shipper.tick();
    gate.tick();
  }

  @Override
  public void close() {
    shipper.close();
  }

  @Override
  public void flush() {
    updateGate();
    notebook.flush();
    shipper.flush();
    waitingLists.flush();
    early.flush();
    payers.flush();
    archiver.flush();
    proposals.flush();
    barriers.flush();
    turns.runSlice();
  }
}
