package custody.simulator;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import custody.api.AdvanceRequest;
import custody.api.Bundle;
import custody.api.Payment;
import custody.core.Committed;
import custody.lineage.OpenBundle;
import custody.promises.Promise;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** When each job's next step falls due by the true time, which no replica or worker can read. */
final class Timetable {
  /** A job with shorter delays may be unable to catch up. */
  private static final long SHORTEST_DELAY_MS = 1000;

  /** The clocks may begin a schedule a second late, and a step takes some time to reach the log. */
  private static final long ON_TIME_MS = 4000;

  private static final class Schedule {
    long dueMs;

    /** How late its first step was. At the latest, its schedule began then. */
    long firstLateMs;

    long delayMs;

    /**
     * When the sink said that the next step falls due or, if that had passed, when it last paid.
     */
    long promisedMs;

    Schedule(long dueMs) {
      this.dueMs = dueMs;
    }
  }

  private final Timeline time;
  private final Map<String, Schedule> schedules = new HashMap<>();

  /** By shard and zone, the note that the last probe's count of the time is from, or 0. */
  private final Table<String, String, Long> citedNotes = HashBasedTable.create();

  private long excusedEarlyMs;
  private long excusedLateMs;

  Timetable(Timeline time) {
    this.time = time;
  }

  /** The sink cannot tell this much of a wrong time from time that has passed. */
  void excuseEarly(long ms) {
    excusedEarlyMs += ms;
  }

  /** The sink may be unable to count this much time. */
  void excuseLate(long ms) {
    excusedLateMs += ms;
  }

  boolean doesAnyZoneCount(String shard, long fromNoteMs) {
    return citedNotes.row(shard).containsValue(fromNoteMs);
  }

  /** A first step is due when the sink first hears of its job's Create. */
  void onArrival(String shard, AdvanceRequest request) {
    if (request.getWallMs() > 0) {
      citedNotes.put(shard, request.getZone(), request.getCountMs() > 0 ? request.getNotedMs() : 0);
    }
    for (Bundle bundle : request.getBundlesList()) {
      OpenBundle open = Committed.tryOpen(bundle);
      if (open != null) {
        open.records()
            .forEach(it -> schedules.putIfAbsent(it.record().getJob(), new Schedule(time.nowMs())));
      }
    }
  }

  /** The delay is the job's own, whatever its worker told the sink. */
  void onPayment(Payment payment, Duration delay) {
    Schedule schedule = schedule(payment.getJob());
    long earlyMs = schedule.dueMs - time.nowMs();
    Promise.NEVER_EARLY.require(
        earlyMs <= excusedEarlyMs,
        "step %d of %s was paid %d ms early",
        payment.getStep(),
        payment.getJob(),
        earlyMs);
    if (payment.getStep() == 1) {
      schedule.firstLateMs = -earlyMs;
    }
    schedule.delayMs = delay.toMillis();
    schedule.dueMs += schedule.delayMs;
    schedule.promisedMs = time.nowMs() + Math.max(0, payment.getNextDueMs() - payment.getTimeMs());
  }

  /** The latest that the job's next step falls due or, if the job is behind, when it last paid. */
  long promisedMs(String job) {
    return schedule(job).promisedMs + excusedLateMs;
  }

  /** How much later the job's next step is by now than it may be. */
  long behindMs(String job) {
    Schedule schedule = schedule(job);
    long latestMs = schedule.dueMs + schedule.firstLateMs + excusedLateMs + ON_TIME_MS;
    return schedule.delayMs < SHORTEST_DELAY_MS ? 0 : Math.max(0, time.nowMs() - latestMs);
  }

  private Schedule schedule(String job) {
    return schedules.getOrDefault(job, new Schedule(Long.MAX_VALUE));
  }
}
