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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Where one shard's off-site log is, in the directory that the setting {@code offsite} names. */
public record OffsiteDirectory(Path root, String shard) {
  /** A leader has two calls open at most, but one that hangs keeps its thread. */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("offsite").daemon().factory());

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
        storage(),
        work -> {
          var done = CompletableFuture.supplyAsync(work, THREADS);
          var _ = done.whenComplete((_, _) -> loop.execute(() -> done.join().run()));
        });
  }
}
