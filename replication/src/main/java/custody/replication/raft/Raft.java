package custody.replication.raft;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import custody.replication.proto.Append;
import custody.replication.proto.Capacity;
import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import custody.replication.proto.Message;
import custody.replication.proto.Position;
import custody.replication.proto.Snapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One start of one replica: a {@link RestartCheck}, and behind it an {@link Engine} that exists
 * only once there is a floor. Not thread-safe. A call returns when all that follows from it is
 * done.
 */
public final class Raft {
  /** With less free disk, a replica that its site can do without stores no more. */
  public static final long LEAST_FREE_BYTES = 128L << 20;

  private final Node node;
  private final RestartCheck restartCheck;
  private final MemberWatch watch;
  private final ElectionTimeout timeout;
  private final int suspendTicks;
  private final Random random;

  /** By each member's number, the start of it whose acknowledgements count. */
  private final Map<Integer, Long> starts = new HashMap<>();

  private @Nullable Engine engine;
  private long spareThrough;
  private boolean retired;

  /** It is condemned, and the last leader that called it said that it was not. */
  private boolean disowned;

  /**
   * Sends nothing until it is started.
   *
   * @param configured the members, until the disk or another replica says otherwise
   * @param electionTicks how long a follower waits for its leader, at the least
   * @param suspendTicks how long a leader waits for a silent voter before suspending it
   */
  public Raft(
      Member self,
      Set<Member> configured,
      StableStore store,
      RaftHost host,
      int electionTicks,
      int suspendTicks,
      Random random) {
    node = new Node(self, configured, store, host, random.nextInt());
    restartCheck = new RestartCheck(node, this::restartEngine);
    watch = new MemberWatch(node);
    timeout = new ElectionTimeout(electionTicks, node.replicaHealth, node.term());
    this.suspendTicks = suspendTicks;
    this.random = random;
  }

  /** Begins with rows that hold the snapshot. Call before anything else that changes state. */
  public void start(Snapshot snapshot) {
    node.restore(snapshot);
    restartCheck.start();
  }

  /**
   * In place of {@link #start}, in the process that has just dropped this replica's log and rows.
   * It kept the hard state, and knows that its disk is no old copy, so it needs no survey.
   */
  public void resume(Position promised) {
    restartCheck.resume(promised);
  }

  /**
   * Call before the log is dropped in place of {@link RaftHost#copyRows}. Returns what {@link
   * #resume} must be given.
   */
  public Position prepareToDrop() {
    node.prepareToDrop();
    return restartCheck.promised();
  }

  public long term() {
    return node.term();
  }

  public @Nullable Member leader() {
    return engine == null ? null : engine.leader();
  }

  /** The voters of the newest membership known to be committed. */
  public List<Member> voters() {
    return node.settled().getVotersList();
  }

  /** The newest membership in the log, committed or not. */
  public Membership membership() {
    return node.membership();
  }

  /**
   * If it leads, the voters that would first have to catch up to make a majority with it. Otherwise
   * itself, if its leader says that it is one.
   */
  public List<Member> stragglers() {
    Leadership leadership = leadership();
    if (leadership != null) {
      return leadership.stragglers();
    }
    return node.isStraggling ? List.of(node.self) : List.of();
  }

  /** If it leads, that of the poorest replica in the best majority. Otherwise its own. */
  public Capacity capacity() {
    Leadership leadership = leadership();
    return leadership == null ? node.replicaHealth.capacity() : leadership.capacity();
  }

  /** Whether it takes no entries until it has more disk. */
  public boolean isOutOfDisk() {
    return node.replicaHealth.isOutOfDisk();
  }

  /** This replica's own, which it tells its leader. */
  public void setCapacity(Capacity capacity) {
    node.replicaHealth.setCapacity(capacity);
  }

  /** The election timeout as it now stands. */
  public int timeoutTicks() {
    return timeout.ticks();
  }

  /** How many seconds its thread has lately taken to get one of CPU. */
  public double slowdown() {
    return node.replicaHealth.slowdown();
  }

