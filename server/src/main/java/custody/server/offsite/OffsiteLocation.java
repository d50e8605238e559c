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
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the setting {@code offsite} or {@code archive} names: a directory or a bucket. */
public final class OffsiteLocation {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** Many times what a healthy store needs for a small object. */
  private static final Duration BUCKET_PATIENCE = Duration.ofSeconds(3);

  /** A call that hangs keeps its thread. A leader needs over an hour to use so many. */
  private static final int MOST_CALLS = 1000;

  private static final ThreadFactory DAEMONS =
      Thread.ofPlatform().name("offsite").daemon().factory();
  private static final Executor THREADS = Executors.newCachedThreadPool(DAEMONS);
  private static final Executor CALLS =
      new ThreadPoolExecutor(0, MOST_CALLS, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), DAEMONS);

  private static final int ID_BYTES = 16;

  private final String name;
  private final @Nullable Path directory;
  private final Function<String, Storage> folders;

  private OffsiteLocation(
      String name, @Nullable Path directory, Function<String, Storage> folders) {
    this.name = name;
    this.directory = directory;
    this.folders = folders;
  }

  public static OffsiteLocation of(Path directory) {
    return new OffsiteLocation(
        directory.toString(), directory, folder -> new DirectoryStorage(directory.resolve(folder)));
  }

  /** Throws {@link IllegalArgumentException} for a bucket's address that is not valid. */
  public static OffsiteLocation parse(String text) {
    return isBucket(text)
        ? ofBucket(text, BUCKET_PATIENCE)
        : of(Path.of(text).toAbsolutePath().normalize());
  }

  /** A small call that takes longer than the patience is made again. */
  public static OffsiteLocation ofBucket(String address, Duration patience) {
    return new OffsiteLocation(address, null, new Bucket(address, patience)::folder);
  }

  public static boolean isBucket(String text) {
    return text.startsWith("s3:");
  }

  /** Null for a bucket. */
  public @Nullable Path directory() {
    return directory;
  }

  public Storage storage(String shard) {
    return folder(shard + "/log");
  }

  public Storage folder(String name) {
    return folders.apply(name);
  }

  /** Makes an empty log, which the shard then begins. Returns false if there is a log already. */
  public boolean initialize(String shard) throws IOException {
    if (directory == null) {
      requireCreatesOnce(storage(shard));
    } else if (Files.isDirectory(directory)) {
      Durable.createDirectory(directory.resolve(shard, "log"));
    } else {
      throw new IOException(directory + " is not a directory");
    }
    var id = new byte[ID_BYTES];
    new SecureRandom().nextBytes(id);
    return new LogFiles(storage(shard)).initialize(shard, ByteString.copyFrom(id));
  }

  /** Some servers that speak S3 ignore the condition of a write. */
  private static void requireCreatesOnce(Storage storage) throws IOException {
    String name = "trial";
    ByteString contents = ByteString.copyFromUtf8(name);
    var _ = storage.create(name, contents);
    boolean wasReplaced = storage.create(name, contents);
    storage.delete(name);
    if (wasReplaced) {
      throw new IOException(
          "it ignores If-None-Match, so two copies of the sink could both write the log");
    }
  }

  /** Fails unless the shard's log is there, and this machine can add a file to it. */
  public void probe(String shard) throws IOException {
    Storage storage = repeating(shard, PATIENCE);
    var _ = new LogFiles(storage).id(shard);
    String name = "trial-" + UUID.randomUUID();
    try {
      var _ = storage.create(name, ByteString.copyFromUtf8(name));
    } finally {
      storage.delete(name);
    }
  }

  /** A bucket's client has time limits of its own, and a request that is sent cannot be stopped. */
  private Storage repeating(String shard, Duration patience) {
    return directory == null
        ? storage(shard)
        : new RepeatingStorage(storage(shard), CALLS, patience);
  }

  /** For one term, whose loop this is. */
  public Offsite forTerm(String shard, Executor loop, long backupEveryMs) {
    return forTerm(shard, loop, backupEveryMs, PATIENCE);
  }

  Offsite forTerm(String shard, Executor loop, long backupEveryMs, Duration patience) {
    return new Offsite(
        repeating(shard, patience),
        work -> {
          var done = CompletableFuture.supplyAsync(work, THREADS);
          var _ = done.whenComplete((_, _) -> loop.execute(() -> done.join().run()));
        },
        backupEveryMs);
  }

  @Override
  public String toString() {
    return name;
  }
}
