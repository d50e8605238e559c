package custody.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import custody.api.Advanced;
import custody.api.Caller;
import custody.api.ExcuseZonesRequest;
import custody.api.Federation;
import custody.api.Payment;
import custody.api.RecoveringZone;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.SinkJob;
import custody.api.Written;
import custody.core.Committed;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.log.Command;
import custody.core.log.ShardNote;
import custody.core.sink.Ledger;
import custody.core.sink.Shard;
import custody.core.sink.SinkState;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.time.Clocks;
import custody.promises.Promise;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard of the real sink, with every row that it writes shown to the {@link Books}. */
final class SimulatedSink extends SimulatedSite<SinkTerm> {
  /** The zones that its federation file lacks. */
  final Set<String> unannounced = new HashSet<>();

  /** Null unless {@link #setUpOffsiteLog} was called. It survives a restore. */
  @Nullable SimulatedOffsite offsite;

  /** Whether later leaders that have no log are started with {@code offsite=none}. */
  boolean waivesOffsiteLog = true;

  final List<Machine> machines;

  /** Some have rebooted, and the shard has yet to note their clocks. */
  boolean isRebooting;

  /** Its process runs on through a restore of the other two, for which the operator has vouched. */
  @Nullable Machine survivor;

  private final Shard shard;

  /** By id, the last zone that has reserved it. A recovery takes nothing from this. */
  private final Map<String, String> reservations = new HashMap<>();

  /** By position in the log, how far the date was set there. A recovery takes nothing from this. */
  private final NavigableMap<Long, Long> settingsOfDate = new TreeMap<>();

  private @Nullable SinkState state;
  private long payments;
  private boolean restored;
  private boolean expectsRightDates;
  private @Nullable SimulatedDatabase database;

  /** Whether it runs on a backup, which the books are ahead of. */
  private boolean hasLostData;

  private boolean mayHalt;
  private long firstAbsenceAt = Long.MAX_VALUE;
  private @Nullable SinkRecovery recovery;

  SimulatedSink(World world, Shard shard) {
    super(world, shard.site());
    this.shard = shard;
    this.machines = Machine.ofOneShard(world.time);
  }

  @Override
  Consumer<Committed> load(MemoryStore rows) {
    state =
        new SinkState(
            shard,
            new Ledger(rows) {
              @Override
              public void save(LedgerJob changed) {
                SinkJob job = changed.row();
                Promise.ONE_CHAIN.require(
                    world.shards.siteOf(job.getJob()).equals(name),
                    "%s has a second home in %s",
                    job.getJob(),
                    name);
                if (!hasLostData && !isRecovering(job)) {
                  world.books.onJob(job);
                }
                if (!hasLostData) {
                  reservations.put(job.getJob(), job.getReservedBy());
                }
                super.save(changed);
              }

              @Override
              public long addPayment(Payment payment) {
                onPayment(payment);
                return super.addPayment(payment);
              }
            });
    return state::apply;
  }

  private void onPayment(Payment payment) {
    if (hasLostData) {
      Promise.PAID_ONCE.require(
          payment.getStep() > world.books.steps(payment.getJob()),
          "the restored %s paid step %d of %s again",
          name,
          payment.getStep(),
          payment.getJob());
      return;
    }
    Promise.LEDGER_ONLY_GROWS.require(
        payment.getSequence() == ++payments,
        "%s gave out sequence %d again",
        name,
        payment.getSequence());
    Promise.EXACT_WRITE_OFF.require(
        !requireNonNull(state).declaredLost().contains(payment.getZone()),
        "%s paid after it was declared lost",
        payment.getZone());
    if (recovery != null && payment.getStep() <= world.books.steps(payment.getJob())) {
      recovery.onLostStep(payment);
      world.books.onLostStep(payment);
      return;
    }
    Promise.PAID_ONCE.require(!payment.getInDoubt(), "a step that was never paid is in doubt");
    checkDate(payment);
    world.books.onPayment(payment);
  }

  @Override
  Consumer<Committed> newFollower(MemoryStore rows) {
    return new SinkState(shard, new Ledger(rows))::apply;
  }

  @Override
  void beforeApply(Committed entry) {
    if (entry.commands().stream().anyMatch(Command::hasNoteAbsence)) {
      firstAbsenceAt = Math.min(firstAbsenceAt, ledger().history().position());
    }
    entry.commands().stream()
        .filter(Command::hasNoteShard)
        .forEach(command -> noteOffset(command.getNoteShard().getOffsetMs()));
    if (offsite != null) {
      offsite.onEntry(entry, ledger().totals().getPayments());
    }
    entry.commands().forEach(command -> world.writeOffs.beforeApply(this, command));
  }

