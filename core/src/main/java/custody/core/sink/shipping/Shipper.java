package custody.core.sink.shipping;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import custody.api.Mark;
import custody.api.OffsiteInfo;
import custody.api.Reply;
import custody.api.Shipping;
import custody.core.Feature;
import custody.core.Host;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.log.OffsiteEnd;
import custody.core.log.OffsiteFile;
import custody.core.log.OutboxRow;
import custody.core.offsite.BackupFiles;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Offsite;
import custody.core.offsite.Storage;
import custody.core.sink.SinkState;
import custody.core.sink.ledger.Payments;
import custody.core.sink.restore.MarkChain;
import custody.core.sink.restore.MarkHandler;
import custody.core.sink.restore.OutsideCopy;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ships a shard's committed entries to its off-site log, for one term.
 *
 * <p>It reads the log's last file, checks that the shard's history has that file's mark, and
 * creates the next file. After any failure it starts over. Only one writer can create a file, and
 * each goes on only from a file of its own history, so nobody can fork the log.
 */
public final class Shipper implements OutsideCopy {
  /** The least time between two files that are not full. It is most of a busy shard's lag. */
  private static final int EVERY_MS = 200;

  /** The same while a caller waits. Each file costs the storage a sync, or its owner a fee. */
  private static final int AWAITED_EVERY_MS = 10;

  /** A file is gathered on the loop. */
  private static final int FILE_BYTES = 4 << 20;

  private static final int FILE_ENTRIES = 2048;
  static final int RETRY_MS = 500;
  private static final int USUAL_WRITE_MS = 20;

  /** A shard that has nothing to ship looks this often whether its log still ends where it did. */
  private static final int IDLE_CHECK_MS = 2000;

  static final int SILENT_MS = 5000;
  private static final int PATIENCE_MS = 20_000;

  private static final String NOT_SHARED =
      "most replicas do not see the empty log that is there. Mount the same storage for every"
          + " replica, and start each with the setting offsite";
  private static final String OF_IDLE_COPY =
      "it ends with entries that this data lacks, as after a restore, but none of them paid or"
          + " changed a job. Stop any other copy of the sink. Then move that folder aside, and run"
          + " `custody ledger init-offsite`";

  private record Found(ByteString logId, @Nullable OffsiteFile last) {}

  private record Waiter(long position, Runnable action) {}

  private final SinkState shard;
  private final MarkChain history;
  private final UnshippedEntries outbox;
  private final Proposals<Reply.Builder> proposals;
  private final Host host;
  private final MarkHandler marks;
  private final OffsiteChoice choice;
  private final BooleanSupplier hasPassed;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private @Nullable Offsite offsite;
  private @Nullable Backups backups;

  /** Kept from one reading of the log's end to the next: see {@link LogFiles#append}. */
  private @Nullable LogFiles writer;

  /** The storage has an empty log with this id, which the shard has yet to begin. */
  private @Nullable ByteString unusedLog;

  /** Where the log seems to end, or null if it must be read again. */
  private @Nullable OffsiteEnd end;

  /** This leader has created the file at {@link #end}, which proves that the log ended there. */
  private boolean compared;

  /** This leader's last file had every decision that was made before it. */
  private boolean caughtUp;

  private boolean hasEverCaughtUp;

  /** The furthest that the log is known to have got. */
  private OffsiteEnd shipped;

  /** A file is due if the log lacks this position. */
  private long wanted;

  private boolean noting;
  private boolean switchingLogs;
  private @Nullable Long workingSinceMs;
  private @Nullable Long behindSinceMs;
  private long nextMs;
  private long unhurriedMs = Long.MIN_VALUE;

  /** A caller waits until the log has this position. */
  private long awaited;

  private long nextCheckMs;
  private String failure = "";
  private long workedMs;
  private volatile boolean keepsFailing;

