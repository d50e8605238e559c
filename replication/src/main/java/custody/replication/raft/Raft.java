package custody.replication.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import custody.replication.proto.Append;
import custody.replication.proto.Appended;
import custody.replication.proto.Canvass;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import custody.replication.proto.Snapshot;
import custody.replication.proto.Vote;
import custody.replication.raft.Role.Leaderless;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One start of one replica: its terms, its votes and its changes of role. Not thread-safe.
 *
 * <pre>
 * leaderless, follower   -> trial candidate   no word from a leader, and the gate is open
 * trial candidate        -> candidate         a quorum would vote for it
 * follower               -> candidate         its leader hands over
 * candidate              -> leader            a quorum voted for it
 * any but leader         -> follower          a leader of its term speaks
 * any                    -> leaderless        a later term, or a leader that is finished
 * </pre>
 */
public final class Raft {
  /** Trials disturb nobody, so they are repeated within this many ticks. */
  private static final int RETRY_TICKS = 3;

  private final Node node;
  private final Gate gate;
  private final int electionTicks;
  private final RandomGenerator random;
  private Role role = new Leaderless();
  private int quietTicks;
  private int patienceTicks;
  private boolean retired;

  /**
   * Sends nothing until it is started.
   *
   * @param configured the members, until the log says otherwise
   * @param electionTicks how long a follower waits for its leader, at the least
   */
  public Raft(
      Member self,
      Set<Member> configured,
      Store store,
      Host host,
      int electionTicks,
      RandomGenerator random) {
    node = new Node(self, configured, store, host);
    gate = new Gate(node);
    this.electionTicks = electionTicks;
    this.random = random;
  }

  /** Begins with rows that hold the snapshot. Call before anything else that changes state. */
  public void start(Snapshot snapshot) {
    restore(snapshot);
    retrySoon();
    gate.start();
  }

  public long term() {
    return node.term();
  }

  public @Nullable Member leader() {
    return switch (role) {
      case Leader _ -> node.self;
      case Follower follower -> follower.leader();
      case Candidate _, Leaderless _ -> null;
    };
  }

  /** The voters of the newest membership known to be committed. */
  public List<Member> voters() {
    return node.settled().getVotersList();
  }

  /** All to whom it may send requests. */
  public Set<Member> contacts() {
    Set<Member> contacts = node.everyone();
    contacts.addAll(gate.surveyed());
    ifLeading(leader -> contacts.addAll(leader.followers()));
    return contacts;
  }

  /** What keeps it from voting, signing and serving, in words for an operator; or empty. */
  public String waitingFor() {
    if (!gate.isOpen()) {
      return gate.waitingFor();
    }
    return isMember() ? "" : "the leader to add it to the group, of which it is not a member";
  }

  /** The log may be discarded up to here without making a working follower copy the rows. */
  public long spareThrough() {
    return role instanceof Leader leader ? leader.storedByAll() : Long.MAX_VALUE;
  }

  public void tick() {
    gate.tick(leader() == null);
    if (role instanceof Leader) {
      ifLeading(Leader::tick);
    } else if (++quietTicks >= patienceTicks) {
      campaign(true);
    }
  }

  /** Appends the command, if this replica still leads in that term. */
  public void propose(long term, ByteString command) {
    if (term == node.term()) {
      ifLeading(leader -> leader.propose(command));
    }
  }

  /** Runs the action once a quorum has confirmed, after this call, that it leads in that term. */
  public void afterBarrier(long term, Runnable passed) {
    if (term == node.term()) {
      ifLeading(leader -> leader.afterBarrier(passed));
    }
  }

  public void changeMembers(Set<Member> target, CompletableFuture<Void> done) {
    if (role instanceof Leader) {
      ifLeading(leader -> leader.changeMembers(target, done));
    } else {
      done.completeExceptionally(new IllegalStateException("this replica does not lead"));
    }
  }

  /** R11, way 3. */
  public void vouch() {
    gate.vouch();
  }

  /** Hands over if it leads, and never campaigns again. */
  public void retire() {
    retired = true;
    if (role instanceof Candidate) {
      become(new Leaderless());
    }
    ifLeading(Leader::leave);
  }

  /** The rows on disk now hold the snapshot. */
  public void restore(Snapshot snapshot) {
    observe(snapshot.getPosition().getTerm());
    node.restore(snapshot);
    onSynced();
  }

  /** The log has synced more entries. */
  public void onSynced() {
    gate.onSynced();
    if (role instanceof Follower follower) {
      follower.acknowledge();
    }
    ifLeading(Leader::onSynced);
  }

  /** Requests now reach a new start of the member, and no earlier start's reply will arrive. */
  public void onStarted(Member member) {
    gate.ask();
    ifLeading(leader -> leader.onStarted(member));
  }

  /** A long message to or from the member is getting through, with heartbeats queued behind it. */
  public void onHeard(Member member) {
    if (isFollowing(member)) {
      quietTicks = 0;
    }
    ifLeading(leader -> leader.onHeard(member));
  }

