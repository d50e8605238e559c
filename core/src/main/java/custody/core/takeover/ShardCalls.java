package custody.core.takeover;

import custody.api.Reply;
import custody.api.Request;
import custody.core.peers.SinkLink;
import custody.core.term.Term;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Calls one shard beside the channel that moves use, where a slow answer would make the zone stop
 * sealing. Each listener is called exactly once, with an empty reply if none comes in time.
 */
final class ShardCalls {
  private static final int PATIENCE_MS = 5000;

  /** The ids of channels, probes and questions about copies leave this remainder free. */
  private static final int ID_REMAINDER = 5;

  private static final int ID_STEP = 8;
  private static final int ID_BITS_FOR_ONE_TERM = 40;

  private record Open(long sentMs, Consumer<Reply> listener) {}

  private final Term term;
  private final SinkLink shard;
  private final SequencedMap<Long, Open> open = new LinkedHashMap<>();
  private long lastId;

  ShardCalls(Term term, SinkLink shard) {
    this.term = term;
    this.shard = shard;
    this.lastId = (term.number() << ID_BITS_FOR_ONE_TERM) + ID_REMAINDER;
  }

  void ask(Request.Builder request, Consumer<Reply> listener) {
    lastId += ID_STEP;
    open.put(lastId, new Open(term.nowMs(), listener));
    var _ = term.host().toSink(shard.shard(), request.setId(lastId).setMark(shard.mark()).build());
  }

  /** A refusal is left to time out, as a pause. */
  void onReply(Reply reply) {
    Open call = open.isEmpty() || reply.hasRefusal() ? null : open.remove(reply.getId());
    if (call != null) {
      call.listener().accept(reply);
    }
  }

  void tick() {
    while (!open.isEmpty() && term.nowMs() - open.firstEntry().getValue().sentMs() > PATIENCE_MS) {
      open.pollFirstEntry().getValue().listener().accept(Reply.getDefaultInstance());
    }
  }
}
