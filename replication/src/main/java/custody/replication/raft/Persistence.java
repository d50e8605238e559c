package custody.replication.raft;

import static custody.replication.raft.Entries.MODEL;

import custody.replication.proto.LogRecord;
import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import custody.replication.raft.Entries.Peer;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Stores the library's entries, term and vote. Its snapshots only trim its heap, and are not
 * stored: the rows are the real snapshot, and the log on disk is compacted behind them.
 */
final class Persistence implements RaftStore {
  private final Node node;
  private final Executor guard;

  /** The guard runs a write at once, and notes its failure, which the library might only log. */
  Persistence(Node node, Executor guard) {
    this.node = node;
    this.guard = guard;
  }

  /** An empty snapshot at the commit index, and stubs of the entries after it. */
  RestoredRaftState restored() {
    Membership membership = node.committedMembership();
    Member votedFor = node.votedFor();
    return new RestoredRaftState(
        MODEL
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Peer(node.self))
            .setVoting(membership.getVotersList().contains(node.self))
            .build(),
        Entries.view(membership.toBuilder().clearIndex().build()),
        MODEL
            .createRaftTermPersistentStateBuilder()
            .setTerm(Math.toIntExact(node.term()))
            .setVotedFor(votedFor == null ? null : new Peer(votedFor))
            .build(),
        node.committed() == 0 ? null : snapshot(membership),
        stubs());
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    RaftEndpoint votedFor = state.getVotedFor();
    guard.execute(
        () -> node.vote(state.getTerm(), votedFor == null ? null : Entries.member(votedFor)));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    guard.execute(() -> entries.forEach(entry -> node.log.append(Entries.extract(entry))));
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    guard.execute(() -> node.log.truncateFrom(index));
  }

  /** The host syncs. Until it has, {@link Engine} acknowledges, counts and applies nothing. */
  @Override
  public void flush() {}

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void deleteSnapshotChunks(long index, int count) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  private SnapshotEntry snapshot(Membership membership) {
    return MODEL
        .createSnapshotEntryBuilder()
        .setIndex(node.committed())
        .setTerm(Math.toIntExact(node.log.termAt(node.committed())))
        .setGroupMembersView(Entries.view(membership))
        .setSnapshotChunks(List.of())
        .build();
  }

  private List<LogEntry> stubs() {
    var stubs = new ArrayList<LogEntry>();
    for (long index = node.committed() + 1; index <= node.log.last().getIndex(); index++) {
      var stub = LogRecord.newBuilder().setIndex(index).setTerm(node.log.termAt(index));
      List<Membership> later = node.log.membershipsAfter(index - 1);
      if (!later.isEmpty() && later.getFirst().getIndex() == index) {
        stub.setMembership(later.getFirst());
      }
      stubs.add(Entries.entry(stub.build()));
    }
    return stubs;
  }
}