  private void noteOffset(long offsetMs) {
    long byMs = Math.abs(offsetMs - note().getOffsetMs());
    settingsOfDate.merge(ledger().history().position() + 1, byMs, Long::sum);
  }

  /** Its last note of its clocks. */
  ShardNote note() {
    return requireNonNullElse(
        store().get(Key.of('w'), ShardNote.parser()), ShardNote.getDefaultInstance());
  }

  /** The sum of the date's settings, forward or back, from this position of the log on. */
  long dateSetSinceMs(long position) {
    return settingsOfDate.tailMap(position).values().stream().mapToLong(it -> it).sum();
  }

  @Override
  SinkTerm newTerm(long number) {
    Machine machine = machines.get((int) (number % machines.size()));
    return feedDatabaseFrom(new SinkTerm(world, this, number, requireNonNull(state), machine));
  }

  SinkTerm feedDatabaseFrom(SinkTerm term) {
    if (database != null) {
      database.feedFrom(term.leader(), term.loop());
    }
    return term;
  }

  /** Call it before the first leader is elected. */
  void addDatabase() {
    database = new SimulatedDatabase(world.time, this::onReleased);
  }

  private void onReleased(long sequence) {
    if (offsite != null) {
      offsite.onReleased(sequence);
    }
  }

  @Nullable SimulatedDatabase database() {
    return database;
  }

  boolean hasShippedAnAbsence() {
    return requireNonNull(offsite).lastFile().getEnd().getPosition() > firstAbsenceAt;
  }

  List<RecoveringZone> recoveringZones() {
    return requireNonNull(state).recoveringZones();
  }

  List<String> lostReservationsOf(String zone) {
    return Maps.filterValues(reservations, zone::equals).keySet().stream()
        .filter(id ->
            ledger().job(id) == null
                || !requireNonNull(ledger().job(id)).getReservedBy().equals(zone))
        .toList();
  }

  boolean hasHalted() {
    return !requireNonNull(state).ledger().history().halted().isEmpty();
  }

  @Override
  void showWrites() {
    Promise.NO_FALSE_ALARM.require(mayHalt || !hasHalted(), "%s has halted on its true data", name);
  }

  /** Makes an empty off-site log, and gives the setting to every later leader. */
  SimulatedOffsite setUpOffsiteLog() {
    offsite = new SimulatedOffsite(world, shard);
    excuseEarlierLogUntilBegun(offsite);
    return offsite;
  }

  /** As the runbook says, the operator does this only for a shard that has its own data. */
  void replaceOffsiteLog(int takesMs) {
    SimulatedOffsite log = offsite;
    if (log != null && !hasLostData && !world.dataLosses.isRecovering()) {
      log.moveAside();
      world.time.after(
          takesMs,
          () -> {
            log.initialize();
            excuseEarlierLogUntilBegun(log);
          });
    }
  }

  private void excuseEarlierLogUntilBegun(SimulatedOffsite log) {
    var excuse = ExcuseZonesRequest.newBuilder().setEarlierLog(true);
    Request request = Request.newBuilder().setExcuseZones(excuse).build();
    Consumer<Reply> onReply =
        it ->
            world.trace.reachIf(
                it.getExcuseZones().getExcusedEarlierLog(), Rarity.EARLIER_LOG_EXCUSED);
    world.time.after(
        1000,
        () -> {
          if (log.lastFile().hasEnd()) {
            return;
          }
          if (!hasLostData) {
            deliver(term -> term.leader().onRequest(operator(), request, onReply));
          }
          excuseEarlierLogUntilBegun(log);
        });
  }

  private Caller operator() {
    return new Caller(name, Caller.Role.OPERATOR, "admin");
  }

  boolean hasBeenRestored() {
    return restored;
  }

  Ledger ledger() {
    return requireNonNull(state).ledger();
  }

  @Override
  void checkReplay() {
    super.checkReplay();
    if (offsite != null && offsite.lastFile().hasEnd() && !hasHalted()) {
      var _ = world.time.runUntil(offsite::hasWholeBackup, 5000, 120_000);
      offsite.checkRebuild(store(), ledger().history().position(), backUp().log());
    }
  }

  /** The operator ends the shard's wait for these zones after a cold start. */
  Call excuse(String... zones) {
    var excuse = ExcuseZonesRequest.newBuilder().addAllZones(List.of(zones));
    return new Call(world, this, operator(), Request.newBuilder().setExcuseZones(excuse).build());
  }

