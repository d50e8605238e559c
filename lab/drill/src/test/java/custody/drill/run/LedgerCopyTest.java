package custody.drill.run;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Limits;
import custody.api.Payment;
import custody.api.Reply;
import custody.api.Request;
import custody.drill.scenario.ScenarioReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerCopyTest {
  private static final String SCENARIO =
      """
      {"op":"cluster","zones":1}
      {"op":"create","zone":"z01","prefix":"j","count":3}
      """;

  private final List<Payment> ledger = new ArrayList<>();
  private final List<Payment> copied = new ArrayList<>();
  private final LedgerCopy copy =
      new LedgerCopy(
          this::answer,
          ScenarioReader.parse(SCENARIO).jobs(),
          page -> copied.addAll(page.getPaymentsList()));
  private int pageItems = Limits.PAGE_ITEMS;

  @ParameterizedTest
  @ValueSource(ints = {Limits.PAGE_ITEMS, 700})
  void aLaterPassGoesOnWhereTheLastEnded(int items) {
    pageItems = items;
    for (int step = 1; step <= 25_000; step++) {
      pay("j0", step, 1);
      if (step % 12_500 == 0) {
        var _ = copy.catchUp();
      }
    }

    assertThat(copied).isEqualTo(ledger);
  }

  @Test
  void sumsTheLastEpochOfEachOfTheScenariosJobs() {
    pay("j0", 1, 1);
    pay("j0", 2, 1);
    pay("j1", 1, 1);
    pay("j1", 2, 3);
    pay("j1", 3, 3);
    pay("j2", 1, 2);
    pay("stranger", 1, 7);
    assertThat(copy.catchUp()).isEqualTo(1 + 3 + 2);

    pay("j2", 2, 5);
    assertThat(copy.catchUp()).isEqualTo(1 + 3 + 5);
  }

  @Test
  void aPassThatOutlastsThePatienceIsFollowedByAnother() {
    pay("j0", 1, 1);
    var slow =
        new LedgerCopy(
            this::answer,
            ScenarioReader.parse(SCENARIO).jobs(),
            _ -> pay("j0", ledger.size() + 1L, 2));

    assertThat(slow.followUntil(2, Duration.ZERO, Duration.ZERO)).isEqualTo(2);
  }

  private void pay(String job, long step, long epoch) {
    var payment = Payment.newBuilder().setJob(job).setStep(step).setEpoch(epoch);
    ledger.add(payment.setSequence(ledger.size() + 1L).build());
  }

  private CompletableFuture<Reply> answer(Request request) {
    var reply = Reply.newBuilder();
    if (request.hasGetSink()) {
      reply.getGetSinkBuilder().setPayments(ledger.size());
    } else {
      ledger.stream()
          .skip(request.getListPayments().getAfter())
          .limit(pageItems)
          .forEach(reply.getListPaymentsBuilder()::addPayments);
    }
    return completedFuture(reply.build());
  }
}
