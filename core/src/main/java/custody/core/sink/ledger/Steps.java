package custody.core.sink.ledger;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import custody.api.Effects;
import custody.api.Payment;
import custody.api.SinkInfo;
import custody.api.StepInput;
import custody.api.Versions;
import custody.api.Write;
import custody.api.WriteReply;
import custody.api.WriteRequest;
import custody.api.Written;
import custody.api.Written.Result;
import custody.core.Durations;
import custody.core.Feature;
import custody.core.KnownSites;
import custody.core.log.ShardNote;
import custody.core.log.SinkCall;
import custody.core.sink.Ledger;
import custody.core.sink.archive.InArchive;
import custody.core.sink.live.LiveStep;
import custody.core.sink.reads.SliceOver;
import custody.core.sink.restore.StepsInDoubt;
import custody.core.sink.time.Clocks;
import custody.core.sink.time.ForwardJumps;
import custody.core.sink.time.Offset;
import custody.lineage.Hashes;
import custody.lineage.Receipts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rules of `write`: which steps are paid, and when. */
public final class Steps {
  /** Longer than any job lives, and short enough that times cannot overflow. */
  private static final long LONGEST_DELAY_MS = 1L << 50;

  /** A replay asks for consecutive steps, and the ledger finds many as fast as one. */
  private static final int READ_AHEAD_STEPS = 64;

  /** Reading one such costs more than finding it. */
  private static final int BIG_PAYMENT_BYTES = 4 << 10;

  /** One job in so many has a stored state that is past its last step, so these can cost more. */
  private static final int CHECKPOINT_STEPS = 100;

  private final Ledger ledger;
  private final KnownSites trust;
  private final StepsInDoubt inDoubt;
  private final SinkInfo.Builder totals;
  private final Durations lateness = new Durations(50, 250, 1000, 5000, 30_000, 300_000);
  private List<Payment> readAhead = List.of();

  public Steps(Ledger ledger, KnownSites trust, SinkInfo.Builder totals, StepsInDoubt inDoubt) {
    this.inDoubt = inDoubt;
    this.ledger = ledger;
    this.trust = trust;
    this.totals = totals;
  }

  public long countPayments() {
    return totals.getPayments();
  }

  public Durations lateness() {
    return lateness;
  }

  /** Only the logs of earlier releases have new steps that are not. */
  public static boolean isHashed(Write write) {
    return !write.getStateHash().isEmpty();
  }

  /** See {@link Payments#inSlice}. */
  public <T> T inSlice(Supplier<T> reads) {
    return ledger.payments().inSlice(reads);
  }

  /** An offset of the date, as the shard's format applies it. */
  public Offset offset(long offsetMs) {
    return ledger.offset(offsetMs);
  }

  public LedgerJob job(String id) {
    return ledger.find(id);
  }

  public boolean takesLiveJobs() {
    return ledger.has(Feature.LIVE_JOBS);
  }

  public boolean canBeRecovered() {
    return ledger.has(Feature.SINK_RECOVERY);
  }

  public LiveStep liveStep(LedgerJob job, long offsetMs) {
    return new LiveStep(ledger.inboxes(), job, offset(offsetMs), ledger.has(Feature.SPLIT_INBOXES));
  }

  public void expect(WriteRequest request) {
    ledger.expect(Lists.transform(request.getWritesList(), Write::getJob));
  }

  /** Judges a logged request, and pays what is due by the calendar that was logged with it. */
  public WriteReply.Builder apply(SinkCall call, long leaderMs) {
    // The leader's clock is fresher than the calendar, and is believed as far as they agree.
    long timeMs =
        Math.clamp(leaderMs, call.getCalendarMs(), call.getCalendarMs() + Clocks.TOLERANCE_MS);
    var reply = WriteReply.newBuilder();
    expect(call.getRequest().getWrite());
    for (Write write : call.getRequest().getWrite().getWritesList()) {
      reply.addResults(apply(call, takesLiveJobs() ? write : plain(write), timeMs));
    }
    return reply;
  }

