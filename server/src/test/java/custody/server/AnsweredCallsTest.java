package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.AbortRequest;
import custody.api.CreateJobReply;
import custody.api.CreateJobRequest;
import custody.api.FinalizeRequest;
import custody.api.GetJobRequest;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.WriteOffRequest;
import custody.transport.Origin;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.EnumSource.Mode;

class AnsweredCallsTest {
  private static final long BEGAN_NANOS = System.nanoTime() - 1_000_000_000;
  private static final Reply REFUSED =
      Reply.newBuilder()
          .setRefusal(Refusal.newBuilder().setCode(Refusal.Code.FAILED_PRECONDITION))
          .build();

  private final AnsweredCalls calls = new AnsweredCalls(BEGAN_NANOS);
  private final Origin one = new Origin("one", BEGAN_NANOS + 1, () -> {});
  private final Origin other = new Origin("other", BEGAN_NANOS + 1, () -> {});

  private static Request abort(String job) {
    return Request.newBuilder().setAbort(AbortRequest.newBuilder().setJob(job)).build();
  }

  private static Request create(String job) {
    return Request.newBuilder().setCreateJob(CreateJobRequest.newBuilder().setJob(job)).build();
  }

  private static Request move(String job) {
    return Request.newBuilder().setMove(MoveRequest.newBuilder().setJob(job)).build();
  }

  private void answer(Request request, Origin origin, Reply reply) {
    calls.watch(request, origin, _ -> {}).accept(reply);
  }

  private boolean isDoubted(Request request, Origin origin) {
    return calls.mayHaveLateCopy(List.of(request), origin);
  }

  @Test
  void aCallIsDoubtedOnlyIfItMayBeOlderThanItsAnswerOnAnotherConnection() {
    answer(abort("a").toBuilder().setId(5).build(), one, Reply.getDefaultInstance());

    assertThat(isDoubted(abort("a"), other)).isTrue();
    assertThat(isDoubted(abort("a"), one)).isFalse();
    assertThat(isDoubted(abort("b"), other)).isFalse();
    assertThat(isDoubted(abort("a"), Origin.now())).isFalse();
  }

  @Test
  void aDryRunAfterWhichItsCommandMayRefuseStopsALateCopyOfTheRealCall() {
    var finalize = FinalizeRequest.newBuilder().setFormat(6);
    var writeOff = WriteOffRequest.newBuilder().setZone("z1");

    answer(
        Request.newBuilder().setFinalize(finalize.clone().setDryRun(true)).build(), one, REFUSED);
    answer(
        Request.newBuilder().setWriteOff(writeOff.clone().setDryRun(true)).build(),
        one,
        Reply.getDefaultInstance());

    assertThat(isDoubted(Request.newBuilder().setFinalize(finalize).build(), other)).isTrue();
    assertThat(isDoubted(Request.newBuilder().setWriteOff(writeOff.setNoWait(true)).build(), other))
        .isTrue();
    assertThat(isDoubted(Request.newBuilder().setWriteOff(writeOff.setZone("z2")).build(), other))
        .isFalse();
  }

  /** Those that it leaves out change nothing, or have a serial, a hash or a step of their own. */
  @ParameterizedTest
  @EnumSource(
      mode = Mode.MATCH_NONE,
      names = {
        "(GET|LIST|PREVIEW|WATCH|QUERY|READ|REPLAY)_.*|JOB_HISTORY",
        "RESERVE|ADVANCE|WRITE|ADD_INSTRUCTIONS|DROP_INSTRUCTION|REPORT_STEPS|DELIVER",
        "CALL_NOT_SET"
      })
  void thatHoldsForEveryKindOfChange(Request.CallCase kind) {
    var field = Request.getDescriptor().findFieldByNumber(kind.getNumber());
    Request request =
        Request.newBuilder().setField(field, Request.getDefaultInstance().getField(field)).build();
    assertThat(isDoubted(request, other)).isFalse();

    answer(request, one, REFUSED);

    assertThat(isDoubted(request, other)).isTrue();
  }

  @Test
  void aMoveWithLessPatienceLeftIsTheSameCall() {
    Request.Builder later = move("a").toBuilder();
    later.getMoveBuilder().setPatienceMs(5);
    answer(later.build(), one, REFUSED);

    assertThat(isDoubted(move("a"), other)).isTrue();
  }

  @Test
  void anAnswerOnItsOwnConnectionDoesNotHideOneOnAnother() {
    answer(abort("a"), one, Reply.getDefaultInstance());
    answer(abort("a"), other, Reply.getDefaultInstance());
    answer(abort("a"), other, Reply.getDefaultInstance());

    assertThat(isDoubted(abort("a"), other)).isTrue();
  }

  @Test
  void aCreateIsDoubtedOnlyAfterARefusal() {
    answer(
        create("made"),
        one,
        Reply.newBuilder().setCreateJob(CreateJobReply.getDefaultInstance()).build());
    answer(create("refused"), one, REFUSED);

    assertThat(isDoubted(create("made"), other)).isFalse();
    assertThat(isDoubted(create("refused"), other)).isTrue();
  }

  @Test
  void soIsAMoveSinceOnlyItsOutcomesAreLogged() {
    answer(move("done"), one, Reply.newBuilder().setMove(MoveReply.getDefaultInstance()).build());
    answer(move("to-an-unknown-zone"), one, REFUSED);

    assertThat(isDoubted(move("done"), other)).isFalse();
    assertThat(isDoubted(move("to-an-unknown-zone"), other)).isTrue();
  }

  @Test
  void anEarlierLeaderMayHaveAnsweredAnyChange() {
    var older = new Origin("older", BEGAN_NANOS - 1, () -> {});
    var read = Request.newBuilder().setGetJob(GetJobRequest.getDefaultInstance()).build();

    assertThat(isDoubted(abort("a"), older)).isTrue();
    assertThat(isDoubted(read, older)).isFalse();
  }

  @Test
  void whatIsForgottenIsStillDoubted() {
    answer(abort("first"), one, Reply.getDefaultInstance());
    for (int i = 0; i < 2 * AnsweredCalls.MAX_CALLS; i++) {
      answer(create("job-" + i), one, REFUSED);
    }

    assertThat(isDoubted(abort("first"), other)).isTrue();
    assertThat(isDoubted(abort("first"), one)).isFalse();
  }
}
