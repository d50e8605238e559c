package custody.core.peers;

import custody.api.AdvanceRequest;
import custody.api.Bundle;
import custody.core.Feature;
import custody.core.log.AbortsAdopted;
import custody.core.log.Command;
import custody.core.term.Term;
import java.util.List;

/**
 * Z7: a zone on its true disks signs again the Aborts that it gave on a backup, which one shard
 * keeps for it. Their lineages could not be verified otherwise, once those keys were revoked.
 */
final class AbortsAtShard {
  private final Term term;
  private AbortsAdopted adopted;

  AbortsAtShard(Term term, int shard) {
    this.term = term;
    this.adopted =
        term.state().restoration().abortsAdopted(shard).toBuilder().setShard(shard).build();
  }

  AbortsAdopted adopted() {
    return adopted;
  }

  /** The shard may have lost the end of its list. Adopting an Abort twice changes nothing. */
  void onRecovery(int number) {
    if (number > adopted.getRecovery()) {
      adopted = adopted.toBuilder().setRecovery(number).clearCount().build();
    }
  }

  void askFor(AdvanceRequest.Builder probe) {
    if (term.state().format().has(Feature.ORIGINAL_DISKS)) {
      probe.setAbortsAdopted(adopted.getCount());
    }
  }

  /** Takes the answer to a probe that was sent when the zone had so many. */
  void onPage(AbortsAdopted after, List<Bundle> aborts) {
    if (!after.equals(adopted) || aborts.isEmpty() || term.proposals().isBacklogged()) {
      return;
    }
    adopted = adopted.toBuilder().setCount(adopted.getCount() + aborts.size()).build();
    aborts.forEach(abort -> term.proposals().submit(Command.newBuilder().setAdoptRecords(abort)));
    term.proposals().submit(Command.newBuilder().setNoteAbortsAdopted(adopted));
  }
}
