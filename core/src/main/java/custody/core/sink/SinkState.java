package custody.core.sink;

import custody.api.Absence;
import custody.api.DropInstructionReply;
import custody.api.RecoveringZone;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteReply;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.WriteOffRequest;
import custody.core.Committed;
import custody.core.Feature;
import custody.core.Format;
import custody.core.KnownSites;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.log.SinkCall;
import custody.core.migration.Format1Writes;
import custody.core.sink.absence.GrownLists;
import custody.core.sink.delivery.Delivery;
import custody.core.sink.ledger.Advances;
import custody.core.sink.ledger.Reservations;
import custody.core.sink.ledger.Steps;
import custody.core.sink.live.Instructions;
import custody.core.sink.reads.Listings;
import custody.core.sink.restore.DatabaseImport;
import custody.core.sink.restore.Recovery;
import custody.core.sink.restore.StepsInDoubt;
import custody.core.sink.shipping.SiteChanges.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The sink's state machine: reserve, advance and write, as decided in the order of its log. */
public final class SinkState {
  private final Shard shard;
  private final Ledger ledger;
  private final KnownSites trust;
  private final SinkInfo.Builder totals;
  private final Reservations reservations;
  private final Advances advances;
  private final Steps steps;
  private final Recovery recovery;
  private final StepsInDoubt inDoubt;
  private final Delivery delivery;

  /** It has applied no entry yet. */
  private boolean isNew;

  public SinkState(Shard shard, Ledger ledger) {
    this.shard = shard;
    this.ledger = ledger;
    this.trust = new KnownSites(ledger.trust(), ledger::putTrust);
    this.totals = ledger.totals().toBuilder();
    this.recovery = new Recovery(ledger, trust);
    this.inDoubt = new StepsInDoubt(ledger, trust, recovery, totals);
    this.delivery = new Delivery(ledger, trust, inDoubt);
    this.reservations = new Reservations(ledger, totals);
    this.advances = new Advances(shard, ledger, trust, totals, inDoubt);
    this.steps = new Steps(ledger, trust, totals, inDoubt);
    this.isNew = !ledger.hasTotals() && trust.sites().isEmpty();
    Committed.checkFormat(totals.getFormat());
  }

  /** The shard's logged format. One that has logged nothing will start with the newest. */
  public Format format() {
    return isNew ? Format.NEWEST : Format.orV4(totals.getFormat());
  }

  Advances advances() {
    return advances;
  }

  public Steps steps() {
    return steps;
  }

  public Recovery recovery() {
    return recovery;
  }

  public StepsInDoubt inDoubt() {
    return inDoubt;
  }

  public Delivery delivery() {
    return delivery;
  }

  public Shard shard() {
    return shard;
  }

  public Ledger ledger() {
    return ledger;
  }

  public KnownSites trust() {
    return trust;
  }

  /** The zones whose write-off has begun and is not final, earliest first. */
  public List<String> declaredLost() {
    return ledger.lostZones().all().stream().filter(zone -> !trust.isWrittenOff(zone)).toList();
  }

  /** How far each zone has got in the latest recovery. */
  public List<RecoveringZone> recoveringZones() {
    return recovery.describe().getZonesList();
  }

  /** Returns each command's reply. The commands must have passed {@link SinkRequests#check}. */
  public List<Reply.Builder> apply(Committed entry) {
    isNew = false;
    if (!format().isAtLeast(entry.format())) {
      ledger.setBack().onFormat(format(), new Format(entry.format()), ledger.note());
      if (!format().has(Feature.OLD_RECORDS)
          && new Format(entry.format()).has(Feature.OLD_RECORDS)) {
        advances.owed().begin();
      }
      ledger.putTotals(totals.setFormat(entry.format()).build());
      ledger.onChanged(Kind.FORMAT, shard.site());
    }
    var replies = new ArrayList<Reply.Builder>(entry.commands().size());
    long changes = ledger.changes();
    boolean writesOff = false;
    for (Command command : entry.commands()) {
      writesOff |= command.getSinkCall().getRequest().getSetSite().getSite().getWrittenOff();
      writesOff |= command.hasNoteAbsence();
      writesOff |= command.hasDeclareLost();
      try {
        replies.add(apply(command, entry));
      } catch (Refused refused) {
        replies.add(refused.reply());
      }
    }
    ledger.putTotals(totals.build());
    ledger.history().add(entry, writesOff || ledger.changes() > changes);
    ledger.outbox().add(entry);
    return replies;
  }

  private Reply.Builder apply(Command command, Committed entry) {
    if (command.hasPlanArchiveFile()) {
      ledger.payments().planFile(command.getPlanArchiveFile());
    } else if (command.getAddArchiveFile().getOfRecords()) {
      ledger.bundles().addFile(command.getAddArchiveFile());
    } else if (command.hasAddArchiveFile()) {
      ledger.payments().addFile(command.getAddArchiveFile());
    } else if (command.hasFreePayments()) {
      ledger.payments().free(command.getFreePayments());
    } else if (command.hasDeclareLost()) {
      declareLost(command.getDeclareLost());
    } else if (command.hasNoteAbsence()) {
      note(command.getNoteAbsence());
    } else if (command.hasRecovery()) {
      if (recovery.isImporting()) {
        new DatabaseImport(ledger, totals, inDoubt)
            .apply(command.getRecovery().getImportRows().getPaymentsList());
      }
      recovery.apply(command.getRecovery());
    } else if (command.hasDueTimesChecked()) {
      ledger.setBack().apply(command.getDueTimesChecked(), ledger);
    } else if (command.hasNoteShard()) {
      ledger.putNote(command.getNoteShard());
      recovery.onOffset(command.getNoteShard().getOffsetMs());
    } else if (!command.hasUseFormat()
        && !ledger.history().apply(command)
        && !ledger.outbox().apply(command)) {
      return apply(command.getSinkCall(), entry);
    }
    return Reply.newBuilder();
  }

