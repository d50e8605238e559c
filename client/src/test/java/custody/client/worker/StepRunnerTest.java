package custody.client.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import custody.api.Start;
import custody.knownbug.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class StepRunnerTest {
  private static final ByteString HANG = ByteString.copyFromUtf8("hang");
  private static final ByteString SLEEP = ByteString.copyFromUtf8("sleep");
  private static final ByteString SPIN = ByteString.copyFromUtf8("spin");
  private static final ByteString SOUND = ByteString.copyFromUtf8("sound");

  private final AtomicLong soundSteps = new AtomicLong();
  private final CompletableFuture<Step> release = new CompletableFuture<>();
  private final Semaphore hanging = new Semaphore(0);
  private final Semaphore wakes = new Semaphore(0);
  private final CarrierThreads carriers = new CarrierThreads();
  private final List<Computed> results = new ArrayList<>();
  private final Job job =
      new ScriptedJob(
          Counter.KIND,
          (state, number) -> {
            if (state.equals(SLEEP)) {
              return release.get();
            }
            if (state.equals(SOUND)) {
              soundSteps.incrementAndGet();
              return new Step.Finish(List.of());
            }
            if (!state.equals(HANG) && !state.equals(SPIN)) {
              return Counter.every(1).step(state, number);
            }
            // A platform thread is lost either way, and hundreds that spun would slow the test.
            while (state.equals(SPIN) && Thread.currentThread().isVirtual() && !release.isDone()) {
              Thread.onSpinWait();
            }
            hanging.release();
            return release.join(); // Deaf to interrupts.
          });
  private StepRunner runner = new StepRunner(job, Duration.ofDays(1), carriers, wakes::release);
  private long nowMs;

  /** As a worker does. On a slow machine, a thread that waits for a core can seem to compute. */
  private boolean retriesStalled;

  @AfterEach
  void endThreads() {
    release.complete(new Step.Finish(List.of()));
    runner.close();
  }

  @Test
  void aHealthyJobGetsPastACrowdOfHangingOnes() throws Exception {
    for (int i = 0; i < 100; i++) {
      add("hung-" + i, HANG);
    }
    add("good", Counter.stateAfter(0));
    superviseUntil(1);
    assertThat(results).singleElement().isInstanceOf(Computed.Stepped.class);
  }

  @Test
  void aHungStepFailsButAPauseOfTheWholeProcessDoesNotCount() throws Exception {
    runner = new StepRunner(job, Duration.ofSeconds(1), carriers, wakes::release);
    add("hung", HANG);
    runner.supervise(nowMs);
    hanging.acquire();
    for (int i = 0; i < 3; i++) {
      nowMs += 60_000;
      runner.supervise(nowMs);
    }
    collect();
    assertThat(results).isEmpty();

    superviseUntil(1);
    assertThat(((Computed.Failed) results.getFirst()).problem()).contains("step 1 hung for 1000");
  }

  /** That a new job then waits is K17, below. It must not be failed for the others' fault. */
  @Test
  void whenEveryThreadIsLostASoundJobIsNotFailed() throws Exception {
    runner = new StepRunner(job, Duration.ofMillis(200), carriers, wakes::release);
    loseEveryThreadOfNewJobs();
    assertThat(outcomeOf(Start.newBuilder()))
        .isInstanceOfAny(Computed.Stalled.class, Computed.Stepped.class);
  }

  /** Jobs that have paid may take every thread, and not only those of new jobs. */
  @Test
  void whenTheLastThreadIsLostTheRestWait() throws Exception {
    runner = new StepRunner(job, Duration.ofMillis(200), carriers, wakes::release);
    IntStream.range(0, 1000).forEach(i -> add("endless-" + i, SPIN, true));
    superviseWhile(() -> results.size() < 1000);

    assertThat(results)
        .hasOnlyElementsOfTypes(Computed.Failed.class, Computed.Stalled.class)
        .hasAtLeastOneElementOfType(Computed.Stalled.class)
        .filteredOn(Computed.Failed.class::isInstance)
        .hasSizeGreaterThanOrEqualTo(StepRunner.MAX_THREADS);
    assertThat(outcomeOf(Start.newBuilder().setLastStep(1))).isNotInstanceOf(Computed.Failed.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobStepsHoweverManyOthersSleepThroughInterrupts(boolean havePaid) throws Exception {
    assumeTrue(CarrierThreads.BUDGET > 0, "a worker with one core has no spare runner");
    runner = new StepRunner(job, Duration.ofMillis(200), carriers, wakes::release);
    retriesStalled = true;
    int hung = 3 * StepRunner.MAX_THREADS;
    IntStream.range(0, hung).forEach(i -> add("hung-" + i, HANG, havePaid));
    superviseUntil(hung);
    assertThat(results).hasOnlyElementsOfType(Computed.Failed.class);

    assertThat(outcomeOf(Start.newBuilder())).isInstanceOf(Computed.Stepped.class);
  }

  /** As after a restart, which gives the worker the jobs that hang again. */
  @Test
  void aJobThatHasPaidElsewhereStepsHoweverManyNewOnesComputeForEver() throws Exception {
    runner = new StepRunner(job, Duration.ofMillis(200), carriers, wakes::release);
    loseEveryThreadOfNewJobs();

    assertThat(outcomeOf(Start.newBuilder().setLastStep(1))).isInstanceOf(Computed.Stepped.class);
  }

  @Test
  @KnownBug(value = "K17", failsWith = "Stalled")
  void soDoesANewOne() throws Exception {
    runner = new StepRunner(job, Duration.ofMillis(200), carriers, wakes::release);
    loseEveryThreadOfNewJobs();

    assertThat(outcomeOf(Start.newBuilder())).isInstanceOf(Computed.Stepped.class);
  }

  @Test
  void twoKindsThatComputeForEverLeaveACarrierForOtherVirtualThreads() throws Exception {
    try (var first = new StepRunner(job, Duration.ofMillis(200), carriers, wakes::release)) {
      runner = first;
      loseEveryThreadOfNewJobs();
      results.clear();
      runner = new StepRunner(job, Duration.ofMillis(200), carriers, wakes::release);
      loseEveryThreadOfNewJobs();

      assertThat(Thread.startVirtualThread(() -> {}).join(Duration.ofSeconds(20))).isTrue();
    }
  }

  @Test
  @KnownBug(value = "K17", failsWith = "another virtual thread runs")
  void soDoStepsThatSleepFirst() throws Exception {
    var awake = new CompletableFuture<Void>();
    var asleep = new Semaphore(0);
    Job dozing =
        new ScriptedJob(
            Counter.KIND,
            (_, _) -> {
              if (Thread.currentThread().isVirtual()) {
                asleep.release();
                awake.join();
                hanging.release();
                while (!release.isDone()) {
                  Thread.onSpinWait();
                }
              }
              return release.join();
            });
    retriesStalled = true;
    runner = new StepRunner(dozing, Duration.ofMillis(200), carriers, wakes::release);
    IntStream.range(0, 1000).forEach(i -> add("dozing-" + i, SLEEP));
    superviseWhile(() -> asleep.availablePermits() <= CarrierThreads.BUDGET);
    awake.complete(null);
    hanging.acquire(CarrierThreads.BUDGET + 1);

    assertThat(Thread.startVirtualThread(() -> {}).join(Duration.ofSeconds(2)))
        .as("another virtual thread runs")
        .isTrue();
  }

  private void loseEveryThreadOfNewJobs() throws InterruptedException {
    IntStream.range(0, 1000).forEach(i -> add("endless-" + i, SPIN));
    superviseWhile(() -> results.stream().noneMatch(Computed.Stalled.class::isInstance));
    superviseWhile(() -> results.size() < 1000);
  }

  /**
   * Once its step has begun the clock stands still, or a slow machine could make it seem to hang.
   */
  private Computed outcomeOf(Start.Builder sound) throws InterruptedException {
    var run = new RunningJob(sound.setJob("sound").setState(SOUND).build(), Counter.KIND, 0);
    results.clear();
    runner.add(new Task(run, new Room(Long.MAX_VALUE)));
    while (results.isEmpty()) {
      nowMs += soundSteps.get() == 0 ? StepRunner.CHECK_EVERY_MS : 0;
      runner.supervise(nowMs);
      wakes.tryAcquire(5, TimeUnit.MILLISECONDS);
      collect();
    }
    return results.getFirst();
  }

  @Test
  void aThousandHangingStepsHoldUpNeitherAPayingJobNorANewOne() throws Exception {
    for (int i = 0; i < 1000; i++) {
      add("asleep-" + i, SLEEP, i % 2 == 0);
    }
    add("paying", Counter.stateAfter(0), true);
    add("new", Counter.stateAfter(0), false);
    superviseUntil(2);
    assertThat(results).hasSize(2).hasOnlyElementsOfType(Computed.Stepped.class);
  }

  @Test
  void newcomersThatIgnoreInterruptsLeaveThreadsForPayingJobs() throws Exception {
    runner = new StepRunner(job, Duration.ofMillis(200), carriers, wakes::release);
    for (int i = 0; i < 1000; i++) {
      add("hung-" + i, HANG);
    }
    superviseUntil(1000);
    add("paying", Counter.stateAfter(0), true);
    // The clock stands still, or a slow machine could make this step seem to hang too.
    while (results.size() == 1000) {
      runner.supervise(nowMs);
      wakes.tryAcquire(5, TimeUnit.MILLISECONDS);
      collect();
    }
    assertThat(results.getLast()).isInstanceOf(Computed.Stepped.class);
  }

  @Test
  void timeThatAStepSpendsWaitingForACoreOrForABusyNeighbourIsNotHeldAgainstIt() throws Exception {
    var rounds = new AtomicLong();
    Job busy =
        new ScriptedJob(
            Counter.KIND,
            (_, _) -> {
              synchronized (rounds) {
                while (!release.isDone()) {
                  rounds.incrementAndGet();
                }
              }
              return release.get();
            });
    runner = new StepRunner(busy, Duration.ofSeconds(30), carriers, wakes::release);
    add("computing", HANG);
    add("behind-it", HANG);
    // A minute passes for the supervisor, of which the step gets a few milliseconds.
    for (; nowMs < 60_000; nowMs += StepRunner.CHECK_EVERY_MS) {
      runner.supervise(nowMs);
      for (long seen = rounds.get(); rounds.get() == seen; ) {
        Thread.onSpinWait();
      }
    }
    release.complete(new Step.Finish(List.of()));
    superviseUntil(2);
    assertThat(results).hasOnlyElementsOfType(Computed.Stepped.class);
  }

  @Test
  void aStepThatComputesWithoutEndFails() throws Exception {
    Job endless =
        new ScriptedJob(
            Counter.KIND,
            (_, _) -> {
              while (!release.isDone()) {
                Thread.onSpinWait();
              }
              return release.get();
            });
    runner = new StepRunner(endless, Duration.ofMillis(200), carriers, wakes::release);
    add("endless", HANG);
    superviseUntil(1);
    assertThat(((Computed.Failed) results.getFirst()).problem()).contains("step 1 hung for 200");
  }

  @Test
  void norIsTimeInWhichItWaitsForACoreInNativeCode() throws Exception {
    var text = new byte[1 << 16];
    new Random(1).nextBytes(text);
    assertACrowdOutlastsTheTimeoutOnTheWall(rounds -> {
      try (var zip = new Deflater()) {
        for (var out = new byte[1 << 17]; !release.isDone(); zip.reset()) {
          zip.setInput(text);
          zip.finish();
          rounds.addAndGet(1 + zip.deflate(out));
        }
      }
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norTimeInWhichItSharesAPoolWithOthers(boolean ofVirtualThreads) throws Exception {
    Executor pool = ofVirtualThreads ? Thread::startVirtualThread : ForkJoinPool.commonPool();
    assertACrowdOutlastsTheTimeoutOnTheWall(rounds -> {
      var done = new CountDownLatch(1);
      pool.execute(() -> {
        while (!release.isDone()) {
          rounds.incrementAndGet();
        }
        done.countDown();
      });
      Uninterruptibles.awaitUninterruptibly(done);
    });
  }

  @Test
  void aStepThatHasHadLittleTimeIsNotPutOffThoughHungOnesHoldEveryPlace() throws Exception {
    var interrupted = new AtomicBoolean();
    var lock = new ReentrantLock();
    ByteString holding = ByteString.copyFromUtf8("holding");
    Job crowded =
        new ScriptedJob(
            Counter.KIND,
            (state, _) -> {
              if (state.equals(SLEEP)) {
                hanging.release();
                return release.get();
              }
              // Waiting behind a step that computes stands for waiting for a core.
              try {
                lock.lockInterruptibly();
              } catch (InterruptedException e) {
                interrupted.set(true);
                throw e;
              }
              hanging.release();
              while (state.equals(holding) && !release.isDone()) {
                Thread.onSpinWait();
              }
              lock.unlock();
              return release.get();
            });
    runner = new StepRunner(crowded, Duration.ofDays(1), carriers, wakes::release);
    add("holding", holding, true);
    superviseWhile(() -> !lock.isLocked());
    IntStream.range(0, 63).forEach(i -> add("asleep-" + i, SLEEP, true));
    superviseWhile(() -> hanging.availablePermits() < 64);
    long settledMs = nowMs + 500;
    superviseWhile(() -> nowMs < settledMs);
    add("sound", HANG, true);
    superviseWhile(() -> !lock.hasQueuedThreads() && !interrupted.get());
    long endMs = nowMs + 1000;
    superviseWhile(() -> nowMs < endMs);
    assertThat(interrupted).isFalse();
  }

  private void assertACrowdOutlastsTheTimeoutOnTheWall(Consumer<AtomicLong> work) throws Exception {
    var rounds = new AtomicLong();
    Job busy =
        new ScriptedJob(
            Counter.KIND,
            (_, _) -> {
              hanging.release();
              work.accept(rounds);
              return release.get();
            });
    runner = new StepRunner(busy, Duration.ofSeconds(20), carriers, wakes::release);
    IntStream.range(0, 4).forEach(i -> add("busy-" + i, HANG));
    superviseWhile(() -> hanging.availablePermits() < 4 || rounds.get() == 0);
    superviseWhile(() -> nowMs < 30_000);
    release.complete(new Step.Finish(List.of()));
    superviseUntil(4);
    assertThat(results).hasOnlyElementsOfType(Computed.Stepped.class);
  }

  private void add(String name, ByteString state) {
    add(name, state, false);
  }

  private void add(String name, ByteString state, boolean hasPaid) {
    var run =
        new RunningJob(Start.newBuilder().setJob(name).setState(state).build(), Counter.KIND, 0);
    run.hasPaid = hasPaid;
    runner.add(new Task(run, new Room(Long.MAX_VALUE)));
  }

  private void collect() {
    runner.collect(computed -> {
      if (retriesStalled && computed instanceof Computed.Stalled) {
        runner.add(computed.task());
      } else {
        results.add(computed);
      }
    });
    results.removeIf(Computed.Slow.class::isInstance);
  }

  private void superviseUntil(int count) throws InterruptedException {
    superviseWhile(() -> results.size() < count);
  }

  private void superviseWhile(BooleanSupplier condition) throws InterruptedException {
    while (condition.getAsBoolean()) {
      nowMs += StepRunner.CHECK_EVERY_MS;
      runner.supervise(nowMs);
      wakes.tryAcquire(5, TimeUnit.MILLISECONDS);
      collect();
    }
  }
}