  /** The same, but it takes seconds to rise. */
  public double lastingSlowdown() {
    return node.replicaHealth.lastingSlowdown();
  }

  /** All to whom it may send requests. */
  public Set<Member> contacts() {
    Set<Member> contacts =
        union(union(node.everyone(), watch.strangers()), restartCheck.surveyed());
    Leadership leadership = leadership();
    return leadership == null ? contacts : union(contacts, leadership.target());
  }

  private static Set<Member> union(Set<Member> usual, Set<Member> rare) {
    return rare.isEmpty() ? usual : Sets.union(usual, rare).immutableCopy();
  }

  /** What keeps it from voting, signing and serving, in words for an operator; or empty. */
  public String waitingFor() {
    if (disowned && leader() == null) {
      return "an empty data directory, since it has kept a halt that its leader's data does not have";
    }
    if (isOutOfDisk() && leadership() == null) {
      return "more disk, since it has under %d MiB free. It will then catch up"
          .formatted(LEAST_FREE_BYTES >> 20);
    }
    if (!restartCheck.isOpen()) {
      return restartCheck.waitingFor();
    }
    return voters().contains(node.self)
        ? ""
        : "the leader to add it to the group, of which it is not a member";
  }

  /** Every member, absent ones too, is known to have the log up to here. */
  public long spareThrough() {
    Leadership leadership = leadership();
    return leadership == null ? spareThrough : leadership.spareThrough();
  }

  /** A member that is catching up by the log still needs the entries after this. */
  public long pinnedAfter() {
    Leadership leadership = leadership();
    return leadership == null ? Long.MAX_VALUE : leadership.pinnedAfter();
  }

  public void tick() {
    node.replicaHealth.tick();
    timeout.tick(term());
    restartCheck.tick(leader() == null);
    watch.tick(leader() == null);
    node.recall.tick(leader());
    drive(Engine::tick);
  }

  /** Since the last tick, this replica's thread has been kept from running for that many. */
  public void onDelay(double ticks) {
    node.replicaHealth.onDelay(ticks);
  }

  /** As {@link #onDelay}, but for a cause that another replica would be spared. */
  public void onStall(double ticks) {
    node.replicaHealth.onStall(ticks);
  }

  /** A replica of another site has got through to this one. */
  public void onHeardFrom(String site) {
    node.replicaHealth.onHeard(site);
  }

  /** As {@link #onHeardFrom}, but it shows only that there is no cut, and not who is wanted. */
  public void onReachedBy(String site) {
    node.replicaHealth.onReached(site);
  }

  /** Since the last tick, its thread has spent these shares running, and waiting for a core. */
  public void onCpu(double working, double waiting) {
    node.replicaHealth.onCpu(working, waiting);
  }

  /** A leader hands over to a follower that has more of it, and is well. */
  public void setEquipment(int equipment) {
    node.replicaHealth.setEquipment(equipment);
  }

  /** The same, between replicas whose equipment is equal. */
  public void setInLeadersCity(boolean isThere) {
    node.replicaHealth.setInLeadersCity(isThere);
  }

  /** Has the leader hand over to this replica, once, when both are settled. */
  public void askForTurn() {
    node.replicaHealth.askForTurn();
  }

  /** The time that {@link RaftHost#setAlarm} was given has passed. */
  public void onAlarm() {
    feedAll();
  }

  /** If it leads, sends each follower whatever was being kept for its next heartbeat. */
  public void feedAll() {
    ifLeading(term(), leadership -> leadership.reserve.release());
  }

  /** The log has been synced, as {@link RaftHost#onUnsynced} asked. */
  public void onSynced() {
    drive(Engine::onSynced);
  }

  /** Appends the command, if this replica still leads in that term. */
  public void propose(long term, ByteString command) {
    ifLeading(term, leadership -> leadership.propose(command));
  }

  /** Runs the action once a quorum has confirmed, after this call, that it leads in that term. */
  public void afterConfirmation(long term, Runnable passed) {
    ifLeading(term, leadership -> leadership.afterConfirmation(passed));
  }

