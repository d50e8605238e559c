package custody.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.Shards;
import custody.core.Committed;
import custody.core.MemoryStore;
import custody.core.log.Command;
import custody.core.log.Entry;
import custody.core.log.OffsiteFile;
import custody.core.offsite.BackupFiles;
import custody.core.offsite.BackupFiles.Backup;
import custody.core.offsite.LogFiles;
import custody.core.offsite.MemoryStorage;
import custody.core.offsite.Offsite;
import custody.core.sink.Shard;
import custody.core.sink.SinkState;
import custody.core.sink.restore.LogClaim;
import custody.core.sink.restore.Rebuild;
import custody.promises.Promise;
import custody.promises.Violation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The storage of one shard's off-site log. It outlasts whatever happens to the shard. */
final class SimulatedOffsite {
  private static final int USUAL_DELAY_MS = 10;

  /** The real storage makes a call that hangs again after so long. */
  private static final int REPEAT_MS = 20_000;

  private final World world;
  private final Shard shard;
  private final MemoryStorage storage = new MemoryStorage();
  private final List<Runnable> hungCalls = new ArrayList<>();
  private boolean hangs;
  private boolean wasSpoilt;
  private ByteString logId = ByteString.EMPTY;
  private int logsMade;

  /** How far the logs that were moved aside had got. */
  private long paidInEarlierLogs;

  private int failurePercent;
  private int delayMs = USUAL_DELAY_MS;

  /** Set while a leader's work runs, so that the checks see the storage as it is. */
  private boolean serving;

  /** The payments that were made before the shard began the log, which need not be in it. */
  private long paidBeforeLog = Long.MAX_VALUE;

  private boolean hasLostItsEnd;

  /** What the files up to {@link #followedFile} give. */
  private @Nullable SinkState followed;

  private long followedFile;

  SimulatedOffsite(World world, Shard shard) {
    this.world = world;
    this.shard = shard;
    storage.failWhen(() -> serving && world.dice.percent(failurePercent));
    // A real leader never makes the log's folder.
    storage.fullWhen(() -> serving && logId.isEmpty());
    initialize();
  }

