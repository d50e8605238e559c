package custody.core.peers;

import custody.core.Feature;
import custody.api.AdvanceRequest;
import custody.api.Bundle;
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
  private final int shard;
  private long adopted;

  AbortsAtShard(Term term, int shard) {
    this.term = term;
    this.shard = shard;
    this.adopted = term.state().restoration().abortsAdopted(shard);
  }

  long adopted() {
    return adopted;
  }

  void askFor(AdvanceRequest.Builder probe) {
    if (term.state().format().has(Feature.ORIGINAL_DISKS)) {
      probe.setAbortsAdopted(adopted);
    }
  }

  /** Takes the answer to a probe that was sent when the zone had so many. */
  void onPage(long after, List<Bundle> aborts) {
    if (after != adopted || aborts.isEmpty() || term.proposals().isBacklogged()) {
      return;
    }
    adopted += aborts.size();
    aborts.forEach(abort -> term.proposals().submit(Command.newBuilder().setAdoptRecords(abort)));
    var note = AbortsAdopted.newBuilder().setShard(shard).setCount(adopted);
    term.proposals().submit(Command.newBuilder().setNoteAbortsAdopted(note));
  }
}
