package custody.replication.raft;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.replication.link.Mesh;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Position;
import custody.replication.raft.World.Packet;
import custody.replication.raft.World.Run;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Runs a {@link World} of three replicas by another simulation's clock. It plays the part of {@code
 * RaftReplica}: it ticks each Raft, syncs its log and carries its messages.
 */
public final class TimedGroup {
  public static final List<Integer> NUMBERS = List.of(1, 2, 3);

  private static final int TICK_MS = (int) Mesh.TICK.toMillis();

  /** The other simulation's time. Actions that are due together run in the order given. */
  public interface Clock {
    long nowMs();

    void after(long delayMs, Runnable action);
  }

  /** An application that has a thread of its own, and so lags behind Raft. */
  public interface Threaded extends Application {
    /** Whether it has done all that Raft has passed to it. */
    boolean isIdle();

    /** Whether it has applied an entry that {@link #condemns} its history. */
    boolean isCondemned();

    void kill();
  }

  /** What a power cut would have left of each disk at one moment. */
  public static final class Disks {
    private final Map<Integer, MemoryStore> byNumber = new HashMap<>();
    private final List<LogRecord> committed;

    private Disks(World world) {
      NUMBERS.forEach(number -> byNumber.put(number, world.disk(number).durablePart()));
      committed = List.copyOf(world.committed);
    }
  }

  /** One direction of a connection. Requests and replies have different connections. */
  private record Way(int from, int to, boolean isReply) {}

  private final Clock clock;
  private final World world;
  private final int mostDelayMs;
  private final Map<Way, Long> lastArrivalsMs = new HashMap<>();
  private final Map<Integer, Long> lastAlarms = new HashMap<>();
  private final Set<Integer> isolated = new HashSet<>();

  /** Each message and each sync takes up to {@code mostDelayMs}. */
  public TimedGroup(long seed, Clock clock, int mostDelayMs, IntFunction<Threaded> applications) {
    this.clock = clock;
    this.mostDelayMs = mostDelayMs;
    world = new World(seed, NUMBERS.size(), World.SUSPEND_TICKS, applications::apply);
    world.syncsLag = true;
    NUMBERS.forEach(number -> clock.after(world.random.nextInt(TICK_MS), () -> tick(number)));
  }

  /** See {@link World#seen}. */
  public Set<String> seen() {
    return world.seen;
  }

  public void propose(int number, long term, ByteString entry) {
    world.run(number).raft.propose(term, entry);
    carryOut();
  }

  public void afterConfirmation(int number, long term, Runnable passed) {
    world.run(number).raft.afterConfirmation(term, passed);
    carryOut();
  }

  public void afterBarrier(int number, long term, Runnable passed) {
    world.run(number).raft.afterBarrier(term, passed);
    carryOut();
  }

  /** As {@code Replica.tell}: a replica that waits at Raft's gate neither tells nor is told. */
  public void tell(int from, int to, Runnable arrival) {
    Run receiver = world.find(to);
    if (receiver != null && isServing(from)) {
      boolean toLeader = receiver.self.equals(world.run(from).raft.leader());
      send(
          new Way(from, to, toLeader),
          () -> {
            if (receiver.equals(world.find(to)) && isServing(to)) {
              arrival.run();
            }
          });
      if (!toLeader) {
        world.run(from).raft.feedAll();
        carryOut();
      }
    }
  }

  /** Whether it runs, and has passed Raft's gate. */
  public boolean isServing(int number) {
    Run run = world.find(number);
    return run != null && run.raft.waitingFor().isEmpty();
  }

  public boolean isCondemned(int number) {
    return world.disk(number).state().getCondemned();
  }

  public boolean hasEveryCommittedEntry(int number) {
    LogRecord last = world.committed.getLast();
    MemoryStore disk = world.disk(number);
    return disk.synced() >= last.getIndex() && disk.termAt(last.getIndex()) == last.getTerm();
  }

  public void start(int number) {
    var _ = world.start(number);
    carryOut();
  }

