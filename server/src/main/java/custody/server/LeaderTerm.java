package custody.server;

import custody.api.Caller;
import custody.api.Calls;
import custody.api.Reply;
import custody.api.Request;
import custody.core.Answer;
import custody.core.EntryCodec;
import custody.core.Host;
import custody.core.Leader;
import custody.core.log.ClockAdjustments;
import custody.core.log.Entry;
import custody.replication.Replica;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One term in which this replica leads, with the calls that it is serving. Used on the loop. */
final class LeaderTerm implements Host, Loop.Chores {
  private static final Executor HELPER = newThread("helper");
  private static final Executor READER = newThread("reader");

  /** One does about 6 Gbit/s. The others also keep a disk busy. */
  private static final Executor CIPHERS =
      Executors.newFixedThreadPool(3, Thread.ofPlatform().daemon().name("cipher-", 1).factory());

  private final long term;
  private final Replica replica;
  private final Membership membership;
  private final ReleaseCheck releases;
  private final Loop loop;
  private final Encoder entries;
  private final Leader leader;
  private final Set<Consumer<Throwable>> calls = new HashSet<>();
  private final List<Runnable> afterFlush = new ArrayList<>();
  private final ClientStreams clientStreams = new ClientStreams();
  private final AnsweredCalls answeredCalls = new AnsweredCalls(System.nanoTime());
  private final RerunCalls rerunCalls = new RerunCalls(answeredCalls.termBeganNanos());
  private final RecentLooks looks = new RecentLooks();
  private boolean over;

  LeaderTerm(
      long term,
      Replica replica,
      Machine machine,
      Membership membership,
      ReleaseCheck releases,
      Loop loop) {
    this.term = term;
    this.replica = replica;
    this.membership = membership;
    this.releases = releases;
    this.loop = loop;
    this.entries = new Encoder(loop);
    this.leader = machine.lead(term, this, this::whileLeading);
  }

  /** Runs the task on the loop, unless the term has ended by then. */
  private void whileLeading(Runnable task) {
    loop.execute(() -> {
      if (!over) {
        task.run();
      }
    });
  }

  long term() {
    return term;
  }

  Leader leader() {
    return leader;
  }

  ClientStreams clientStreams() {
    return clientStreams;
  }

  AnsweredCalls answeredCalls() {
    return answeredCalls;
  }

  RerunCalls rerunCalls() {
    return rerunCalls;
  }

  RecentLooks looks() {
    return looks;
  }

  boolean isOver() {
    return over;
  }

  /** {@code expiry} says whether the caller has stopped waiting. Only a change heeds it. */
  void onRequest(Caller caller, Request request, BooleanSupplier expiry, Consumer<Reply> replies) {
    looks.note(request);
    Consumer<Reply> reply = AdminLog.watch(caller, request, replies);
    Answer answer =
        Calls.changes(request)
            ? new Answer(request.getId(), reply, expiry)
            : new Answer(request.getId(), reply);
    if (request.hasSetSite()) {
      membership.setSite(leader, caller, request, answer);
    } else if (request.hasFinalize()) {
      releases.finalizeSite(leader, this::whileLeading, caller, request, answer);
    } else {
      leader.onRequest(caller, request, answer);
    }
  }

  /** Has the call failed if the term ends before it does. */
  void track(Consumer<Throwable> fail) {
    calls.add(fail);
  }

  void forget(Consumer<Throwable> fail) {
    calls.remove(fail);
  }

  /** Runs the action once, at the end of this turn of the loop. */
  void afterFlush(Runnable action) {
    afterFlush.add(action);
  }

  void end(Throwable notLeader) {
    over = true;
    leader.close();
    List.copyOf(calls).forEach(fail -> fail.accept(notLeader));
  }

  @Override
  public void tick() {
    leader.tick();
    membership.tick();
  }

  @Override
  public void flush() {
    leader.flush();
    afterFlush.forEach(Runnable::run);
    afterFlush.clear();
  }

  @Override
  public boolean isPacing() {
    return leader.isPacing();
  }

  @Override
  public long monotonicMs() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }

  @Override
  public @Nullable ClockAdjustments clockAdjustments() {
    return KernelClocks.adjustments();
  }

  @Override
  public long wallMs() {
    return System.currentTimeMillis();
  }

  @Override
  public void propose(Entry entry) {
    entries.run(entry.getSerializedSize(), () -> replica.propose(term, EntryCodec.encode(entry)));
  }

  @Override
  public void afterConfirmation(Runnable action) {
    replica.afterConfirmation(term, () -> whileLeading(action));
  }

  @Override
  public void afterBarrier(Runnable action) {
    replica.afterBarrier(term, action);
  }

  @Override
  public void aside(Supplier<Runnable> work) {
    runOn(HELPER, work);
  }

  @Override
  public void readAside(Supplier<Runnable> query) {
    runOn(READER, query);
  }

  @Override
  public void encryptAside(Supplier<Runnable> work) {
    runOn(CIPHERS, work);
  }

  private static Executor newThread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name(name).factory());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The loop gets its outcome.
  private void runOn(Executor thread, Supplier<Runnable> work) {
    var done = CompletableFuture.supplyAsync(work, thread);
    done.whenComplete((_, _) ->
        loop.execute(() -> {
          if (!over) {
            done.join().run();
          }
        }));
  }

  @Override
  public void askForTurn() {
    loop.askForTurn();
  }

  @Override
  public void inSpareTime(Runnable slice) {
    loop.inSpareTime(() -> {
      if (!over) {
        slice.run();
      }
    });
  }

  @Override
  public void askForTurnAfter(long ms) {
    var _ = loop.thread().schedule(this::askForTurn, ms, TimeUnit.MILLISECONDS);
  }

  @Override
  public double lastingSlowdown() {
    return replica.lastingSlowdown();
  }

  @Override
  public double cpuWaitShare() {
    return replica.cpuWaitShare();
  }

  @Override
  public long freeDiskBytes() {
    return replica.capacity().getFreeDiskBytes();
  }

  @Override
  public long replicaHeapBytes() {
    return replica.capacity().getHeapBytes();
  }
}
