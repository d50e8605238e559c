package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.api.Advanced;
import custody.api.Bundle;
import custody.api.Head;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ReserveReply;
import custody.api.ReserveRequest;
import custody.api.SetSiteReply;
import custody.api.ShardView;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.api.Site;
import custody.core.Committed;
import custody.core.Refused;
import custody.core.Trust;
import custody.core.log.Command;
import custody.core.log.SinkCall;
import custody.core.migration.Format1Writes;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The sink's state machine: reserve, advance and write, as decided in the order of its log. */
public final class SinkState {
  private static final Comparator<HashedRecord> BY_POSITION =
      Comparator.comparingLong(record -> record.record().getPosition());

  private final Shard shard;
  private final Ledger ledger;
  private final Trust trust;
  private final SinkInfo.Builder totals;
  private final Steps steps;

  public SinkState(Shard shard, Ledger ledger) {
    this.shard = shard;
    this.ledger = ledger;
    this.trust = new Trust(ledger.trust(), ledger::putTrust);
    this.totals = ledger.totals().toBuilder();
    this.steps = new Steps(ledger, trust, totals);
  }

  Steps steps() {
    return steps;
  }

  Shard shard() {
    return shard;
  }

  Ledger ledger() {
    return ledger;
  }

  public Trust trust() {
    return trust;
  }

  /** Returns each command's reply. The commands must have passed {@link SinkRequests#check}. */
  public List<Reply.Builder> apply(Committed entry) {
    var replies = new ArrayList<Reply.Builder>(entry.commands().size());
    long changes = ledger.changes();
    boolean writesOff = false;
    for (Command command : entry.commands()) {
      writesOff |= command.getSinkCall().getRequest().getSetSite().getSite().getWrittenOff();
      try {
        replies.add(apply(command, entry));
      } catch (Refused refused) {
        replies.add(refused.reply());
      }
    }
    ledger.putTotals(totals.build());
    ledger.history().add(entry, writesOff || ledger.changes() > changes);
    return replies;
  }

  private Reply.Builder apply(Command command, Committed entry) {
    if (command.hasPlanArchiveFile()) {
      ledger.payments().planFile(command.getPlanArchiveFile());
    } else if (command.hasAddArchiveFile()) {
      ledger.payments().addFile(command.getAddArchiveFile());
    } else if (command.hasFreePayments()) {
      ledger.payments().free(command.getFreePayments());
    } else if (!ledger.history().apply(command)) {
      return apply(command.getSinkCall(), entry);
    }
    return Reply.newBuilder();
  }

  private Reply.Builder apply(SinkCall call, Committed entry) {
    Request request = call.getRequest();
    if (!request.hasSetSite()) {
      ledger.history().requireRunning();
    }
    var reply = Reply.newBuilder();
    return switch (request.getCallCase()) {
      case RESERVE -> reply.setReserve(reserve(call.getSite(), request.getReserve()));
      case ADVANCE -> reply.setAdvance(advance(request.getAdvance(), entry));
      case WRITE ->
          reply.setWrite(
              steps.apply(Format1Writes.translate(call, entry.timeMs()), entry.timeMs()));
      case SET_SITE -> {
        trust.learn(request.getSetSite().getSite());
        yield reply.setSetSite(SetSiteReply.getDefaultInstance());
      }
      default -> throw new IllegalStateException("the sink's log holds a " + request.getCallCase());
    };
  }

  /** Answers a call that changes nothing. */
  public Reply.Builder read(Request request) {
    var reply = Reply.newBuilder();
    return switch (request.getCallCase()) {
      case GET_HEADS -> reply.setGetHeads(Listings.heads(ledger, trust, request.getGetHeads()));
      case LIST_PAYMENTS ->
          reply.setListPayments(Listings.payments(ledger, request.getListPayments()));
      case GET_SINK ->
          reply.setGetSink(
              totals
                  .clone()
                  .setArchived(ledger.payments().freed())
                  .setFederation(Shards.federationOf(trust.sites()))
                  .setLateness(steps.lateness().describe()));
      default -> throw new IllegalArgumentException(request.getCallCase() + " is not a read");
    };
  }

  /** R8: the first zone to ask keeps the id, unless it gives it back without having used it. */
  private ReserveReply.Builder reserve(String zone, ReserveRequest request) {
    for (String id : request.getReleasedList()) {
      SinkJob job = ledger.job(id);
      if (job != null && supersedes(zone, request, job)) {
        ledger.putJob(
            job.toBuilder().setReserveSerial(request.getSerial()).setReleased(true).build());
      }
    }
    var reply = ReserveReply.newBuilder();
    for (String id : request.getJobsList()) {
      SinkJob job = ledger.job(id);
      if (job == null) {
        totals.setJobs(totals.getJobs() + 1);
      }
      if (job == null
          || supersedes(zone, request, job)
          || (job.getReleased() && !job.getReservedBy().equals(zone))) {
        job =
            SinkJob.newBuilder()
                .setJob(id)
                .setReservedBy(zone)
                .setReserveSerial(request.getSerial())
                .build();
        ledger.putJob(job);
      }
      reply
          .addZones(job.getReleased() ? "" : job.getReservedBy())
          .addCreated(job.hasHead())
          .addRetired(job.getHead().getType() == RecordType.RETIRE);
    }
    return reply;
  }

