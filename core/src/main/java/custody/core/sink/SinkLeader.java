package custody.core.sink;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.api.ArchivePaymentsRequest;
import custody.api.Caller;
import custody.api.Federation;
import custody.api.HeadsConfirmation;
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
import custody.core.DiskRoom;
import custody.core.Feature;
import custody.core.Finalization;
import custody.core.Host;
import custody.core.Leader;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.ClockReading;
import custody.core.log.Command;
import custody.core.offsite.Offsite;
import custody.core.queries.Turns;
import custody.core.sink.absence.AbsenceHandler;
import custody.core.sink.absence.Silence;
import custody.core.sink.absence.WriteOffHandler;
import custody.core.sink.archive.Archive;
import custody.core.sink.archive.ArchiveFiles;
import custody.core.sink.delivery.DeliveryHandler;
import custody.core.sink.ledger.Gaps;
import custody.core.sink.ledger.LateReserves;
import custody.core.sink.ledger.Overdue;
import custody.core.sink.ledger.ReservationNews;
import custody.core.sink.live.InstructionHandler;
import custody.core.sink.live.JobReads;
import custody.core.sink.reads.ConfirmedHeads;
import custody.core.sink.reads.HeadPage;
import custody.core.sink.reads.PaymentReads;
import custody.core.sink.reads.RecordPage;
import custody.core.sink.reads.StateHashRead;
import custody.core.sink.restore.ColdStartGate;
import custody.core.sink.restore.DatabaseCopy;
import custody.core.sink.restore.MarkHandler;
import custody.core.sink.restore.Processes;
import custody.core.sink.restore.RecoveringZones;
import custody.core.sink.restore.RecoveryHandler;
import custody.core.sink.shipping.Feed;
import custody.core.sink.shipping.HeldReplies;
import custody.core.sink.shipping.OffsiteChoice;
import custody.core.sink.shipping.Shipper;
import custody.core.sink.shipping.WaitingLists;
import custody.core.sink.time.Calendar;
import custody.core.sink.time.Clocks;
import custody.core.sink.time.DueTimeCheck;
import custody.core.sink.time.SetBack;
import custody.lineage.Hashes;
import custody.lineage.HeadTree;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Orders the sink's calls into its log, with advances ahead of queued payments. */
public final class SinkLeader implements Leader {
  private static final String WAITING = "calls are waiting at the sink";
  private static final String NO_SETTING =
      "its leader lacks the setting ledger. Start every replica with it, or with ledger=none to give the database up";