  /** As {@link #afterConfirmation}, and not before its present log is committed. */
  public void afterBarrier(long term, Runnable passed) {
    ifLeading(term, leadership -> leadership.afterBarrier(passed));
  }

  public void changeMembers(Set<Member> target, CompletableFuture<Void> done) {
    if (leadership() == null) {
      done.completeExceptionally(new IllegalStateException("this replica does not lead"));
    }
    ifLeading(term(), leadership -> leadership.changeMembers(target, done));
  }

  /** From now on its log is no floor for a replica that has other data, and so replaces none. */
  public void condemn() {
    node.condemn();
  }

  /** R11, way 3. */
  public void vouch() {
    node.recall.vouch();
    restartCheck.vouch();
  }

  /** Hands over if it leads, and never campaigns again. */
  public void retire() {
    retired = true;
    ifLeading(term(), Leadership::leave);
  }

  /** The rows on disk now hold the snapshot. */
  public void restore(Snapshot snapshot) {
    if (snapshot.getPosition().getIndex() > node.committed()) {
      stopEngine();
      node.restore(snapshot);
      restartEngine();
    }
  }

  /** Requests now reach a new start of the member, and no earlier start's reply will arrive. */
  public void onStarted(Member member) {
    restartCheck.ask();
    ifLeading(term(), leadership -> leadership.onStarted(member));
  }

  /** A long message to or from the member is getting through, with heartbeats queued behind it. */
  public void onHeard(Member member) {
    drive(running -> running.onHeard(member));
  }

  /** The member's connection has closed. If it led, it has probably died. */
  public void onHungUp(Member member) {
    drive(running -> running.onHungUp(member));
  }

  /** Takes a message from the start of a member that drew that id. */
  public void receive(Member from, long startId, Message message) {
    // R16. Anyone may ask for a standing, which is how a removed replica finds out.
    if (!message.hasSurvey() && !message.hasInquiry() && !isMember(from)) {
      return;
    }
    if (message.getCondemned()) {
      node.lookForCondemnation();
      if (shuns(from, message)) {
        return;
      }
    }
    Leadership leading = leadership();
    if (leading != null && Messages.isAnswer(message)) {
      leading.onAnswer(from);
    }
    noteStart(from, startId);
    switch (message.getKindCase()) {
      case SURVEY -> sendStanding(from, message.getSurvey());
      case INQUIRY -> ifLeading(term(), it -> onInquiry(it, from, message.getInquiry()));
      case STANDING -> {
        node.silences.onStanding(from);
        watch.onStanding(message.getStanding());
        node.recall.onStanding(from, message.getStanding());
        restartCheck.onStanding(from, startId, message.getStanding());
      }
      case WAITING -> ifLeading(message.getTerm(), leadership -> leadership.onWaiting(from));
      case COPYING -> onHeard(from);
      case APPEND -> onAppend(from, message);
      case CANVASS ->
          passIf(restartCheck.mayVoteFor(message.getCanvass().getLast()), from, message);
      case TAKE_OVER -> {
        node.replicaHealth.onInvited();
        passIf(mayCampaign(), from, message);
      }
      case APPENDED ->
          passIf(
              restartCheck.hasFloor() && (isKnown(from, startId) || message.getTerm() > term()),
              from,
              message);
      case VOTE -> onVote(from, message);
      case KIND_NOT_SET -> {}
    }
  }

  /**
   * A leader counts on a member that has restarted only once a majority that has not confirms its
   * lead. It may have been frozen while the others were restored from a backup. It then commits
   * nothing more, and the next leader checks for a restore.
   */
  private void noteStart(Member member, long startId) {
    if (isKnown(member, startId) || !isMember(member)) {
      return;
    }
    Leadership leading = leadership();
    if (leading == null || node.committed() < leading.termStart) {
      starts.put(member.getNumber(), startId);
    } else {
      drive(_ -> leading.requireConfirmation(() -> starts.put(member.getNumber(), startId)));
    }
  }

  private boolean isKnown(Member member, long startId) {
    Long known = starts.get(member.getNumber());
    return known != null && known == startId;
  }

