package custody.replication.raft;

import static com.google.common.base.Preconditions.checkState;

import custody.replication.proto.Append;
import custody.replication.proto.Appended;
import custody.replication.proto.Gap;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Member;
import custody.replication.proto.Position;

/** Makes the log a copy of one leader's, and acknowledges only what is on disk. */
final class Follower implements Role {
  private final Node node;
  private final Member leader;

  /** The log is known to equal the leader's up to here. */
  private long agreed;

  private long round;
  private Appended lastReply = Appended.getDefaultInstance();

  Follower(Node node, Member leader) {
    this.node = node;
    this.leader = leader;
  }

  Member leader() {
    return leader;
  }

  void onAppend(Append append) {
    round = Math.max(round, append.getRound());
    Position previous = append.getPrevious();
    if (holds(previous)) {
      append.getRecordsList().forEach(this::take);
      agreed = Math.max(agreed, previous.getIndex() + append.getRecordsCount());
      node.commit(Math.min(append.getCommitted(), agreed));
    } else if (append.getCompacted()) {
      node.host.copyRows(leader);
    } else {
      Position nearest = node.log.positionAt(node.nearest(previous));
      var gap = Gap.newBuilder().setAttempt(append.getAttempt()).setNearest(nearest);
      reply(progress().setGap(gap));
      return;
    }
    acknowledge();
  }

  /** Tells the leader of a new round or of newly synced entries, if there are any. */
  void acknowledge() {
    Appended.Builder progress = progress();
    if (progress.getRound() > lastReply.getRound()
        || progress.getStored() > lastReply.getStored()) {
      reply(progress);
    }
  }

  private void take(LogRecord record) {
    if (!holds(
        Position.newBuilder().setTerm(record.getTerm()).setIndex(record.getIndex()).build())) {
      if (record.getIndex() <= node.log.last().getIndex()) {
        node.log.truncateFrom(record.getIndex());
      }
      node.log.append(record);
    }
  }

  private boolean holds(Position position) {
    boolean holds = position.getIndex() < node.log.base().getIndex() || node.log.holds(position);
    checkState(
        holds || position.getIndex() > node.committed(),
        "the leader has another entry %s than this replica committed, so an old disk was vouched"
            + " for; keep a copy of this replica's data, then empty its directory",
        position.getIndex());
    return holds;
  }

  private Appended.Builder progress() {
    return Appended.newBuilder().setRound(round).setStored(Math.min(agreed, node.log.synced()));
  }

  private void reply(Appended.Builder reply) {
    lastReply = reply.build();
    node.host.reply(leader, node.message().setAppended(lastReply).build());
  }
}
