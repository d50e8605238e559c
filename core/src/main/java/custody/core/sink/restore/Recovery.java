package custody.core.sink.restore;

import custody.api.AdvanceRequest;
import custody.api.ImportedPayments;
import custody.api.LiveState;
import custody.api.Payment;
import custody.api.RecoveringZone;
import custody.api.RecoveringZone.Stage;
import custody.api.RecoveryInfo;
import custody.api.ReportStepsRequest;
import custody.api.Site;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Key;
import custody.core.KnownSites;
import custody.core.log.LowestOffset;
import custody.core.log.RecoveryChange;
import custody.core.log.RecoveryRow;
import custody.core.log.ShardNote;
import custody.core.sink.Ledger;
import custody.core.sink.ledger.HeldRow;
import custody.core.sink.ledger.Steps;
import custody.core.sink.ledger.Tables;
import custody.core.sink.live.Inboxes;
import custody.core.sink.time.SetBack;
import custody.lineage.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * S7: how far a shard has got in asking the zones for what its off-site log lacked.
 *
 * <p>First each zone and its workers send the last confirmed step of each job. Then each zone sends
 * the records that the shard may lack. Steps come first, so that a job's holder is still its head's
 * zone when it reports. A zone that an operator has excused does both whenever it returns.
 */
public final class Recovery {
  private final Ledger ledger;
  private final KnownSites trust;
  private final HeldRow<RecoveryRow> stored;

  /** By zone, a leaf below which the shard has judged every record. */
  private final Map<String, RecoveringZone> confirmedBelow = new TreeMap<>();

  private final List<LowestOffset> lowestOffsets;
  private RecoveryInfo latest;
  private long unprovenSteps;

  public Recovery(Ledger ledger, KnownSites trust) {
    this.ledger = ledger;
    this.trust = trust;
    stored = new HeldRow<>(ledger.store(), Key.of(Tables.RECOVERY), this::row);
    RecoveryRow row = stored.read(RecoveryRow.getDefaultInstance());
    latest = row.getLatest();
    unprovenSteps = row.getUnprovenSteps();
    lowestOffsets = new ArrayList<>(row.getLowestOffsetsList());
    row.getConfirmedList().forEach(it -> confirmedBelow.put(it.getZone(), it));
  }

  private RecoveryRow row() {
    return RecoveryRow.newBuilder()
        .setLatest(latest)
        .setUnprovenSteps(unprovenSteps)
        .addAllLowestOffsets(lowestOffsets)
        .addAllConfirmed(confirmedBelow.values())
        .build();
  }

  /** How often the shard has been recovered. */
  public int number() {
    return latest.getNumber();
  }

  boolean isUnderWay() {
    return latest.getUnderWay();
  }

  public RecoveryInfo describe() {
    return isUnderWay() ? latest.toBuilder().setRecords(ledger.countRecords()).build() : latest;
  }

  /** Whether the zone has yet to say which steps it knows of. */
  boolean awaitsStepsOf(String zone) {
    RecoveringZone part = partOf(zone);
    return part != null && part.getStage() == Stage.SENDING_STEPS;
  }

  boolean awaitsRecordsOf(String zone) {
    RecoveringZone part = partOf(zone);
    return part != null && part.getStage() == Stage.SENDING_RECORDS;
  }

  boolean hasAllOf(String zone) {
    return !awaitsStepsOf(zone) && !awaitsRecordsOf(zone);
  }

  private @Nullable RecoveringZone partOf(String zone) {
    for (RecoveringZone part : latest.getZonesList()) {
      if (part.getZone().equals(zone)) {
        return part;
      }
    }
    return null;
  }

  /** Whether the log may have lost an operator's skip of an instruction that still waits. */
  boolean mayHaveLostSkipIn(LiveState live) {
    return Inboxes.countWaiting(live) > 0 && live.getCheckedRecovery() < latest.getLastImport();
  }

  boolean hasUnprovenSteps() {
    return unprovenSteps > 0;
  }

  void countUnprovenSteps(int more) {
    unprovenSteps += more;
    stored.onChanged();
  }