  /** A leader of 0.4.1 logs these fields as they came, and its replicas ignore them. */
  private static Write plain(Write write) {
    return write.toBuilder().clearVersion().clearAsksVersions().clearInput().build();
  }

  private Written.Builder apply(SinkCall call, Write write, long timeMs) {
    LedgerJob job = job(write.getJob());
    if (write.getAsksVersions()) {
      startVersion(job, call.getSite(), write);
      return notYet(job);
    }
    Written.Builder written;
    try {
      written = judge(job, call.getSite(), write);
    } catch (InArchive _) {
      // Only a repeat reads a payment, and it must have one effect whether or not that is at hand.
      inDoubt.onRepeated(write);
      return notYet(job);
    }
    Result result = written.getResult();
    if (result == Result.PAID) {
      payIfDue(call, job, write, timeMs, written);
    } else if (result == Result.REPEATED || result == Result.OTHER_INPUT) {
      inDoubt.onRepeated(write);
    } else if (result == Result.OUT_OF_ORDER && inDoubt.fillGapBefore(job, write, timeMs)) {
      return notYet(job);
    } else if (result == Result.STALE || (result == Result.NOT_YET && !isHashed(write))) {
      totals.setStaleRejected(totals.getStaleRejected() + 1);
    }
    return written;
  }

  /** J4: the first worker that asks after an upgrade fixes the new version's first step. */
  private void startVersion(LedgerJob job, String zone, Write question) {
    if (refusalOfEpoch(job, zone, question) == null
        && job.awaitsVersion()
        && !mayHaveLostVersionStart(job, question)) {
      // After a recovery, a worker's state may be ahead of the ledger.
      job.startVersion(
          Math.max(job.lastStep() + 1, question.getStep()),
          ledger.history().position() + 1,
          ledger.history().recoveries());
      ledger.save(job);
    }
  }

  /**
   * Says PAID of a write that lacks nothing but, perhaps, its time. The epoch is checked before the
   * step, so a stale writer never hears that it was right.
   */
  public Written.Builder judge(LedgerJob job, String zone, Write write) {
    Written.Builder refusal = refusalOfEpoch(job, zone, write);
    if (refusal != null) {
      return refusal;
    }
    var written = Written.newBuilder().setLastStep(job.lastStep());
    int version = Math.max(Versions.FIRST, write.getVersion());
    if (job.awaitsVersion() || version != Versions.at(job.versions(), write.getStep())) {
      return written
          .setResult(Result.INVALID)
          .setProblem(
              "is of a job at version %d: give its worker that version"
                  .formatted(Versions.of(job.versions())));
    }
    if (write.getStep() == job.lastStep() + 1) {
      return job.isFinished()
          ? written.setResult(Result.INVALID).setProblem("follows the job's final step")
          : written.setResult(Result.PAID);
    }
    if (write.getStep() < 1 || write.getStep() > job.lastStep()) {
      return written.setResult(Result.OUT_OF_ORDER);
    }
    Payment recalled = recall(job, write);
    return compare(recalled == null ? payment(job, write.getStep()) : recalled, write, written);
  }

  /**
   * The parts of the job's last payment that a repeat is compared with, if the write has exactly
   * those. Otherwise null, and the payment must be read.
   */
  @Nullable Payment recall(LedgerJob job, Write write) {
    if (write.getStep() != job.lastStep() || !isHashed(write)) {
      return null;
    }
    Payment repeated =
        Payment.newBuilder()
            .setStep(write.getStep())
            .addAllEffects(write.getEffectsList())
            .setStateHash(write.getStateHash())
            .setFinishes(write.getFinishes())
            .setNextDueMs(job.dueMs(offset(ledger.offset().ms())))
            .setSetBackMs(setBackMs(ledger.offset().ms()))
            .build();
    return Fingerprints.of(repeated.toByteArray()) == job.lastFingerprint ? repeated : null;
  }

