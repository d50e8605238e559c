package custody.replication.raft;

import custody.replication.proto.Append;
import custody.replication.proto.Appended;
import custody.replication.proto.Member;
import java.util.ArrayDeque;
import java.util.Deque;

/** A follower's answers to its leader, each held until the entries that it covers are synced. */
final class Acknowledgements {
  private record Owed(Member leader, long term, Appended answer, boolean isAwaited, long commits) {}

  private final Node node;
  private final Deque<Owed> owed = new ArrayDeque<>();
  private boolean answeredThisTick;
  private long confirmedRound;

  Acknowledgements(Node node) {
    this.node = node;
  }

  void tick() {
    answeredThisTick = false;
  }

  /** Takes the library's answer to a request that it has accepted. */
  void add(Member leader, Append request, Appended answer) {
    // A leader that only sent news of a commit awaits no answer, and knows that this one lives.
    boolean isAwaited = answer.getSequence() != 0 || !answeredThisTick;
    answeredThisTick = true;
    long commits = Math.min(answer.getStored(), request.getCommittedIfStored());
    // Only an entry of the leader's own term is committed by being on a majority.
    owed.add(
        new Owed(
            leader,
            node.term(),
            answer,
            isAwaited,
            commits < request.getTermStart() ? 0 : commits));
  }

  /** Acts on all that is now synced, and answers it in one message. */
  void release() {
    if (owed.isEmpty()) {
      return;
    }
    // A later leader may have replaced the entries.
    owed.removeIf(it -> it.term != node.term());
    Member leader = null;
    Appended.Builder merged = Appended.newBuilder();
    while (!owed.isEmpty() && owed.element().answer.getStored() <= node.log.synced()) {
      Owed next = owed.remove();
      node.commit(next.commits);
      if (next.isAwaited) {
        leader = next.leader;
        merged =
            next.answer.toBuilder()
                .setStored(Math.max(merged.getStored(), next.answer.getStored()))
                .setSequence(Math.max(merged.getSequence(), next.answer.getSequence()))
                .setReadRound(Math.max(merged.getReadRound(), next.answer.getReadRound()));
      }
    }
    Owed newest = owed.peekLast();
    if (newest != null && newest.answer.getReadRound() != confirmedRound) {
      // That it follows this leader is true already, so saying so waits for no sync.
      leader = newest.leader;
      merged =
          newest.answer.toBuilder()
              .setStored(Math.min(newest.answer.getStored(), node.log.synced()))
              .setSequence(merged.getSequence());
    }
    if (leader != null) {
      node.silences.report(merged);
      confirmedRound = merged.getReadRound();
      node.host.reply(leader, node.message().setAppended(merged).build());
    }
  }
}
