package custody.core.sink.time;

import static custody.core.sink.PayingSink.DAY_MS;
import static custody.core.sink.PayingSink.step;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.ArchivePaymentsRequest;
import custody.api.FinalizeRequest;
import custody.api.GetHeadsRequest;
import custody.api.GetSinkRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Written;
import custody.core.Committed;
import custody.core.Format;
import custody.core.MemoryStore;
import custody.core.log.Command;
import custody.core.log.ShardNote;
import custody.core.sink.Ledger;
import custody.core.sink.PayingSink;
import custody.core.sink.Shard;
import custody.core.sink.SinkRequests;
import custody.core.sink.SinkState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R12: a change of format brings no due time forward, whatever an earlier release has logged. */
final class FinalizedDueTimesTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long DELAY_MS = 30 * DAY_MS;

  private final List<String> jobs = new ArrayList<>();
  private PayingSink sink = new PayingSink();

  /** Each released format, with three jumps in every mix of directions. */
  static Stream<Arguments> histories() {
    var histories = new ArrayList<Arguments>();
    for (int format : List.of(1, 3, 4, 5)) {
      for (int back = 0; back < 8; back++) {
        List<Integer> hours =
            List.of((back & 1) == 0 ? 8 : -8, (back & 2) == 0 ? 3 : -3, back < 4 ? 12 : -12);
        histories.add(Arguments.of(format, hours));
      }
    }
    return histories.stream();
  }

  @ParameterizedTest
  @MethodSource("histories")
  void noDueTimeComesForwardAndLaterJumpsMoveNone(int format, List<Integer> hours) {
    startWith(format);
    for (int jump : hours) {
      create("paid before " + jump);
      create("paid since " + jump);
      logJump(jump * HOUR_MS);
      payAgain("paid since " + jump);
    }
    create("last");
    Map<String, Long> before = waits();

    finalizeTo(6);

    Map<String, Long> after = waits();
    if (format < 5) {
      assertThat(after).isEqualTo(before);
    }
    long setBackMs = SetBack.ms(requireNonNull(sink.ledger.note()));
    after.forEach((job, ms) ->
        assertThat(ms - requireNonNull(before.get(job))).as(job).isBetween(0L, setBackMs));
    for (long jumpMs : List.of(-HOUR_MS / 2, HOUR_MS)) {
      Arrays.fill(sink.skewMs, sink.skewMs[0] + jumpMs);
      sink = sink.restarted();
      assertThat(waits()).isEqualTo(after);
    }
  }

  @Test
  void aJobKeepsItsScheduleThroughItsNextPayments() {
    setBackUnderFormat4();
    finalizeTo(6);
    create("new");

    sink.pass(DELAY_MS + 8 * HOUR_MS);
    assertThat(sink.write(step("old", 2, DELAY_MS)).getWaitMs()).isEqualTo(DELAY_MS);
    assertThat(sink.write(step("new", 2, DELAY_MS)).getWaitMs()).isEqualTo(DELAY_MS - 8 * HOUR_MS);
    Map<String, Long> waits = waits();
    sink = sink.restarted();
    assertThat(waits()).isEqualTo(waits);
  }

  @Test
  void theCommandOf040IsRefusedOnlyIfTheDateWasSetBack() {
    setBackUnderFormat4();
    assertThat(finalizeTo(5).getRefusal().getMessage()).contains("could pay steps early");
    var info = ask(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()));
    assertThat(info.getGetSink().getSetBackMs()).isEqualTo(8 * HOUR_MS);

    logJump(8 * HOUR_MS);
    assertThat(finalizeTo(5).getFinalize().getFormat()).isEqualTo(5);
  }

  @Test
  void aShardOfFormat5WhoseDateWasSetBackMovesNoDueTimeUnasked() {
    startWith(5);
    create("sound");
    logJump(-HOUR_MS / 2);
    Map<String, Long> before = waits();

    Reply refused = finalizeBy(FinalizeRequest.newBuilder());
    assertThat(refused.getRefusal().getMessage()).contains("1800 s", "--due-times keep");

    Reply kept = finalizeBy(FinalizeRequest.newBuilder().setRepairDueTimes(false));
    assertThat(kept.getFinalize().getFormat()).isEqualTo(Committed.FORMAT);
    assertThat(waits()).isEqualTo(before);
  }

  @Test
  void inFormat4AJumpForwardShortensNoDelay() {
    setBackUnderFormat4();
    Map<String, Long> before = waits();
    Arrays.fill(sink.skewMs, sink.skewMs[0] + HOUR_MS / 2);
    sink = sink.restarted();
    assertThat(waits()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"at hand", "archived", "lost"})
  void whatWasTakenFromAJobAs040FinalizedItsShardIsGivenBack(String payments) {
    startWith(4);
    for (int i = 0; i < 1100; i++) {
      create("old " + i);
    }
    logJump(-8 * HOUR_MS);
    create("since the jump");
    Map<String, Long> right = waits();
    apply(new Format(5).command());
    create("since finalizing");
    right.put("since finalizing", DELAY_MS);
    assertThat(waits()).containsEntry("old 7", DELAY_MS);
    assertThat(right).containsEntry("old 7", DELAY_MS + 8 * HOUR_MS);
    if (!payments.equals("at hand")) {
      sink.pass(9 * HOUR_MS);
      right.replaceAll((_, ms) -> ms - 9 * HOUR_MS);
      sink.settle();
      var all = ArchivePaymentsRequest.newBuilder().setBeforeMs(Long.MAX_VALUE);
      var _ = ask(Request.newBuilder().setArchivePayments(all));
      assertThat(sink.ledger.payments().freed()).isEqualTo(jobs.size());
    }
    if (payments.equals("lost")) {
      sink.archived.clear();
      // Only its last payment showed that this job had lost nothing.
      right.merge("since finalizing", 8 * HOUR_MS, Long::sum);
    }

    finalizeTo(6);
    sink = sink.restarted();

    assertThat(waits()).isEqualTo(right);
  }

  private void startWith(int format) {
    var rows = new MemoryStore();
    var _ =
        new SinkState(Shard.WHOLE, new Ledger(rows))
            .apply(new Committed(new Format(format).entry(0)));
    rows.writeHeldBack();
    sink = new PayingSink(rows, new HashMap<>(), 0);
  }

  private void setBackUnderFormat4() {
    startWith(4);
    create("old");
    logJump(-8 * HOUR_MS);
  }

  private void create(String job) {
    jobs.add(job);
    sink.open(job);
    assertThat(sink.write(step(job, 1, DELAY_MS)).getWaitMs()).isEqualTo(DELAY_MS);
  }

  /** Logs its second step as if that were due, which leaves the other jobs waiting. */
  private void payAgain(String job) {
    var command = SinkRequests.command(PayingSink.ZONE, PayingSink.request(step(job, 2, DAY_MS)));
    command
        .getSinkCallBuilder()
        .setCalendarMs(sink.nowMs() + 2 * DELAY_MS)
        .setOffsetMs(sink.ledger.offset().ms());
    apply(command);
    assertThat(requireNonNull(sink.ledger.job(job)).getLastStep()).isEqualTo(2);
  }

  /** The wall clocks jump, and the leader of an earlier release logs that. */
  private void logJump(long byMs) {
    Arrays.fill(sink.skewMs, sink.skewMs[0] + byMs);
    ShardNote.Builder note = requireNonNull(sink.ledger.note()).toBuilder();
    note.setOffsetMs(note.getOffsetMs() + byMs);
    note.setHighestOffsetMs(Math.max(note.getHighestOffsetMs(), note.getOffsetMs()));
    apply(Command.newBuilder().setNoteShard(note));
  }

  private void apply(Command.Builder command) {
    var entry = Committed.entry(sink.state.format(), sink.wallMs(), List.of(command.build()));
    var _ = sink.state.apply(new Committed(entry));
    sink = sink.restarted();
  }

  private Reply finalizeTo(int format) {
    return finalizeBy(FinalizeRequest.newBuilder().setFormat(format).setRepairDueTimes(true));
  }

  private Reply finalizeBy(FinalizeRequest.Builder request) {
    Reply reply = ask(Request.newBuilder().setFinalize(request));
    for (int tick = 0; tick < 1000; tick++) {
      // The archive's pace goes by the leader's monotonic clock, which the other two outvote.
      sink.monotonicSkewMs[0] += 2000;
      sink.settle();
      sink.leader.tick();
    }
    assertThat(sink.ledger.setBack().uncheckedAfter()).isNull();
    return reply;
  }

  /** How long each job's next step must wait. Its head must show the same due time. */
  private Map<String, Long> waits() {
    var waits = new TreeMap<String, Long>();
    for (String job : jobs) {
      var head =
          ask(Request.newBuilder().setGetHeads(GetHeadsRequest.newBuilder().addJobs(job)))
              .getGetHeads()
              .getJobs(0);
      Written next = sink.write(step(job, head.getLastStep() + 1, 0));
      assertThat(next.getResult()).isEqualTo(Written.Result.EARLY);
      assertThat(next.getDueMs()).as(job).isEqualTo(head.getDueMs());
      waits.put(job, next.getWaitMs());
    }
    return waits;
  }

  private Reply ask(Request.Builder request) {
    List<Reply> replies = sink.ask(request);
    sink.settle();
    return replies.getFirst();
  }
}