  /** From now on its clocks agree, and it has no reason to doubt them. */
  void expectRightDates() {
    expectsRightDates = true;
  }

  private void checkDate(Payment payment) {
    long aheadMs = payment.getTimeMs() - machines.getFirst().wallMs();
    Promise.TRUE_DATES.require(
        !expectsRightDates || Math.abs(aheadMs) <= 2 * Clocks.TOLERANCE_MS,
        "%s dated a payment %d ms ahead of its clocks",
        name,
        aheadMs);
  }

  /** The next leader finds that every replica has restarted. */
  void restartProcesses() {
    machines.forEach(Machine::restartProcess);
  }

  @Override
  void restore(Backup backup) {
    machines.stream().filter(it -> !it.equals(survivor)).forEach(Machine::restartProcess);
    survivor = null;
    restored = true;
    super.restore(backup);
    mayHalt = true;
  }

  /** The same, for a caller that knows whether the backup lacks anything. */
  void restore(Backup backup, boolean isTrueData) {
    Promise.LEDGER_ONLY_GROWS.require(
        !world.books.isBackupServing(), "the restored %s gave a mark", name);
    restore(backup);
    hasLostData = mayHalt = !isTrueData;
  }

  /** Starts new replicas, on new machines, with rows that were rebuilt from the off-site log. */
  void recoverOn(Backup rebuilt, SinkRecovery by) {
    recovery = by;
    machines.forEach(Machine::reboot);
    restore(rebuilt);
    mayHalt = false;
    payments = ledger().totals().getPayments();
  }

  /** Empty unless it runs on what a recovery has rebuilt. */
  Optional<SinkRecovery> recovery() {
    return Optional.ofNullable(hasLostData ? null : recovery);
  }

  /** Its log has been claimed. */
  void expectHalt() {
    mayHalt = true;
  }

  /** Whether a recovered shard has only got back to a record that the books have already. */
  private boolean isRecovering(SinkJob job) {
    return recovery != null
        && world.books.hasTaken(
            job.getJob(), world.books.inChain(job.getJob(), job.getHead().getHash()));
  }

  /** A restored shard must confirm nothing, so no zone has cause to fork. */
  @Override
  void expectForks() {}

  @Override
  void heal() {
    super.heal();
    SinkTerm term = requireNonNull(leader());
    if (machines.stream().map(Machine::wallAheadMs).distinct().count() > 1) {
      term.setWrongClock(0);
    }
    term.startFollower();
    if (offsite != null) {
      offsite.heal();
    }
    if (database != null) {
      database.setDown(false);
    }
  }

  Federation federation() {
    return Shards.federationOf(
        Shards.sitesIn(world.federation()).stream()
            .filter(site -> !unannounced.contains(site.getName()))
            .toList());
  }

  @Override
  void onReply(Reply reply) {
    reply.getListPayments().getPaymentsList().stream()
        .mapToLong(Payment::getSequence)
        .max()
        .ifPresent(this::onReleased);
    Promise.LEDGER_ONLY_GROWS.require(
        !hasLostData
            || !reply.hasListPayments()
            || ledger().totals().getJobs() > 0
            || hasDeposedLeader(),
        "the restored %s passed for an empty one",
        name);
    if (hasLostData && reply.hasMark() && !hasDeposedLeader()) {
      // The run has failed. It goes on through the forks that follow, to show any double payment.
      world.books.onBackupServing();
      world.expectForks();
    }
    for (Advanced advanced : reply.getAdvance().getJobsList()) {
      world.trace.reachIf(advanced.getResult() == Advanced.Result.BEHIND, Rarity.SINK_BEHIND);
      world.trace.reachIf(advanced.getResult() == Advanced.Result.FORKED, Rarity.SINK_FORKED);
    }
    for (Written written : reply.getWrite().getResultsList()) {
      world.trace.reachIf(written.getResult() == Written.Result.STALE, Rarity.STALE_WRITE_REJECTED);
      world.trace.reachIf(written.getResult() == Written.Result.REPEATED, Rarity.WRITE_REPEATED);
      world.trace.reachIf(written.getResult() == Written.Result.EARLY, Rarity.WRITE_EARLY);
      world.trace.reachIf(
          written.getResult() == Written.Result.NOT_YET, Rarity.WRITE_BEFORE_ITS_EPOCH);
      world.trace.reachIf(written.getResult() == Written.Result.CONFLICT, Rarity.REPLAY_DIFFERED);
    }
  }
}
