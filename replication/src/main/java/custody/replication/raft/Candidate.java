package custody.replication.raft;

import custody.replication.proto.Canvass;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import custody.replication.proto.Vote;
import java.util.HashSet;
import java.util.Set;

/** Gathers votes. A trial comes first, so a replica that cannot win never disturbs a leader. */
final class Candidate implements Role {
  private final Node node;
  private final boolean trial;
  private final Set<Member> votes = new HashSet<>();

  Candidate(Node node, boolean trial) {
    this.node = node;
    this.trial = trial;
  }

  boolean isTrial() {
    return trial;
  }

  void canvass() {
    if (!trial) {
      node.vote(node.term() + 1, node.self);
    }
    votes.add(node.self);
    var canvass = Canvass.newBuilder().setLast(node.log.last()).setTrial(trial);
    Message request = node.message().setCanvass(canvass).build();
    for (Member member : node.everyone()) {
      if (!member.equals(node.self)) {
        node.host.request(member, request);
      }
    }
  }

  void onVote(Member from, Vote vote) {
    if (vote.getTrial() == trial) {
      votes.add(from);
    }
  }

  boolean hasWon() {
    return Quorums.agree(node.membership(), votes::contains);
  }
}
