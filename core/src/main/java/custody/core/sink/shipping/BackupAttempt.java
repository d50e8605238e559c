package custody.core.sink.shipping;

import com.google.protobuf.ByteString;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Store;
import custody.core.log.BackupManifest;
import custody.core.log.HistoryRow;
import custody.core.log.OffsiteEnd;
import custody.core.log.OffsiteRow;
import custody.core.offsite.BackupFiles;
import custody.core.offsite.BackupFiles.Backup;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Offsite;
import custody.core.sink.SinkState;
import custody.core.sink.restore.MarkChain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes one backup of a shard's rows to its off-site log. */
final class BackupAttempt {
  private final Offsite offsite;
  private final String site;
  private final Format format;
  private final ByteString logId;
  private final Consumer<Backup> done;
  private final Consumer<String> failed;
  private volatile boolean cancelled;

  /** It ends in one of the callbacks, unless it is cancelled. */
  BackupAttempt(SinkState shard, Offsite offsite, Consumer<Backup> done, Consumer<String> failed) {
    this.offsite = offsite;
    this.site = shard.shard().site();
    this.format = shard.format();
    this.logId = shard.ledger().outbox().logId();
    this.done = done;
    this.failed = failed;
  }

  /** A backup must not count before the log has reached it, or no replay could follow it. */
  void start(
      Store.Copy rows, long timeMs, @Nullable Backup useless, Consumer<Runnable> afterShipped) {
    run(
        () -> {
          var files = new BackupFiles(offsite.storage());
          BackupFiles.Writer writer = files.start();
          if (useless != null) {
            files.markUseless(useless);
          }
          writer.manifest().setTimeMs(timeMs);
          return orDiscard(writer, () -> write(rows, writer));
        },
        writer -> afterShipped.accept(() -> run(() -> finish(writer), done)));
  }

  void cancel() {
    cancelled = true;
  }

  private <T> void run(Offsite.Work<T> work, Consumer<T> next) {
    if (!cancelled) {
      offsite.run(work, unlessCancelled(next), unlessCancelled(failed));
    }
  }

  private <T> Consumer<T> unlessCancelled(Consumer<T> next) {
    return result -> {
      if (!cancelled) {
        next.accept(result);
      }
    };
  }

  private BackupFiles.Writer write(Store.Copy rows, BackupFiles.Writer writer) throws IOException {
    BackupManifest.Builder manifest = writer.manifest();
    if (format.has(Feature.LOG_IDS)) {
      manifest.setLogId(logId);
    }
    rows.forEach((key, value) -> {
      if (cancelled) {
        throw new IOException("the term has ended, or the log has been replaced");
      } else if (key.equals(MarkChain.END)) {
        HistoryRow history = HistoryRow.parseFrom(value);
        manifest.setPosition(history.getPosition());
        if (format.has(Feature.SINK_RECOVERY)) {
          manifest.setMarksKey(history.getKey()).setShard(site);
        }
      } else if (key.equals(UnshippedEntries.STATE)) {
        OffsiteEnd shipped = OffsiteRow.parseFrom(value).getShipped();
        manifest.setNextFile(shipped.getFile() + 1).setLogBytes(shipped.getBytes());
      }
      writer.add(key, value);
    });
    return writer;
  }

  private Backup finish(BackupFiles.Writer writer) throws IOException {
    requireSameLog();
    return orDiscard(writer, writer::finish);
  }

  private <T> T orDiscard(BackupFiles.Writer writer, Offsite.Work<T> work) throws IOException {
    try {
      return work.run();
    } catch (IOException | UncheckedIOException e) {
      // Another log has parts of the same names.
      requireSameLog();
      writer.discard();
      throw e;
    }
  }

  private void requireSameLog() throws IOException {
    new LogFiles(offsite.storage()).requireId(site, logId);
  }
}
