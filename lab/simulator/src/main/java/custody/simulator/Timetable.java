package custody.simulator;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import custody.api.AdvanceRequest;
import custody.api.Bundle;
import custody.api.CustodyRecord;
import custody.api.Payment;
import custody.api.RecordType;
import custody.client.worker.Step;
import custody.core.Committed;
import custody.lineage.OpenBundle;
import custody.promises.Promise;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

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
    boolean readsTheDate;
    long behindTheDateMs;
    long namedMs;
    boolean mayBeginAgain;

    /** While its last step is in doubt, how far the date has been set since the log's end. */
    LongSupplier dateSetByMs = () -> 0;

    /**
     * When the sink said that the next step falls due or, if that had passed, when it last paid.
     */
    long promisedMs;

    long promisedBeforeMs;

    /** Of a live job: its next step is not before this, unless an instruction wakes it. */
    long notBeforeMs;

    Schedule(long dueMs) {
      this.dueMs = dueMs;
    }
  }

  private final Timeline time;
  private final Map<String, Schedule> schedules = new HashMap<>();
  private final Map<CustodyRecord, Long> arrivedMs = new HashMap<>();

  /** By shard and zone, the note that the last probe's count of the time is from, or 0. */
  private final Table<String, String, Long> citedNotes = HashBasedTable.create();

  private long excusedEarlyMs;
  private long excusedLateMs;
  private long clocksSetByMs;
  private long confirmableMs;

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

  /** A live job that sees a wrong date may name an instant that is wrong by as much. */
  void onClockSet(long byMs) {
    clocksSetByMs += byMs;
  }

  /** The sink may take this much of a jump of its date for a correction. */
  void onJumpsConfirmable(long byMs) {
    confirmableMs += byMs;
  }

  /** By the true time, a live job's instants and the delays that follow them are never early. */
  void onLiveStep(Payment payment, Step step) {
    Schedule schedule = schedule(payment.getJob());
    boolean mayBeWoken = payment.getInput().getInstructionsCount() > 0;
    long earlyMs = mayBeWoken ? 0 : schedule.notBeforeMs - time.nowMs();
    Promise.NEVER_EARLY.require(
        earlyMs <= 2 * excusedEarlyMs + Math.min(clocksSetByMs, confirmableMs),
        "step %d of the live job %s was paid %d ms early",
        payment.getStep(),
        payment.getJob(),
        earlyMs);
    schedule.notBeforeMs =
        switch (step) {
          case Step.Await it -> it.deadline().toEpochMilli() - World.START_OF_TIME_MS;
          case Step.SleepUntil it -> it.instant().toEpochMilli() - World.START_OF_TIME_MS;
          case Step.Continue it when !mayBeWoken && schedule.notBeforeMs > 0 ->
              schedule.notBeforeMs + it.delay().toMillis();
          default -> 0;
        };
    if (step instanceof Step.Await) {
      // The sink's due time is later than the instant, while it doubts a jump of its date.
      schedule.namedMs = schedule.notBeforeMs;
    }
  }

  /** A first step is due when the sink first hears of its job's Create. */
  void onArrival(String shard, AdvanceRequest request) {
    if (request.getWallMs() > 0) {
      citedNotes.put(shard, request.getZone(), request.getCountMs() > 0 ? request.getNotedMs() : 0);
    }
    for (Bundle bundle : request.getBundlesList()) {
      OpenBundle open = Committed.tryOpen(bundle);
      if (open != null) {
        open.records().forEach(it -> onArrival(it.record()));
      }
    }
  }

  private void onArrival(CustodyRecord record) {
    schedules.putIfAbsent(record.getJob(), new Schedule(time.nowMs()));
    if (record.getType() == RecordType.CREATE) {
      arrivedMs.putIfAbsent(record, time.nowMs());
    }
  }

  void onCreatedAgain(CustodyRecord create) {
    Schedule schedule = schedule(create.getJob());
    schedule.dueMs = arrivedMs.getOrDefault(create, schedule.dueMs);
    schedule.mayBeginAgain = true;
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
    if (payment.getStep() == 1 || schedule.mayBeginAgain) {
      schedule.mayBeginAgain = false;
      schedule.firstLateMs = -earlyMs;
    }
    schedule.dateSetByMs = () -> 0;
    schedule.readsTheDate = payment.hasInput();
    schedule.namedMs = payment.getNextDueMs() - World.START_OF_TIME_MS;
    schedule.behindTheDateMs = payment.getTimeMs() - payment.getNextDueMs();
    schedule.delayMs = delay.toMillis();
    schedule.dueMs += schedule.delayMs;
    schedule.promisedBeforeMs = schedule.promisedMs;
    schedule.promisedMs = time.nowMs() + Math.max(0, payment.getNextDueMs() - payment.getTimeMs());
  }

  /** Only for a live job, whose delays are not added up here. */
  void forgetLastStep(String job) {
    schedule(job).promisedMs = schedule(job).promisedBeforeMs;
    schedule(job).notBeforeMs = 0;
  }

  /** A recovery may have lost the job's due time, and its schedule then begins again. */
  void onLostStep(Payment line) {
    Schedule schedule = schedule(line.getJob());
    schedule.mayBeginAgain = true;
    schedule.promisedMs = Math.max(schedule.promisedMs, time.nowMs() + schedule.delayMs);
  }

  /** The step after one in doubt may be later by as much as the date has been set. */
  void onStepInDoubt(String job, LongSupplier dateSetByMs) {
    schedule(job).dateSetByMs = dateSetByMs;
  }

  private long excusedLateMs(Schedule schedule) {
    return excusedLateMs + schedule.dateSetByMs.getAsLong();
  }

  /** The latest that the job's next step falls due or, if the job is behind, when it last paid. */
  long promisedMs(String job) {
    Schedule schedule = schedule(job);
    return schedule.promisedMs
        + excusedLateMs(schedule)
        + (schedule.readsTheDate ? clocksSetByMs : 0);
  }

  /** Whether a live job is still taking the steps whose instants a jump of the date has passed. */
  boolean isCatchingUpWithTheDate(String job) {
    long behindMs = schedule(job).behindTheDateMs;
    return behindMs > 0 && behindMs <= clocksSetByMs;
  }

  /**
   * Whether a live job named an instant by a date that was behind, and that wait is still being
   * counted.
   */
  boolean isWaitingByASlowDate(String job) {
    Schedule schedule = schedule(job);
    return schedule.namedMs <= time.nowMs()
        && time.nowMs() < Math.min(schedule.promisedMs, schedule.namedMs + clocksSetByMs);
  }

  /** How much later the job's next step is by now than it may be. */
  long behindMs(String job) {
    Schedule schedule = schedule(job);
    long latestMs = schedule.dueMs + schedule.firstLateMs + excusedLateMs(schedule) + ON_TIME_MS;
    return schedule.delayMs < SHORTEST_DELAY_MS ? 0 : Math.max(0, time.nowMs() - latestMs);
  }

  private Schedule schedule(String job) {
    return schedules.getOrDefault(job, new Schedule(Long.MAX_VALUE));
  }
}
