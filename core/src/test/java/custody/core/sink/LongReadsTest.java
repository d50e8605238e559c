package custody.core.sink;

import static custody.api.Written.Result.PAID;
import static custody.api.Written.Result.REPEATED;
import static custody.core.sink.PayingSink.effect;
import static custody.core.sink.PayingSink.step;
import static custody.core.sink.time.DueTimesTest.results;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A small job whose every payment shares its page with 31 big ones. */
final class LongReadsTest {
  private static final int STEPS = 64;

  private final PayingSink sink = new PayingSink();

  LongReadsTest() {
    sink.open("small", "big", "other");
    var wide = effect(1).setReference("x".repeat(30_000));
    for (int step = 1, big = 0; step <= STEPS; step++) {
      sink.write(step("small", step, 0));
      for (int i = 0; i < 31; i++) {
        sink.write(step("big", ++big, 0).setEffects(0, wide));
      }
    }
    sink.log.clear();
  }

  @Test
  void aPaymentOvertakesAListingOfIt() {
    var listed = new ArrayList<Payment>();
    var list = ListPaymentsRequest.newBuilder().setJob("small");
    sink.readsTakeTime = true;
    do {
      List<Reply> replies = sink.ask(Request.newBuilder().setListPayments(list));
      if (listed.isEmpty()) {
        assertAPaymentOvertakes(replies);
      }
      sink.settle();
      listed.addAll(replies.getFirst().getListPayments().getPaymentsList());
      list.setAfter(replies.getFirst().getListPayments().getNext());
    } while (list.getAfter() != 0);

    assertThat(listed.stream().map(Payment::getStep))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, STEPS).boxed().toList());
  }

  @Test
  void everyPageFitsWhatAGrpcClientTakesByDefault() {
    var list = ListPaymentsRequest.newBuilder();
    do {
      List<Reply> replies = sink.ask(Request.newBuilder().setListPayments(list));
      sink.settle();
      assertThat(replies.getFirst().getSerializedSize()).isBetween(30_000, 4 << 20);
      list.setAfter(replies.getFirst().getListPayments().getNext());
    } while (list.getAfter() != 0);
  }

  @Test
  void andAReplayOfIt() {
    List<Reply> replies = sink.send(step("small", 1, 0), step("small", STEPS, 0));
    assertAPaymentOvertakes(replies);
    sink.settle();
    assertThat(results(replies.getFirst())).containsExactly(REPEATED, REPEATED);
  }

  /** As after Starts in the same epoch, whose workers begin from old states. */
  @Test
  void andOneRequestThatReplaysAThousandSmallJobs() {
    List<String> jobs = IntStream.range(0, 1000).mapToObj(job -> "job" + job).toList();
    jobs.forEach(sink::open);
    IntStream.rangeClosed(1, STEPS).forEach(step -> sink.call(stepOfEach(jobs, step)));

    List<Reply> replies = sink.send(stepOfEach(jobs, 1));

    assertAPaymentOvertakes(replies);
    sink.settle();
    assertThat(results(replies.getFirst())).hasSize(1000).containsOnly(REPEATED);
  }

  private static Write.Builder[] stepOfEach(List<String> jobs, int step) {
    return jobs.stream().map(job -> step(job, step, 0)).toArray(Write.Builder[]::new);
  }

  /** Parsed, their payments are six times what the leader may keep. */
  @Test
  void manyReplaysOfPayrollsAllEnd() {
    var payroll = nCopies(999, effect(1).build());
    List<String> jobs = IntStream.range(0, 24).mapToObj(job -> "payroll" + job).toList();
    jobs.forEach(sink::open);
    for (int step = 1; step <= STEPS; step++) {
      for (String job : jobs) {
        sink.write(step(job, step, 0).addAllEffects(payroll));
      }
    }

    var replies =
        jobs.stream().map(it -> sink.send(step(it, 1, 0).addAllEffects(payroll))).toList();
    for (int turn = 0; turn < 2000 && replies.stream().anyMatch(List::isEmpty); turn++) {
      sink.step();
    }

    assertThat(replies).noneMatch(List::isEmpty);
    assertThat(replies).flatMap(it -> results(it.getFirst())).containsOnly(REPEATED);
  }

  private void assertAPaymentOvertakes(List<Reply> slow) {
    List<Reply> paid = sink.send(step("other", 1, 0));
    while (paid.isEmpty()) {
      sink.step();
    }
    assertThat(results(paid.getFirst())).containsExactly(PAID);
    assertThat(slow).isEmpty();
  }
}
