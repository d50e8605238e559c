package custody.core.moves;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import custody.api.Head;
import custody.api.Limits;
import custody.api.SinkJob;
import custody.core.log.Command;
import custody.core.peers.SinkLink;
import custody.core.term.Term;
import custody.core.zone.Job;
import custody.core.zone.Transfer;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * R2: asks a shard which verdict it took on a Seal, for a sender that cannot go by the receiver's
 * own word. That zone is written off, restored (Z6) or silent.
 *
 * <p>The sender concludes nothing from a Return that its log lacks, since it may have been restored
 * too. It closes a transfer only if the sink shows that the receiver held the next epoch. If the
 * head is too far on for that, the sink must show that it has no record which the sender lacks.
 */
record TakenVerdicts(Term term, SinkLink shard) {
  /** Closes the transfers whose Admits the shard has. The caller asks again for those left open. */
  void closeAdmitted(List<Transfer> transfers) {
    closeAdmitted(transfers, _ -> {});
  }

  /** The same, and tells the listener of the jobs that no final verdict has taken elsewhere. */
  void closeAdmitted(List<Transfer> transfers, Consumer<Set<String>> mayReturn) {
    if (transfers.isEmpty()) {
      return;
    }
    int count = Math.min(transfers.size(), Limits.PAGE_ITEMS);
    ListMultimap<String, Transfer> page =
        Multimaps.index(transfers.subList(0, count), Transfer::job);
    shard.askHeads(
        List.copyOf(page.keySet()),
        heads -> {
          mayReturn.accept(onHeads(heads, page));
          closeAdmitted(transfers.subList(count, transfers.size()), mayReturn);
        },
        () -> {});
  }

  private Set<String> onHeads(List<SinkJob> heads, ListMultimap<String, Transfer> page) {
    var mayReturn = new HashSet<String>();
    var farOn = new ArrayList<Transfer>();
    for (SinkJob atSink : heads) {
      mayReturn.add(atSink.getJob());
      for (Transfer transfer : page.get(atSink.getJob())) {
        Head head = atSink.getHead();
        if (head.getEpoch() > transfer.epoch() && isOpen(transfer)) {
          mayReturn.remove(transfer.job());
          String holder = Succession.holderOf(transfer.epoch() + 1, head);
          if (holder == null) {
            farOn.add(transfer);
          } else if (holder.equals(transfer.peer())) {
            close(transfer);
          }
        }
      }
    }
    if (!farOn.isEmpty()) {
      shard.ifZoneLacksNothing(() -> farOn.forEach(this::close));
    }
    return mayReturn;
  }

  private boolean isOpen(Transfer transfer) {
    Job job = jobOf(transfer);
    return job.transfers().contains(transfer) && !job.wasRefusedAt(transfer.leaf());
  }

  /** Until the sink has confirmed the Seal, its head may be of another branch. */
  private void close(Transfer transfer) {
    if (isOpen(transfer) && !term.jobs().awaits(jobOf(transfer), transfer.leaf())) {
      term.proposals().submit(Command.newBuilder().setCloseAsAdmitted(transfer.seal()));
    }
  }

  private Job jobOf(Transfer transfer) {
    return term.state().jobs().find(transfer.job());
  }
}