  /**
   * Goes on from the last entry that the rows count as shipped.
   *
   * @param hasPassed whether the shard has passed the gate's check. Until then it may be a restored
   *     copy, whose entries would spoil the log for the true data
   */
  public Shipper(
      SinkState shard,
      Proposals<Reply.Builder> proposals,
      Host host,
      MarkHandler marks,
      OffsiteChoice choice,
      BooleanSupplier hasPassed) {
    this.shard = shard;
    this.history = shard.ledger().history();
    this.outbox = shard.ledger().outbox();
    this.proposals = proposals;
    this.host = host;
    this.marks = marks;
    this.choice = choice;
    this.hasPassed = hasPassed;
    shipped = outbox.shipped();
    nextMs = host.monotonicMs();
    workedMs = nextMs;
  }

  /** Call it before the first flush. */
  public void shipTo(Offsite to) {
    offsite = to;
  }

  /** Whether the storage has a log that no shard has begun. That shows nothing of a restore. */
  public boolean hasFoundEmptyLog() {
    return unusedLog != null;
  }

  @Override
  public State state() {
    if (!choice.expectsLog() || choice.isWaived() || unusedLog != null) {
      return State.ABSENT;
    }
    return compared ? State.COMPARED : State.UNCOMPARED;
  }

  boolean hasLog() {
    return outbox.hasLog();
  }

  /** The last payment that a database or a reader may be given. */
  public long lastPayment() {
    return outbox.hasLog() ? shipped.getPayments() : shard.ledger().payments().last();
  }

  public Shipping progress() {
    return Shipping.newBuilder()
        .setRecovery(shard.recovery().number())
        .setDecided(lastToKeep())
        .setWithoutLog(!outbox.hasLog())
        .setShipped(outbox.hasLog() ? shipped.getPosition() : lastToKeep())
        .build();
  }

  /** S10: a zone erases a retired job's state once the log has the replays of its steps too. */
  private long lastToKeep() {
    return Math.max(history.lastDecided(), shard.inDoubt().lastReplayAt());
  }

  /** The number of the last record that a recovery cannot lose. */
  long lastRecord() {
    return outbox.hasLog() ? shipped.getRecords() : shard.ledger().countRecords();
  }

  /** Whether some payment is not shipped, and the storage has not failed. */
  public boolean isAboutToShipPayments() {
    return lastPayment() < shard.ledger().payments().last() && problem().isEmpty();
  }

  /** Ships every entry so far without the usual pause, and says about how long that will take. */
  public long hurry() {
    awaited = Math.max(awaited, history.lastDecided());
    return Math.max(0, nextMs - host.monotonicMs()) + USUAL_WRITE_MS;
  }

  /** A mark that covers those payments, and that a sink rebuilt from the log would have. */
  public Mark mark() {
    return outbox.hasLog() && shipped.getPosition() < history.lastDecided()
        ? history.markAt(shipped.getPosition())
        : history.newest();
  }

  /** Whether a recovery could lose the entry at this position. */
  public boolean lacks(long position) {
    return outbox.hasLog() && !hasShipped(position);
  }

  /** Ships the entries up to this position without the usual pause. */
  void hurryTo(long position) {
    wanted = Math.max(wanted, position);
    awaited = Math.max(awaited, position);
  }

  /** Throws {@link Refused} while the log is failing. */
  public void requireWorking(String what) {
    if (outbox.hasLog() && !problem().isEmpty()) {
      throw Refused.unavailable(what + " needs the off-site log: " + problem());
    }
  }

  private void afterShipped(long position, Runnable action) {
    if (!outbox.hasLog()) {
      action.run();
    } else {
      hurryTo(position);
      waiters.add(new Waiter(position, action));
    }
  }

  public boolean hasShipped(long position) {
    return position <= shipped.getPosition();
  }

  /** Starts a backup, unless one with a higher number than this is finished or under way. */
  public OffsiteInfo backUpAfter(long number, long nowMs) {
    if (offsite == null || !outbox.hasLog()) {
      throw Refused.notNow(
          shard.shard().site() + " ships to no off-site log; see `custody status` for it");
    }
    backupsIn(offsite).requestAfter(number);
    return describe(nowMs).orElseThrow();
  }

  private Backups backupsIn(Offsite to) {
    if (backups == null || !backups.areOfPresentLog()) {
      backups =
          new Backups(shard, to, host, action -> afterShipped(history.position(), action), backups);
    }
    return backups;
  }

