package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import com.google.protobuf.TextFormat.ParseException;
import custody.api.Reply;
import custody.api.Request;
import custody.transport.Origin;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RerunCallsTest {
  private static final long BEGAN_NANOS = System.nanoTime() - 1_000_000_000;

  private final RerunCalls calls = new RerunCalls(BEGAN_NANOS);
  private final Origin firstRun = new Origin(1L, BEGAN_NANOS + 1, () -> {});
  private final Origin secondRun = new Origin(2L, BEGAN_NANOS + 2, () -> {});

  /** Each # stands for the number of the run. */
  @ParameterizedTest
  @CsvSource({
    "create_job { job: 'a' request_id: '#' }, refusal { code: FAILED_PRECONDITION }, true",
    "create_job { job: 'a' request_id: '#' }, create_job { created: true }, false",
    "move { job: 'a' request_id: '#' patience_ms: # }, move { outcome: DESTINATION_CLOSED }, true",
    "move { job: 'a' request_id: '#' }, move { outcome: GAVE_UP }, true",
    "move { job: 'a' request_id: '#' }, move { outcome: DONE }, false",
    "move { job: 'job-#' }, move { outcome: GAVE_UP }, false",
    "start_drain { plan { id: 'drain-#' } }, start_drain {}, true",
    "undo_drain { id: 'undo-#' drain { id: 'night' } }, undo_drain {}, true",
    "send_to_job { job: 'a' call_id: # }, refusal { code: FAILED_PRECONDITION }, true",
    "send_to_job { job: 'a' call_id: # }, send_to_job { accepted { number: 1 } }, false",
  })
  void aFirstRunsCopyIsDoubtedIfItCouldUndoTheSecondRunsAnswer(
      String call, String answer, boolean isDoubted) throws ParseException {
    Request first = TextFormat.parse(call.replace("#", "1"), Request.class);
    Request second = TextFormat.parse(call.replace("#", "2"), Request.class);

    calls.watch(second, secondRun, _ -> {}).accept(TextFormat.parse(answer, Reply.class));

    assertThat(calls.mayBeLate(first, firstRun)).isEqualTo(isDoubted);
    assertThat(calls.mayBeLate(first, secondRun)).as("a new try by the same client").isFalse();
    assertThat(calls.mayBeLate(first, Origin.now())).as("a third run").isFalse();
  }
}
