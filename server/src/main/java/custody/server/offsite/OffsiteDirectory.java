package custody.server.offsite;

import com.google.protobuf.ByteString;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Offsite;
import custody.core.offsite.Storage;
import custody.replication.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Where one shard's off-site log is, in the directory that the setting {@code offsite} names. */
public record OffsiteDirectory(Path root, String shard) {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** A call that hangs keeps its thread. A leader needs about three hours to use so many. */
  private static final int MOST_CALLS = 1000;

  private static final ThreadFactory DAEMONS =
      Thread.ofPlatform().name("offsite").daemon().factory();
  private static final Executor THREADS = Executors.newCachedThreadPool(DAEMONS);
  private static final Executor CALLS =
      new ThreadPoolExecutor(0, MOST_CALLS, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), DAEMONS);

  private static final int ID_BYTES = 16;

  public Path log() {
    return root.resolve(shard, "log");
  }

  public Storage storage() {
    return new DirectoryStorage(log());
  }

  /** Makes an empty log, which the shard then begins. Returns false if there is a log already. */
  public boolean initialize() throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException(root + " is not a directory");
    }
    Durable.createDirectory(log());
    var id = new byte[ID_BYTES];
    new SecureRandom().nextBytes(id);
    return new LogFiles(storage()).initialize(shard, ByteString.copyFrom(id));
  }

  /** For one term, whose loop this is. */
  public Offsite forTerm(Executor loop) {
    return new Offsite(
        new RepeatingStorage(storage(), CALLS, PATIENCE),
        work -> {
          var done = CompletableFuture.supplyAsync(work, THREADS);
          var _ = done.whenComplete((_, _) -> loop.execute(() -> done.join().run()));
        });
  }
}