  /** Whether this record opened the job's present epoch, and for this zone. */
  public boolean isOpen(LedgerJob job, String zone, ByteString opening) {
    return job.isOpenTo(zone, opening) && !job.isStranded(trust);
  }

  /** Null if the write's epoch is open to that zone. */
  public Written.@Nullable Builder refusalOfEpoch(LedgerJob job, String zone, Write write) {
    if (job.epoch() == write.getEpoch() && isOpen(job, zone, write.getOpening())) {
      return null;
    }
    return notYet(job).setResult(mayOpen(job, write.getEpoch()) ? Result.NOT_YET : Result.STALE);
  }

  /** Whether this repeat is the first to show the effects of a step in doubt, and so is logged. */
  public boolean showsLostEffects(Write write) {
    return inDoubt.lacksEffects(write.getJob(), write.getStep())
        && write.getStateHash().size() == Hashes.BYTES
        && Effects.objection(write.getEffectsList()) == null;
  }

  /** Whether the job's last step is in doubt, and nobody has shown its effects. */
  public boolean endsUnreplayed(LedgerJob job) {
    // A job that has paid here since has a fingerprint, which spares its writes a read.
    return job.lastFingerprint == 0 && inDoubt.lacksEffects(job.id(), job.lastStep());
  }

  /** Whether a recovery lost the due time of the write's step, and the write does not give it. */
  public boolean lacksDueTime(LedgerJob job, Write write) {
    return followsUnhashed(job, write)
        && !write.hasPreviousDelayMs()
        && write.getDueMs() == 0
        && endsInDoubt(job);
  }

  /**
   * The new version may have begun at any step in doubt, so a guess could convert a state twice.
   */
  public boolean mayHaveLostVersionStart(LedgerJob job, Write question) {
    return job.awaitsVersion() && inDoubt.mayLackShippedSteps(job, question.getStep());
  }

  public boolean mayHaveLostInput(LedgerJob job, Write ofLiveJob) {
    return inDoubt.mayHaveLostInput(job, ofLiveJob.getStep());
  }

  public boolean mayHaveLostSkip(LedgerJob job) {
    return inDoubt.mayHaveLostSkip(job);
  }

  private boolean endsInDoubt(LedgerJob job) {
    return inDoubt.endsInDoubtOrImported(job);
  }

  public static Written.Builder notYet(LedgerJob job) {
    return Written.newBuilder().setResult(Result.NOT_YET).setLastStep(job.lastStepToTell());
  }

  /**
   * When the step after one with no hash falls due. That one set no due time, so the write may say
   * what its delay was, or what due time was stored with its state. Neither may be known of a step
   * that 0.2.0 paid. This then errs late: the longest of the write's own delay and of the recent
   * gaps between payments, even if an outage made that gap.
   */
  public long dueAfterUnhashedMs(LedgerJob job, Write write) {
    if (write.hasPreviousDelayMs()) {
      return inDoubt.delayBeginsMs(payment(job, job.lastStep()))
          + bounded(write.getPreviousDelayMs());
    } else if (endsInDoubt(job)) {
      return inDoubt.dueMsGivenBy(job, write);
    }
    List<Long> paidMs =
        ledger.payments().timesOf(job.row(), Math.max(0, job.lastStep() - CHECKPOINT_STEPS));
    long longestMs =
        IntStream.range(1, paidMs.size())
            .mapToLong(i -> paidMs.get(i) - paidMs.get(i - 1))
            .max()
            .orElse(0);
    return paidMs.getLast() + Math.max(longestMs, delayMs(write));
  }

  /** Where a time that counts from the job's last step, which has no hash, falls by this offset. */
  public long dateAfterUnhashed(LedgerJob job, long dueMs, Offset offset) {
    return endsInDoubt(job)
        ? inDoubt.dateAfter(job, dueMs, offset)
        : offset.dateAfterUnhashed(dueMs);
  }

  /** The same for an earlier step with no hash, whose line the next recovery may lose again. */
  public long dateAfterEarlierUnhashed(LedgerJob job, long dueMs, Offset offset) {
    return inDoubt.hasLinesSinceRecovery(job) ? inDoubt.dateAfter(job, dueMs, offset) : dueMs;
  }

