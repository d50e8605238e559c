package custody.core.moves;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.CustodyRecord;
import custody.api.GetTakenRecordsRequest;
import custody.api.Head;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.RecordsReply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.Committed;
import custody.core.Feature;
import custody.core.log.Command;
import custody.core.log.SettleJobs;
import custody.core.log.TakenOverJobs;
import custody.core.log.TakeoverStep;
import custody.core.peers.SinkLink;
import custody.core.rows.JobRow.Standing;
import custody.core.term.Term;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneJob;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * R2: asks a shard what it took after a Seal, for a sender that cannot go by the receiver's own
 * word. That zone is written off, restored or silent.
 *
 * <p>A later epoch at the sink proves no Admit. It may have begun with a Takeover, or with a Return
 * that a restored sender has forgotten. So the sender reads the record after its Seal.
 *
 * <p>A shard keeps no record that it took before format 7. Its head must then name the receiver as
 * the next holder or, if it is too far on for that, the shard must show that it has no record which
 * the sender lacks.
 */
record TakenVerdicts(Term term, SinkLink shard) {
  /** An open transfer, and a head at the sink that is past its epoch. */
  private record Passed(Transfer transfer, Head head) {}

  /**
   * Closes the transfers that the shard's chains have ended. The caller asks again for the rest.
   */
  void closeEnded(List<Transfer> transfers) {
    if (transfers.isEmpty()) {
      return;
    }
    int count = Math.min(transfers.size(), Limits.PAGE_ITEMS);
    ListMultimap<String, Transfer> page =
        Multimaps.index(transfers.subList(0, count), Transfer::job);
    shard.askHeads(
        List.copyOf(page.keySet()),
        heads -> {
          onHeads(heads, page);
          closeEnded(transfers.subList(count, transfers.size()));
        },
        () -> {});
  }

  private void onHeads(List<SinkJob> heads, ListMultimap<String, Transfer> page) {
    var passed = new ArrayList<Passed>();
    for (SinkJob atSink : heads) {
      for (Transfer transfer : page.get(atSink.getJob())) {
        if (atSink.getHead().getEpoch() > transfer.epoch() && isOpen(transfer)) {
          passed.add(new Passed(transfer, atSink.getHead()));
        }
      }
    }
    if (shard.format().has(Feature.RECORDS_AT_SINK)) {
      readRecordsAfter(passed);
    } else {
      closeByHeads(passed);
    }
  }

  private void readRecordsAfter(List<Passed> passed) {
    if (passed.isEmpty()) {
      return;
    }
    var wanted = GetTakenRecordsRequest.newBuilder();
    for (Passed it : passed) {
      wanted
          .addRecordsBuilder()
          .setJob(it.transfer().job())
          .setPosition(it.transfer().position() + 1);
    }
    shard.ask(
        Request.newBuilder().setGetTakenRecords(wanted).build(),
        reply -> {
          if (reply.hasGetTakenRecords()) {
            RecordsReply records = reply.getGetTakenRecords();
            int read = Math.clamp(records.getNextIndex(), 1, passed.size());
            closeByRecords(passed.subList(0, read), records.getBundlesList());
            readRecordsAfter(passed.subList(read, passed.size()));
          }
        },
        () -> {});
  }

  private void closeByRecords(List<Passed> passed, List<Bundle> bundles) {
    var bySeal = new LinkedHashMap<ByteString, Passed>();
    passed.forEach(it -> bySeal.put(it.transfer().hash(), it));
    for (Bundle bundle : bundles) {
      OpenBundle open = Committed.tryOpen(bundle);
      if (open != null) {
        closeByRecords(open, bySeal);
      }
    }
    closeByHeads(List.copyOf(bySeal.values()));
  }

  /** Removes from the map each Seal that these records follow. */
  private void closeByRecords(OpenBundle records, Map<ByteString, Passed> bySeal) {
    boolean isCertified = term.state().trust().certifies(records.bundle().getCertificate());
    var verdicts = new BitSet();
    var takenOver = TakenOverJobs.newBuilder();
    for (int offset = 0; offset < records.records().size(); offset++) {
      CustodyRecord next = records.records().get(offset).record();
      Passed passed = bySeal.remove(next.getPrevious());
      if (passed != null && next.getType() == RecordType.TAKEOVER) {
        takenOver.addJobs(next.getJob()).addEpochs(next.getEpoch());
      } else if (passed != null && next.getType() == RecordType.ADMIT) {
        if (isCertified) {
          verdicts.set(offset);
        } else {
          closeAsAdmitted(passed.transfer());
        }
      } else if (passed != null && next.getType() == RecordType.ABORT) {
        verdicts.set(offset, isCertified && hasGoneOnFrom(passed.transfer()));
      }
    }
    if (!verdicts.isEmpty()) {
      // The zone keeps these, for auditors and for a recovery of the sink.
      var settle = SettleJobs.newBuilder().setVerdicts(records.select(verdicts.stream().toArray()));
      term.proposals().submit(Command.newBuilder().setSettle(settle));
    }
    if (takenOver.getJobsCount() > 0 && term.state().format().has(Feature.TAKEOVERS)) {
      var step = TakeoverStep.newBuilder().setTakenOver(takenOver);
      term.proposals().submit(Command.newBuilder().setTakeover(step));
    }
  }

  /** A recovery has taken the job past the Return that the zone forgot, so it signs no other. */
  private boolean hasGoneOnFrom(Transfer transfer) {
    ZoneJob job = jobOf(transfer);
    return job.epoch() > transfer.epoch() && job.standing() != Standing.DISPUTED;
  }

  private void closeByHeads(List<Passed> passed) {
    var farOn = new ArrayList<Transfer>();
    for (Passed it : passed) {
      Transfer transfer = it.transfer();
      String holder = Succession.holderOf(transfer.epoch() + 1, it.head());
      if (transfer.peer().equals(holder)) {
        closeAsAdmitted(transfer);
      } else if (holder == null && onlyAnAdmitCouldExplain(it)) {
        farOn.add(transfer);
      }
    }
    if (!farOn.isEmpty()) {
      shard.ifZoneLacksNothing(() -> farOn.forEach(this::closeAsAdmitted));
    }
  }

  /** If the zone lacks nothing. A recovered one no longer counts as lacking what it forgot. */
  private boolean onlyAnAdmitCouldExplain(Passed passed) {
    boolean mayBeTakeover =
        !shard.format().has(Feature.RECORDS_AT_SINK)
            && Succession.lastTakeoverEpoch(passed.head().getEpoch()) > passed.transfer().epoch();
    return !mayBeTakeover && passed.transfer().leaf() > term.state().restoration().recoveryLeaf();
  }

  private boolean isOpen(Transfer transfer) {
    ZoneJob job = jobOf(transfer);
    return job.transfers().contains(transfer) && !job.wasRefusedAt(transfer.leaf());
  }

  /** Until the sink has confirmed the Seal, its head may be of another branch. */
  private void closeAsAdmitted(Transfer transfer) {
    if (isOpen(transfer) && !term.jobs().awaits(jobOf(transfer), transfer.leaf())) {
      term.proposals().submit(Command.newBuilder().setCloseAsAdmitted(transfer.seal()));
    }
  }

  private ZoneJob jobOf(Transfer transfer) {
    return term.state().jobs().find(transfer.job());
  }
}
