package custody.core.sink.time;

import static custody.core.sink.time.Clocks.TOLERANCE_MS;

import custody.api.AcceptClocksReply;
import custody.api.AcceptClocksRequest;
import custody.api.AdvanceRequest;
import custody.api.Caller;
import custody.core.Host;
import custody.core.Refused;
import custody.core.log.ClockReading;
import custody.core.sink.ShardMetadata;
import custody.core.sink.SinkState;
import custody.core.sink.time.ClockRounds.Reading;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * R12: the date as the sink's leader knows it, from the dates that the {@link Timekeeper} gives for
 * each replica. Any majority has a right clock in it, so its lowest reading is not ahead of the
 * true time, and its highest is not behind.
 *
 * <p>No step is paid by extrapolating, since that would trust the pace of one clock.
 */
public final class Calendar {
  public static final String UNKNOWN = "the sink does not know the time; see `custody status`";

  /** How long a round may go unanswered before the next begins. */
  private static final long ROUND_MS = 50;

  /** How often the clocks are read when no write asks for it. */
  private static final long IDLE_MS = 200;

  private final Host host;
  private final ShardMetadata metadata;
  private final ClockRounds rounds;
  private final ZoneClocks zones;
  private final Timekeeper timekeeper;
  private boolean wanted;
  private boolean answered;
  private long reachedMs;
  private long reachedAtMs;
  private boolean agreed;

  public Calendar(Host host, Clocks clocks, ShardMetadata metadata, SinkState state) {
    this.host = host;
    this.metadata = metadata;
    this.rounds = new ClockRounds(host, clocks);
    this.zones = new ZoneClocks(state, metadata, host);
    this.timekeeper = new Timekeeper(metadata, rounds, zones, state::format);
  }

  /** A date that a majority of the clocks has reached, or 0 if none is known. */
  public long reachedMs() {
    return reachedMs;
  }

  /** It changes together with the date, so keep neither across a wait. */
  public long offsetMs() {
    return timekeeper.offsetMs();
  }

  /** Whether a payment that was dated by it could seem older than it is. */
  public boolean isOld() {
    return host.monotonicMs() - reachedAtMs > TOLERANCE_MS / 2;
  }

  /** Whether a majority has answered, and the date is still not known. */
  public boolean isUnknown() {
    return reachedMs == 0 && rounds.since(0).size() >= rounds.majority();
  }

  /** Asks for readings that are taken after this call, and returns their round. */
  public long nextRound() {
    wanted = true;
    return rounds.round() + 1;
  }

  /** See {@link ClockRounds#roundTripMs}. */
  public long roundTripMs() {
    return rounds.roundTripMs();
  }

  /** Whether waiting any longer for this round's readings would be in vain. */
  public boolean isOver(long round) {
    return rounds.since(round).size() == rounds.replicas()
        || anchorMs(round) > 0
        || rounds.since(round + 1).size() >= rounds.majority();
  }

  /**
   * A date from which a first delay may count: the highest of a majority of clocks that agree, read
   * in this round or later. Returns 0 if there is no such majority.
   */
  public long anchorMs(long round) {
    return agreement(rounds.since(round), timekeeper::anchorMs).highestMs();
  }

  /**
   * The same for what cannot wait for a round. Each reading is brought forward by as long as it may
   * have aged, so the result is still not behind.
   */
  public long anchorNowMs() {
    return agreement(
            dated(rounds.ofKnownAge()), it -> timekeeper.anchorMs(it) + rounds.ageMs(it.round()))
        .highestMs();
  }

  /** The same, but by the wall clocks alone while the shard doubts the length of an outage. */
  public long notBehindMs() {
    return isUnknown()
        ? agreement(rounds.ofKnownAge(), it -> it.wallMs() + rounds.ageMs(it.round())).highestMs()
        : anchorNowMs();
  }

  /** The date now. It is only for advice, so the leader's own pace will do. */
  public long estimateMs() {
    return reachedMs + host.monotonicMs() - reachedAtMs;
  }

  /** The same for zones, which may have stored due times before the date was set back. */
  public long estimateForZonesMs() {
    return forZonesMs(estimateMs());
  }

