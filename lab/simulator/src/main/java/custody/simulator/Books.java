package custody.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Payment;
import custody.api.PaymentIds;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.client.worker.Step;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import custody.lineage.Succession;
import custody.promises.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Watches each row that the sink writes. These checks hold even when a zone lies. */
final class Books {
  private static final class Account {
    @Nullable CustodyRecord head;
    ByteString headHash = ByteString.EMPTY;
    ByteString beforeTakeover = ByteString.EMPTY;

    /** What the sink had taken after a record that both it and the writer have lost since. */
    final List<CustodyRecord> lost = new ArrayList<>();

    final Set<ByteString> replacedAborts = new HashSet<>();

    /** The sink must ask the zones for the records that it took before it was finalized. */
    long firstKeptPosition;

    ByteString state = ByteString.EMPTY;
    ByteString previousState = ByteString.EMPTY;
    long steps;

    /** How many of those the ledger lacks, since a recovery lost them. */
    long lostSteps;

    final List<Long> stepsAtRecoveries = new ArrayList<>();
    ByteString salt = ByteString.EMPTY;
    ByteString tag = ByteString.EMPTY;
    boolean isLive;
    boolean isPaused;
    final LiveBooks live = new LiveBooks();

    /** The version that the lineage states, and the one that left the state after each step. */
    int version = 1;

    final List<Integer> versions = new ArrayList<>(List.of(1));
    ByteString firstState = ByteString.EMPTY;

    /** By step: of the state after it, and of what each upgrade then made of that. */
    final Multimap<Long, Integer> hashCodes = HashMultimap.create();

    ByteString stateFor(long step, ByteString before) {
      int next = versions.get((int) step);
      return LaterVersion.forStep(
          LaterVersion.converted(before, versions.get((int) step - 1), next), next);
    }

    void noteHashCode() {
      if (!state.isEmpty()) {
        hashCodes.put(steps, LaterVersion.converted(state, versions.getLast(), version).hashCode());
      }
    }

    /** Of the state after each step. */
    final List<ByteString> stateHashes = new ArrayList<>();

    /** A zone that held it lied about its state, so only the order of its steps can be checked. */
    boolean misused;
  }

  private final Lineages lineages;
  private final Timetable timetable;
  private final Map<String, Account> accounts = new HashMap<>();
  private final Set<ByteString> requested = new HashSet<>();
  private final Map<ByteString, ByteString> firstStates = new HashMap<>();
  private final Map<ByteString, ByteString> salts = new HashMap<>();
  private boolean isBackupServing;
  private boolean mayLoseSteps;

  Books(Lineages lineages, Timetable timetable) {
    this.timetable = timetable;
    this.lineages = lineages;
  }

  /** A restored shard has begun to serve. The books do not see what it takes. */
  void onBackupServing() {
    isBackupServing = true;
  }

  boolean isBackupServing() {
    return isBackupServing;
  }

  /** Every shard has been finalized, and keeps the records that it takes from now on. */
  void onUpgraded() {
    accounts.values().stream()
        .filter(it -> it.head != null)
        .forEach(it -> it.firstKeptPosition = requireNonNull(it.head).getPosition() + 1);
  }

  /** A zone that is lost may not have offered its earlier records yet. */
  boolean mustKeep(HashedRecord hashed, boolean isWriterLost) {
    String job = hashed.record().getJob();
    return hasTaken(job, hashed.hash())
        && (!isWriterLost || hashed.record().getPosition() >= account(job).firstKeptPosition);
  }

  void expectCreate(ByteString state) {
    requested.add(state);
  }

  void onCreate(ByteString salt, ByteString state) {
    Promise.PAID_ONCE.require(requested.contains(state), "a job has a state that nobody gave it");
    firstStates.put(Hashes.state(salt, state), state);
    salts.put(Hashes.state(salt, state), salt);
  }

  void onJob(SinkJob job) {
    if (!job.hasHead()) {
      return;
    }
    Account account = account(job.getJob());
    if (account.head == null && !account.lost.isEmpty() && !account.lost.contains(createOf(job))) {
      beginAgain(job);
    } else {
      extend(account, job.getHead().getHash());
    }
  }

  private CustodyRecord createOf(SinkJob job) {
    return chainTo(lineages.withHash(job.getHead().getHash())).toList().getLast();
  }