  void countStepsInDoubt(long more) {
    set(latest.toBuilder().setStepsInDoubt(latest.getStepsInDoubt() + more));
  }

  /** A relay is not believed, since it could make a recovery skip another zone's records. */
  public void onAdvance(String caller, AdvanceRequest advance, Format format) {
    if (format.has(Feature.SINK_RECOVERY)
        && advance.getConfirmedBelow() > 0
        && caller.equals(advance.getZone())) {
      Roster roster = trust.roster(caller);
      noteConfirmed(caller, advance.getConfirmedBelow(), roster == null ? 0 : roster.version());
      stored.onChanged();
    }
  }

  private void noteConfirmed(String zone, long belowLeaf, long rosterVersion) {
    var part = RecoveringZone.newBuilder().setZone(zone).setFromLeaf(belowLeaf);
    confirmedBelow.put(zone, part.setRosterVersion(rosterVersion).build());
  }

  public void apply(RecoveryChange change) {
    switch (change.getChangeCase()) {
      case BEGIN -> begin(change.getBegin());
      case EXCUSE -> edit(change.getExcuse(), part -> part.setExcused(true));
      case END -> set(describe().toBuilder().setUnderWay(false));
      case IMPORT_ROWS -> onImported();
      case END_IMPORT -> set(latest.toBuilder().setImporting(false));
      case CHANGE_NOT_SET -> {}
    }
  }

  private void begin(RecoveryInfo begun) {
    ledger.history().onRecovery(begun.getNumber());
    for (RecoveringZone earlier : latest.getZonesList()) {
      if (earlier.getStage() != Stage.DONE) {
        noteConfirmed(earlier.getZone(), earlier.getFromLeaf(), earlier.getRosterVersion());
      }
    }
    // A zone that has yet to report may know of dates from before an earlier recovery.
    if (!hasUnprovenSteps()
        && latest.getZonesList().stream().allMatch(it -> it.getStage() != Stage.SENDING_STEPS)) {
      ShardNote note = ledger.note();
      lowestOffsets.add(
          LowestOffset.newBuilder()
              .setAfterPayment(ledger.payments().last())
              .setOffsetMs(ledger.offset().ms())
              .setHighestBeforeMs(note == null ? 0 : note.getOffsetMs() + SetBack.ms(note))
              .build());
    }
    RecoveryInfo.Builder next = begun.toBuilder().addAllImported(latest.getImportedList());
    boolean losesSkips = begun.getImportsDatabase() && ledger.has(Feature.CHECKED_INBOXES);
    next.setLastImport(losesSkips ? begun.getNumber() : latest.getLastImport());
    if (begun.getImportsDatabase()) {
      long last = ledger.payments().last();
      next.setImporting(true).addImportedBuilder().setAfter(last).setThrough(last);
    }
    set(
        next.setUnderWay(true)
            .setPayments(ledger.payments().last())
            .setStepsInDoubt(latest.getStepsInDoubt()));
    addNewZones();
  }

  /**
   * R12: the offset by which to read the date that a recovery gave a step in doubt, or an imported
   * one. The shard may not have known its offset then, and the lowest errs late.
   */
  long offsetMsFor(long sequence) {
    return offsetsFor(sequence).getOffsetMs();
  }

  /**
   * R12: the date, by this offset, of the due time that a worker was given with such a step. It was
   * given by the highest offset so far, which never falls. So the one at the log's end errs late.
   */
  long dateOfGiven(long dueMs, long sequence, long offsetMs) {
    long byMs = offsetMs - offsetsFor(sequence).getHighestBeforeMs();
    return dueMs == 0 ? 0 : Math.max(1, Steps.bounded(dueMs) + byMs);
  }

  boolean hasBegunBefore(long sequence) {
    return !lowestOffsets.isEmpty() && lowestOffsets.getFirst().getAfterPayment() < sequence;
  }

  private LowestOffset offsetsFor(long sequence) {
    return lowestOffsets.reversed().stream()
        .filter(it -> it.getAfterPayment() < sequence)
        .findFirst()
        .orElseThrow();
  }

