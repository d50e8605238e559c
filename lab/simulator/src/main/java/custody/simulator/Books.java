package custody.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Payment;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.client.worker.Step;
import custody.lineage.Hashes;
import custody.lineage.Succession;
import custody.promises.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Watches each row that the sink writes. These checks hold even when a zone lies. */
final class Books {
  private static final class Account {
    @Nullable CustodyRecord head;
    ByteString headHash = ByteString.EMPTY;
    ByteString state = ByteString.EMPTY;
    ByteString previousState = ByteString.EMPTY;
    long steps;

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
  private boolean isBackupServing;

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

  void expectCreate(ByteString state) {
    requested.add(state);
  }

  void onCreate(ByteString salt, ByteString state) {
    Promise.PAID_ONCE.require(requested.contains(state), "a job has a state that nobody gave it");
    firstStates.put(Hashes.state(salt, state), state);
  }

  void onJob(SinkJob job) {
    if (job.hasHead()) {
      extend(account(job.getJob()), job.getHead().getHash());
    }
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
      return;
    }
    CustodyRecord record = lineages.withHash(hash);
    Promise.SIGNED_IS_COMMITTED.require(
        record != null, "the sink took a record that no zone has committed");
    extend(account, requireNonNull(record).getPrevious());
    account.head = record;
    account.headHash = hash;
    account.misused |= record.getReason().equals(Liar.REASON);
    if (record.getType() == RecordType.CREATE) {
      account.state = requireNonNull(firstStates.get(record.getStateHash()));
    } else if (record.getType() == RecordType.SEAL && record.getStep() > 0 && !account.misused) {
      Promise.PAID_ONCE.require(
          record.getStep() <= account.steps
              && account.stateHashes.get((int) record.getStep() - 1).equals(record.getStateHash()),
          "%s was sealed with a state that the sink never confirmed",
          record.getJob());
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
    if (account.misused) {
      account.steps++;
      return;
    }
    Promise.PAID_ONCE.require(!hasFinished(job), "%s paid after its last step", job);
    Step step = PayingJob.next(account.state, ++account.steps);
    Promise.PAID_ONCE.require(
        step.effects().equals(payment.getEffectsList()),
        "step %d of %s was computed from a wrong state",
        payment.getStep(),
        job);
    timetable.onPayment(payment, step instanceof Step.Continue next ? next.delay() : Duration.ZERO);
    account.stateHashes.add(payment.getStateHash());
    account.previousState = account.state;
    account.state = ByteString.EMPTY;
    if (step instanceof Step.Continue next) {
      account.state = next.state();
    }
  }

  /** Whether some job's last paid step was computed from this state. */
  boolean wasLastPaidFrom(ByteString state) {
    return accounts.values().stream().anyMatch(account -> account.previousState.equals(state));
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

  /** Whether the sink's chain has such a record. */
  boolean hasTaken(String job, Predicate<CustodyRecord> sought) {
    return Stream.iterate(head(job), Objects::nonNull, it -> lineages.withHash(it.getPrevious()))
        .anyMatch(sought);
  }

  private Account account(String job) {
    return accounts.computeIfAbsent(job, _ -> new Account());
  }
}