  /**
   * The id's first job is lost, and another has it. Only a repeat of the same request may inherit
   * the first one's steps, as steps in doubt, and their schedule.
   */
  private void beginAgain(SinkJob job) {
    var account = new Account();
    Account first = requireNonNull(accounts.put(job.getJob(), account));
    account.lost.addAll(first.lost);
    String request = createOf(job).getRequestId();
    boolean isRepeat =
        first.lost.stream()
            .anyMatch(it -> it.getType() == RecordType.CREATE && it.getRequestId().equals(request));
    Promise.PAID_ONCE.require(
        job.getLastStep() <= (isRepeat ? first.steps : 0),
        "%s begins after step %d, which was another job's",
        job.getJob(),
        job.getLastStep());
    while (account.steps < job.getLastStep()) {
      account.steps++;
      account.versions.add(1);
      account.stateHashes.add(ByteString.EMPTY);
    }
    extend(account, job.getHead().getHash());
    if (account.steps == 0) {
      timetable.onCreatedAgain(createOf(job));
    }
  }

  /**
   * Takes the job's chain back to before the first record that the sink lacks and its writer has
   * forgotten. Returns whether there is one. A peer's copy may yet bring it back.
   */
  boolean dropWhatBothHaveLost(String job, SinkJob row, Predicate<CustodyRecord> isForgotten) {
    Account account = account(job);
    CustodyRecord atSink = lineages.withHash(inChain(job, row.getHead().getHash()));
    List<CustodyRecord> lacked = chainTo(account.head).takeWhile(it -> !it.equals(atSink)).toList();
    List<CustodyRecord> lost = lacked.reversed().stream().dropWhile(isForgotten.negate()).toList();
    if (lost.isEmpty()) {
      return false;
    }
    account.lost.addAll(lost);
    account.headHash = lost.getFirst().getPrevious();
    account.head = lineages.withHash(account.headHash);
    account.version = 1;
    account.isPaused = false;
    if (account.head != null) {
      chainTo(account.head).toList().reversed().forEach(it -> noteLabels(account, it));
    }
    return true;
  }

  /** A recovered shard's head, or its Seal if it is an Abort that another verdict had replaced. */
  ByteString inChain(String job, ByteString head) {
    return account(job).replacedAborts.contains(head) && !hasTaken(job, head)
        ? requireNonNull(lineages.withHash(head)).getPrevious()
        : head;
  }

  /** Those of the job's {@linkplain #dropWhatBothHaveLost lost} records that have not come back. */
  Stream<CustodyRecord> stillLost(String job) {
    return account(job).lost.stream().filter(it -> chainTo(head(job)).noneMatch(it::equals));
  }

  boolean hasLostAny(String job) {
    return !account(job).lost.isEmpty();
  }

  /** Whether the sink had this record, and {@linkplain #dropWhatBothHaveLost lost} it. */
  boolean hasLost(CustodyRecord record) {
    return account(record.getJob()).lost.contains(record);
  }

  private void extend(Account account, ByteString hash) {
    if (hash.equals(account.headHash)) {
      return;
    }
    Promise.ONE_CHAIN.require(!hash.isEmpty(), "the sink changed branches after %s", account.head);
    if (account.head != null
        && account.head.getType() == RecordType.ABORT
        && hash.equals(account.head.getPrevious())) {
      // Z1: an Abort is final only with its Return, so another verdict may follow its Seal.
      account.replacedAborts.add(account.headHash);
      return;
    }
    CustodyRecord record = lineages.withHash(hash);
    Promise.SIGNED_IS_COMMITTED.require(
        record != null, "the sink took a record that no zone has committed");
    extend(account, requireNonNull(record).getPrevious());
    if (record.getType() == RecordType.TAKEOVER) {
      account.beforeTakeover = account.headHash;
      lineages.onTakenOver(record);
    }
    account.head = record;
    account.headHash = hash;
    account.misused |= record.getReason().equals(Liar.REASON);
    if (record.getType() == RecordType.CREATE) {
      account.state = requireNonNull(firstStates.get(record.getStateHash()));
      account.salt = requireNonNull(salts.get(record.getStateHash()));
      account.tag = hash.substring(0, PaymentIds.TAG_BYTES);
      account.isLive = record.getKind().equals(ListeningJob.KIND);
      account.firstState = account.state;
      account.noteHashCode();
      recompute(account);
    } else if (record.getType() == RecordType.SEAL && record.getStep() > 0 && !account.misused) {
      Promise.PAID_ONCE.require(
          record.getStep() <= account.steps
              && account.stateHashes.get((int) record.getStep() - 1).equals(record.getStateHash()),
          "%s was sealed with a state that the sink never confirmed",
          record.getJob());
    }
    noteLabels(account, record);
  }

