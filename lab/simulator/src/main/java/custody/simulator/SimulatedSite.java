package custody.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.Reply;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Committed;
import custody.core.Format;
import custody.core.MemoryStore;
import custody.core.log.Entry;
import custody.promises.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A zone or the sink, with Raft replaced by what it guarantees: one log of committed entries, and
 * leaders that come and go.
 */
abstract class SimulatedSite<T extends Term> {
  /** The rows and the log at some moment. */
  record Backup(Map<ByteString, ByteString> rows, List<Entry> log, long term) {}

  private static final int ENTRIES_IN_BATCH = 7;

  final World world;
  final String name;
  final SimulatedDisk disk = new SimulatedDisk(this);
  private final List<Entry> log = new ArrayList<>();
  private final List<T> deposed = new ArrayList<>();
  private MemoryStore store = new MemoryStore();
  private @Nullable T leader;
  private @Nullable Runnable atNextProposal;
  private Runnable afterEachEntry = () -> {};
  private boolean applying;
  private long terms;
  private int quorumDelayMs = 2;

  SimulatedSite(World world, String name) {
    this.world = world;
    this.name = name;
  }

  /** Starts the site's state machine on these rows. Returns how a follower applies an entry. */
  abstract Consumer<Committed> load(MemoryStore rows);

  /** A state machine that nothing watches. */
  abstract Consumer<Committed> newFollower(MemoryStore rows);

  abstract T newTerm(long number);

  /** Sees each entry as it commits. */
  void beforeApply(Committed entry) {}

  /** Shows the checks whatever the committed entries have written since the last call. */
  void showWrites() {}

  MemoryStore store() {
    return store;
  }

  @Nullable T leader() {
    return leader;
  }

  int quorumDelayMs() {
    return quorumDelayMs;
  }

  void setQuorumDelay(int delayMs) {
    world.trace.note("%s commits in %d ms", name, delayMs);
    quorumDelayMs = delayMs;
  }

  void onNextProposal(Runnable action) {
    atNextProposal = action;
  }

  void afterEachEntry(Runnable action) {
    afterEachEntry = action;
  }

  int countEntries() {
    return log.size();
  }

  long loggedBytes() {
    return log.stream().mapToLong(Entry::getSerializedSize).sum();
  }

  void onProposal() {
    if (atNextProposal != null) {
      world.time.after(world.dice.between(0, 2 * quorumDelayMs), atNextProposal);
      atNextProposal = null;
    }
  }

  void commit(Entry entry, Consumer<Committed> apply) {
    log.add(entry);
    disk.onCommitted(entry);
    var committed = new Committed(entry);
    beforeApply(committed);
    applying = true;
    apply.accept(committed);
    applying = false;
    // A batch of rows catches moves half way. The follower in checkReplay stores none until the
    // end.
    if (log.size() % ENTRIES_IN_BATCH == 0) {
      store.writeHeldBack();
    }
    showWrites();
    afterEachEntry.run();
  }

  /** Whom a caller finds: now and then a deposed leader that does not know it yet. */
  @Nullable T find() {
    deposed.removeIf(term -> term.loop().isKilled());
    return !deposed.isEmpty() && (leader == null || world.dice.percent(30))
        ? world.dice.pick(deposed)
        : leader;
  }

  /** Whether a caller may still find a leader that has been replaced. */
  boolean hasDeposedLeader() {
    return deposed.stream().anyMatch(term -> !term.loop().isKilled());
  }

  /** Gives an input to the leader that a caller finds. With none, it is lost. */
  void deliver(Consumer<T> input) {
    T term = find();
    if (term != null) {
      term.loop().run(() -> input.accept(term));
    }
  }

  /** Sends a request, and returns its reply if neither is lost. */
  void call(String from, Caller caller, Request request, Consumer<Reply> onReply) {
    call(from, caller, request, () -> false, onReply);
  }

  /** {@code expiry} says whether the caller has stopped waiting for this copy. */
  void call(
      String from,
      Caller caller,
      Request request,
      BooleanSupplier expiry,
      Consumer<Reply> onReply) {
    Consumer<Reply> sendBack =
        reply -> world.network.send(name, from, reply, () -> onReply.accept(reply));
    world.network.send(
        from, name, request, () -> deliver(term -> serve(term, caller, request, expiry, sendBack)));
  }