  /**
   * Finds out whether the log has no decision that this copy lacks. It only reads, and so waits for
   * no file that is being shipped.
   */
  void lookAtEnd(Consumer<Boolean> isCurrent) {
    if (offsite == null) {
      isCurrent.accept(false);
      return;
    }
    var files = new LogFiles(offsite.storage());
    long known = shipped.getFile();
    ByteString logId = outbox.logId();
    offsite.<@Nullable OffsiteFile>run(
        () -> {
          OffsiteFile later = files.lastAfter(known);
          files.requireId(shard.shard().site(), logId);
          return later;
        },
        later -> isCurrent.accept(later == null || history.contains(lastDecisionOf(later))),
        _ -> isCurrent.accept(false));
  }

  /** Why nothing is being shipped, or empty. */
  public String problem() {
    if (!history.halted().isEmpty()) {
      return "the shard has halted";
    } else if (offsite == null) {
      return choice.expectsLog()
          ? "its leader lacks the setting offsite. Start every replica with it, or with offsite=none to give the log up"
          : "";
    }
    boolean silent = workingSinceMs != null && host.monotonicMs() - workingSinceMs >= SILENT_MS;
    String why = silent ? "the storage does not answer" : failure;
    if (why.isEmpty() && unusedLog != null && !choice.isShared(unusedLog)) {
      why = NOT_SHARED;
    }
    return why.isEmpty() ? "" : offsite.storage() + ": " + why;
  }

  /**
   * Empty if the shard has no log, and is not set to have one.
   *
   * @param nowMs the present by the shard's calendar, or 0 if that is not known
   */
  public Optional<OffsiteInfo> describe(long nowMs) {
    if (!choice.expectsLog()) {
      return Optional.empty();
    }
    var info =
        OffsiteInfo.newBuilder()
            .setBegun(outbox.hasLog())
            .setFiles(shipped.getFile())
            .setSequence(lastPayment())
            .setLagMs(Math.max(lagMs(), inheritedLagMs(nowMs)))
            .setProblem(problem());
    if (backups != null) {
      backups.describe(info);
    }
    return Optional.of(info.build());
  }

  public void tick() {
    if (problem().isEmpty()) {
      workedMs = host.monotonicMs();
    }
    keepsFailing = host.monotonicMs() - workedMs >= PATIENCE_MS;
  }

  public boolean keepsFailing() {
    return keepsFailing;
  }

  public boolean isBackingUp() {
    return backups != null && backups.isWriting();
  }

  /** Whether decisions are piling up that the log cannot show to a restored copy. */
  public boolean isFallingBehind() {
    return !problem().isEmpty() || lagMs() >= SILENT_MS;
  }

  public boolean hasCaughtUp() {
    return !outbox.hasLog() || (compared && caughtUp);
  }

  private long lagMs() {
    return behindSinceMs == null ? 0 : host.monotonicMs() - behindSinceMs;
  }

  /** A leader that has never caught up cannot have timed the whole lag. */
  private long inheritedLagMs(long nowMs) {
    Payments payments = shard.ledger().payments();
    long next = Math.max(lastPayment(), payments.freed()) + 1;
    // Until it has looked, the log may be further on than the replicas have noted.
    boolean hasLooked = compared || !problem().isEmpty();
    return hasEverCaughtUp || !hasLooked || next > payments.last()
        ? 0
        : nowMs - payments.timeOf(next);
  }

  public void flush() {
    while (!waiters.isEmpty()
        && (!outbox.hasLog() || waiters.element().position() <= shipped.getPosition())) {
      waiters.remove().action().run();
    }
    if (!isBehind(shipped)) {
      behindSinceMs = null;
    } else if (behindSinceMs == null) {
      behindSinceMs = host.monotonicMs();
    }
    if (!history.halted().isEmpty() || switchingLogs) {
      return;
    }
    if (workingSinceMs == null
        && history.hasBegun()
        && hasPassed.getAsBoolean()
        && shard.format().has(Feature.OFFSITE_LOG)) {
      propose();
    }
    if (offsite != null
        && workingSinceMs == null
        && !switchingLogs
        && host.monotonicMs() >= nextMs
        && (host.monotonicMs() >= unhurriedMs || awaited > shipped.getPosition())) {
      work(offsite);
    }
    if (offsite != null && compared && hasPassed.getAsBoolean()) {
      backupsIn(offsite).flush(shipped);
    }
  }

