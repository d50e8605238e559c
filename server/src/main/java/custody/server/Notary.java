package custody.server;

import static java.util.Objects.requireNonNull;

import custody.api.Cosignature;
import custody.core.zone.Cosigning;
import custody.core.zone.ZoneState;
import custody.keys.SigningKeys;
import custody.lineage.NoteSigner;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Signs with this replica's key. A slow key signs on a thread of its own, at its own rate. */
final class Notary implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Notary.class);
  private static final long RELOAD_EVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** About what a key in memory takes. */
  private static final long QUICK_NANOS = TimeUnit.MICROSECONDS.toNanos(10);

  private record Ask(long size, Consumer<Cosignature> reply) {}

  private record Task(Cosigning cosigning, Consumer<Cosignature> reply) {}

  private final Path directory;
  private final long gapNanos;
  private final AtomicReference<@Nullable Task> newest = new AtomicReference<>();
  private final AtomicLong signatures = new AtomicLong();
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("notary").daemon().factory());
  private volatile List<NoteSigner> keys;
  private @Nullable Ask asked;
  private long loadedNanos = System.nanoTime() - RELOAD_EVERY_NANOS;
  private long signedNanos;

  Notary(Path directory, int perSecond) {
    this.directory = directory;
    this.gapNanos = TimeUnit.SECONDS.toNanos(1) / perSecond;
    this.keys = SigningKeys.load(directory);
    this.signedNanos = System.nanoTime() - gapNanos;
  }

  long signatures() {
    return signatures.get();
  }

  /** The leader wants only its newest root signed, so this replaces any earlier request. */
  void ask(long size, Consumer<Cosignature> reply) {
    asked = new Ask(size, reply);
  }

  /** Signs now, unless the key is one whose signatures must not be wasted. */
  void signIfQuick(ZoneState state, long size, Consumer<Cosignature> reply) {
    Cosigning cosigning = Cosigning.of(state, size, keys);
    if (cosigning != null && isQuick(cosigning.key())) {
      sign(new Task(cosigning, reply));
    }
  }

  void signIfDue(ZoneState state) {
    if (asked == null || !Cosigning.isDue(state, asked.size())) {
      return;
    }
    Cosigning cosigning = Cosigning.of(state, asked.size(), keys);
    if (cosigning != null && isQuick(cosigning.key())) {
      sign(new Task(cosigning, asked.reply()));
    } else if (cosigning != null && newest.getAndSet(new Task(cosigning, asked.reply())) == null) {
      thread.execute(this::signNewest);
    } else if (cosigning == null && System.nanoTime() - loadedNanos > RELOAD_EVERY_NANOS) {
      // A new roster may list a key that was added since the start. The leader will ask again.
      loadedNanos = System.nanoTime();
      thread.execute(this::reload);
    }
    asked = null;
  }

  private void signNewest() {
    while (System.nanoTime() - signedNanos < gapNanos) {
      LockSupport.parkNanos(signedNanos + gapNanos - System.nanoTime());
    }
    signedNanos = System.nanoTime();
    sign(requireNonNull(newest.getAndSet(null)));
  }

  private boolean isQuick(NoteSigner key) {
    return key.isInMemory() && gapNanos <= QUICK_NANOS;
  }

  private void sign(Task task) {
    try {
      task.reply().accept(task.cosigning().sign());
      signatures.incrementAndGet();
    } catch (IllegalStateException e) {
      LOG.warn("Cannot sign: {}", e.getMessage());
    }
  }

  private void reload() {
    try {
      keys = SigningKeys.load(directory);
    } catch (RuntimeException e) {
      LOG.warn("Cannot read the signing keys: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
