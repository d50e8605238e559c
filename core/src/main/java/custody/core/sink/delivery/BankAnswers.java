package custody.core.sink.delivery;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import custody.api.AnswerForJob;
import custody.api.Decision;
import custody.api.ListAnswersReply;
import custody.api.ListAnswersRequest;
import custody.core.Key;
import custody.core.Store;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.ledger.Tables;
import custody.core.sink.reads.TablePage;
import java.util.ArrayList;
import java.util.Set;
import java.util.TreeSet;

/**
 * D3: the bank's answers that no step has consumed. Each is in its job's inbox too, or is kept for
 * an operator. One that an operator has dismissed stays on record, and so is not kept again if the
 * bank repeats it.
 */
public final class BankAnswers {
  static final String ENDED = "the job has ended";
  static final String STRANDED = "the job is stranded";
  static final String MAYBE_HEARD =
      "a recovery of the sink has lost whether this was already dealt with. Read the job's payments first";

  private static final char OPEN = Tables.OPEN_ANSWERS;
  private static final char DISMISSED = Tables.DISMISSED_ANSWERS;
  private static final ByteString KEPT_COUNT = Key.of(Tables.KEPT_ANSWER_COUNT);

  private final Store store;
  private long kept;

  public BankAnswers(Store store) {
    this.store = store;
    UInt64Value stored = store.get(KEPT_COUNT, UInt64Value.parser());
    kept = stored == null ? 0 : stored.getValue();
  }

  /** How many answers wait for an operator. */
  public long countKept() {
    return kept;
  }

  boolean has(String job, String id) {
    return store.get(key(OPEN, job, id), AnswerForJob.parser()) != null
        || store.get(key(DISMISSED, job, id), AnswerForJob.parser()) != null;
  }

  void add(AnswerForJob answer) {
    store.put(key(OPEN, answer.getJob(), answer.getAnswer().getId()), answer);
    count(answer.getKeptBecause().isEmpty() ? 0 : 1);
  }

  public void onConsumed(String job, String id) {
    store.delete(key(OPEN, job, id));
  }

  public void onSkipped(String job, String id) {
    AnswerForJob answer = requireNonNull(store.get(key(OPEN, job, id), AnswerForJob.parser()));
    add(answer.toBuilder().setKeptBecause("an operator skipped it").build());
  }

  /** Keeps the answers in the inbox of a job that is retired or stranded. */
  public void keepInboxOf(LedgerJob job) {
    if (job.live().getConsumed() == job.live().getAccepted()) {
      return;
    }
    var unheard = new ArrayList<AnswerForJob>();
    store.forEach(
        Key.of(OPEN, job.id()),
        AnswerForJob.parser(),
        (_, answer) -> {
          if (answer.getKeptBecause().isEmpty()) {
            unheard.add(answer);
          }
        });
    String why = job.live().getInboxInDoubt() ? MAYBE_HEARD : job.isRetired() ? ENDED : STRANDED;
    unheard.forEach(answer -> add(answer.toBuilder().setKeptBecause(why).build()));
  }

  Set<String> jobsWithAnswersInInbox() {
    var jobs = new TreeSet<String>();
    store.forEach(
        Key.of(OPEN),
        AnswerForJob.parser(),
        (_, answer) -> {
          if (answer.getKeptBecause().isEmpty()) {
            jobs.add(answer.getJob());
          }
        });
    return jobs;
  }

  /** Returns why not, or empty. */
  String dismiss(String job, String id, Decision decision) {
    AnswerForJob answer = store.get(key(OPEN, job, id), AnswerForJob.parser());
    if (answer == null) {
      AnswerForJob earlier = store.get(key(DISMISSED, job, id), AnswerForJob.parser());
      return earlier == null
          ? "no such answer is kept"
          : Decisions.refusalAfter(earlier.getDismissed(), "dismissed", decision);
    } else if (answer.getKeptBecause().isEmpty()) {
      return "it is in the job's inbox, and the job may still act on it";
    }
    store.delete(key(OPEN, job, id));
    store.put(key(DISMISSED, job, id), answer.toBuilder().setDismissed(decision).build());
    count(-1);
    return "";
  }

  ListAnswersReply.Builder list(ListAnswersRequest request) {
    char table = request.getDismissed() ? DISMISSED : OPEN;
    var page = TablePage.of(store, table, request.getFrom(), AnswerForJob.parser());
    return ListAnswersReply.newBuilder().addAllAnswers(page.rows()).setNext(page.next());
  }

  private void count(int more) {
    if (more != 0) {
      kept += more;
      store.put(KEPT_COUNT, UInt64Value.of(kept));
    }
  }

  private static ByteString key(char table, String job, String id) {
    return Key.of(table, job).concat(ByteString.copyFromUtf8(id));
  }
}