  /** A date as it would be by the shard's highest offset, which no setting of the clocks lowers. */
  public long forZonesMs(long dateMs) {
    return dateMs == 0 ? 0 : dateMs + timekeeper.setBackMs();
  }

  /** The date by the monotonic clocks alone, less the offset, or 0 unless most of them agree. */
  public long countMs() {
    Agreement now =
        agreement(
            dated(rounds.ofKnownAge()),
            it -> timekeeper.countedMs(it) + host.monotonicMs() - it.heardMs());
    return now.exists() ? now.reachedMs() - offsetMs() : 0;
  }

  /** Only a zone's own probes have a testimony. */
  public void hear(Caller caller, AdvanceRequest advance) {
    if (advance.hasTestimony() && caller.site().equals(advance.getZone())) {
      zones.onProbe(advance, countMs());
      metadata.flush(); // Whatever is decided next must follow what this probe has shown.
      wanted |= reachedMs == 0;
    }
  }

  /** While the clocks disagree it goes by the fastest, since a worker never asks again sooner. */
  public long waitMs(long dueMs) {
    if (reachedMs == 0) {
      return 0; // The only clock that has been heard may be the wrong one.
    }
    long nowMs = estimateMs();
    if (!agreed) {
      for (Reading it : dated(rounds.since(0))) {
        nowMs = Math.max(nowMs, timekeeper.dateMs(it) + host.monotonicMs() - it.heardMs());
      }
    }
    return Math.max(0, dueMs - nowMs);
  }

  /** If no majority agrees, the date may be far behind, and leap when a clock is mended. */
  public boolean isAgreed() {
    return agreed;
  }

  /** Whether a majority has been heard, and no majority of the wall clocks agrees. */
  public boolean doClocksDisagree() {
    List<Reading> readings = rounds.since(0);
    return readings.size() >= rounds.majority() && !agreement(readings, Reading::wallMs).exists();
  }

  /** See {@link Timekeeper#problem}. */
  public String problem() {
    return timekeeper.problem();
  }

  /** See {@link UncountedTime}. */
  public long uncountedMs() {
    return timekeeper.uncountedMs();
  }

  /** See {@link Timekeeper#accept}. The caller logs the note. */
  public AcceptClocksReply.Builder accept(AcceptClocksRequest request) {
    if (doClocksDisagree()) {
      throw Refused.unavailable(
          "no majority of the shard's clocks agrees; set them, and try again");
    }
    long aheadMs = timekeeper.accept(request.getOverdue());
    wanted = true;
    update();
    return AcceptClocksReply.newBuilder().setAheadMs(aheadMs);
  }

  /** Compares the newest readings again, since their processes have only now been logged. */
  public void refresh() {
    timekeeper.compare(rounds.round());
    update();
  }

  public void onReading(int replica, ClockReading answer) {
    if (rounds.add(replica, answer)) {
      timekeeper.compare(answer.getRound());
      update();
    }
  }

  /** Begins a round if one is called for. There is one at a time, so busy leaders batch. */
  public void flush() {
    long sinceMs = rounds.ageMs(rounds.round());
    if (rounds.round() == 0 || (answered ? wanted || sinceMs >= IDLE_MS : sinceMs >= ROUND_MS)) {
      wanted = false;
      rounds.begin();
      refresh();
    }
  }

  private void update() {
    // Whatever is decided by the new date must follow its note in the log.
    metadata.flush();
    List<Reading> readings = dated(rounds.since(0));
    reachedMs = 0;
    reachedAtMs = host.monotonicMs();
    if (readings.size() >= rounds.majority()) {
      Reading reached = readings.get(readings.size() - rounds.majority());
      reachedMs = timekeeper.dateMs(reached);
      reachedAtMs = reached.heardMs();
    }
    agreed = anchorMs(0) > 0;
    answered = isOver(rounds.round());
  }

  /** Those that give a date, the earliest first. */
  private List<Reading> dated(List<Reading> readings) {
    return readings.stream()
        .filter(it -> timekeeper.dateMs(it) > 0)
        .sorted(Comparator.comparingLong(timekeeper::dateMs))
        .toList();
  }

  private Agreement agreement(List<Reading> readings, ToLongFunction<Reading> timeMs) {
    return Agreement.among(readings, timeMs, rounds.majority(), TOLERANCE_MS);
  }
}
