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
  /** Long enough for a pre-vote's winner to sync its vote and ask for this replica's. */
  private static final int PRE_VOTE_TICKS = 3;

  private final Node node;
  private final RaftNodeImpl library;
  private final ElectionTimeout timeout;
  private int candidateTicks;
  private int holdOffTicks;
  private boolean skipsNextPreVote;
  private boolean awaitsGrants;

  Elections(Node node, RaftNodeImpl library, ElectionTimeout timeout) {
    this.node = node;
    this.library = library;
    this.timeout = timeout;
  }

  /** That timer would raise the term again without a pre-vote. {@link #tick} takes its place. */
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

  /** The leader has probably died, so the pre-vote does not wait for a tick. */
  void onLeaderHungUp() {
    timeout.expectTerm();
    if (library.state().role() == RaftRole.FOLLOWER) {
      library.leader(null);
      library.runPreVote();
    }
  }

  /** One who has just voted gives its candidate time to win, and does not stand against it. */
  boolean maySend(Message message) {
    if (message.getVote().getGranted()) {
      boolean preVote = message.getVote().getTrial();
      holdOffTicks = Math.max(holdOffTicks, preVote ? PRE_VOTE_TICKS : allowanceTicks());
    }
    if (message.getCanvass().getTrial() && skipsNextPreVote) {
      // It is ill, or would have to apply its backlog before serving, so another gets the first
      // chance.
      skipsNextPreVote = false;
      holdOffTicks = Math.max(holdOffTicks, PRE_VOTE_TICKS);
    }
    if (!message.getCanvass().getTrial()) {
      return true;
    }
    awaitsGrants |= holdOffTicks == 0;
    return holdOffTicks == 0;
  }

  /** Whether the library should have the message. */
  boolean admit(Member from, Message message) {
    if (message.hasTakeOver() || message.getCanvass().getInvited()) {
      timeout.expectTerm();
    }
    if (message.hasAppend() && message.getTerm() >= node.term()) {
      holdOffTicks = 0;
      skipsNextPreVote = node.host.isBehind() || node.replicaHealth.isIll();
    } else if (message.getCanvass().getTrial() && isStandingIn(message.getTerm())) {
      // The library would encourage the rival, and so split the vote.
      return false;
    } else if (message.getCanvass().getTrial() && givesWayTo(from, message.getCanvass())) {
      standDown(node.term());
    } else if (message.getVote().getTrial()) {
      if (message.getTerm() > node.term() + 1) {
        // The library learns no term from a pre-vote, so the best log could be refused for ever.
        standDown(message.getTerm());
      }
      // It would also count an answer to a pre-vote that was given up, or of an earlier term.
      return awaitsGrants && message.getTerm() == node.term() + 1;
    }
    return true;
  }

  /**
   * A rival with a shorter log has no leader now, though it may have had at this one's pre-vote.
   */
  boolean shouldAskAgain(Message rival) {
    return rival.getCanvass().getTrial()
        && library.state().preCandidateState() != null
        && Node.POSITIONS.compare(rival.getCanvass().getLast(), node.log.last()) < 0;
  }

  /** Two pre-votes that cross would both succeed and then split the vote, so one is given up. */
  private boolean givesWayTo(Member rival, Canvass preVote) {
    int lead = Node.POSITIONS.compare(preVote.getLast(), node.log.last());
    return library.state().preCandidateState() != null
        && (lead > 0 || (lead == 0 && rival.getNumber() < node.self.getNumber()));
  }

  private boolean isStandingIn(long term) {
    return library.state().role() == RaftRole.CANDIDATE && term == node.term();
  }

  private int allowanceTicks() {
    return timeout.ticks() / 2;
  }

  private void standDown(long term) {
    awaitsGrants = false;
    library.toFollower(Math.toIntExact(term));
  }
}