  private void serve(
      T term, Caller caller, Request request, BooleanSupplier expiry, Consumer<Reply> sendBack) {
    world.answers.onRequest(request);
    world.timetable.onArrival(name, request.getAdvance());
    term.leader()
        .onRequest(
            caller,
            request,
            new Answer(
                request.getId(),
                reply -> {
                  // A leader answers while it is still applying the entry that the answer rests on.
                  if (applying) {
                    showWrites();
                  }
                  world.answers.onReply(name, request, reply);
                  new ToldFacts(world).onReply(name, request, reply);
                  world.restoredZones.onReply(name, request, reply);
                  onReply(reply);
                  sendBack.accept(reply);
                },
                expiry));
  }

  /** Sees each reply as it leaves. */
  void onReply(Reply reply) {}

  /** In place of {@link #elect}, where a real Raft says who leads. The newest comes last. */
  void setLeaders(List<T> leaders) {
    deposed.clear();
    deposed.addAll(leaders);
    leader = deposed.isEmpty() ? null : deposed.removeLast();
  }

  void elect() {
    if (leader == null) {
      world.trace.note("%s elects the leader of term %d", name, ++terms);
      leader = newTerm(terms);
      leader.start();
    }
  }

  /**
   * Leaves the site leaderless, with nothing but its rows. Any number of the entries in flight turn
   * out to have been committed. The old leader runs on, on its own rows, until it is killed.
   */
  T depose() {
    T old = requireNonNull(leader);
    leader = null;
    deposed.add(old);
    List<Entry> inFlight = old.depose();
    int survivors = world.dice.between(0, inFlight.size());
    world.trace.note(
        "%s loses its leader, and %d of %d entries survive", name, survivors, inFlight.size());
    world.trace.reachIf(survivors > 0, Rarity.ENTRY_COMMITTED_BY_NEXT_LEADER);
    world.trace.reachIf(survivors < inFlight.size(), Rarity.ENTRY_LOST_WITH_LEADER);
    Consumer<Committed> follower = restart(store.rows());
    inFlight.subList(0, survivors).forEach(entry -> commit(entry, follower));
    return old;
  }

  /** Kills the leader and elects another, which has only the rows, as after a snapshot. */
  void replaceLeader() {
    depose().loop().kill();
    elect();
  }

  /** Raises the site to the newest format, under a new leader. */
  void finalizeFormat() {
    finalizeFormat(Format.NEWEST);
  }

  void finalizeFormat(Format format) {
    depose().loop().kill();
    commit(format.entry(World.START_OF_TIME_MS), restart(store.rows()));
    elect();
  }

  Backup backUp() {
    return new Backup(new HashMap<>(store.rows()), List.copyOf(log), terms);
  }

  /** Puts every replica back to an earlier time, which is outside the promises. */
  void restore(Backup backup) {
    if (leader != null) {
      depose().loop().kill();
    }
    world.trace.note("%s is restored from a backup", name);
    world.answers.onRestored(name);
    log.clear();
    log.addAll(backup.log());
    var _ = restart(backup.rows());
    expectForks();
    elect();
  }

  /** Its next leader has a term that has been used, so workers that outlive it may not obey. */
  void forgetTermsSince(Backup backup) {
    terms = backup.term();
  }

  /** As many cold starts would, each of which skips up to 65,536. */
  void skipTerms(long count) {
    terms += count;
  }

  /** Tells the checks that the site has been restored. */
  void expectForks() {
    world.expectForks();
  }

  Consumer<Committed> restart(Map<ByteString, ByteString> rows) {
    store = new MemoryStore();
    store.rows().putAll(rows);
    return load(store);
  }

  void heal() {
    deposed.forEach(term -> term.loop().kill());
    quorumDelayMs = Math.min(quorumDelayMs, 5);
    elect();
    requireNonNull(leader).loop().resume();
  }

  void checkReplay() {
    var steady = new MemoryStore();
    follow(steady, log);
    // Another crashes half way, and finds that its history was stored ahead of its other rows.
    var crashed = new MemoryStore();
    follow(crashed, log.subList(0, log.size() / 2));
    var replayed = new MemoryStore();
    replayed.rows().putAll(crashed.rows());
    replayed.rows().putAll(Maps.filterKeys(store.rows(), store::mayBeAhead));
    follow(replayed, log.subList(log.size() / 2, log.size()));
    Promise.REPLICAS_AGREE.require(
        steady.rows().equals(store.rows()) && replayed.rows().equals(store.rows()),
        "a follower of %s has other rows than its leader",
        name);
  }

  private void follow(MemoryStore rows, List<Entry> entries) {
    Consumer<Committed> follower = newFollower(rows);
    entries.forEach(entry -> follower.accept(new Committed(entry)));
  }
}