  public void close() {
    if (backups != null) {
      backups.close();
    }
    if (offsite != null) {
      offsite.storage().stopWaiting();
    }
  }

  private boolean isBehind(OffsiteEnd log) {
    return outbox.hasLog() && dueAfter(log) > log.getPosition();
  }

  /**
   * The position that the log should reach. Entries that decided nothing wait for one that does, or
   * until they fill a file. So an idle shard writes no files, and a restore that loses only
   * elections is not behind its log. Nor do a restored copy's elections put the log ahead of the
   * true data.
   */
  private long dueAfter(OffsiteEnd log) {
    // No mark covers a change of a site's keys, replicas or standbys, but a recovery needs it.
    long ofSites = Math.min(shard.ledger().siteChanges().last(), history.position());
    long due = Longs.max(log.getPosition(), wanted, ofSites, lastToKeep());
    return history.position() - due > FILE_ENTRIES ? history.position() : due;
  }

  private void propose() {
    if (outbox.hasLog() && !choice.expectsLog()) {
      use(ByteString.EMPTY);
    } else if (unusedLog != null && choice.isShared(unusedLog)) {
      use(unusedLog);
    } else if (!noting && shipped.getFile() > outbox.shipped().getFile()) {
      noting = true;
      proposals.submitUnhurried(Command.newBuilder().setNoteShipped(shipped), _ -> noting = false);
    }
  }

  private void use(ByteString logId) {
    switchingLogs = true;
    Command.Builder use = Command.newBuilder().setUseOffsiteLog(logId);
    Consumer<Reply.Builder> onSwitched =
        _ -> {
          switchingLogs = false;
          unusedLog = null;
          shipped = outbox.shipped();
          startOver("", 0);
        };
    if (outbox.hasLog() && !logId.isEmpty()) {
      // The new log begins where the old one ended, so what that lacked is still held back.
      var start = Command.newBuilder().setNoteShipped(shipped.toBuilder().clearFile());
      proposals.submitTogether(use, start, onSwitched);
    } else {
      proposals.submit(use, onSwitched);
    }
  }

  private void work(Offsite to) {
    LogFiles files = end == null || writer == null ? new LogFiles(to.storage()) : writer;
    writer = files;
    if (end == null) {
      run(to, () -> find(files), this::onFound);
    } else if (!compared || (isBehind(end) && hasPassed.getAsBoolean())) {
      ship(to, files, end);
    } else if (host.monotonicMs() >= nextCheckMs) {
      checkEnd(to, files, end.getFile());
    }
  }

  private void checkEnd(Offsite to, LogFiles files, long last) {
    ByteString logId = outbox.logId();
    run(
        to,
        () -> files.endsWith(last) && files.id(shard.shard().site()).equals(logId),
        isSame -> {
          if (!isSame) {
            startOver("", 0);
          }
        });
  }

  private Found find(LogFiles files) throws IOException {
    ByteString logId = files.id(shard.shard().site());
    OffsiteFile last = files.last();
    if (last != null) {
      LogFiles.requireOf(logId, last);
    }
    return new Found(logId, last);
  }

  /**
   * A file that went into another log, or into none, does not count as shipped.
   *
   * @param makesRoom whether a failure ends any unfinished backup, which may have filled the
   *     storage
   */
  private boolean append(
      Storage storage, LogFiles files, OffsiteFile file, ByteString logId, boolean makesRoom)
      throws IOException {
    files.requireId(shard.shard().site(), logId);
    boolean created;
    try {
      created = files.append(file);
    } catch (IOException e) {
      if (makesRoom) {
        var _ = new BackupFiles(storage).abandonUnfinished();
      }
      throw e;
    }
    files.requireId(shard.shard().site(), logId);
    return created;
  }

