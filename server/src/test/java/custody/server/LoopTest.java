package custody.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LoopTest {
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  /** It seems always to compute, so that only the share of time in turns counts. */
  private final Loop loop = new Loop(failure::complete, System::nanoTime);

  @AfterEach
  void close() {
    loop.close();
    assertThat(failure).isNotDone();
  }

  private boolean worksBesideRaft() {
    return CompletableFuture.supplyAsync(
            () -> {
              Uninterruptibles.sleepUninterruptibly(10, MILLISECONDS);
              return !loop.thread().inEventLoop();
            },
            loop)
        .join();
  }

  private static void until(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(Thread.interrupted()).isFalse();
    }
  }

  @Test
  void aTaskThatBlocksMakesItHungUntilItEnds() {
    var began = new CompletableFuture<Long>();
    var release = new CompletableFuture<Boolean>();
    loop.execute(() -> {
      began.complete(System.nanoTime());
      release.join();
    });
    long later = began.join() + MILLISECONDS.toNanos(30_500);
    Uninterruptibles.sleepUninterruptibly(2000, MILLISECONDS);
    assertThat(loop.isHungAt(later)).isTrue();

    release.complete(true);
    until(() -> !loop.isHungAt(later));
  }

  @Test
  void aBusyStateGetsASecondThreadAndAQuietOneGivesItBack() {
    assertThat(worksBesideRaft()).isFalse();
    until(this::worksBesideRaft);
    until(() -> {
      Uninterruptibles.sleepUninterruptibly(200, MILLISECONDS);
      return !worksBesideRaft();
    });
  }

  @Test
  void tasksKeepTheirOrderAsTheThreadChanges() {
    int[] next = {0};
    for (int i = 0; i < 400; i++) {
      int number = i;
      loop.execute(() -> {
        assertThat(next[0]++).isEqualTo(number);
        Uninterruptibles.sleepUninterruptibly(1, MILLISECONDS);
      });
    }
    loop.keepToOneThread();

    assertThat(worksBesideRaft()).isFalse();
    assertThat(next).containsExactly(400);
  }

  @Test
  void eachSliceOfABacklogWaitsUntilAStreamHasBeenServedAndFlushed() {
    var done = new StringBuilder();
    var ended = new CompletableFuture<String>();
    // Each message uses up its stream's slice, and so goes to the end of the loop's queue.
    long[] nowNanos = {0};
    var stream = new OneAtATime(loop, () -> nowNanos[0] += OneAtATime.SLICE_NANOS);
    loop.execute(() -> {
      loop.setChores(flushing(() -> done.append('f')));
      for (int slice = 0; slice < 3; slice++) {
        loop.inSpareTime(() -> {
          done.append('S');
          IntStream.range(0, 4).forEach(_ -> stream.execute(() -> done.append('m')));
        });
      }
      loop.inSpareTime(() -> ended.complete(done.toString()));
    });

    assertThat(ended.join()).matches("f+(S(f*m){4}f+){3}");
  }

  @Test
  void inputThatNeverPausesDoesNotStarveABacklog() {
    var turns = new CompletableFuture<Integer>();
    int[] flushes = {0};
    loop.execute(() -> {
      loop.setChores(
          flushing(() -> {
            flushes[0]++;
            if (!turns.isDone()) {
              loop.execute(() -> {});
            }
          }));
      loop.inSpareTime(() -> turns.complete(flushes[0] + 1));
    });

    assertThat(turns.join()).isBetween(1, Loop.MOST_TURNS_WITHOUT_SPARE_WORK);
  }

  private static Loop.Chores flushing(Runnable flush) {
    return new Loop.Chores() {
      @Override
      public void tick() {}

      @Override
      public void flush() {
        flush.run();
      }

      @Override
      public boolean isPacing() {
        return false;
      }
    };
  }

  @Test
  void aTurnThatHangsOnTheSecondThreadStopsRaftToo() {
    var release = new CountDownLatch(1);
    until(() -> {
      var hangs = new CompletableFuture<Boolean>();
      until(this::worksBesideRaft);
      loop.execute(() -> {
        hangs.complete(!loop.thread().inEventLoop());
        if (hangs.join()) {
          Uninterruptibles.awaitUninterruptibly(release);
        }
      });
      return hangs.join();
    });

    until(() -> !loop.thread().submit(() -> {}).awaitUninterruptibly(1, SECONDS));
    release.countDown();
    loop.thread().submit(() -> {}).syncUninterruptibly();
  }

  @Test
  void turnsThatWaitMoreThanTheyComputeStayOnRaftsThread() {
    long[] cpuNanos = {0};
    var busyness = new Busyness(() -> cpuNanos[0]);
    long period = Busyness.PERIOD_NANOS;

    busyness.beforeTurn(0);
    cpuNanos[0] += period * 2 / 3;
    busyness.afterTurn(period);

    for (int number = 1; number <= Busyness.LASTS_PERIODS; number++) {
      assertThat(busyness.isBusy()).isTrue();
      busyness.beforeTurn(number * period);
      cpuNanos[0] += period / 3;
      busyness.afterTurn((number + 1) * period);
    }
    assertThat(busyness.isBusy()).isFalse();
  }
}