  private final SinkState state;
  private final Proposals<Reply.Builder> proposals;
  private final SinkRoom room;
  private final ShardMetadata metadata;
  private final Processes processes;
  private final DatabaseCopy database;
  private final OffsiteChoice offsiteChoice;
  private final Shipper shipper;
  private final RecoveryHandler recovery;
  private final ColdStartGate gate;
  private final Calendar calendar;
  private final DueTimeCheck dueTimeCheck;
  private final WriteQueues writeQueues;
  private final WaitingCalls calls;
  private final EarlyWrites early;
  private final RecoveringZones recoveringZones;
  private final InstructionHandler instructions;
  private final DeliveryHandler delivery;
  private final Barriers barriers;
  private final Turns turns;
  private final MarkHandler marks;
  private final WriteOffHandler writeOffs;
  private final AbsenceHandler absences;
  private final HeldReplies replies;
  private final LateReserves lateReserves = new LateReserves();
  private final ReservationNews reservationNews;
  private final Archive archive;
  private final ArchiveFiles files;
  private final WaitingLists waitingLists;
  private final PaymentReads paymentReads;
  private final ConfirmedHeads confirmedHeads;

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
    this.room =
        new SinkRoom(
            state.shard().site(),
            new DiskRoom(host, proposals),
            state.ledger().inboxes().waitingBytes());
    this.barriers = new Barriers(host);
    this.recoveringZones = new RecoveringZones(state, secret);
    this.reservationNews = new ReservationNews(state.ledger());
    this.turns = new Turns(host, barriers, state.ledger().store());
    this.metadata = new ShardMetadata(state.ledger().note(), proposals, state::format);
    this.processes = new Processes(metadata, clocks, state::format);
    this.database = new DatabaseCopy(metadata, processes);
    this.marks =
        new MarkHandler(state.ledger().history(), proposals, host, secret, this::hasResumed);
    this.offsiteChoice = new OffsiteChoice(state.ledger().outbox(), processes);
    this.shipper = new Shipper(state, proposals, host, marks, offsiteChoice, this::hasPassed);
    this.calendar = new Calendar(host, clocks, metadata, state);
    this.recovery = new RecoveryHandler(state, proposals, calendar, host);
    this.gate =
        new ColdStartGate(
            state,
            federation,
            metadata,
            processes,
            marks,
            database,
            shipper,
            offsiteChoice,
            recovery,
            host,
            secret);
    long random = Hashes.sha256(secret).asReadOnlyByteBuffer().getLong();
    this.writeOffs =
        new WriteOffHandler(
            state,
            proposals,
            shipper,
            recovery::awaitsMoreOf,
            host,
            new Silence.Log(metadata, clocks.process()),
            random);
    var self = new Caller(state.shard().site(), Caller.Role.PEER, "");
    this.absences =
        new AbsenceHandler(
            state, proposals, writeOffs, host, (list, to) -> readHeads(self, list, to));
    this.replies = new HeldReplies(state.ledger(), shipper, host);
    this.files = files;
    this.archive =
        new Archive(
            state,
            metadata,
            files,
            proposals,
            host,
            random,
            () -> database.isUnfed() ? 0 : shipper.lastPayment());
    this.waitingLists = new WaitingLists(shipper, host);
    this.paymentReads =
        new PaymentReads(state.ledger(), turns, archive.reader(), shipper, gate, waitingLists);
    this.confirmedHeads = new ConfirmedHeads(state, turns, shipper, waitingLists, host);
    this.writeQueues =
        new WriteQueues(
            state.steps(), calendar, archive.reader(), shipper, proposals, barriers, host);
    this.instructions = new InstructionHandler(state, proposals, calendar, shipper, host, random);
    this.delivery = new DeliveryHandler(state, proposals, calendar, host, random);
    this.calls = new WaitingCalls(proposals);
    this.dueTimeCheck = new DueTimeCheck(state, archive.reader(), calendar, proposals);
    this.early = new EarlyWrites(state.steps(), host);
    state.trust().newsIn(federation).forEach(site -> proposals.submit(learn(site)));
    // This only marks the start of the term, so it must bring no description that is not news.
    Site first = Shards.sinksIn(federation).getFirst();
    Site known = Objects.requireNonNullElse(state.trust().site(first.getName()), first);
    proposals.submit(learn(known), _ -> barriers.release());
  }

  /** From now on, nothing is archived past the last payment that the database is known to have. */
  public Feed feed(LongSupplier delivered) {
    archive.archiver().awaitDelivery(delivered);
    database.onFeeding();
    return new Feed(state.ledger(), marks, gate, database, shipper, archive.reader(), recovery);
  }

  /** The operator says that the shard no longer has a database. */
  public void forgetDatabase() {
    database.giveUp();
  }

  public void setWriteOffSilenceMs(int ms) {
    writeOffs.setSilenceMs(ms);
  }

  /** Gives this leader the means to confirm exports. */
  public void signWith(Function<HeadTree, HeadsConfirmation> signer) {
    confirmedHeads.signWith(signer);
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
  public void onRequest(Caller caller, Request marked, Answer toCaller) {
    Answer answer = replies.answer(caller, marked, marks.answer(caller, marked, toCaller));
    answer.attempt(() -> {
      SinkRequests.check(state.shard(), caller, marked);
      writeOffs.hear(caller, marked);
      waitingLists.hear(caller);
      calendar.hear(caller, marked.getAdvance());
      absences.hear(caller);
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
    room.admit(caller.site(), request);
    if (SinkRequests.passesShutGate(request)
        || (gate.mayDecide() && recovery.wants(caller, request))) {
      serve(caller, request, answer);
    } else if (gate.isOpen() && !recovery.holdsBack(caller, request)) {
      if (state.ledger().totals().getJobs() == 0) {
        marks.requireNoStrangers(caller);
      }
      serve(caller, request, answer);
    } else if (request.hasAdvance() && request.getAdvance().getRecovery() == 0) {
      // It takes no record. A refusal could not carry the inquiry.
      answer.send(Reply.newBuilder().setAdvance(probe(caller, request.getAdvance())));
    } else if (gate.awaitedZones().contains(request.getWriteOff().getZone())) {
      throw WriteOffHandler.mustExcuseFirst(request.getWriteOff().getZone(), gate.describe());
    } else {
      throw gate.refusal();
    }
  }

  private void serve(Caller caller, Request request, Answer answer) {
    if (!request.getListHeads().getStrandedBy().isEmpty()) {
      String zone = request.getListHeads().getStrandedBy();
      ifStillServing(
          answer,
          () -> {
            writeOffs.requireFinal(zone);
            listHeads(caller, request, answer);
          });
    } else if (request.hasListHeads()) {
      listHeads(caller, request, answer);
    } else if (request.hasGetTakenRecords()) {
      RecordPage.serve(caller, request, slowLookUp(request, answer), state, turns, files);
    } else if (request.hasListInDoubt()) {
      onceCurrent(caller, request, answer, it -> read(caller, request, it));
    } else if (request.hasDeliver()) {
      delivery.onRequest(request, answer);
    } else if (DeliveryHandler.isDecision(request)) {
      delivery.decide(caller, request, answer);
    } else if (request.hasExcuseZones()) {
      answer.send(Reply.newBuilder().setExcuseZones(gate.excuse(request.getExcuseZones())));
    } else if (request.hasReportSteps()) {
      recovery.onReport(caller, request.getReportSteps(), answer);
    } else if (request.hasBackUp()) {
      answer.send(
          Reply.newBuilder()
              .setBackUp(
                  shipper.backUpAfter(request.getBackUp().getAfter(), calendar.reachedMs())));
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
          Command.newBuilder().setNoteShard(metadata.loggable()), _ -> answer.send(reply));
    } else if (request.hasOrderTakeover()) {
      ifStillServing(answer, () -> absences.onOrder(caller, request.getOrderTakeover(), answer));
    } else if (request.getAdvance().getHasTakeovers()) {
      // A Takeover fences the running epoch at once, and nobody may run the next until it is
      // shipped.
      shipper.requireWorking("a takeover");
      submit(
          caller, request, deferredBytes.take(caller.site(), request.getSerializedSize(), answer));
    } else if (request.hasWriteOff()) {
      ifStillServing(answer, () -> writeOffs.onRequest(caller, request.getWriteOff(), answer));
    } else if (request.hasAddInstructions()) {
      instructions.add(caller.site(), request, answer);
    } else if (request.hasDropInstruction()) {
      instructions.skip(caller.site(), request, answer);
    } else if (request.getGetHeads().hasInboxToken()) {
      instructions.look(
          caller, request, answer, to -> read(caller, request, slowLookUp(request, to)));
    } else if (request.hasReadJob()) {
      new JobReads(state.ledger(), turns, paymentReads).onRequest(caller, request, answer);
    } else if (request.hasArchivePayments()) {
      ArchivePaymentsRequest call = request.getArchivePayments();
      archive
          .archiver()
          .start(limitMs(call), calendar.reachedMs(), call.getAcceptLostFiles(), answer);
    } else if (request.getListPayments().getDeliveryTurn() != 0) {
      delivery.requireTurn(request.getListPayments().getDeliveryTurn());
      paymentReads.listShipped(caller, request, answer);
    } else if (request.hasListPayments()) {
      paymentReads.list(caller, request, answer);
    } else if (request.getGetHeads().getConfirm() && state.format().has(Feature.RECORDS_AT_SINK)) {
      confirmedHeads.onRequest(caller, request, slowLookUp(request, answer));
    } else if (request.getGetHeads().getStateStepsCount() > 0) {
      turns.work(
          caller,
          request,
          slowLookUp(request, answer),
          to -> new StateHashRead(state, archive.reader(), request, to));
    } else if (request.getGetHeads().getOnceShipped()) {
      read(caller, request, slowLookUp(request, answer));
    } else if (!SinkRequests.changesState(request)) {
      read(caller, request, answer);
    } else if (request.hasWrite()) {
      if (request.getWrite().getArrivals()) {
        // Its steps have only just fallen due. The clocks can say so while it awaits its Admit.
        var _ = calendar.nextRound();
      }
      early.hold(
          caller.site(),
          request.getWrite(),
          () -> answer.attempt(() -> writeQueues.queue(caller.site(), request, answer)));
    } else if (SinkRequests.isProbe(request, state.advances()::offersRoster)) {
      keepAdvert(caller, request);
      var reply = probe(caller, request.getAdvance()).setShipping(shipper.progress());
      answer.send(dated(Reply.newBuilder().setAdvance(reply)));
    } else {
      calls.add(
          caller.site(), request.getSerializedSize(), answer, it -> submit(caller, request, it));
    }
  }

  /** A deposed leader may not know of a write-off or an absence, and passes no barrier. */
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
    if (request.getListHeads().getAllowIncomplete()) {
      readHeads(caller, request, answer);
    } else {
      onceCurrent(caller, request, answer, it -> readHeads(caller, request, it));
    }
  }

  /** Lists once the off-site log, if there is one, has shown that no other copy has gone on. */
  private void onceCurrent(Caller caller, Request request, Answer answer, Consumer<Answer> list) {
    if (!state.ledger().outbox().hasLog()) {
      list.accept(answer);
      return;
    }
    Answer counted = deferredBytes.take(caller.toString(), request.getSerializedSize(), answer);
    waitingLists.add(
        /* owed= */ 0,
        isCurrent ->
            counted.attempt(() -> {
              gate.requireOpenFor(request);
              if (!isCurrent) {
                throw waitingLists.notCurrent();
              }
              list.accept(counted);
            }));
  }

  private void readHeads(Caller caller, Request request, Answer answer) {
    String zone = request.getListHeads().getWaitingFor();
    turns.readAside(
        caller,
        request,
        answer,
        () ->
            new HeadPage(
                    request.getListHeads(),
                    state.trust().isZone(zone) ? state.ledger().gapsOf(zone) : new Gaps(),
                    state.trust().writtenOff(),
                    state.ledger().offset(),
                    nowByRowsMs())
                ::read);
  }

  /** The rows lack a change of the date that is still on its way to the log. */
  private long nowByRowsMs() {
    return calendar.estimateMs() - calendar.offsetMs() + state.ledger().offset().ms();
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
    lateReserves.check(caller.site(), request.getReserve());
    proposals.submit(
        anchored(SinkRequests.command(caller.site(), request)),
        applied -> {
          if (applied.hasReserve()) {
            reservationNews.onApplied(caller.site(), request.getReserve(), applied.getReserve());
          }
          early.onAdvanced();
          if (applied.hasSetSite() && !gate.isOpen()) {
            // A shut shard may need a description to hear its zones, but may be running on a
            // backup.
            answer.send(Refused.inDoubt(gate.refusal().reason()).reply());
          } else {
            answer.send(dated(applied));
          }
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
      var _ = marks.isInHistoryOrRecoverable(holder, mark);
    }
    if (direct) {
      recoveringZones.onProbe(probe, reply);
      reply.setWriteOffStamp(writeOffs.stamp());
      absences.addNotes(reply);
      reply.addAllWoken(instructions.takeReminders(probe.getZone()));
      reservationNews.tell(probe.getZone(), reply);
      reply.setInquiry(gate.onCall(probe));
      reply.setCountMs(calendar.countMs()).setNotedMs(metadata.note.getElapsedMs());
      reply.setDisk(room.levelFor(probe.getZone()));
    }
    return reply;
  }

  /** R12: a job's schedule begins when its Create arrives, if the time is known then. */
  private Command.Builder anchored(Command.Builder command) {
    if (command.getSinkCall().getRequest().hasAdvance()) {
      command
          .getSinkCallBuilder()
          .setDoubtsRetiredKeys(state.format().has(Feature.STAGED_ROTATION))
          .setAnchorMs(calendar.anchorNowMs())
          .setOffsetMs(calendar.offsetMs())
          .addAllRestoredZones(recoveringZones.proven())
          .addAllZonesTrustingRevokedKeys(recoveringZones.trustingRevokedKeys());
    }
    return command;
  }

  private void read(Caller caller, Request request, Answer answer) {
    requireAWitness(request);
    answer.attempt(() ->
        turns.read(
            caller,
            request,
            answer,
            () -> SenderLookUps.shownTo(caller, withOwn(request, state.read(request)))));
  }

  private void requireAWitness(Request request) {
    if (!SinkRequests.passesShutGate(request) && state.ledger().outbox().hasLog()) {
      waitingLists.requireAWitness();
    }
  }

  /** The way to answer a look-up that waits, in which time the shard may halt. */
  private Answer slowLookUp(Request request, Answer answer) {
    requireAWitness(request);
    return answer.through(reply ->
        answer.attempt(() -> {
          gate.requireOpenFor(request);
          answer.caller().accept(reply);
        }));
  }

  /** Adds what only the leader knows. */
  private Reply.Builder withOwn(Request request, Reply.Builder reply) {
    long overdueByMs = Integer.toUnsignedLong(request.getGetHeads().getOverdueByMs());
    if (overdueByMs > 0) {
      boolean pays = calendar.isAgreed() && gate.isOpen();

      reply.setGetHeads(
          pays
              ? Overdue.among(reply.getGetHeads(), overdueByMs, nowByRowsMs())
              : HeadsReply.newBuilder());
    }
    if (request.getGetHeads().getOnceShipped() && recovery.awaitsMore()) {
      reply.getGetHeadsBuilder().setAwaitsRecords(true);
    }
    if (reply.hasGetHeads()) {
      recovery.markUnknown(reply.getGetHeadsBuilder());
    }
    if (reply.hasGetSink()) {
      reply
          .getGetSinkBuilder()
          .setClocksDisagree(calendar.doClocksDisagree())
          .setClockProblem(calendar.problem())
          .setUncountedMs(calendar.uncountedMs())
          .setSetBackMs(SetBack.ms(metadata.note))
          .setAwaiting(gate.describe())
          .setNoOffsiteLog(gate.hasResumed() && !offsiteChoice.expectsLog() ? noOffsiteLog() : "")
          .addAllDeclaredLost(writeOffs.describe())
          .addAllAwaitedZones(gate.awaitedZones())
          .setDisk(room.worstLevel())
          .setArchiveProblem(archive.problem());
      absences.describe(reply.getGetSinkBuilder());
      shipper.describe(calendar.reachedMs()).ifPresent(reply.getGetSinkBuilder()::setOffsite);
      delivery.describe(reply.getGetSinkBuilder());
      if (state.recovery().number() > 0) {
        reply.getGetSinkBuilder().setRecovery(recovery.describe());
      }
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
    if (gate.hasResumed() && metadata.process(answer.getProcess()) == null) {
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
    archive.tick(gate.isOpen());
    if (gate.isOpen()) {
      writeOffs.tick();
      dueTimeCheck.tick();
      absences.tick();
      instructions.tick();
    }
    shipper.tick();
    replies.tick();
    gate.tick();
  }

  @Override
  public void checkInvariants() {
    gate.checkInvariants();
    proposals.checkInvariants();
    early.checkInvariants();
  }

  @Override
  public void close() {
    shipper.close();
  }

  @Override
  public void flush() {
    updateGate();
    metadata.flush();
    shipper.flush();
    replies.flush();
    recovery.flush();
    waitingLists.flush();
    confirmedHeads.flush();
    early.flush();
    writeQueues.flush();
    archive.archiver().flush();
    do {
      proposals.flush();
    } while (calls.flush());
    barriers.flush();
    turns.runSlice();
  }
}
