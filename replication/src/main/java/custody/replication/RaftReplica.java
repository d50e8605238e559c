package custody.replication;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import custody.replication.disk.CorruptionException;
import custody.replication.disk.SegmentLog;
import custody.replication.link.Mesh;
import custody.replication.link.Peers;
import custody.replication.proto.Capacity;
import custody.replication.proto.Frame;
import custody.replication.proto.Member;
import custody.replication.proto.Message;
import custody.replication.proto.Position;
import custody.replication.proto.Snapshot;
import custody.replication.raft.Raft;
import custody.replication.raft.RaftHost;
import io.grpc.ServerServiceDefinition;
import io.netty.channel.ChannelHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives {@link Raft} its links, its disk, its clock and its state machine. */
final class RaftReplica<E> implements Replica {
  private static final Logger LOG = LoggerFactory.getLogger(RaftReplica.class);

  /** Longer than a reboot takes. */
  private static final Duration SUSPEND_AFTER = Duration.ofMinutes(2);

  private static final Duration STOP_WITHIN = Duration.ofSeconds(5);

  /** Few, since a burst of moves may last only half a second. */
  private static final int CPU_WAIT_TICKS = 3;

  private final Member self;
  private final boolean holdsSecrets;
  private final Duration electionTimeout;
  private final StateMachine<E> machine;
  private final Peers peers;
  private final ReplicaData storage;
  private final SegmentLog log;
  private final Threads threads;
  private final Applier<E> applier;
  private final RowCopier copier;
  private final CopySender sender;
  private final Scrubber scrubber;
  private final Compactor compactor;
  private final Mesh mesh;
  private final Syncer syncer;
  private final Raft raft;
  private final CountDownLatch succeeded = new CountDownLatch(1);
  private final StallMeter stalls = new StallMeter(Mesh.TICK);
  private final Set<String> heard = ConcurrentHashMap.newKeySet();
  private volatile View view;
  private volatile List<Member> stragglers = List.of();
  private volatile Set<Member> unheard = Set.of();
  private volatile Capacity capacity;
  private volatile double slowdown = 1;
  private volatile double lastingSlowdown = 1;
  private volatile double cpuWaitShare;
  private volatile @Nullable Throwable failure;
  private boolean retiring;
  private boolean wasOutOfDisk;
  private boolean mustEraseDamaged;

  RaftReplica(
      ReplicaConfig config,
      StateMachine<E> machine,
      ReplicaData storage,
      Retention retention,
      Consumer<Throwable> onFailure) {
    this.machine = machine;
    this.storage = storage;
    capacity = ownCapacity();
    holdsSecrets = config.purge();
    mustEraseDamaged = holdsSecrets;
    peers = config.peers();
    log = storage.disk().log();
    electionTimeout = config.electionTimeout();
    Set<Member> members = toMembers(config.members());
    self = members.stream().filter(m -> m.getNumber() == config.number()).findAny().orElseThrow();
    threads =
        new Threads(
            config.number(),
            config.thread(),
            config.loop(),
            cause -> {
              halt(cause);
              onFailure.accept(cause);
            });
    applier = new Applier<>(machine, storage.disk(), storage.rows(), threads);
    sender = new CopySender(storage, threads, retention.copyAge());
    scrubber = new Scrubber(storage.rows(), threads, retention.logAge());
    copier = new RowCopier(storage, applier, threads, peers, retention, this::onAdopted);
    mesh = new Mesh(self, peers, this::step, new Inputs());
    int electionTicks = (int) electionTimeout.dividedBy(Mesh.TICK);
    int suspendTicks = (int) SUSPEND_AFTER.dividedBy(Mesh.TICK);
    raft =
        new Raft(
            self,
            members,
            storage.disk(),
            new Outputs(),
            electionTicks,
            suspendTicks,
            new Random());
    syncer = new Syncer(log, threads, this::onSynced);
    var purgeSlot = new PurgeSlot(config.owner(), config.number(), retention.purgeEvery());
    compactor =
        new Compactor(
            storage, applier, threads, retention, purgeSlot, raft::spareThrough, raft::pinnedAfter);
    view = View.of(raft);
    storage.rows().onDamage(this::onDamage);
  }

