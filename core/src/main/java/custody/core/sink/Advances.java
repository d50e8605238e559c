package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.api.Advanced;
import custody.api.Advanced.Result;
import custody.api.Bundle;
import custody.api.Head;
import custody.api.ShardView;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.core.Committed;
import custody.core.Trust;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules of `advance`: which records extend their jobs' chains. */
record Advances(Shard shard, Ledger ledger, Trust trust, SinkInfo.Builder totals) {
  private static final Comparator<Sent> BY_POSITION = Comparator.comparingLong(Sent::position);
  private static final long NO_LEAF = -1;

  /** A certified record. It has a leaf if its caller may be answered by that. */
  private record Sent(HashedRecord record, long leaf) {
    long position() {
      return record.record().getPosition();
    }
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

  AdvanceReply.Builder apply(AdvanceRequest request, Committed entry) {
    trust.learn(request.getZone(), request.getRoster());
    if (request.getBundlesCount() == 0) {
      return emptyReply(request);
    }
    LinkedHashMap<String, List<Sent>> byJob =
        LinkedHashMap.newLinkedHashMap(request.getBundles(0).getRecordsCount());
    for (Bundle bundle : request.getBundlesList()) {
      OpenBundle open = entry.opened(bundle);
      if (open == null || !trust.certifies(bundle.getCertificate())) {
        continue;
      }
      boolean byLeaf =
          request.getByLeaf() && bundle.getCertificate().getZone().equals(request.getZone());
      for (int i = 0; i < open.records().size(); i++) {
        HashedRecord record = open.records().get(i);
        String job = record.record().getJob();
        // A relay may bring them to the wrong shard, which must then say nothing of them.
        if (shard.owns(job)) {
          byJob
              .computeIfAbsent(job, _ -> new ArrayList<>(2))
              .add(new Sent(record, byLeaf ? bundle.getIndexes(i) : NO_LEAF));
        }
      }
    }
    var reply = AdvanceReply.newBuilder();
    byJob.forEach((id, records) -> extend(id, records, reply));
    return reply;
  }

  private void extend(String id, List<Sent> records, AdvanceReply.Builder reply) {
    if (records.size() > 1) {
      records.sort(BY_POSITION);
    }
    Job job = ledger.find(id);
    Head head = job.head(id);
    long headNumber = job.headNumber();
    Result result = Result.TAKEN;
    Sent last = records.getFirst();
    for (int i = 0; i < records.size() && result == Result.TAKEN; i++) {
      last = records.get(i);
      result = judge(job, head, last.record());
      if (result == Result.TAKEN && (head == null || last.position() > head.getPosition())) {
        head = Succession.headAfter(head, last.record());
        job.setHead(
            head, ledger.addRecordHash(id, last.position(), head.getHash(), job.headNumber()));
      }
    }
    if (job.headNumber() != headNumber) {
      ledger.save(job);
    }
    if (result == Result.FORKED) {
      totals.setForksRefused(totals.getForksRefused() + 1);
    } else if (head != null && trust.isStranded(head)) {
      result = Result.STRANDED;
    }
    long endedEpoch = head == null ? 0 : Succession.endedEpoch(head);
    long headPosition = head == null ? 0 : head.getPosition();
    if (result == Result.TAKEN && last.leaf() != NO_LEAF && last.position() == headPosition) {
      reply
          .getHeadsBuilder()
          .addLeaves(last.leaf())
          .addEndedEpochs(endedEpoch)
          .addLastSteps(job.lastStep());
    } else {
      reply.addJobs(
          Advanced.newBuilder()
              .setJob(id)
              .setResult(result)
              .setPosition(last.position())
              .setHash(last.record().hash())
              .setHeadPosition(headPosition)
              .setEndedEpoch(endedEpoch)
              .setLastStep(job.lastStep())
              .setDueMs(job.dueMs()));
    }
  }

  private Result judge(Job job, @Nullable Head head, HashedRecord record) {
    long position = record.record().getPosition();
    long next = head == null ? 0 : head.getPosition() + 1;
    if (Long.compareUnsigned(position, next) > 0
        || (head != null && position == next && trust.isStranded(head))) {
      return Result.BEHIND;
    }
    boolean fits;
    if (head != null && position < next) {
      ByteString known =
          position == head.getPosition() ? head.getHash() : ledger.recordHash(job.row(), position);
      fits = known.equals(record.hash());
    } else {
      fits =
          Succession.objection(head, record) == null
              && (head != null
                  || (record.record().getZone().equals(job.reservedBy()) && !job.isReleased()));
    }
    return fits ? Result.TAKEN : Result.FORKED;
  }
}