  private <T> void run(Offsite to, Offsite.Work<T> work, Consumer<T> done) {
    workingSinceMs = host.monotonicMs();
    nextCheckMs = workingSinceMs + IDLE_CHECK_MS;
    to.run(
        work,
        result -> {
          workingSinceMs = null;
          done.accept(result);
        },
        reason -> {
          workingSinceMs = null;
          unusedLog = null;
          startOver(reason, RETRY_MS);
        });
  }

  private void startOver(String why, int afterMs) {
    failure = why;
    end = null;
    compared = false;
    nextMs = host.monotonicMs() + afterMs;
  }

  private void onFound(Found found) {
    OffsiteFile last = found.last();
    boolean inUse = found.logId().equals(outbox.logId());
    unusedLog = last == null && !inUse ? found.logId() : null;
    try {
      if (unusedLog != null) {
        startOver("", RETRY_MS);
      } else if (last != null && !marks.isInHistory("the off-site log", lastDecisionOf(last))) {
        throw Refused.notNow(
            "it is another sink's log, or this sink was restored from before its first payment");
      } else if (last != null && !history.contains(last.getMark())) {
        throw Refused.notNow(OF_IDLE_COPY);
      } else if (!inUse) {
        throw Refused.notNow("the shard has given this log up, or has begun another since");
      } else if ((last == null ? 0 : last.getEnd().getFile()) < shipped.getFile()) {
        throw Refused.notNow("it has lost files, since it ends before file " + shipped.getFile());
      } else {
        end = last == null ? shipped : last.getEnd();
      }
    } catch (Refused refused) {
      startOver(refused.reason(), RETRY_MS);
    }
  }

  /** Only a lost decision is worth a halt, which nothing can lift. */
  private static Mark lastDecisionOf(OffsiteFile file) {
    return file.hasLastDecision() ? file.getLastDecision() : file.getMark();
  }

  private void ship(Offsite to, LogFiles files, OffsiteEnd after) {
    long through = hasPassed.getAsBoolean() ? dueAfter(after) : after.getPosition();
    OffsiteFile file = gather(after, through);
    boolean hasAll = !isBehind(file.getEnd());
    long gatheredMs = host.monotonicMs();
    ByteString logId = outbox.logId();
    boolean makesRoom = gatheredMs - workedMs >= SILENT_MS;
    run(
        to,
        () -> append(to.storage(), files, file, logId, makesRoom),
        created -> {
          if (!created) {
            startOver(failure, RETRY_MS / 10);
            return;
          }
          failure = "";
          compared = true;
          caughtUp = hasAll;
          end = shipped = file.getEnd();
          if (hasAll) {
            hasEverCaughtUp = true;
            behindSinceMs = gatheredMs;
            nextMs = gatheredMs + AWAITED_EVERY_MS;
            unhurriedMs = gatheredMs + EVERY_MS;
          }
        });
  }

  private OffsiteFile gather(OffsiteEnd after, long through) {
    var file = OffsiteFile.newBuilder();
    if (shard.format().has(Feature.LOG_IDS)) {
      file.setLogId(outbox.logId());
    }
    OffsiteEnd.Builder next = after.toBuilder().setFile(after.getFile() + 1);
    long last = Math.min(through, after.getPosition() + FILE_ENTRIES);
    for (int bytes = 0; bytes < FILE_BYTES && next.getPosition() < last; ) {
      OutboxRow row = outbox.get(next.getPosition() + 1);
      file.addEntries(row.getEntry());
      next.setPosition(next.getPosition() + 1)
          .setPayments(row.getPayments())
          .setRecords(row.getRecords());
      bytes += row.getEntry().size();
      if (shard.format().has(Feature.SINK_RECOVERY)) {
        next.setBytes(after.getBytes() + bytes);
      }
    }
    if (shard.format().has(Feature.LOG_IDS) && history.lastDecided() < next.getPosition()) {
      file.setLastDecision(history.newest());
    }
    return file.setEnd(next).setMark(history.markAt(next.getPosition())).build();
  }
}