  private void noteLabels(Account account, CustodyRecord record) {
    if (record.getType() == RecordType.REASSIGN && record.getLabels().contains("version=")) {
      account.version =
          Math.max(account.version, Integer.parseInt(record.getLabels().replaceAll("\\D", "")));
      if (record.getLabels().startsWith("first")) {
        account.versions.set(0, account.version);
      }
      account.noteHashCode();
      recompute(account);
    } else if (record.getType() == RecordType.REASSIGN && !record.getLabels().isEmpty()) {
      account.isPaused = record.getLabels().equals("paused=true");
    }
  }

  void onPayment(Payment payment) {
    String job = payment.getJob();
    Account account = account(job);
    CustodyRecord head = account.head;
    Promise.STALE_REJECTED.require(
        head != null
            && head.getEpoch() == payment.getEpoch()
            && endedEpoch(job) < payment.getEpoch()
            && head.getZone().equals(payment.getZone()),
        "%s paid for %s in epoch %d, which is not open there",
        payment.getZone(),
        job,
        payment.getEpoch());
    Promise.PAID_ONCE.require(
        payment.getStep() == account.steps + 1,
        "step %d of %s was paid after step %d",
        payment.getStep(),
        job,
        account.steps);
    Promise.PAID_ONCE.require(
        payment.getJobTag().isEmpty() || payment.getJobTag().equals(account.tag),
        "step %d of %s has another job's ids",
        payment.getStep(),
        job);
    if (account.misused) {
      account.steps++;
      return;
    }
    Promise.PAID_ONCE.require(!hasFinished(job), "%s paid after its last step", job);
    Promise.PAUSE_HOLDS.require(!account.isPaused, "%s paid while it was paused", job);
    account.steps++;
    account.versions.add(account.version);
    ByteString from = account.stateFor(account.steps, account.state);
    Step step =
        account.isLive
            ? account.live.onPayment(payment, account.salt, from)
            : PayingJob.next(from, account.steps);
    Promise.INSTRUCTED_ONCE.require(
        !account.live.endedBeforeAnInstruction(), "%s ended with an instruction in its inbox", job);
    Promise.PAID_ONCE.require(
        step.effects().equals(payment.getEffectsList()),
        "step %d of %s was computed from a wrong state",
        payment.getStep(),
        job);
    // A live job's delays count from the times that it saw, which its own books check.
    timetable.onPayment(
        payment,
        !account.isLive && step instanceof Step.Continue next ? next.delay() : Duration.ZERO);
    if (account.isLive) {
      timetable.onLiveStep(payment, step);
    }
    account.stateHashes.add(payment.getStateHash());
    account.previousState = account.state;
    account.state = ByteString.EMPTY;
    if (step instanceof Step.Ongoing next) {
      account.state = next.state();
    }
    account.noteHashCode();
  }

  LiveBooks live(String job) {
    return account(job).live;
  }

  Stream<Integer> hashesOfState(String job, long step) {
    return account(job).hashCodes.get(step).stream();
  }

  List<String> pausedJobs() {
    return accounts.keySet().stream().filter(job -> account(job).isPaused).sorted().toList();
  }

  /**
   * A replay is not checked against a lost step, so from now on no step counts as the last paid.
   */
  void expectLostSteps() {
    mayLoseSteps = true;
  }

  /** A recovered shard has a new line for a step that it had paid and lost. */
  void onLostStep(Payment line) {
    timetable.onLostStep(line);
    Account account = account(line.getJob());
    account.lostSteps--;
    // A step that is in doubt or was imported has no hash, and keeps its version.
    if (!line.getStateHash().isEmpty() && account.version > 1 && !account.misused) {
      // It is paid again, and the job may have been upgraded since it was lost.
      Collections.fill(
          account.versions.subList((int) line.getStep(), account.versions.size()), account.version);
      recompute(account);
    }
  }

