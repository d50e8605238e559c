package custody.replication.raft;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.replication.proto.HardState;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import custody.replication.proto.Message;
import custody.replication.proto.Position;
import custody.replication.proto.Snapshot;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Real {@link Raft}s on simulated disks and a simulated network, run from a seed. Each promise is
 * checked at the moment that it could break.
 */
final class World {
  static final int ELECTION_TICKS = 8;
  static final int SUSPEND_TICKS = 300 * ELECTION_TICKS;
  static final ByteString HALT = ByteString.copyFromUtf8("halt");

  record Packet(Run from, Run to, Message message) {
    boolean isReply() {
      return Messages.isAnswer(message);
    }
  }

  final Random random;
  final List<Packet> packets = new ArrayList<>();
  final List<LogRecord> committed = new ArrayList<>();

  /** The rare things that have happened, so that a test can show that it reached them. */
  final Set<String> seen = new HashSet<>();

  /** What the site's description lists, in the copy that every replica has. */
  Set<Member> listed = Set.of();

  /** Those that the description shows to have been removed. */
  Set<Member> retired = Set.of();

  boolean copiesFinish = true;

  /** Whether a sync may be left for later, so that other events, and crashes, come before it. */
  boolean syncsLag;

  boolean syncsHang;

  /** Whether a replica that needs a copy first gives up its log and rows. */
  Predicate<Run> drops = _ -> false;

  /** Runs on each replica's disk as it starts. */
  Consumer<MemoryStore> beforeStart = _ -> {};

  Predicate<Packet> cut = _ -> false;
  private final Map<Integer, MemoryStore> disks = new TreeMap<>();
  private final Map<Integer, Run> running = new TreeMap<>();
  private final Map<Long, Run> leaders = new HashMap<>();
  private final Set<Run> stalled = new HashSet<>();
  private final List<Packet> awaitingStalled = new ArrayList<>();
  private final Set<Member> founders;
  private final int suspendTicks;
  private final IntFunction<Application> applications;
  private int proposals;
  private long starts;
  private long alarms;

  World(long seed, int size) {
    this(seed, size, SUSPEND_TICKS);
  }

  World(long seed, int size, int suspendTicks) {
    this(seed, size, suspendTicks, _ -> new Application() {});
  }

  /** Each start of a replica gets a new application, by the replica's number. */
  World(long seed, int size, int suspendTicks, IntFunction<Application> applications) {
    this.applications = applications;
    this.suspendTicks = suspendTicks;
    random = new Random(seed);
    founders = members(IntStream.rangeClosed(1, size));
    IntStream.rangeClosed(1, size).forEach(number -> disks.put(number, new MemoryStore(true)));
    IntStream.rangeClosed(1, size).forEach(this::start);
  }

  /** Lets the election timeout shrink to its least. */
  World calm() {
    pass(100 * ELECTION_TICKS);
    return this;
  }

  static Set<Member> members(IntStream numbers) {
    var members = new LinkedHashSet<Member>();
    numbers.forEach(n -> members.add(Member.newBuilder().setNumber(n).setAddress("r" + n).build()));
    return members;
  }

  Run start(int number) {
    beforeStart.accept(disk(number));
    var run = new Run(number);
    running.put(number, run);
    run.raft.start(run.applied);
    return run;
  }

  private void renew(Run old) {
    seen.add("renewal");
    Position promised = old.raft.prepareToDrop();
    var blank = new MemoryStore(false);
    blank.save(old.disk.state());
    replaceDisk(old.number, blank);
    var run = new Run(old.number);
    running.put(old.number, run);
    run.raft.resume(promised);
  }

  void crash(int number) {
    disks.put(number, disk(number).durablePart());
    running.remove(number);
  }

  MemoryStore disk(int number) {
    return disks.computeIfAbsent(number, _ -> new MemoryStore(false));
  }

  void replaceDisk(int number, MemoryStore disk) {
    crash(number);
    disks.put(number, disk);
  }

  void wipe(int number) {
    replaceDisk(number, new MemoryStore(false));
  }

  /** Those whose thread is free. */
  List<Run> runs() {
    return running.values().stream().filter(run -> !stalled.contains(run)).toList();
  }

  @Nullable Run find(int number) {
    return running.get(number);
  }

  Run run(int number) {
    return requireNonNull(find(number));
  }

  /** The newest that is committed. */
  Membership membership() {
    return committed.reversed().stream()
        .filter(LogRecord::hasMembership)
        .map(LogRecord::getMembership)
        .findFirst()
        .orElse(Membership.newBuilder().addAllVoters(founders).build());
  }