  /** Makes an empty log, unless there is a log. */
  void initialize() {
    ByteString next = ByteString.copyFromUtf8("log " + ++logsMade);
    try {
      logId = new LogFiles(storage).initialize(shard.site(), next) ? next : logId;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Empty while there is no log. */
  ByteString logId() {
    return logId;
  }

  void moveAside() {
    world.trace.note("the off-site log of %s is moved aside", shard.site());
    paidInEarlierLogs = lastShipped();
    logId = ByteString.EMPTY;
    followed = null;
    storage.files().clear();
  }

  /** Any file but the header and the last, without which an operator must make a new log. */
  void spoilAFile() {
    String last = storage.files().lowerKey("header");
    List<String> names =
        last == null ? List.of() : List.copyOf(storage.files().headMap(last).keySet());
    // A shard that is lost together with part of its log cannot be recovered.
    if (!names.isEmpty() && !world.dataLosses.isRecovering()) {
      String name = world.dice.pick(names);
      wasSpoilt = true;
      boolean isLost = world.dice.percent(50);
      world.trace.note("%s of %s is %s", name, shard.site(), isLost ? "lost" : "damaged");
      storage.files().compute(name, (_, _) -> isLost ? null : ByteString.copyFromUtf8("noise"));
    }
  }

  /** Any one fault, which lasts until {@link #heal}. */
  void disturb() {
    switch (world.dice.between(0, 4)) {
      case 0 -> fail(100);
      case 1 -> fail(world.dice.spread(5, 50));
      case 2 -> hang();
      case 3 -> spoilAFile();
      default -> slowDown(world.dice.spread(50, 5000));
    }
  }

  void hang() {
    world.trace.note("the off-site log of %s hangs", shard.site());
    hangs = true;
  }

  /** Work reaches the storage even if its leader has died since. */
  Offsite reachedFrom(Loop loop) {
    return new Offsite(
        storage, work -> world.time.after(world.dice.between(0, delayMs), () -> serve(work, loop)));
  }

  private void serve(Supplier<Runnable> work, Loop loop) {
    if (hangs) {
      world.trace.reach(Rarity.STORAGE_HUNG);
      hungCalls.add(() -> serve(work, loop));
      return;
    }
    serving = true;
    Runnable then = work.get();
    serving = false;
    world.time.after(world.dice.between(0, delayMs), () -> loop.run(then));
  }

  /** So many calls fail, some of them after they have had their effect. */
  void fail(int percent) {
    world.trace.note("%d%% of the calls to the off-site log of %s fail", percent, shard.site());
    failurePercent = percent;
  }

  /** While it is so, the log can be read but takes no entries. */
  void setFull(boolean isFull) {
    storage.refuseNew(isFull ? "entries" : null);
  }

  void slowDown(int toMs) {
    world.trace.note("the off-site log of %s takes up to %d ms", shard.site(), toMs);
    delayMs = toMs;
  }

  void heal() {
    hangs = false;
    hungCalls.forEach(call -> world.time.after(world.dice.spread(1, REPEAT_MS), call));
    hungCalls.clear();
    failurePercent = 0;
    delayMs = USUAL_DELAY_MS;
  }

  /** Sees each entry before it is applied. */
  void onEntry(Committed entry, long payments) {
    if (entry.commands().stream().anyMatch(Command::hasUseOffsiteLog)) {
      paidBeforeLog = Math.min(paidBeforeLog, payments);
    }
  }

  OffsiteFile lastFile() {
    try {
      OffsiteFile last = new LogFiles(storage).last();
      return last == null ? OffsiteFile.getDefaultInstance() : last;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Checks a payment that is leaving the shard, for a database or a reader. */
  void onReleased(long sequence) {
    Promise.SHIPPED_BEFORE_SEEN.require(
        sequence <= paidBeforeLog || sequence <= lastShipped(),
        "%s gave out payment %d, which is not in its off-site log",
        shard.site(),
        sequence);
  }

  private long lastShipped() {
    return Math.max(paidInEarlierLogs, lastFile().getEnd().getPayments());
  }

  /** Only a file that was spoilt here excuses a gap. One that the shard made must show. */
  boolean hasWholeBackup() {
    return wasSpoilt ? rebuilds() : hasBackup();
  }

  /** A log has no such backup for a while after its shard is finalized. */
  boolean allowsRecovery() {
    try {
      Backup newest = new BackupFiles(storage).newest();
      return newest != null && newest.allowsRecovery() && hasWholeBackup();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean rebuilds() {
    try {
      var _ = Rebuild.from(storage, shard, new MemoryStore());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns a way to put the storage back as it is now. */
  Runnable snapshot() {
    var files = Map.copyOf(storage.files());
    return () -> {
      storage.files().clear();
      storage.files().putAll(files);
      hasLostItsEnd = true;
    };
  }

  boolean hasLostItsEnd() {
    return hasLostItsEnd;
  }

  void claim() {
    claim(hasLostItsEnd);
  }

  void claim(boolean importsDatabase) {
    try {
      var _ =
          new LogClaim(storage, shard.site())
              .take(
                  Shards.sinksIn(world.federation())
                      .get(world.shards.sites().indexOf(shard.site()))
                      .getRootKey(),
                  4,
                  World.START_OF_TIME_MS + world.time.nowMs(),
                  importsDatabase);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  MemoryStore rebuild() {
    var rows = new MemoryStore();
    try {
      var _ = Rebuild.from(storage, shard, rows);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rows;
  }

  /** The shard that the files give now. Empty if the log is not whole, or has no backup yet. */
  Optional<SinkState> shippedShard() {
    if (hasLostItsEnd) {
      return Optional.empty();
    }
    try {
      long last = lastFile().getEnd().getFile();
      if (followed == null) {
        followed = Rebuild.from(storage, shard, new MemoryStore());
        followedFile = last;
      }
      while (followedFile < last) {
        for (ByteString entry : new LogFiles(storage).read(++followedFile).getEntriesList()) {
          var _ = followed.apply(Committed.parse(entry));
        }
      }
    } catch (IOException _) {
      followed = null;
    }
    return Optional.ofNullable(followed);
  }

  boolean hasBackup() {
    try {
      return new BackupFiles(storage).newest() != null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The log must lead to the shard's rows, with those of its entries that are yet to be shipped.
   */
  void checkRebuild(MemoryStore live, long position, List<Entry> entries) {
    var rows = new MemoryStore();
    SinkState rebuilt;
    try {
      rebuilt = Rebuild.from(storage, shard, rows);
    } catch (IOException e) {
      throw new Violation(Promise.LOG_REBUILDS_ROWS, requireNonNull(e.getMessage()), e);
    }
    int unshipped = (int) (position - rebuilt.ledger().history().position());
    entries
        .subList(entries.size() - unshipped, entries.size())
        .forEach(entry -> rebuilt.apply(new Committed(entry)));
    Promise.LOG_REBUILDS_ROWS.require(
        rows.rows().equals(live.rows()), "the off-site log of %s gives other rows", shard.site());
  }
}
