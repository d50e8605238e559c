package custody.server;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import custody.core.log.ClockReading;
import custody.core.log.SinkMessage;
import custody.core.sink.SinkLeader;
import custody.core.sink.time.Clocks;
import custody.server.offsite.SeenLog;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads this replica's clock for the sink's leader, and the others' while it leads. On the loop.
 */
final class ClockExchange implements Clocks {
  private static final Logger LOG = LoggerFactory.getLogger(ClockExchange.class);

  /** Long enough that a pause or a slow answer is not taken for a wrong clock. */
  private static final Duration WARN_AFTER = Duration.ofSeconds(30);

  private static final long PROCESS = new SecureRandom().nextLong() | 1;
  private static final long BOOT = KernelClocks.boot(Path.of("/proc"));

  private final Siblings siblings;
  private final SinkSettings settings;
  private final @Nullable SeenLog offsiteLog;

  /** For each replica whose clock differs from this one's: since when, or the last warning. */
  private final Map<Integer, Long> apartSinceNanos = new HashMap<>();

  private @Nullable SinkLeader leader;
  private BooleanSupplier feedFails = () -> false;
  private long term;
  private volatile boolean shardWaits;

  ClockExchange(Siblings siblings, SinkSettings settings, @Nullable SeenLog offsiteLog) {
    this.offsiteLog = offsiteLog;
    this.settings = settings;
    this.siblings = siblings;
  }

  void onLeading(long newTerm, SinkLeader newLeader) {
    term = newTerm;
    leader = newLeader;
  }

  void onFeeding(BooleanSupplier fails) {
    feedFails = fails;
  }

  void onDeposed() {
    leader = null;
    feedFails = () -> false;
    apartSinceNanos.clear();
  }

  @Override
  public Set<Integer> replicas() {
    return siblings.others();
  }

  @Override
  public int replica() {
    return Iterables.getFirst(Sets.difference(siblings.all(), siblings.others()), 0);
  }

  @Override
  public long process() {
    return PROCESS;
  }

  @Override
  public long boot() {
    return BOOT;
  }

  @Override
  public void ask(long round) {
    var question =
        ClockReading.newBuilder()
            .setTerm(term)
            .setRound(round)
            .setAskedByNewBuild(true)
            .setChecksOffsiteLog(true)
            .setWantsOffsiteLog(leader != null && leader.hasFoundEmptyLog())
            .setFeedFails(feedFails.getAsBoolean())
            .setShippingFails(leader != null && leader.failsToShip())
            .setWaiting(leader != null && leader.isWaiting())
            .build();
    shardWaits = question.getWaiting();
    replicas().forEach(replica -> tell(replica, question));
  }

  /** Whether a leader last said that the shard is waiting after a cold start. On any thread. */
  boolean shardWaits() {
    return shardWaits;
  }

  void onMessage(int from, ClockReading reading) {
    long nowMs = System.currentTimeMillis();
    if (!reading.hasTimeMs()) {
      shardWaits = reading.getWaiting();
      if (offsiteLog != null && reading.getWantsOffsiteLog()) {
        offsiteLog.look();
      }
      ClockReading.Builder answer = reading.toBuilder();
      Optional.ofNullable(KernelClocks.adjustments()).ifPresent(answer::setAdjustments);
      tell(
          from,
          answer
              .setTimeMs(nowMs)
              .setProcess(PROCESS)
              .setBoot(BOOT)
              .setHasDatabase(settings.databaseUrl() != null)
              .setGivesUpDatabase(settings.forgetsDatabase())
              .setHasOffsiteLog(settings.offsite() != null)
              .setWaivesOffsiteLog(settings.forgetsOffsite())
              .setOffsiteLog(offsiteLog == null ? ByteString.EMPTY : offsiteLog.id())
              .setMonotonicMs(Math.floorDiv(System.nanoTime(), 1_000_000))
              .build());
    } else if (leader != null && reading.getTerm() == term) {
      leader.onClock(from, reading);
      warnIfApart(from, reading.getTimeMs() - nowMs);
    }
  }

  private void tell(int replica, ClockReading reading) {
    siblings.tell(replica, SinkMessage.newBuilder().setClock(reading).build());
  }

  private void warnIfApart(int replica, long aheadMs) {
    long nowNanos = System.nanoTime();
    if (Math.abs(aheadMs) <= TOLERANCE_MS) {
      apartSinceNanos.remove(replica);
    } else if (nowNanos - apartSinceNanos.computeIfAbsent(replica, _ -> nowNanos)
        > WARN_AFTER.toNanos()) {
      apartSinceNanos.put(replica, nowNanos);
      LOG.warn(
          "The clock of replica {} is {} ms {} this one's; set the wrong one",
          replica,
          Math.abs(aheadMs),
          aheadMs > 0 ? "ahead of" : "behind");
    }
  }
}