  boolean hasLeader() {
    return runs().stream().anyMatch(Run::leads);
  }

  Run awaitLeader() {
    await("there is one leader", () -> runs().stream().filter(Run::leads).count() == 1);
    return runs().stream().filter(Run::leads).findAny().orElseThrow();
  }

  List<Run> followers() {
    Run leader = awaitLeader();
    return runs().stream().filter(run -> !run.equals(leader)).toList();
  }

  /** The history after this position is given up, as when true data is put back. */
  void forgetAfter(Position last) {
    committed.subList((int) last.getIndex(), committed.size()).clear();
    leaders.keySet().removeIf(term -> term > last.getTerm());
  }

  void isolate(int number) {
    cut = packet -> packet.from.number == number || packet.to.number == number;
  }

  void heal() {
    cut = _ -> false;
  }

  /** The replica's next sync blocks its thread while the script runs. Its links stay open. */
  void stallNextSync(Run run, Runnable script) {
    run.disk.beforeSync =
        () -> {
          run.disk.beforeSync = () -> {};
          stalled.add(run);
          script.run();
          stalled.remove(run);
          packets.addAll(awaitingStalled);
          awaitingStalled.clear();
        };
  }

  /** Blocks the replica's thread until it is woken. Its links stay open. */
  void stall(Run run) {
    stalled.add(run);
  }

  /** It reads all that has been waiting for it, replies first, before it does anything else. */
  void wake(Run run) {
    stalled.remove(run);
    List<Packet> waiting = awaitingStalled.stream().filter(it -> it.to.equals(run)).toList();
    awaitingStalled.removeAll(waiting);
    run.hasBacklog = true;
    waiting.stream().sorted(comparing(it -> !it.isReply())).forEach(this::deliver);
    run.hasBacklog = false;
    run.onInputRead();
  }

  /** Proposes until a new entry is committed. */
  void write() {
    int before = committed.size();
    await(
        "an entry is committed",
        () -> {
          runs().forEach(Run::propose);
          return committed.size() > before;
        });
    pass(4);
  }

  void await(String what, BooleanSupplier condition) {
    for (int ticks = 0; !condition.getAsBoolean(); ticks++) {
      assertThat(ticks)
          .as(() -> "ticks until " + what + ", among " + runs())
          .isLessThan(50 * ELECTION_TICKS);
      pass(1);
    }
  }

  /** Lets time pass, with a prompt network. */
  void pass(int ticks) {
    for (int i = 0; i < ticks; i++) {
      for (Run run : runs()) {
        runs().forEach(run::link);
        double stall = run.stallsPerTick.getAsDouble();
        run.raft.onStall(stall);
        double working = (run.leads() ? 0.9 / Math.max(3, run.slowdown) : 0.01) / (1 + stall);
        run.raft.onCpu(working, working * (run.slowdown - 1));
        run.hears.forEach(run.raft::onHeardFrom);
        run.raft.tick();
        run.finishCopy();
      }
      settle();
    }
  }

  void settle() {
    runs().forEach(Run::sync);
    runs().stream().filter(_ -> packets.isEmpty()).forEach(Run::ring);
    for (int delivered = 0; !packets.isEmpty(); delivered++) {
      assertThat(delivered).as("messages before the group falls quiet").isLessThan(100_000);
      deliver(packets.removeFirst());
      if (packets.isEmpty()) {
        runs().forEach(Run::sync);
      }
      if (packets.isEmpty()) {
        runs().forEach(Run::ring);
      }
    }
  }

  /** Requests and replies travel on different connections, so either may pass the other. */
  void deliverAny() {
    Packet any = packets.get(random.nextInt(packets.size()));
    Packet first =
        packets.stream()
            .filter(it ->
                it.from.equals(any.from) && it.to.equals(any.to) && it.isReply() == any.isReply())
            .findFirst()
            .orElseThrow();
    packets.remove(first);
    deliver(first);
  }

  /** Keeps the links' rule: once a replica has met a new start, it hears no earlier one. */
  void deliver(Packet packet) {
    Run from = packet.from;
    Run to = packet.to;
    if (stalled.contains(to)) {
      awaitingStalled.add(packet);
      return;
    }
    Message message = packet.message;
    boolean reply = packet.isReply();
    Run known = (reply ? to.callees : to.callers).get(from.self);
    if (to.equals(find(to.number))
        && !cut.test(packet)
        && (known == null || known.startId <= from.startId)) {
      if (!reply) {
        to.callers.put(from.self, from);
      }
      to.mayDropItsData = false;
      to.raft.receive(from.self, from.startId, message);
      if (to.mayDropItsData && drops.test(to)) {
        renew(to);
        return;
      }
      to.onInputRead();
      to.syncSoon();
    }
  }

