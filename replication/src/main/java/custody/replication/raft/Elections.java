package custody.replication.raft;

import custody.replication.proto.Canvass;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.task.LeaderElectionTimeoutTask;

/**
 * Keeps the library's elections from spoiling each other on a slow machine. It only drops messages,
 * ends candidacies and adopts later terms, all of which Raft allows at any time.
 */
final class Elections {
  private final Node node;
  private final RaftNodeImpl library;
  private final Patience patience;
  private int candidateTicks;
  private int holdOffTicks;

  Elections(Node node, RaftNodeImpl library, Patience patience) {
    this.node = node;
    this.library = library;
    this.patience = patience;
  }

  /** That timer would raise the term again without a trial. {@link #tick} takes its place. */
  static boolean replaces(Runnable task) {
    return task instanceof LeaderElectionTimeoutTask;
  }

  void tick() {
    holdOffTicks = Math.max(0, holdOffTicks - 1);
    candidateTicks = library.state().role() == RaftRole.CANDIDATE ? candidateTicks + 1 : 0;
    if (candidateTicks > allowanceTicks()) {
      standDown(node.term());
    }
  }

  /** One who has just voted gives its candidate time to win, and does not stand against it. */
  boolean maySend(Message message) {
    if (message.getVote().getGranted() && !message.getVote().getTrial()) {
      holdOffTicks = allowanceTicks();
    }
    return !message.getCanvass().getTrial() || holdOffTicks == 0;
  }

  /** Whether the library should have the message. */
  boolean admit(Member from, Message message) {
    if (message.hasAppend() && message.getTerm() >= node.term()) {
      holdOffTicks = 0;
    } else if (message.getCanvass().getTrial() && givesWayTo(from, message.getCanvass())) {
      standDown(node.term());
    } else if (message.getVote().getTrial()) {
      if (message.getTerm() > node.term() + 1) {
        // The library learns no term from a trial, so the best log could be refused for ever.
        standDown(message.getTerm());
      }
      // It would also count an answer to the trial of an earlier term.
      return message.getTerm() == node.term() + 1;
    }
    return true;
  }

  /** Two trials that cross would both succeed and then split the vote, so one is given up. */
  private boolean givesWayTo(Member rival, Canvass trial) {
    int lead = Node.POSITIONS.compare(trial.getLast(), node.log.last());
    return library.state().preCandidateState() != null
        && (lead > 0 || (lead == 0 && rival.getNumber() < node.self.getNumber()));
  }

  private int allowanceTicks() {
    return patience.ticks() / 2;
  }

  private void standDown(long term) {
    library.toFollower(Math.toIntExact(term));
  }
}