  /** Whether the write's delay has no due time to count from. */
  public static boolean needsAnchor(LedgerJob job, Write write) {
    return isHashed(write) && !job.hasSchedule();
  }

  public static boolean followsUnhashed(LedgerJob job, Write write) {
    return needsAnchor(job, write) && job.lastStep() > 0;
  }

  /** The job's payments from a step on: at least one, and fewer than the limit if they are big. */
  public List<Payment> payments(LedgerJob job, long fromStep, int limit) {
    var payments = new ArrayList<Payment>();
    try {
      ledger
          .payments()
          .visit(
              job.row(),
              fromStep - 1,
              payment ->
                  payments.add(payment)
                      && payments.size() < limit
                      && payment.getSerializedSize() < BIG_PAYMENT_BYTES);
    } catch (SliceOver over) {
      if (payments.isEmpty()) {
        throw over;
      }
    }
    return payments;
  }

  public boolean mayOpen(LedgerJob job, long epoch) {
    return epoch > job.epoch() && !job.isRetired() && !job.isStranded(trust);
  }

  /** R13. */
  private Written.Builder compare(Payment paid, Write write, Written.Builder written) {
    if (paid.hasInput() && write.hasInput() && !isSame(paid.getInput(), write.getInput())) {
      return written.setResult(Result.OTHER_INPUT);
    }
    if (!paid.getInDoubt() && !paid.getEffectsList().equals(write.getEffectsList())) {
      return written.setResult(Result.CONFLICT).setProblem("was paid with other effects");
    }
    if (!isHashed(write)) {
      // A worker that took an earlier epoch's payment for its own would sleep instead of resuming.
      boolean own = paid.getEpoch() == write.getEpoch();
      return written.setResult(own ? Result.REPEATED : Result.OUT_OF_ORDER);
    }
    if (paid.getStateHash().isEmpty()) {
      return written
          .setResult(Result.REPEATED)
          .setDueMs(inDoubt.delayBeginsMs(paid) + delayMs(write));
    }
    if (paid.getFinishes() != write.getFinishes()) {
      String problem = paid.getFinishes() ? "ended the job" : "did not end the job";
      return written.setResult(Result.CONFLICT).setProblem(problem + " when it was paid");
    }
    if (!paid.getStateHash().equals(write.getStateHash())) {
      return written.setResult(Result.CONFLICT).setProblem("left another state when it was paid");
    }
    return written
        .setResult(Result.REPEATED)
        .setDueMs(givenDueMs(paid))
        .setReceipt(receipt(write, givenDueMs(paid)));
  }

  /** See {@code Screening#giveDueTime}. */
  private static long givenDueMs(Payment paid) {
    return paid.getNextDueMs() + paid.getSetBackMs();
  }

  /** What a payment that is dated by this offset notes of the date's setting back. */
  private long setBackMs(long offsetMs) {
    ShardNote note = ledger.note();
    return note == null || !canBeRecovered()
        ? 0
        : Math.max(0, note.getHighestOffsetMs() - offsetMs);
  }

  private static boolean isSame(StepInput one, StepInput other) {
    return one.getTimeMs() == other.getTimeMs()
        && one.getConsumed() == other.getConsumed()
        && one.getHash().equals(other.getHash());
  }

