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
import custody.core.sink.ledger.Tables;
import custody.core.sink.reads.TablePage;
import java.util.ArrayList;
import java.util.function.UnaryOperator;

/**
 * D3: the bank's answers that no step has consumed. Each is in its job's inbox too, or is kept for
 * an operator. One that an operator has dismissed stays on record, and so is not kept again if the
 * bank repeats it.
 */
public final class BankAnswers {
  static final String ENDED = "the job has ended";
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

  /** Keeps the answers that were still in the job's inbox. */
  public void onRetired(String job, boolean isInboxInDoubt) {
    var unheard = new ArrayList<AnswerForJob>();
    store.forEach(
        Key.of(OPEN, job),
        AnswerForJob.parser(),
        (_, answer) -> {
          if (answer.getKeptBecause().isEmpty()) {
            unheard.add(answer);
          }
        });
    String why = isInboxInDoubt ? MAYBE_HEARD : ENDED;
    unheard.forEach(answer -> add(answer.toBuilder().setKeptBecause(why).build()));
  }

  /**
   * Returns why not, or empty.
   *
   * @param isStranded whether the job will never read its inbox
   */
  String dismiss(String job, String id, Decision decision, boolean isStranded) {
    AnswerForJob answer = store.get(key(OPEN, job, id), AnswerForJob.parser());
    if (answer == null) {
      AnswerForJob earlier = store.get(key(DISMISSED, job, id), AnswerForJob.parser());
      return earlier == null
          ? "no such answer is kept"
          : Decisions.refusalAfter(earlier.getDismissed(), "dismissed", decision);
    } else if (answer.getKeptBecause().isEmpty() && !isStranded) {
      return "it is in the job's inbox, and the job may still act on it";
    }
    store.delete(key(OPEN, job, id));
    store.put(key(DISMISSED, job, id), answer.toBuilder().setDismissed(decision).build());
    count(answer.getKeptBecause().isEmpty() ? 0 : -1);
    return "";
  }

  ListAnswersReply.Builder list(ListAnswersRequest request, UnaryOperator<AnswerForJob> shown) {
    char table = request.getDismissed() ? DISMISSED : OPEN;
    var page = TablePage.of(store, table, request.getFrom(), AnswerForJob.parser());
    return ListAnswersReply.newBuilder()
        .addAllAnswers(page.rows().stream().map(shown).toList())
        .setNext(page.next());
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