  private void checkSuspensions(Membership before, Membership after) {
    assertThat(after.getVotersList())
        .as("only voters are suspended")
        .containsAll(after.getSuspendedList());
    assertThat(2 * after.getSuspendedCount())
        .as("at most a minority is suspended")
        .isLessThan(after.getVotersCount());
    if (after.getSuspendedCount() > before.getSuspendedCount()) {
      seen.add("suspension");
    } else if (after.getSuspendedCount() < before.getSuspendedCount()
        && after.getVotersList().equals(before.getVotersList())) {
      seen.add("return");
    }
  }

  /** One start of one replica. */
  final class Run implements RaftHost {
    final int number;
    final Member self;
    final Raft raft;
    final MemoryStore disk;
    final Application application;
    boolean knowsItIsRemoved;

    /** Whether the last message that it took found it lacking what its leader has compacted. */
    boolean mayDropItsData;

    boolean behind;
    boolean swamped;
    DoubleSupplier stallsPerTick = () -> 0;
    Set<String> hears = Set.of();

    /** How many seconds its machine takes to give it one of CPU. */
    double slowdown = 1;

    final long startId = ++starts;
    private final Map<Member, Run> callees = new HashMap<>();
    private final Map<Member, Run> callers = new HashMap<>();
    private Snapshot applied;
    private long leadingTerm;
    private int copySource;
    private boolean unsynced;
    private final Queue<Runnable> afterInput = new ArrayDeque<>();
    private boolean hasBacklog;

    /** Tells each alarm from the others, and is 0 while none is set. */
    long alarm;

    Run(int number) {
      this.number = number;
      self = members(IntStream.of(number)).iterator().next();
      disk = disk(number);
      applied = disk.rows;
      application = applications.apply(number);
      application.load(disk.contents);
      var configured = new LinkedHashSet<>(founders);
      configured.add(self);
      raft = new Raft(self, configured, disk, this, ELECTION_TICKS, suspendTicks, random);
    }

    boolean leads() {
      return leadingTerm != 0;
    }

    long appliedIndex() {
      return applied.getPosition().getIndex();
    }

    void propose() {
      raft.propose(leadingTerm, ByteString.copyFromUtf8("entry " + ++proposals));
      syncSoon();
    }

    boolean needsSync() {
      return unsynced;
    }

    void sync() {
      if (unsynced && !syncsHang) {
        unsynced = false;
        disk.sync();
        raft.onSynced();
      }
    }

    private void syncSoon() {
      if (!syncsLag || random.nextBoolean()) {
        sync();
      }
    }

    private void onInputRead() {
      while (!hasBacklog && !afterInput.isEmpty()) {
        afterInput.remove().run();
      }
    }

    @Override
    public void afterInput(Runnable action) {
      afterInput.add(action);
    }

    /** An alarm rings within a tick, but later than a prompt network delivers. */
    void ring() {
      if (alarm != 0) {
        alarm = 0;
        seen.add("late follower");
        raft.onAlarm();
      }
    }

    @Override
    public void setAlarm(Duration delay) {
      alarm = ++alarms;
    }

    @Override
    public void cancelAlarm() {
      alarm = 0;
    }

    @Override
    public void onUnsynced() {
      unsynced = true;
    }

    @Override
    public boolean isSyncQuick() {
      return syncsLag && random.nextBoolean();
    }

    void read(Runnable answered) {
      int known = committed.size();
      raft.afterBarrier(
          leadingTerm,
          () -> {
            assertThat(appliedIndex()).as("no read is stale").isGreaterThanOrEqualTo(known);
            answered.run();
          });
    }

    void confirm(Runnable confirmed) {
      long term = leadingTerm;
      long newestTerm = committed.isEmpty() ? 0 : committed.getLast().getTerm();
      raft.afterConfirmation(
          term,
          () -> {
            assertThat(newestTerm).as("no later leader has committed").isLessThanOrEqualTo(term);
            confirmed.run();
          });
    }

    void link(Run other) {
      if (!equals(other) && !other.equals(callees.put(other.self, other))) {
        raft.onStarted(other.self);
      }
    }

    void compact() {
      disk.rows = applied;
      disk.contents = application.rows();
      disk.discardThrough(appliedIndex());
    }

    void finishCopy() {
      Run source = find(copySource);
      copySource = 0;
      if (copiesFinish
          && source != null
          && source.appliedIndex() > appliedIndex()
          && !leads()
          && Past.leadsUpTo(disk.state(), source.applied.getPosition())) {
        seen.add("copy");
        disk.contents = source.application.rows();
        application.load(disk.contents);
        adopt(source.applied);
      }
    }

