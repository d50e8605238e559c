package custody.server;

import custody.core.Store;
import custody.core.offsite.InOrder;
import custody.core.sink.restore.Rebuild;
import custody.replication.rows.OfflineRows;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;

/**
 * Rows on a disk, in which a shard is rebuilt from its off-site log.
 *
 * @param progress hears how many files are done, and how many there are
 */
public record RebuiltRows(OfflineRows disk, BiConsumer<Long, Long> progress)
    implements Rebuild.Target {
  private static final Executor READERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("rebuild").daemon().factory());

  @Override
  public Store rows() {
    return new Rows(disk.database());
  }

  @Override
  public void write(Runnable batch) {
    disk.write(batch);
  }

  @Override
  public void flush() {
    disk.flush();
  }

  @Override
  public InOrder.Threads readers() {
    return READERS::execute;
  }

  @Override
  public long jobCacheBytes() {
    return Math.min(2L << 30, Runtime.getRuntime().maxMemory() / 3);
  }

  @Override
  public void onProgress(long files, long ofFiles) {
    progress.accept(files, ofFiles);
  }
}