  /** The others notice at once only if its connections are closed, which a power cut omits. */
  public void kill(int number, boolean closesConnections) {
    Run run = world.run(number);
    application(run).kill();
    world.crash(number);
    for (Run other : closesConnections ? world.runs() : List.<Run>of()) {
      send(
          new Way(number, other.number, /* isReply= */ false),
          () -> {
            if (world.runs().contains(other)) {
              other.raft.onHungUp(run.self);
            }
          });
    }
  }

  /** Has it hand over if it leads, as before a clean stop. */
  public void retire(int number) {
    world.run(number).raft.retire();
    carryOut();
  }

  public void vouch(int number) {
    world.run(number).raft.vouch();
    carryOut();
  }

  public void isolate(int number) {
    isolated.add(number);
  }

  public void reconnect(int number) {
    isolated.remove(number);
  }

  public void pause(int number) {
    world.stall(world.run(number));
  }

  public void resume(int number) {
    world.wake(world.run(number));
    carryOut();
  }

  /** Stores its rows and discards its log, unless it is busy. */
  public void compact(int number) {
    Run run = world.find(number);
    if (run != null && application(run).isIdle()) {
      run.compact();
    }
  }

  public Disks copyDisks() {
    return new Disks(world);
  }

  /** The replica must be stopped. */
  public void putBack(int number, Disks copy) {
    world.replaceDisk(number, requireNonNull(copy.byNumber.get(number)).durablePart());
  }

  /** The replica must be stopped. */
  public void wipe(int number) {
    world.wipe(number);
  }

  /** Tells Raft's checks that only what was committed at the time of this copy still counts. */
  public void expectHistoryOf(Disks copy) {
    world.forgetAfter(Position.getDefaultInstance());
    world.committed.addAll(copy.committed);
  }

  @Override
  public String toString() {
    return world.runs().toString();
  }

  private void tick(int number) {
    clock.after(TICK_MS, () -> tick(number));
    Run run = world.find(number);
    if (run == null || !world.runs().contains(run)) {
      return;
    }
    world.runs().stream().filter(other -> connects(number, other.number)).forEach(run::link);
    if (application(run).isCondemned()) {
      run.raft.condemn();
    }
    run.raft.tick();
    // A copy must have the rows of the position that Raft names.
    if (running().allMatch(any -> application(any).isIdle())) {
      run.finishCopy();
    }
    carryOut();
  }

  /** Starts the sends and the syncs that the last call of a Raft has asked for. */
  private void carryOut() {
    for (Packet packet : world.packets) {
      var way = new Way(packet.from().number, packet.to().number, packet.isReply());
      send(way, () -> world.deliver(packet));
    }
    world.packets.clear();
    for (Run run : world.runs()) {
      long alarm = run.alarm;
      if (alarm != 0 && !Objects.equals(lastAlarms.put(run.number, alarm), alarm)) {
        clock.after(Reserve.PATIENCE.toMillis(), () -> ring(run, alarm));
      }
      if (run.needsSync()) {
        clock.after(delayMs(), () -> sync(run));
      }
    }
  }

  private void ring(Run run, long alarm) {
    lastAlarms.remove(run.number, alarm);
    if (run.alarm == alarm && world.runs().contains(run)) {
      run.ring();
      carryOut();
    }
  }

  private void sync(Run run) {
    if (run.needsSync() && world.runs().contains(run)) {
      run.sync();
      carryOut();
    }
  }

  private void send(Way way, Runnable arrival) {
    long atMs = lastArrivalsMs.merge(way, clock.nowMs() + delayMs(), Math::max);
    clock.after(
        atMs - clock.nowMs(),
        () -> {
          if (connects(way.from, way.to)) {
            arrival.run();
            carryOut();
          }
        });
  }

  private boolean connects(int one, int other) {
    return one == other || !(isolated.contains(one) || isolated.contains(other));
  }

  private int delayMs() {
    return world.random.nextInt(mostDelayMs + 1);
  }

  private Stream<Run> running() {
    return NUMBERS.stream().flatMap(number -> Stream.ofNullable(world.find(number)));
  }

  private static Threaded application(Run run) {
    return (Threaded) run.application;
  }
}