  @Override
  public ServerServiceDefinition service() {
    return new RowService(peers, () -> view, sender, copier, scrubber).bindService();
  }

  @Override
  public ChannelHandler accept(IntPredicate isCaller) {
    return mesh.accept(isCaller);
  }

  @Override
  public void start() {
    begin(() -> raft.start(storage.rows().snapshot()));
  }

  /** As {@link Raft#resume}. */
  void resume(Position promised) {
    begin(() -> raft.resume(promised));
  }

  private void begin(Runnable first) {
    applier.load();
    step(() -> {
      first.run();
      if (holdsSecrets && log.last().getIndex() > 0) {
        // The round that the last start was waiting for may be overdue.
        compactor.hurryAt(log.last().getIndex());
      }
      mesh.open();
    });
    threads.repeat(Mesh.TICK, this::tick);
  }

  @Override
  public void propose(long term, ByteString entry) {
    checkArgument(
        entry.size() <= SegmentLog.MAX_COMMAND_BYTES, "an entry is at most 16 MiB; split it");
    step(() -> raft.propose(term, entry));
  }

  @Override
  public void afterConfirmation(long term, Runnable action) {
    step(() -> raft.afterConfirmation(term, () -> threads.loop().execute(action)));
  }

  @Override
  public void afterBarrier(long term, Runnable action) {
    step(() -> raft.afterBarrier(term, () -> applier.then(action)));
  }

  @Override
  public void tell(int member, ByteString message) {
    for (Member to : view.voters()) {
      if (to.getNumber() == member && view.waitingFor().isEmpty()) {
        Frame frame = Frame.newBuilder().setTell(message).build();
        if (to.equals(view.leader())) {
          // To the leader it shares a packet with the acknowledgement, and cannot overtake it.
          threads.nowOnRaft(() -> mesh.reply(to, frame));
        } else {
          threads.nowOnRaft(() -> mesh.request(to, frame));
          // It may be a question about the newest entries, which any follower should be able to
          // answer.
          step(raft::feedAll);
        }
      }
    }
  }

  @Override
  public Map<Integer, String> members() {
    var members = new TreeMap<Integer, String>();
    // While a replica is being replaced under the same number, the one that must go is shown.
    view.voters().forEach(member -> members.putIfAbsent(member.getNumber(), member.getAddress()));
    return members;
  }

