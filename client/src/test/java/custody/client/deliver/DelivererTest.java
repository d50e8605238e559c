package custody.client.deliver;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DelayedJob;
import custody.api.DeliverRequest.Note;
import custody.api.Effect;
import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.PaymentIds;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Texts;
import custody.knownbug.KnownBug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Volumes that the simulator would take too long over. Its {@code DeliveryTest} has the faults. */
class DelivererTest implements Shard, Bank {
  private static final long MOST_BYTES = Queues.LEDGER_BYTES + Queues.DELAYED_BYTES + (8 << 20);
  private static final Effect EFFECT = Effect.newBuilder().setPayer("a").setPayee("b").build();
  private static final Answer PAID = new Answer(Outcome.PAID, "", /* tellsJob= */ false);
  private static final Answer RETRY = new Answer(Outcome.RETRY, "", /* tellsJob= */ false);

  private final List<Payment> ledger = new ArrayList<>();
  private final Map<String, List<Payment>> byJob = new HashMap<>();
  private final Set<String> delayed = new HashSet<>();
  private final Map<String, Long> paidSteps = new HashMap<>();
  private final List<String> details = new ArrayList<>();
  private final Set<String> hanging = new HashSet<>();
  private final TreeMap<Long, List<Runnable>> events = new TreeMap<>();
  private long nowMs;
  private Deliverer deliverer = new Deliverer(this, this, () -> nowMs, 1, Long.MAX_VALUE);
  private Function<Line, Answer> bank = _ -> PAID;

  /** What comes of a request before the bank looks at it, if anything. */
  private Function<List<Line>, @Nullable Result> gateway = _ -> null;

  private ToIntFunction<List<Line>> extraMs = _ -> 0;
  private final Set<String> everDelayed = new HashSet<>();
  private int requests;
  private int closedRequests;
  private boolean answersWith500;
  private boolean isDown;
  private int bankMs = 10;
  private int bankMsPerPayment;
  private int pageSteps = 1000;
  private boolean refusesNotes;
  private int claims;
  private int turnsLeft;
  private long through;
  private long paid;

  @Test
  void memoryIsBoundedWhileEveryRequestFailsAndNothingIsLeftOutAfterwards() {
    answersWith500 = true;
    play(600, 500, 20_000);
    assertThat(deliverer.bytes()).as("the backlog is bigger").isGreaterThan(Queues.LEDGER_BYTES);
    assertThat(delayed).hasSizeLessThan(100);

    answersWith500 = false;
    play(40, 0, 1);
    assertAllIsPaid();
  }

  @Test
  void itReadsNoMoreWhileItCannotConnect() {
    isDown = true;
    for (int second = 0; second < 100; second++) {
      play(1, 1000, 20_000);
      assertThat(deliverer.bytes()).isLessThan(Queues.LEDGER_BYTES / 4);
    }

    isDown = false;
    play(10, 0, 1);
    assertAllIsPaid();
  }

  /** With TLS 1.3, a bank that refuses its certificate often just resets the connection. */
  @Test
  void itGivesWayThoughSomeOfItsAttemptsToConnectLookLikeFailedRequests() {
    answersWith500 = true;
    for (int second = 0; second < 40; second++) {
      isDown = second % 10 < 5;
      play(1, 10, 100);
    }

    assertThat(turnsLeft).isOne();
  }

  /** Each new turn would begin its search for the payment that is to blame again. */
  @Test
  void butNotIfItAlwaysConnects() {
    answersWith500 = true;
    play(100, 10, 100);

    assertThat(turnsLeft).isZero();
  }

  @Test
  void memoryIsBoundedWhileTheBankAsksToRetryEverything() {
    bank = _ -> RETRY;
    play(300, 500, 20_000);

    bank = _ -> PAID;
    play(120, 0, 1);
    assertAllIsPaid();
  }

  @Test
  void aBusyJobThatFailsDelaysNoOther() {
    bank = line -> line.step().getJob().equals("job-0") ? RETRY : PAID;
    for (int second = 0; second < 100; second++) {
      for (int i = 0; i < 10; i++) {
        pay("job-0", 500);
      }
      pay("other", 1);
      run(1000);
      assertThat(paidSteps.get("other")).isEqualTo(second + 1);
    }
    assertThat(deliverer.bytes()).isLessThan(1 << 20);

    bank = _ -> PAID;
    run(90_000);
    assertAllIsPaid();
  }

