package custody.replication;

import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import custody.replication.raft.Raft;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What other threads may know of Raft. */
record View(
    @Nullable Member leader, long term, String waitingFor, List<Member> voters, Membership newest) {
  /** Call on Raft's thread. */
  static View of(Raft raft) {
    return new View(
        raft.leader(), raft.term(), raft.waitingFor(), raft.voters(), raft.membership());
  }

  /** R16. A replica that waits cannot tell who is a member. */
  Stream<Member> presentMembers() {
    return waitingFor.isEmpty()
        ? Stream.concat(newest.getVotersList().stream(), newest.getLearnersList().stream())
        : Stream.empty();
  }
}