  /** After a recovery, a new version can take over from any step that the ledger has lost. */
  private void recompute(Account account) {
    if (!mayLoseSteps || account.isLive || account.misused) {
      return;
    }
    account.state = account.firstState;
    for (int step = 1; step < account.versions.size(); step++) {
      ByteString upgraded =
          LaterVersion.converted(account.state, account.versions.get(step - 1), account.version);
      account.hashCodes.put(step - 1L, upgraded.hashCode());
      account.state =
          PayingJob.next(account.stateFor(step, account.state), step) instanceof Step.Ongoing next
              ? next.state()
              : ByteString.EMPTY;
      account.stateHashes.set(step - 1, Hashes.state(account.salt, account.state));
    }
    account.noteHashCode();
  }

  /** Counts the steps that the ledger has now, less any that a recovery has lost since. */
  LongSupplier stepsPaidAndNotLost(String job) {
    Account account = account(job);
    long now = account.steps - account.lostSteps;
    int earlier = account.stepsAtRecoveries.size();
    return () -> account.stepsAtRecoveries.stream().skip(earlier).reduce(now, Math::min);
  }

  /** A script is about to report a step of this job that the shard never had. */
  void expectFalseReport(String job) {
    account(job).steps++;
  }

  /** A script has destroyed every copy of the record that followed this one. */
  void expectOtherBranchAfter(String job, ByteString hash) {
    Account account = account(job);
    account.headHash = hash;
    account.head = lineages.withHash(hash);
  }

  /** A Takeover that a recovery loses never happened. Nor did a live job's last step (S9). */
  void onRecovery(String job, SinkJob row, boolean logLostItsEnd) {
    Account account = account(job);
    if (account.head != null
        && account.head.getType() == RecordType.TAKEOVER
        && !account.headHash.equals(row.getHead().getHash())) {
      account.headHash = account.beforeTakeover;
      account.head = lineages.withHash(account.headHash);
      lineages.onTakeoverLost(job);
    }
    account.stepsAtRecoveries.add(row.getLastStep());
    long lost = account.steps - row.getLastStep();
    if (!account.isLive || logLostItsEnd) {
      account.lostSteps = lost;
      return;
    }
    account.live.onRecovery(row.getLive().getAccepted());
    Promise.PAID_ONCE.require(lost <= 1, "%s went on from a step that was not shipped", job);
    if (lost == 1) {
      account.steps--;
      account.state = account.previousState;
      account.stateHashes.removeLast();
      account.hashCodes.removeAll(account.steps + 1);
      account.versions.removeLast();
      account.noteHashCode();
      account.live.forgetLastStep();
      timetable.forgetLastStep(job);
    }
  }

  /** Whether some job's last paid step was computed from this state. */
  boolean wasLastPaidFrom(ByteString state) {
    return !mayLoseSteps
        && accounts.values().stream().anyMatch(account -> account.previousState.equals(state));
  }

  List<String> jobs() {
    return accounts.keySet().stream().sorted().toList();
  }

  /** Whether a holder lied about its state, and so about the key of its inbox. */
  boolean wasMisused(String job) {
    return account(job).misused;
  }

  int version(String job) {
    return account(job).version;
  }

  long steps(String job) {
    return account(job).steps;
  }

  boolean hasFinished(String job) {
    return steps(job) > 0 && account(job).state.isEmpty();
  }

  @Nullable CustodyRecord head(String job) {
    return account(job).head;
  }

  long endedEpoch(String job) {
    CustodyRecord head = head(job);
    return head == null ? 0 : head.getEpoch() - (Succession.opensEpoch(head.getType()) ? 1 : 0);
  }

  /** Whether this record is in the sink's chain. */
  boolean hasTaken(String job, ByteString hash) {
    ByteString taken = account(job).headHash;
    while (!taken.isEmpty() && !taken.equals(hash)) {
      taken = requireNonNull(lineages.withHash(taken)).getPrevious();
    }
    return !taken.isEmpty();
  }

  /** Whether the sink's chain has such a record, or {@linkplain #hasLost had}. */
  boolean hasTaken(String job, Predicate<CustodyRecord> sought) {
    return Stream.concat(chainTo(head(job)), account(job).lost.stream()).anyMatch(sought);
  }

  /** Newest first. */
  private Stream<CustodyRecord> chainTo(@Nullable CustodyRecord head) {
    return Stream.iterate(head, Objects::nonNull, it -> lineages.withHash(it.getPrevious()));
  }

  private Account account(String job) {
    return accounts.computeIfAbsent(job, _ -> new Account());
  }
}