  @Test
  void aJobThatStepsFasterThanTheBankAnswersDelaysNoOtherForLong() {
    bankMs = 500;
    for (int second = 0; second < 100; second++) {
      for (int i = 0; i < 100; i++) {
        pay("fast", 20);
      }
      pay("other", 1);
      run(1000);
      assertThat(paidSteps.get("other")).isGreaterThanOrEqualTo(second);
    }
    assertThat(delayed).containsExactly("fast");

    bankMs = 10;
    run(150_000);
    assertAllIsPaid();
  }

  @Test
  void aLongDetailIsCutBetweenCharacters() {
    String start = "x".repeat(1020);

    assertThat(loggedAs(start + "😀" + start)).isEqualTo(start + "...");
  }

  /** JSON can hold one, and a bank that cuts its own text may send it. */
  @Test
  void halfACharacterFromTheBankStopsNothing() {
    assertThat(loggedAs("closed " + "😀".charAt(0))).isEqualTo("closed ?");
  }

  private String loggedAs(String detail) {
    bank = _ -> new Answer(Outcome.REJECTED, detail, /* tellsJob= */ false);
    pay("rent", 1);
    run(1000);
    assertThat(through).as("the place").isOne();
    return details.getFirst();
  }

  @Test
  void aTurnWhoseNotesKeepFailingEnds() {
    for (int outage = 0; outage < 3; outage++) {
      refusesNotes = true;
      run(20_000);
      refusesNotes = false;
      run(2000);
    }
    assertThat(claims).as("claims after short outages").isOne();

    refusesNotes = true;
    run(40_000);
    assertThat(claims).isEqualTo(2);
  }

  @Test
  void paymentsThatHangDelayNoOtherJob() {
    IntStream.range(0, 200).forEach(i -> hanging.add("job-" + 10 * i));

    // Each job pays every 10 s, so its first six steps are over a minute old.
    play(120, 200, 2000);

    assertThat(
            byJob.keySet().stream()
                .filter(job -> !hanging.contains(job) && paidSteps.getOrDefault(job, 0L) < 6)
                .count())
        .as("sound jobs a minute behind")
        .isZero();
  }

  @Test
  void norDoAFewJobsWithBigSteps() {
    bankMsPerPayment = 1;
    // The sink limits a page's bytes too.
    pageSteps = 10;
    for (int step = 0; step < 150; step++) {
      for (int job = 0; job < 4; job++) {
        pay("payroll-" + job, 1000);
      }
      run(50);
    }

    pay("other", 1);
    run(60_000);

    assertThat(paidSteps.getOrDefault("other", 0L)).as("the other job's steps").isOne();
  }

  @ParameterizedTest
  @CsvSource({"20, 20, 1000", "20, 20, 0", "20, 1, 0", "2, 2, 1000", "2, 1, 0", "1.5, 1, 0"})
  void aRateLimitBlamesNoJobAndDeliveryCatchesUp(double perSecond, int burst, int waitMs) {
    var limit = limit(perSecond, burst, waitMs);
    gateway = limit;
    play(20, 400, 5000);
    gateway = _ -> new Busy("503", 0);
    play(20, 400, 5000);

    gateway = limit;
    play(90, 400, 5000);

    assertThat(ledger.size() - paid).as("payments behind").isLessThan(2000);
    assertThat(everDelayed).isEmpty();
  }

  @Test
  void batchesGrowAgainAfterALongSearchForNothing() {
    answersWith500 = true;
    play(300, 100, 20_000);

    answersWith500 = false;
    gateway = limit(5, 5, 1000);
    play(90, 100, 20_000);

    assertThat(ledger.size() - paid).as("payments behind").isLessThan(500);
  }

  @Test
  @KnownBug(value = "limit-on-payments-starves-delivery", failsWith = "payments behind")
  void itCatchesUpWithABankWhoseLimitCountsPayments() {
    gateway = _ -> new Busy("503", 0);
    play(15, 200, 5000);

    double[] emptyAtMs = {nowMs};
    gateway =
        lines -> {
          // 400 payments a second, and at most 400 at once.
          double nextMs = Math.max(emptyAtMs[0], nowMs - 1000.0) + 2.5 * lines.size();
          if (nextMs > nowMs) {
            return new Busy("429", 1000);
          }
          emptyAtMs[0] = nextMs;
          return null;
        };
    play(80, 200, 5000);

    assertThat(ledger.size() - paid).as("payments behind").isLessThan(2000);
  }

