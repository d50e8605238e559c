package custody.replication.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import custody.replication.proto.Append;
import custody.replication.proto.Appended;
import custody.replication.proto.Canvass;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import custody.replication.raft.Entries.Payload;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.task.FlushTask;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a MicroRaft node, begun from what is on disk. It elects, matches logs, commits and
 * confirms reads. Calls only queue its work, and {@link #run} does it.
 */
final class Engine {
  /** A leader waits this many times as long for its followers as they do for it. */
  static final int LEADER_PATIENCE = 2;

  private static final int SNAPSHOT_ENTRIES = 1024;

  /** A follower must have room for all that a restarted leader does not know to be committed. */
  private static final int UNCOMMITTED_ENTRIES = 131_072;

  private final Node node;
  private final BooleanSupplier mayCampaign;
  private final ElectionTimeout timeout;
  private final int suspendTicks;
  private final Timers timers;
  private final RaftNodeImpl library;
  private final Elections elections;
  private final Acknowledgements acknowledgements;
  private final long committedBeforeStart;
  private @Nullable Leadership leadership;
  private @Nullable RuntimeException failure;

  /** The request that the library is answering. */
  private Append answering = Append.getDefaultInstance();

  Engine(
      Node node,
      BooleanSupplier mayCampaign,
      ElectionTimeout timeout,
      int suspendTicks,
      Random random) {
    this.node = node;
    committedBeforeStart = node.past.provenCommitted(node.committed());
    this.mayCampaign = mayCampaign;
    this.timeout = timeout;
    this.suspendTicks = suspendTicks;
    int electionTicks = timeout.leastTicks;
    timers = new Timers(random);
    acknowledgements = new Acknowledgements(node);
    var persistence = new Persistence(node, this::guard);
    RestoredRaftState restored = persistence.restored();
    var hooks = new Hooks();
    RaftConfig config =
        RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(1)
            .setLeaderHeartbeatTimeoutSecs(electionTicks / Timers.TICKS_PER_SECOND)
            .setLeaderElectionTimeoutMillis(electionTicks * Timers.TICK_MILLIS / 2)
            .setCommitCountToTakeSnapshot(snapshotEntries(node.committed()))
            .setMaxPendingLogEntryCount(UNCOMMITTED_ENTRIES + restored.getLogEntries().size())
            .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
            .setTransferSnapshotsFromFollowersEnabled(false)
            .build();
    library =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(Messages.GROUP)
                .setRestoredState(restored)
                .setConfig(config)
                .setStore(persistence)
                .setTransport(hooks)
                .setStateMachine(hooks)
                .setExecutor(timers)
                .setClock(timers.clock())
                .setRandom(random)
                .build();
    elections = new Elections(node, library, timeout);
    var _ =
        library
            .start()
            .exceptionally(cause -> {
              failure = new IllegalStateException("Raft did not start", cause);
              return null;
            });
  }

  /**
   * The library snapshots at each multiple of this, and then takes it that it still has the entries
   * just before. So the first multiple must lie well past the index that it was restored at.
   */
  private static int snapshotEntries(long restoredIndex) {
    int entries = SNAPSHOT_ENTRIES;
    while (entries - restoredIndex % entries
        <= RaftLog.getMaxLogEntryCountToKeepAfterSnapshot(entries)) {
      entries++;
    }
    return entries;
  }

  @Nullable Member leader() {
    RaftEndpoint leader = library.state().leader();
    return leader == null ? null : Entries.member(leader);
  }

  @Nullable Leadership leadership() {
    return leadership;
  }

  void tick() {
    // The library's timeout is fixed, so it is lengthened by slowing the clock.
    int timeoutTicks = timeout.ticks() * (leadership == null ? 1 : LEADER_PATIENCE);
    timers.age(Math.ceilDiv(timeout.leastTicks * Timers.TICK_MILLIS, timeoutTicks));
    elections.tick();
    timers.tick();
    acknowledgements.tick();
    if (leadership != null) {
      leadership.tick();
    } else if (leader() != null) {
      node.silences.askTheSilent(node);
    }
  }

  void onHeard(Member member) {
    FollowerFeed feed = leadership == null ? null : leadership.feed(member);
    if (feed != null) {
      feed.onHeard(timers.millis());
    } else if (member.equals(leader())) {
      library.leaderHeartbeatReceived();
    }
  }

  void onHungUp(Member member) {
    if (leadership == null && member.equals(leader())) {
      timers.age(timeout.leastTicks * Timers.TICK_MILLIS);
      timers.execute(elections::onLeaderHungUp);
    }
  }

  void receive(Member from, Message message) {
    if (message.hasAppend() && message.getTerm() >= node.term()) {
      answering = message.getAppend().toBuilder().clearRecords().build();
      checkAgreement(message.getTerm(), message.getAppend());
      node.silences.onTold(message.getAppend());
      node.isStraggling = message.getAppend().getStraggling();
      node.replicaHealth.onDiskOfMajority(
          answering.getMajorityHasDisk(), node.log.last().getIndex() < answering.getCommitted());
    }
    if (elections.shouldAskAgain(message)) {
      var preVote = Canvass.newBuilder().setTrial(true).setLast(node.log.last());
      send(from, Message.newBuilder().setTerm(node.term() + 1).setCanvass(preVote));
    }
    if (elections.admit(from, message)) {
      library.handle(Messages.decode(from, noteProgress(from, message)));
    }
    if (leadership != null && message.hasAppended() && !message.getAppended().hasGap()) {
      Leadership leading = leadership;
      // It runs after the library has counted the answer.
      timers.execute(() -> leading.onStored(from));
    }
  }

  /** Does all that is queued, and throws what the disk or the host threw meanwhile. */
  void run() {
    for (Runnable task = () -> {}; task != null; task = timers.poll()) {
      try {
        // The host syncs, and the library would count the leader as synced at once.
        if (!Elections.replaces(task) && !(task instanceof FlushTask)) {
          task.run();
        }
      } catch (RuntimeException e) {
        throw failure == null ? e : failure;
      }
      if (failure != null) {
        throw failure;
      }
      observe();
    }
    answering = Append.getDefaultInstance();
    acknowledgements.release();
    if (leadership != null) {
      leadership.reserve.watch();
    }
    if (node.log.synced() < node.log.last().getIndex()) {
      node.host.onUnsynced();
    }
  }

  void onSynced() {
    if (leadership != null) {
      leadership.onSynced();
    }
  }

  void stop() {
    if (leadership != null) {
      leadership.end();
      leadership = null;
    }
  }

  /** Returns the message as the library should see it. */
  private Message noteProgress(Member from, Message message) {
    FollowerFeed feed =
        leadership == null || message.getTerm() != node.term() ? null : leadership.feed(from);
    if (feed == null || !message.hasAppended()) {
      return message;
    }
    feed.behind = message.getAppended().getBehind();
    feed.isOutOfDisk = message.getAppended().getCondition().getOutOfDisk();
    Leadership leading = requireNonNull(leadership);
    leading.onReport(from, message.getAppended());
    if (!message.getAppended().hasGap()) {
      feed.onStored(message.getAppended().getStored(), message.getAppended().getReadRound());
      return message;
    }
    if (feed.onGap(message.getAppended().getGap())) {
      timers.execute(() -> leading.sendAgain(from));
    }
    // The library would step back one entry for each refusal, so it must not know this one.
    Message.Builder anonymous = message.toBuilder();
    anonymous.getAppendedBuilder().getGapBuilder().clearRefused();
    return anonymous.build();
  }

  /** What the library knows to be committed, as far as this replica's own disk has it. */
  private long committed() {
    return Math.min(library.state().commitIndex(), node.log.synced());
  }

  private void observe() {
    long committed = committed();
    if (leadership != null && !leadership.isCurrent()) {
      stop();
    }
    node.commit(committed);
    if (leadership != null) {
      leadership.advance();
    }
  }

  /** The library would pass over this, which only a majority of old disks can bring about. */
  private void checkAgreement(long term, Append append) {
    long committed = everCommitted();
    boolean agrees =
        !differsFromCommitted(append.getPrevious().getTerm(), append.getPrevious().getIndex())
            && (committed < append.getTermStart() || node.log.termAt(committed) == term)
            && (!append.getCompacted()
                || node.past.isInCopy(node.log.positionAt(committed), term, append));
    for (LogRecord record : append.getRecordsList()) {
      agrees &= !differsFromCommitted(record.getTerm(), record.getIndex());
    }
    checkState(
        agrees && node.tags.adopt(append),
        "the leader lacks entries that this replica committed, so one of the two has run on"
            + " an old disk, which was restored or vouched for, unless this one has missed over"
            + " 1,000 elections. Keep this replica's data, which may be the only true copy. Move"
            + " aside the data directory of each replica whose history you give up, and start them"
            + " all");
  }

  private long everCommitted() {
    return Math.max(node.committed(), committedBeforeStart);
  }

  private boolean differsFromCommitted(long term, long index) {
    return index <= everCommitted()
        && index >= node.log.base().getIndex()
        && !node.log.holds(Messages.position(term, index));
  }

  private void send(Member to, RaftMessage message) {
    switch (message) {
      case AppendEntriesRequest _, InstallSnapshotRequest _ when node.isCutOff(to) -> {}
      case AppendEntriesRequest _ when requireNonNull(leadership).reserve.holdsBack(feed(to)) ->
          feed(to).stopBackingOff();
      case AppendEntriesRequest request -> sendAppend(to, feed(to).encode(request));
      case InstallSnapshotRequest request -> sendAppend(to, feed(to).encode(request));
      default -> send(to, Messages.encode(message));
    }
  }

  private void sendAppend(Member to, Append.Builder append) {
    append.setCommitted(committed());
    append.setTermStart(requireNonNull(leadership).termStart);
    append.setCommittedIfStored(leadership.committedIfStoredBy(to));
    append.setSpareThrough(leadership.spareThrough());
    append.setStraggling(leadership.isOverdue(to));
    append.setMajorityHasDisk(leadership.majorityHasDisk());
    if (append.getCompacted()) {
      // The library's commit index can be behind the rows, whose terms the follower must inherit.
      append.addAllTermEnds(node.past.termEnds()).setCommitted(node.committed());
    }
    node.silences.tell(append);
    node.tags.tell(append);
    if (feed(to).takeIfNeeded(append)) {
      node.host.request(to, node.message().setAppend(append).build());
    }
  }

  private void send(Member to, Message.Builder message) {
    message.setCondemned(node.isCondemned());
    if (message.hasAppended()) {
      answer(to, message);
    } else if (elections.maySend(message.build())) {
      if (message.hasVote()) {
        node.host.reply(to, message.build());
      } else if (message.hasTakeOver() || (mayCampaign.getAsBoolean() && !node.isCutOff(to))) {
        node.host.request(to, message.build());
      }
    }
  }

  private void answer(Member leader, Message.Builder message) {
    Appended.Builder answer = message.getAppendedBuilder();
    if (answer.hasGap() && answering.getCompacted()) {
      node.past.inherit(answering);
      node.host.copyRows(leader);
      node.host.reply(leader, message.setCopying(true).build());
      return;
    }
    answer.setBehind(node.host.isBehind()).setCondition(node.replicaHealth.report());
    if (answer.hasGap()) {
      answer.getGapBuilder().setNearest(node.log.positionAt(node.nearest(answering.getPrevious())));
      node.host.reply(leader, message.build());
    } else {
      acknowledgements.add(leader, answering, answer.build());
    }
  }

  private FollowerFeed feed(Member follower) {
    return requireNonNull(requireNonNull(leadership).feed(follower));
  }

  /** The library logs some failures and goes on. After one, nothing more is stored or sent. */
  private void guard(Runnable effect) {
    if (failure != null) {
      throw failure;
    }
    try {
      effect.run();
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    } catch (Error e) {
      failure = new IllegalStateException(e);
      throw failure;
    }
  }

  /** Entries are applied from the log, by commit index, so the library's state machine is empty. */
  private final class Hooks implements Transport, StateMachine {
    @Override
    public void send(RaftEndpoint to, RaftMessage message) {
      if (!to.equals(Entries.VACANT_SEAT)) {
        guard(() -> Engine.this.send(Entries.member(to), message));
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }

    @Override
    public Object getNewTermOperation() {
      leadership = new Leadership(node, library, timers, timeout.leastTicks, suspendTicks);
      return new Payload(null);
    }

    @Override
    public Object runOperation(long index, Object operation) {
      return operation;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {}

    @Override
    public void installSnapshot(long index, List<Object> chunks) {}
  }
}