  /** The member's connection has closed. If it led, it has probably died. */
  public void onHungUp(Member member) {
    if (isFollowing(member)) {
      become(new Leaderless());
      retrySoon();
    }
  }

  /** Takes a message from the start of a member that drew that id. */
  public void receive(Member from, long startId, Message message) {
    if (message.hasSurvey()) {
      var standing = node.standing().toBuilder().setRound(message.getSurvey());
      node.host.reply(from, node.message().setStanding(standing).build());
    } else if (message.hasStanding()) {
      // A new floor may change the term, which must not happen under a follower.
      if (leader() == null) {
        gate.onStanding(from, startId, message.getStanding());
      }
    } else if (passesGate(from, message)) {
      observe(message.getTerm());
      if (message.getTerm() == node.term()) {
        receiveInTerm(from, message);
      } else if (message.hasAppend() || message.hasCanvass()) {
        node.host.reply(from, node.message().setOutdated(true).build());
      }
    }
  }

  /** Without a floor a replica only tells a leader that it waits for one. */
  private boolean passesGate(Member from, Message message) {
    if (message.getAppend().hasFresh()) {
      gate.onFreshEntry(message.getAppend().getFresh());
    }
    if (!gate.hasFloor() && message.hasAppend()) {
      var waiting = Message.newBuilder().setAppended(Appended.newBuilder().setWaiting(true));
      node.host.reply(from, waiting.setTerm(message.getTerm()).build());
    }
    return gate.hasFloor();
  }

  private void receiveInTerm(Member from, Message message) {
    switch (message.getKindCase()) {
      case APPEND -> follow(from, message.getAppend());
      case APPENDED -> ifLeading(leader -> leader.onAppended(from, message.getAppended()));
      case CANVASS -> consider(from, message.getCanvass());
      case VOTE -> {
        if (role instanceof Candidate candidate) {
          candidate.onVote(from, message.getVote());
          proceedIfWon(candidate);
        }
      }
      case TAKE_OVER -> campaign(false);
      case OUTDATED, SURVEY, STANDING, KIND_NOT_SET -> {}
    }
  }

  private void follow(Member leader, Append append) {
    if (!isFollowing(leader)) {
      checkState(leader() == null, "term %s has two leaders; was an old disk vouched for?", term());
      become(new Follower(node, leader));
    }
    quietTicks = 0;
    ((Follower) role).onAppend(append);
  }

  private void consider(Member candidate, Canvass canvass) {
    int lead = Node.POSITIONS.compare(canvass.getLast(), node.log.last());
    if (lead < 0 || !gate.mayVoteFor(canvass.getLast())) {
      return;
    }
    if (canvass.getTrial()) {
      if (role instanceof Leader || (role instanceof Follower && quietTicks <= electionTicks / 2)) {
        return;
      }
      // Of two trials that cross, one gives way, or they would split the vote.
      if (role instanceof Candidate own
          && own.isTrial()
          && (lead > 0 || candidate.getNumber() < node.self.getNumber())) {
        role = new Leaderless();
      }
    } else if (leader() == null && node.isFreeToVoteFor(candidate)) {
      node.vote(node.term(), candidate);
      become(new Leaderless());
    } else {
      return;
    }
    var vote = Vote.newBuilder().setTrial(canvass.getTrial());
    node.host.reply(candidate, node.message().setVote(vote).build());
  }

  private void campaign(boolean trial) {
    boolean allowed = gate.isOpen() && isMember() && !retired;
    become(allowed ? new Candidate(node, trial) : new Leaderless());
    if (trial) {
      retrySoon();
    }
    if (role instanceof Candidate candidate) {
      candidate.canvass();
      proceedIfWon(candidate);
    }
  }

  private void proceedIfWon(Candidate candidate) {
    if (candidate.hasWon() && candidate.isTrial()) {
      campaign(false);
    } else if (candidate.hasWon()) {
      become(new Leader(node, electionTicks));
      ifLeading(Leader::begin);
    }
  }

  private void observe(long term) {
    if (term > node.term()) {
      become(new Leaderless());
      node.enter(term);
    }
  }

  private void become(Role next) {
    if (role instanceof Leader leader) {
      leader.end();
      node.host.onDeposed();
    }
    role = next;
    quietTicks = 0;
    patienceTicks = electionTicks + random.nextInt(electionTicks / 2 + 1);
  }

  private void retrySoon() {
    patienceTicks = 1 + random.nextInt(RETRY_TICKS);
  }

  private void ifLeading(Consumer<Leader> action) {
    if (role instanceof Leader leader) {
      action.accept(leader);
      if (leader.isFinished()) {
        become(new Leaderless());
      }
    }
  }

  private boolean isFollowing(Member member) {
    return role instanceof Follower follower && follower.leader().equals(member);
  }

  private boolean isMember() {
    return voters().contains(node.self) || node.everyone().contains(node.self);
  }
}