  /** R12, J2 and J3. */
  private void payIfDue(
      SinkCall call, LedgerJob job, Write write, long timeMs, Written.Builder written) {
    Offset offset = offset(call.getOffsetMs());
    LiveStep live = write.hasInput() ? liveStep(job, call.getOffsetMs()) : null;
    StepInput input = live == null ? null : live.accept(write);
    if (job.isPaused() || (input == null && (live != null || job.isLive()))) {
      written.setResult(live == null ? Result.EARLY : Result.OTHER_INPUT);
      return;
    }
    long dueMs = live == null || input == null ? nextDueMs(job, offset) : live.dueMs(input);
    if (followsUnhashed(job, write)) {
      dueMs = call.getDueAfterOrDefault(job.lastSequence(), 0);
    }
    // The leader supplies these unless the job changed after it looked.
    boolean unprepared =
        (needsAnchor(job, write) && call.getAnchorMs() == 0)
            || (followsUnhashed(job, write) && dueMs == 0);
    if (dueMs > call.getCalendarMs() || unprepared) {
      written.setResult(Result.EARLY).setDueMs(dueMs);
      return;
    }
    if (dueMs > 0) {
      lateness.add(timeMs - dueMs);
    }
    long nextDueMs = 0;
    if (isHashed(write)) {
      if (needsAnchor(job, write)) {
        job.beginSchedule(Math.max(call.getAnchorMs(), timeMs), offset);
      }
      nextDueMs =
          live == null || input == null
              ? job.dueMs(offset) + delayMs(write)
              : live.take(write, input, dateOf(call, timeMs));
    }
    Payment payment = newPayment(call, job, write, timeMs, nextDueMs);
    written.setLastStep(write.getStep()).setDueMs(givenDueMs(payment));
    if (input == null) {
      ledger.pay(job, payment, offset);
    } else {
      ledger.pay(job, payment.toBuilder().setInput(input).build(), offset);
      ledger.save(job);
    }
  }

  private LiveStep.@Nullable Date dateOf(SinkCall call, long timeMs) {
    ShardNote note = ledger.note();
    return note == null || !ledger.has(Feature.COUNTED_INSTANTS)
        ? null
        : new LiveStep.Date(
            timeMs,
            ForwardJumps.unconfirmedMs(note, call.getOffsetMs(), ledger.lostZones()::contains));
  }

  /** What the next step waits for. A first one waits for nothing, however the clocks differ. */
  public static long nextDueMs(LedgerJob job, Offset offset) {
    return job.lastStep() == 0 ? 0 : job.dueMs(offset);
  }

  private Payment newPayment(
      SinkCall call, LedgerJob job, Write write, long timeMs, long nextDueMs) {
    boolean finishes = isHashed(write) && write.getFinishes();
    totals.setPayments(totals.getPayments() + 1);
    return Payment.newBuilder()
        .setJob(write.getJob())
        .setStep(write.getStep())
        .setEpoch(write.getEpoch())
        .setZone(call.getSite())
        .setWorker(call.getRequest().getWrite().getWorker())
        .setSequence(totals.getPayments())
        .setPreviousSequence(job.lastSequence())
        .setTimeMs(timeMs)
        .addAllEffects(write.getEffectsList())
        .setJobTag(write.getEffectsCount() == 0 ? ByteString.EMPTY : job.tag())
        .setStateHash(write.getStateHash())
        .setFinishes(finishes)
        .setNextDueMs(nextDueMs)
        .setSetBackMs(nextDueMs == 0 ? 0 : setBackMs(call.getOffsetMs()))
        .build();
  }

  private Payment payment(LedgerJob job, long step) {
    if (step == job.lastStep()) {
      // Most replays write only this one.
      return ledger.payments().readInSlice(job.lastSequence(), step);
    }
    long index = readAhead.isEmpty() ? -1 : step - readAhead.getFirst().getStep();
    if (index < 0 || index >= readAhead.size() || !readAhead.getFirst().getJob().equals(job.id())) {
      readAhead = payments(job, step, READ_AHEAD_STEPS);
      index = 0;
    }
    return readAhead.get((int) index);
  }

  public static ByteString receipt(Write write, long nextDueMs) {
    return Receipts.of(
        write.getJob(), write.getStep(), write.getStateHash(), nextDueMs, write.getFinishes());
  }

  public static long delayMs(Write write) {
    return bounded(write.getDelayMs());
  }

  public static long bounded(long unsignedMs) {
    return Long.compareUnsigned(unsignedMs, LONGEST_DELAY_MS) > 0 ? LONGEST_DELAY_MS : unsignedMs;
  }
}
