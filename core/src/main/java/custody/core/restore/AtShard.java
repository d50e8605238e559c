package custody.core.restore;

import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.core.peers.SinkLink;
import custody.core.standby.MissingStates;
import custody.core.standby.Standbys;
import custody.core.term.Term;
import java.util.function.Consumer;

/** What all the work on one shard's jobs shares. */
record AtShard(
    Term term,
    Shards shards,
    SinkLink link,
    Standbys standbys,
    MissingStates missing,
    LostBranches lostBranches) {

  boolean owns(String job) {
    return shards.indexOf(job) == link.shard();
  }

  String site() {
    return shards.sites().get(link.shard());
  }

  /** The listener gets an empty reply if none comes in time. */
  void ask(Request.Builder question, Consumer<Reply> listener) {
    standbys.questions().askShard(link, question, listener);
  }
}