  private static boolean supersedes(String zone, ReserveRequest request, SinkJob job) {
    return !job.hasHead()
        && job.getReservedBy().equals(zone)
        && job.getReserveSerial() < request.getSerial();
  }

  /** The reply to an advance with no records, which tells the zone of the others. */
  AdvanceReply.Builder emptyReply(AdvanceRequest request) {
    var view = ShardView.newBuilder();
    for (Site site : trust.sites()) {
      if (site.getWrittenOff()) {
        view.addWrittenOff(site.getName());
      } else if (!Shards.isSink(site.getName())) {
        view.addZones(site.getName());
      }
    }
    // A zone is never forgotten, and a write-off is never undone.
    view.setVersion(1 + view.getZonesCount() + 2 * view.getWrittenOffCount());
    var reply = AdvanceReply.newBuilder();
    return view.getVersion() == request.getViewVersion() ? reply : reply.setView(view);
  }

  private AdvanceReply.Builder advance(AdvanceRequest request, Committed entry) {
    trust.learn(request.getZone(), request.getRoster());
    if (request.getBundlesCount() == 0) {
      return emptyReply(request);
    }
    LinkedHashMap<String, List<HashedRecord>> byJob =
        LinkedHashMap.newLinkedHashMap(request.getBundles(0).getRecordsCount());
    for (Bundle bundle : request.getBundlesList()) {
      OpenBundle open = entry.opened(bundle);
      if (open != null && trust.certifies(bundle.getCertificate())) {
        for (HashedRecord record : open.records()) {
          String job = record.record().getJob();
          // A relay may bring them to the wrong shard, which must then say nothing of them.
          if (shard.owns(job)) {
            byJob.computeIfAbsent(job, _ -> new ArrayList<>(2)).add(record);
          }
        }
      }
    }
    var reply = AdvanceReply.newBuilder();
    byJob.forEach((id, records) -> reply.addJobs(advance(id, records)));
    return reply;
  }

  private Advanced.Builder advance(String id, List<HashedRecord> records) {
    records.sort(BY_POSITION);
    SinkJob stored = Objects.requireNonNullElse(ledger.job(id), SinkJob.getDefaultInstance());
    Head head = stored.hasHead() ? stored.getHead() : null;
    var advanced = Advanced.newBuilder().setJob(id).setResult(Advanced.Result.TAKEN);
    long headNumber = stored.getHeadNumber();
    for (HashedRecord record : records) {
      long position = record.record().getPosition();
      advanced.setPosition(position).setHash(record.hash()).setResult(judge(stored, head, record));
      if (advanced.getResult() != Advanced.Result.TAKEN) {
        break;
      }
      if (head == null || position > head.getPosition()) {
        head = Succession.headAfter(head, record);
        headNumber = ledger.addRecordHash(id, position, record.hash(), headNumber);
      }
    }
    if (advanced.getResult() == Advanced.Result.FORKED) {
      totals.setForksRefused(totals.getForksRefused() + 1);
    } else if (head != null && trust.isStranded(head)) {
      advanced.setResult(Advanced.Result.STRANDED);
    }
    if (head != null) {
      advanced.setHeadPosition(head.getPosition()).setEndedEpoch(Succession.endedEpoch(head));
      if (headNumber != stored.getHeadNumber()) {
        ledger.putJob(
            stored.toBuilder()
                .setHead(head)
                .setHeadNumber(headNumber)
                .clearReserveSerial()
                .build());
      }
    }
    return advanced.setLastStep(stored.getLastStep()).setDueMs(stored.getDueMs());
  }

  private Advanced.Result judge(SinkJob job, @Nullable Head head, HashedRecord record) {
    long position = record.record().getPosition();
    long next = head == null ? 0 : head.getPosition() + 1;
    if (Long.compareUnsigned(position, next) > 0
        || (head != null && position == next && trust.isStranded(head))) {
      return Advanced.Result.BEHIND;
    }
    boolean fits;
    if (head != null && position < next) {
      ByteString known =
          position == head.getPosition() ? head.getHash() : ledger.recordHash(job, position);
      fits = known.equals(record.hash());
    } else {
      fits =
          Succession.objection(head, record) == null
              && (head != null
                  || (record.record().getZone().equals(job.getReservedBy()) && !job.getReleased()));
    }
    return fits ? Advanced.Result.TAKEN : Advanced.Result.FORKED;
  }
}