  @Test
  @KnownBug(value = "one-payees-retry-after-stops-all-delivery", failsWith = "payments behind")
  void onePaymentThatDrawsRetryAfterHoldsOthersUpOnlyOnce() {
    gateway =
        it ->
            it.stream().anyMatch(line -> line.step().getJob().equals("odd"))
                ? new Busy("503", 30_000)
                : null;
    pay("odd", 1);
    play(100, 20, 20);

    assertThat(ledger.size() - paid).as("payments behind").isLessThan(1000);
  }

  /** A token bucket. */
  private Function<List<Line>, @Nullable Result> limit(double perSecond, int burst, int waitMs) {
    double[] emptyAtMs = {-1e9};
    return _ -> {
      double nextMs = Math.max(emptyAtMs[0], nowMs - burst * 1000 / perSecond) + 1000 / perSecond;
      if (nextMs > nowMs + 0.001) {
        return new Busy("429", waitMs);
      }
      emptyAtMs[0] = nextMs;
      return null;
    };
  }

  @Test
  void norDoesABankThatRefusesAtRandom() {
    var random = new Random(1);
    gateway = _ -> random.nextInt(100) < 30 ? new Busy("503", 0) : null;
    play(120, 1000, 5000);

    assertThat(ledger.size() - paid).as("payments behind").isLessThan(5000);
    assertThat(everDelayed).isEmpty();
  }

  @Test
  void aBankThatQueuesRequestsGetsFewerAndLargerOnes() {
    long[] freeAtMs = {0};
    extraMs = _ -> (int) ((freeAtMs[0] = Math.max(freeAtMs[0], nowMs) + 50) - nowMs);
    for (int ms = 0; ms < 60_000; ms += 2) {
      pay("job-" + ledger.size() % 500, 1);
      run(2);
    }

    assertThat(ledger.size() - paid).as("payments behind").isLessThan(1000);
  }