  private Reply.Builder apply(SinkCall call, Committed entry) {
    Request request = call.getRequest();
    if (!request.hasSetSite()) {
      ledger.history().requireRunning();
      ledger.lostZones().checkSender(call.getSite(), request);
    }
    var reply = Reply.newBuilder();
    return switch (request.getCallCase()) {
      case RESERVE -> {
        inDoubt.onReserve(call.getSite(), request.getReserve());
        yield reply.setReserve(
            reservations.apply(call.getSite(), request.getReserve(), entry.timeMs()));
      }
      case ADVANCE -> {
        String zone = request.getAdvance().getZone();
        long noteVersion = trust.standbyNoteVersion(zone);
        reply.setAdvance(advances.apply(call, entry));
        if (trust.standbyNoteVersion(zone) != noteVersion) {
          ledger.onChanged(Kind.STANDBY_NOTE, zone);
        }
        recovery.onAdvance(call.getSite(), request.getAdvance(), format());
        yield reply;
      }
      case REPORT_STEPS ->
          reply.setReportSteps(
              inDoubt.apply(call.getSite(), request.getReportSteps(), call.getAnchorMs()));
      case WRITE ->
          reply.setWrite(
              steps.apply(Format1Writes.translate(call, entry.timeMs()), entry.timeMs()));
      case ADD_INSTRUCTIONS ->
          reply.setAddInstructions(new Instructions(ledger, trust).apply(call));
      case DROP_INSTRUCTION ->
          reply.setDropInstruction(
              DropInstructionReply.newBuilder()
                  .setResult(new Instructions(ledger, trust).skip(call)));
      case SET_DELIVERY, DELIVER, DISMISS_ANSWERS, RESOLVE_IN_DOUBT -> delivery.apply(call);
      case WRITE_OFF -> {
        WriteOffRequest writeOff = request.getWriteOff();
        if (writeOff.getReason().isEmpty()) {
          GrownLists.onNoted(writeOff, totals);
        } else {
          totals.putWriteOffReasons(writeOff.getZone(), writeOff.getReason());
        }
        yield reply;
      }
      case SET_SITE -> {
        learn(request.getSetSite().getSite());
        recovery.addNewZones();
        if (request.getSetSite().getSite().getWrittenOff()) {
          delivery.onWrittenOff();
        }
        yield reply.setSetSite(SetSiteReply.getDefaultInstance());
      }
      default -> throw new IllegalStateException("the sink's log holds a " + request.getCallCase());
    };
  }

  private void learn(Site site) {
    Site before = trust.site(site.getName());
    trust.learn(site, format());
    boolean isOfALostZone = trust.isWrittenOff(site.getName()) && !site.getWrittenOff();
    if (!Objects.equals(before, trust.site(site.getName())) || isOfALostZone) {
      ledger.onChanged(site.getWrittenOff() ? Kind.WRITTEN_OFF : Kind.DESCRIPTION, site.getName());
    }
  }

  private void declareLost(String zone) {
    if (!ledger.lostZones().contains(zone)) {
      ledger.onChanged(Kind.DECLARED_LOST, zone);
    }
    ledger.lostZones().declare(zone);
    note(Absence.newBuilder().setZone(zone).build());
  }

  /** T10: the absence of a zone that is declared lost never ends. */
  private void note(Absence change) {
    String zone = change.getZone();
    boolean isLost = ledger.lostZones().contains(zone);
    boolean needsStandbys = !isLost || !ledger.has(Feature.BARE_ABSENCES);
    if (change.getEnded() && !isLost) {
      ledger.absences().end(zone);
    } else if (!change.getEnded()
        && ledger.outbox().hasLog()
        && ledger
            .absences()
            .begin(change, trust.standbyNote(zone), needsStandbys, recovery.number())) {
      ledger.onChanged(Kind.ABSENCE_BEGUN, zone);
    }
  }

  /** Answers a call that changes nothing. */
  public Reply.Builder read(Request request) {
    var reply = Reply.newBuilder();
    return switch (request.getCallCase()) {
      case GET_HEADS ->
          reply.setGetHeads(
              Listings.heads(ledger, trust, request.getGetHeads())
                  .addAllUnreplayed(inDoubt.unreplayed(request.getGetHeads())));
      case LIST_PAYMENTS ->
          reply.setListPayments(Listings.payments(ledger, request.getListPayments()));
      case GET_SITES -> trust.answer(request.getGetSites());
      case LIST_IN_DOUBT -> reply.setListInDoubt(inDoubt.list(request.getListInDoubt()));
      case LIST_DELAYED -> reply.setListDelayed(delivery.list(request.getListDelayed()));
      case LIST_ANSWERS -> reply.setListAnswers(delivery.list(request.getListAnswers()));
      case GET_SINK ->
          reply.setGetSink(
              totals
                  .clone()
                  .setFormat(format().number())
                  .clearOwedOldRecords()
                  .addAllOwedOldRecords(advances.owed().places())
                  .setArchived(ledger.payments().freed())
                  .setFederation(Shards.federationOf(trust.sites()))
                  .addAllStandbyNotes(trust.standbyNotes())
                  .setLateness(steps.lateness().describe()));
      default -> throw new IllegalArgumentException(request.getCallCase() + " is not a read");
    };
  }
}