  /** The shard's offset is now this, or lower. */
  public void onOffset(long ms) {
    if (lowestOffsets.stream().anyMatch(it -> ms < it.getOffsetMs())) {
      lowestOffsets.replaceAll(
          it -> it.toBuilder().setOffsetMs(Math.min(ms, it.getOffsetMs())).build());
      stored.onChanged();
    }
  }

  /** Whether it has yet to take the payments that only its database has. */
  public boolean isImporting() {
    return latest.getImporting();
  }

  /** Whether some recovery began from a log that had lost its end. */
  boolean hasImported() {
    return latest.getImportedCount() > 0;
  }

  /** Whether a recovery took this payment from the database. */
  boolean wasImported(long sequence) {
    return importOf(sequence) != null;
  }

  /**
   * R12: the date from which the delay after a payment with no due time counts. The database's date
   * may be by clocks that were set back in the lost end of the log, so the import's own is used.
   */
  long delayBeginsMs(Payment payment) {
    ImportedPayments imported = importOf(payment.getSequence());
    return imported == null ? payment.getTimeMs() : imported.getTimeMs();
  }

  private @Nullable ImportedPayments importOf(long sequence) {
    for (ImportedPayments imported : latest.getImportedList()) {
      if (imported.getAfter() < sequence && sequence <= imported.getThrough()) {
        return imported;
      }
    }
    return null;
  }

  /** The first report after an import dates it. No zone pays before it has reported. */
  boolean hasUndatedImport() {
    return hasImported() && latest.getImportedList().getLast().getTimeMs() == 0;
  }

  void dateImports(long timeMs) {
    if (hasUndatedImport()) {
      RecoveryInfo.Builder next = latest.toBuilder();
      next.getImportedBuilderList().stream()
          .filter(it -> it.getTimeMs() == 0)
          .forEach(it -> it.setTimeMs(timeMs));
      set(next);
    }
  }

  private void onImported() {
    if (isImporting()) {
      RecoveryInfo.Builder next = latest.toBuilder().setPayments(ledger.payments().last());
      next.getImportedBuilderList().getLast().setThrough(next.getPayments());
      set(next);
    }
  }

  /** Call it when a site is learned. A zone may have joined after the log's last entry. */
  public void addNewZones() {
    if (!isUnderWay()) {
      return;
    }
    RecoveryInfo.Builder next = latest.toBuilder();
    for (Site site : trust.sites()) {
      String zone = site.getName();
      boolean isLost = site.getWrittenOff() || ledger.lostZones().contains(zone);
      if (trust.isZone(zone) && !isLost && partOf(zone) == null) {
        next.addZones(
            confirmedBelow.getOrDefault(zone, RecoveringZone.newBuilder().setZone(zone).build()));
      }
    }
    set(next);
  }

  /** Whether the zone says that it has got further than is logged. */
  boolean isNews(String zone, ReportStepsRequest report) {
    RecoveringZone part = partOf(zone);
    return part != null && report.getStageValue() > part.getStageValue();
  }

  void onReport(String zone, ReportStepsRequest report) {
    if (isNews(zone, report)) {
      edit(
          zone,
          part -> {
            if (part.getStage() == Stage.SENDING_STEPS) {
              part.addAllUnheardWorkers(report.getUnheardWorkersList());
            }
            part.setStage(report.getStage());
          });
    }
  }

  private void edit(String zone, Consumer<RecoveringZone.Builder> change) {
    RecoveryInfo.Builder next = latest.toBuilder();
    next.getZonesBuilderList().stream().filter(it -> it.getZone().equals(zone)).forEach(change);
    set(next);
  }

  private void set(RecoveryInfo.Builder next) {
    boolean hasSteps =
        next.getZonesList().stream()
            .allMatch(it -> it.getExcused() || it.getStage() != Stage.SENDING_STEPS);
    latest = next.setTakesRecords(hasSteps).build();
    stored.onChanged();
    ledger.onDecided();
  }
}