  /**
   * After a stall, the heartbeat that makes a pre-vote needless may be waiting on another socket.
   */
  private void onVote(Member from, Message message) {
    Runnable count = () -> passIf(restartCheck.hasFloor(), from, message);
    if (message.getVote().getTrial()) {
      node.host.afterInput(count);
    } else {
      count.run();
    }
  }

  private void sendStanding(Member to, long round) {
    var standing = node.standing().toBuilder().setRound(round);
    standing.setRestarting(!restartCheck.hasFloor()).setLeading(leadership() != null);
    standing.setDismissed(leadership() != null && !counts(to) && node.host.isRetired(to));
    node.host.reply(to, node.message().setStanding(standing).build());
  }

  /** The asker acknowledges nothing, so a new entry's majority has all that it ever did. */
  private void onInquiry(Leadership leadership, Member from, long round) {
    Runnable answer = () -> sendStanding(from, round);
    if (counts(from)) {
      leadership.afterFreshEntry(answer);
    } else {
      leadership.afterBarrier(answer);
    }
  }

  /** By number, since a replica that the description omits does not know its address. */
  private boolean counts(Member member) {
    return node.everyone().stream().anyMatch(it -> it.getNumber() == member.getNumber());
  }

  /**
   * R14: a condemned log would win by its term, so a replica that may have the true data takes no
   * part in Raft with its holder. It goes on following one, since it then has that log already.
   */
  private boolean shuns(Member condemned, Message message) {
    boolean follows =
        message.hasAppend() && message.getTerm() == term() && condemned.equals(leader());
    boolean surveys = message.hasSurvey() || message.hasStanding();
    return !node.isCondemned() && !node.isBlank() && !follows && !surveys;
  }

  private boolean isMember(Member member) {
    return voters().contains(member)
        || contacts().contains(member)
        || node.host.listed().contains(member);
  }

  private void onAppend(Member leader, Message message) {
    disowned = node.isCondemned() && !message.getCondemned();
    if (disowned) {
      return;
    }
    spareThrough = message.getAppend().getSpareThrough();
    if (message.getAppend().hasFresh()) {
      restartCheck.onFreshEntry(message.getAppend().getFresh());
    }
    if (restartCheck.hasFloor()) {
      drive(running -> running.receive(leader, paced(message)));
    } else {
      node.host.reply(
          leader, Message.newBuilder().setTerm(message.getTerm()).setWaiting(true).build());
    }
  }

  /**
   * A day of log arrives faster than it is applied, and each entry that waits takes memory. So
   * entries that no commit waits for may be left for the leader to send again.
   */
  private Message paced(Message message) {
    Append append = message.getAppend();
    long last = append.getPrevious().getIndex() + append.getRecordsCount();
    return last <= append.getCommitted() && node.host.isSwamped()
        ? message.toBuilder().setAppend(append.toBuilder().clearRecords()).build()
        : message;
  }

  private void passIf(boolean allowed, Member from, Message message) {
    if (allowed) {
      drive(running -> running.receive(from, message));
    }
  }

  /** The library counts a candidate's own vote even if it is no longer a voter. */
  private boolean mayCampaign() {
    Membership newest = node.membership();
    return restartCheck.isOpen()
        && !retired
        && newest.getVotersList().contains(node.self)
        && (!newest.getSuspendedList().contains(node.self) || node.recall.covers(node.self));
  }

  private void restartEngine() {
    stopEngine();
    engine = new Engine(node, this::mayCampaign, timeout, suspendTicks, random);
    drive(_ -> {});
  }

  private void stopEngine() {
    if (engine != null) {
      engine.stop();
      engine = null;
    }
  }

  private void drive(Consumer<Engine> input) {
    Engine running = engine;
    if (running != null) {
      input.accept(running);
      running.run();
      restartCheck.openIfCaughtUp();
    }
  }

  private void ifLeading(long term, Consumer<Leadership> action) {
    Leadership leadership = leadership();
    if (leadership != null && leadership.term == term) {
      drive(_ -> action.accept(leadership));
    }
  }

  private @Nullable Leadership leadership() {
    return engine == null ? null : engine.leadership();
  }
}