    void adopt(Snapshot rows) {
      applied = rows;
      disk.rows = rows;
      raft.restore(rows);
    }

    @Override
    public void request(Member to, Message message) {
      if (message.getAppend().hasFresh()) {
        seen.add("fresh entry");
      }
      if (message.hasTakeOver()) {
        seen.add("handover");
      }
      if (message.hasCanvass() && !message.getCanvass().getTrial()) {
        assertVoteIsStored(message.getTerm(), self);
      }
      send(callees.get(to), message);
    }

    @Override
    public void reply(Member to, Message message) {
      if (message.getAppended().hasGap()) {
        seen.add("gap");
      }
      assertThat(message.getAppended().getStored())
          .as("only what is synced is acknowledged")
          .isLessThanOrEqualTo(disk.synced());
      if (message.getVote().getGranted() && !message.getVote().getTrial()) {
        assertVoteIsStored(message.getTerm(), to);
      }
      send(callers.get(to), message);
    }

    @Override
    public Set<Member> listed() {
      return listed;
    }

    @Override
    public boolean isRetired(Member member) {
      return retired.contains(member);
    }

    @Override
    public boolean condemns(ByteString command) {
      return command.equals(HALT) || application.condemns(command);
    }

    @Override
    public void onCommitted(long index) {
      while (appliedIndex() < index) {
        LogRecord record = requireNonNull(disk.read(appliedIndex() + 1));
        if (record.getIndex() > committed.size()) {
          assertThat(disk.synced())
              .as("a replica has synced what it commits")
              .isGreaterThanOrEqualTo(record.getIndex());
          if (!leads() && raft.leader() != null && !self.equals(raft.leader())) {
            seen.add("commit known first to a follower");
          }
          if (record.hasMembership()) {
            checkSuspensions(membership(), record.getMembership());
          }
          committed.add(record);
        }
        assertThat(record)
            .as("a committed entry never changes")
            .isEqualTo(committed.get((int) appliedIndex()));
        var next = applied.toBuilder().setPosition(disk.positionAt(record.getIndex()));
        applied =
            (record.hasMembership() ? next.setMembership(record.getMembership()) : next).build();
        application.apply(record);
      }
    }

    @Override
    public boolean isBehind() {
      return behind;
    }

    @Override
    public boolean isSwamped() {
      return swamped;
    }

    @Override
    public void onLeading(long term) {
      leadingTerm = term;
      assertThat(applied.getPosition().getTerm()).as("earlier terms are applied").isEqualTo(term);
      assertThat(leaders.put(term, this)).as("a term has one leader").isNull();
      application.onLeading(term);
    }

    @Override
    public void onDeposed() {
      leadingTerm = 0;
      application.onDeposed();
    }

    @Override
    public void onHandingOver(Member heir, String reason) {
      seen.add("ill leader");
    }

    /** Carries on, so that the simulation can add it again. */
    @Override
    public void onRemoved(long index) {
      seen.add("removal");
      knowsItIsRemoved = true;
      assertThat(committed.get((int) index - 1).getMembership().getVotersList())
          .as("only a replica that was removed is told so")
          .isNotEmpty()
          .doesNotContain(self);
    }

    @Override
    public void copyRows(Member source) {
      copySource = source.getNumber();
      mayDropItsData = disk.last().getIndex() > 0;
    }

    @Override
    public String toString() {
      return "%n%d: term %d, log %d:%d..%d:%d, applied %d, voters %s, later %s, suspended %s, leads %s, waits for '%s'"
          .formatted(
              number,
              raft.term(),
              disk.base().getTerm(),
              disk.base().getIndex(),
              disk.last().getTerm(),
              disk.last().getIndex(),
              appliedIndex(),
              numbers(raft.voters()),
              disk.membershipsAfter(disk.state().getSettled().getIndex()).stream()
                  .map(later -> numbers(later.getVotersList()))
                  .toList(),
              numbers(raft.membership().getSuspendedList()),
              leads(),
              raft.waitingFor());
    }

    private void assertVoteIsStored(long term, Member candidate) {
      assertThat(disk.state())
          .as("a vote is stored before it counts")
          .returns(term, HardState::getTerm)
          .returns(candidate, HardState::getVotedFor);
    }

    private static List<Integer> numbers(List<Member> members) {
      return members.stream().map(Member::getNumber).toList();
    }

    private void send(@Nullable Run to, Message message) {
      if (to != null) {
        packets.add(new Packet(this, to, message));
      }
    }
  }
}
