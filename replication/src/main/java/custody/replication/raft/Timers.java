package custody.replication.raft;

import io.microraft.executor.RaftNodeExecutor;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The library's executor and clock, both driven by ticks. Its timeouts are whole seconds, so it is
 * told that a tick lasts half of one. A pause of this process adds no ticks, and so blames no peer.
 */
final class Timers implements RaftNodeExecutor {
  static final int TICKS_PER_SECOND = 2;
  static final long TICK_MILLIS = 1000 / TICKS_PER_SECOND;

  private record Timer(long dueTick, Runnable task) {}

  private final Queue<Runnable> ready = new ArrayDeque<>();
  private final List<Timer> timers = new ArrayList<>();
  private final RandomGenerator random;
  private long ticks;

  /** The library takes time 0 for "never", which must be long ago. */
  private long millis = TimeUnit.DAYS.toMillis(1);

  Timers(RandomGenerator random) {
    this.random = random;
  }

  Clock clock() {
    InstantSource source = () -> Instant.ofEpochMilli(millis);
    return source.withZone(ZoneOffset.UTC);
  }

  long millis() {
    return millis;
  }

  /** Moves the clock, by which the library judges silence, and fires no timer. */
  void age(long byMillis) {
    millis += byMillis;
  }

  void tick() {
    ticks++;
    timers.removeIf(timer -> timer.dueTick <= ticks && ready.add(timer.task));
  }

  @Nullable Runnable poll() {
    return ready.poll();
  }

  @Override
  public void execute(Runnable task) {
    ready.add(task);
  }

  @Override
  public void submit(Runnable task) {
    ready.add(task);
  }

  /** The library's own spread of election timeouts is less than a tick, so it is widened here. */
  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    long delayTicks = Math.ceilDiv(unit.toMillis(delay), TICK_MILLIS);
    long spread = delayTicks > TICKS_PER_SECOND ? random.nextLong(delayTicks) : 0;
    timers.add(new Timer(ticks + delayTicks + spread, task));
  }
}