  @Test
  void nothingIsPostedUntilRetryAfterEvenInTheNextTurn() {
    gateway = _ -> new Busy("503", 60_000);
    pay("rent", 1);
    run(1000);
    gateway = _ -> null;
    refusesNotes = true;
    play(40, 10, 10);
    refusesNotes = false;
    play(18, 10, 10);
    assertThat(claims).isEqualTo(2);
    assertThat(requests).isOne();

    run(5000);
    assertAllIsPaid();
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 1", "true, 50"})
  void aPaymentThatMakesTheBankRefuseRequestsDelaysOnlyItsJob(boolean isBusy, int jobs) {
    var odd = IntStream.range(0, jobs).mapToObj(i -> "job-" + 20 * i).collect(toSet());
    Result refusal = isBusy ? new Busy("503", 0) : new Unreachable("403");
    gateway =
        it -> it.stream().anyMatch(line -> odd.contains(line.step().getJob())) ? refusal : null;
    play(180, 100, 1000);

    assertThat(delayed).isEqualTo(odd);
    assertThat(byJob.keySet())
        .allMatch(job -> odd.contains(job) || paidSteps.getOrDefault(job, 0L) >= 17);
    assertThat(turnsLeft).isZero();
  }

  @Test
  void aStepThatIsTooLargeForTheBankIsPostedInParts() {
    gateway = it -> it.size() > 100 ? new TooLarge("413") : null;
    for (int step = 0; step < 5; step++) {
      pay("payroll", 1000);
      play(1, 500, 500);
    }
    run(5000);

    assertAllIsPaid();
    assertThat(everDelayed).isEmpty();
  }

  @Test
  void aBankThatIsOnlySlowForSomePayeesIsAskedNothingTwice() {
    extraMs = it -> it.stream().anyMatch(line -> line.step().getJob().endsWith("00")) ? 4000 : 0;
    play(60, 50, 1000);
    run(10_000);

    assertAllIsPaid();
    assertThat(closedRequests).isZero();
  }

  @Test
  void manyShardsShareTheMemory() {
    deliverer = new Deliverer(this, this, () -> nowMs, 1, 8 << 20);
    gateway = _ -> new Busy("503", 0);
    play(60, 1000, 20_000);
    assertThat(deliverer.bytes()).isLessThan(10 << 20);

    gateway = _ -> null;
    run(20_000);
    assertAllIsPaid();
  }

  private void assertAllIsPaid() {
    assertThat(paid).isEqualTo(ledger.stream().mapToLong(Payment::getEffectsCount).sum());
    assertThat(through).isEqualTo(ledger.size());
    assertThat(delayed).isEmpty();
    assertThat(deliverer.bytes()).isZero();
  }

  private void play(int seconds, int perSecond, int jobs) {
    for (int second = 0; second < seconds; second++) {
      for (int i = 0; i < perSecond; i++) {
        pay("job-" + ledger.size() % jobs, 1);
      }
      run(1000);
    }
  }

  private void pay(String job, int effects) {
    List<Payment> steps = byJob.computeIfAbsent(job, _ -> new ArrayList<>());
    var step = Payment.newBuilder().setJob(job).setStep(steps.size() + 1L);
    for (int i = 0; i < effects; i++) {
      step.addEffects(EFFECT);
    }
    ledger.add(PaymentIds.addedTo(step.setSequence(ledger.size() + 1L).build()));
    steps.add(ledger.getLast());
  }

  private void run(int ms) {
    for (long endMs = nowMs + ms; nowMs < endMs; nowMs++) {
      List<Runnable> due = events.remove(nowMs);
      if (due != null) {
        due.forEach(Runnable::run);
      }
      if (nowMs % Deliverer.TICK_MS == 0) {
        deliverer.tick();
        assertThat(deliverer.bytes()).isLessThan(MOST_BYTES);
      }
    }
  }

  private void after(int ms, Runnable action) {
    events.computeIfAbsent(nowMs + ms, _ -> new ArrayList<>()).add(action);
  }

  @Override
  public String name() {
    return "sink";
  }

  @Override
  public void call(Request.Builder request, Consumer<Reply> done) {
    var reply = Reply.newBuilder();
    if (Texts.hasHalfCharacter(request.getDeliver())
        || (refusesNotes && request.getDeliver().hasNote())) {
      reply.getRefusalBuilder().setCode(Refusal.Code.INVALID_ARGUMENT).setMessage("a bad note");
    } else if (request.hasListPayments()) {
      ListPaymentsRequest list = request.getListPayments();
      List<Payment> all = byJob.getOrDefault(list.getJob(), ledger);
      int from = Math.min((int) list.getAfter(), all.size());
      int to = Math.min(all.size(), from + (list.getLimit() == 0 ? pageSteps : list.getLimit()));
      reply
          .getListPaymentsBuilder()
          .addAllPayments(all.subList(from, to))
          .setLastSequence(ledger.size());
    } else if (request.hasDeliver()) {
      Note note = request.getDeliver().getNote();
      claims += request.getDeliver().hasClaim() ? 1 : 0;
      note.getAnswersList().forEach(it -> details.add(it.getAnswer().getDetail()));
      turnsLeft += note.getLeaves() ? 1 : 0;
      through = Math.max(through, note.getThrough());
      for (DelayedJob job : note.getDelayedList()) {
        everDelayed.add(job.getJob());
        var _ = job.getStep() > 0 ? delayed.add(job.getJob()) : delayed.remove(job.getJob());
      }
      reply.getDeliverBuilder().setTurn(1).setThrough(through);
    }
    after(2, () -> done.accept(reply.build()));
  }

  @Override
  public String endpoint() {
    return "bank";
  }

  @Override
  public Runnable post(List<Line> payments, Consumer<Result> done) {
    assertThat(payments).hasSizeBetween(1, 1000);
    requests++;
    Result refusal = gateway.apply(payments);
    if (refusal == null) {
      answer(payments, done);
    } else {
      after(bankMs, () -> done.accept(refusal));
    }
    return () -> closedRequests++;
  }

  private void answer(List<Line> payments, Consumer<Result> done) {
    if (answersWith500 || isDown) {
      after(bankMs, () -> done.accept(isDown ? new Unreachable("down") : new Failed("500")));
      return;
    }
    if (payments.stream().anyMatch(line -> hanging.contains(line.step().getJob()))) {
      after(10_000, () -> done.accept(new Failed("no answer")));
      return;
    }
    var answers = new HashMap<String, Answer>();
    for (Line line : payments) {
      Answer answer = bank.apply(line);
      answers.put(line.id(), answer);
      paid += answer.equals(PAID) ? 1 : 0;
      if (answer.equals(PAID) && line.index() == 0) {
        assertThat(paidSteps.merge(line.step().getJob(), 1L, Long::sum))
            .isEqualTo(line.step().getStep());
      }
    }
    after(
        bankMs + bankMsPerPayment * payments.size() + extraMs.applyAsInt(payments),
        () -> done.accept(new Answered(answers)));
  }
}