  @Override
  public CompletableFuture<Void> changeMembers(Map<Integer, String> members) {
    if (members.isEmpty() || Set.copyOf(members.values()).size() < members.size()) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("give one or more members, each with its own address"));
    }
    var done = new CompletableFuture<Void>();
    step(() -> raft.changeMembers(toMembers(members), done));
    // The caller's continuations must not run on the Raft thread.
    return done.whenCompleteAsync((_, _) -> {}, threads.background());
  }

  @Override
  public void vouch() {
    step(raft::vouch);
  }

  @Override
  public void onHeardFrom(String site) {
    heard.add(site);
  }

  @Override
  public void onReachedBy(String site) {
    step(() -> raft.onReachedBy(site));
  }

  @Override
  public void askForTurn() {
    step(raft::askForTurn);
  }

  @Override
  public double slowdown() {
    return slowdown;
  }

  @Override
  public double lastingSlowdown() {
    return lastingSlowdown;
  }

  @Override
  public double cpuWaitShare() {
    return cpuWaitShare;
  }

  @Override
  public Capacity capacity() {
    return capacity;
  }

  private Capacity ownCapacity() {
    return Capacity.newBuilder()
        .setFreeDiskBytes(storage.directory().freeBytes())
        .setHeapBytes(Runtime.getRuntime().maxMemory())
        .build();
  }

  @Override
  public Status status() {
    View now = view;
    if (threads.isStopped()) {
      String reason = failure == null ? "it has stopped" : "it failed: " + failure;
      return new Status(
          false,
          "",
          0,
          now.term(),
          applier.appliedIndex(),
          "a restart, since " + reason,
          List.of(),
          List.of(),
          List.of());
    }
    return new Status(
        self.equals(now.leader()) && applier.leadingTerm() == now.term(),
        now.leader() == null ? "" : now.leader().getAddress(),
        now.leader() == null ? 0 : now.leader().getNumber(),
        now.term(),
        applier.appliedIndex(),
        now.waitingFor(),
        now.newest().getSuspendedList().stream().map(Member::getNumber).toList(),
        stragglers.stream().map(Member::getNumber).toList(),
        unheard.stream().map(Member::getNumber).sorted().toList());
  }

  @Override
  public void close() {
    if (self.equals(view.leader()) && view.voters().size() > 1 && !threads.isStopped()) {
      step(() -> {
        retiring = true;
        raft.retire();
      });
      // Its heir may need its vote.
      var _ = Uninterruptibles.awaitUninterruptibly(succeeded, electionTimeout.multipliedBy(2));
    }
    threads.stop();
    // The loop outlives the rows, so a leader that found no heir must not go on using them.
    var _ = threads.lastOnRaft(applier::deposeNow);
    threads.lastOnRaft(mesh::close).awaitUninterruptibly(STOP_WITHIN.toMillis());
    copier.close();
    threads.awaitStopped(STOP_WITHIN);
    try (stalls) {
      storage.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void step(Runnable event) {
    threads.onRaft(() -> {
      event.run();
      publish();
    });
  }

  private void tick() {
    mesh.linkTo(raft.contacts());
    int graceTicks = 2 * raft.timeoutTicks();
    mesh.tick(graceTicks);
    StallMeter.Lateness late = stalls.read();
    raft.onCpu(late.working(), late.waiting());
    raft.onDelay(late.delay());
    raft.onStall(Math.max(late.stall(), syncer.isOverdue() ? 1 : 0));
    for (String site : List.copyOf(heard)) {
      heard.remove(site);
      raft.onHeardFrom(site);
    }
    raft.setEquipment(machine.equipment());
    raft.setInLeadersCity(machine.isInLeadersCity());
    if (machine.isCondemned()) {
      raft.condemn();
    }
    raft.setCapacity(ownCapacity());
    raft.tick();
    capacity = raft.capacity();
    stragglers = raft.stragglers();
    slowdown = raft.slowdown();
    lastingSlowdown = raft.lastingSlowdown();
    double shareBefore = cpuWaitShare;
    cpuWaitShare = shareBefore + (late.waiting() - shareBefore) / CPU_WAIT_TICKS;
    compactor.tick(view.voters());
    unheard = mesh.silent(graceTicks);
    copier.tick(unheard);
    scrubber.tick();
    if (applier.leadingTerm() != 0) {
      threads.loop().execute(machine::onTick);
    }
    publish();
    if (mustEraseDamaged && view.leader() != null && view.waitingFor().isEmpty()) {
      mustEraseDamaged = false;
      threads.background().execute(storage::eraseDamaged);
    }
  }

  private void publish() {
    View before = view;
    view = View.of(raft);
    List<Member> suspended = view.newest().getSuspendedList();
    if (!suspended.equals(before.newest().getSuspendedList())) {
      LOG.info(
          "the suspended replicas are now {}", suspended.stream().map(Member::getNumber).toList());
    }
    if (raft.isOutOfDisk() != wasOutOfDisk) {
      wasOutOfDisk = !wasOutOfDisk;
      LOG.warn(wasOutOfDisk ? "out of disk, so this replica stores no more" : "it has disk again");
    }
    Member leader = view.leader();
    if (leader != null && !leader.equals(before.leader())) {
      LOG.info("replica {} leads in term {}", leader.getNumber(), view.term());
      if (retiring) {
        succeeded.countDown();
      }
    }
  }

  private void onSynced() {
    raft.onSynced();
    publish();
  }

  private void onAdopted(Snapshot snapshot) {
    step(() -> {
      raft.restore(snapshot);
      compactor.hurryAt(0);
    });
  }

  /** The data is condemned even if the replica is already stopping. */
  private void onDamage(CorruptionException damage) {
    storage.onFailure(damage);
    threads.fail(damage);
  }

  /** Hanging up tells the others to elect a new leader at once. */
  private void halt(Throwable cause) {
    failure = cause;
    var _ = threads.lastOnRaft(mesh::close);
    storage.onFailure(cause);
    if (holdsSecrets && cause instanceof RemovedException) {
      try {
        copier.close();
        storage.erase();
      } catch (IOException e) {
        LOG.error("cannot erase this removed replica's job states: {}", e.toString());
      }
    }
  }

  static Set<Member> toMembers(Map<Integer, String> addresses) {
    var members = new LinkedHashSet<Member>();
    new TreeMap<>(addresses)
        .forEach((n, at) -> members.add(Member.newBuilder().setNumber(n).setAddress(at).build()));
    return members;
  }

  private final class Inputs implements Mesh.Listener {
    @Override
    public void onMessage(Member from, long startId, Message message) {
      raft.receive(from, startId, message);
    }

    @Override
    public void onTold(Member from, ByteString message) {
      if (view.waitingFor().isEmpty() && view.voters().contains(from)) {
        Executor line = machine.mayOvertakeEntries(message) ? threads.loop() : applier::then;
        line.execute(() -> machine.onMessage(from.getNumber(), message));
      }
    }

    @Override
    public void onHeard(Member peer) {
      raft.onHeard(peer);
    }

    @Override
    public void onStarted(Member peer) {
      raft.onStarted(peer);
    }

    @Override
    public void onHungUp(Member peer) {
      raft.onHungUp(peer);
    }
  }

  private final class Outputs implements RaftHost {
    private @Nullable Future<?> alarm;

    @Override
    public void setAlarm(Duration delay) {
      alarm = threads.after(delay, () -> step(raft::onAlarm));
    }

    @Override
    public void cancelAlarm() {
      if (alarm != null) {
        alarm.cancel(false);
      }
    }

    @Override
    public void request(Member to, Message message) {
      mesh.request(to, Frame.newBuilder().setRaft(message).build());
    }

    @Override
    public void reply(Member to, Message message) {
      mesh.reply(to, Frame.newBuilder().setRaft(message).build());
    }

    @Override
    public void afterInput(Runnable action) {
      threads.afterInput(() -> {
        action.run();
        publish();
      });
    }

    @Override
    public Set<Member> listed() {
      return toMembers(peers.listed());
    }

    @Override
    public boolean isRetired(Member member) {
      return peers.isRetired(member.getNumber());
    }

    @Override
    public void onUnsynced() {
      syncer.ask();
    }

    @Override
    public boolean isSyncQuick() {
      return syncer.isQuick();
    }

    @Override
    public boolean condemns(ByteString command) {
      return machine.condemns(command);
    }

    @Override
    public void onCommitted(long index) {
      applier.applyThrough(index);
    }

    @Override
    public boolean isBehind() {
      return applier.isBehind();
    }

    @Override
    public boolean isSwamped() {
      return applier.isSwamped();
    }

    @Override
    public void onLeading(long term) {
      applier.lead(term);
    }

    @Override
    public void onDeposed() {
      applier.depose();
    }

    @Override
    public void onHandingOver(Member heir, String reason) {
      LOG.info("handing over to replica {}, since {}", heir.getNumber(), reason);
    }

    @Override
    public void onRemoved(long index) {
      threads.fail(new RemovedException(self.getNumber(), index));
    }

    @Override
    public void copyRows(Member source) {
      String reason = copier.reasonToDropOldData();
      if (reason != null && log.last().getIndex() > 0) {
        // Nothing is lost: a majority without this replica stored an entry that comes after them
        // all.
        threads.fail(new RenewedReplica.Outdated(reason, raft.prepareToDrop()));
      } else {
        copier.fetch(source, view.voters().stream().filter(voter -> !voter.equals(self)).toList());
      }
    }
  }
}
