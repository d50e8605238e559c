package custody.server;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.RateLimiter;
import custody.api.Cosignature;
import custody.core.zone.Cosigning;
import custody.core.zone.ZoneState;
import custody.keys.SigningKeys;
import custody.lineage.NoteSigner;
import custody.lineage.Roster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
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
  private final AtomicLong signatures = new AtomicLong();

  /** By key, so that a token that hangs holds up no key that replaces it. */
  private final Map<String, Queue> queues = new ConcurrentHashMap<>();

  private final RateLimiter warnings = RateLimiter.create(0.1);
  private final AtomicBoolean reloading = new AtomicBoolean();
  private volatile List<NoteSigner> keys;
  private @Nullable Ask asked;
  private long rosterVersion = 1;
  private volatile long loadedNanos = System.nanoTime() - RELOAD_EVERY_NANOS;

  Notary(Path directory, int perSecond) {
    this.directory = directory;
    this.gapNanos = TimeUnit.SECONDS.toNanos(1) / perSecond;
    this.keys = SigningKeys.load(directory);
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
    } else if (cosigning != null) {
      queues
          .computeIfAbsent(cosigning.key().verifierKey(), _ -> new Queue())
          .offer(new Task(cosigning, asked.reply()));
    } else {
      // A new roster may list a key that was added since the start. The leader will ask again.
      reloadSoon();
    }
    asked = null;
  }

  /** Holds only the newest task. */
  private final class Queue {
    private final AtomicReference<@Nullable Task> newest = new AtomicReference<>();
    private final ExecutorService thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("notary").daemon().factory());
    private long signedNanos = System.nanoTime() - gapNanos;

    void offer(Task task) {
      if (newest.getAndSet(task) == null) {
        thread.execute(this::signNewest);
      }
    }

    private void signNewest() {
      while (System.nanoTime() - signedNanos < gapNanos) {
        LockSupport.parkNanos(signedNanos + gapNanos - System.nanoTime());
      }
      signedNanos = System.nanoTime();
      sign(requireNonNull(newest.getAndSet(null)));
    }
  }

  private boolean isQuick(NoteSigner key) {
    return key.isInMemory() && gapNanos <= QUICK_NANOS;
  }

  private void sign(Task task) {
    try {
      task.reply().accept(task.cosigning().sign());
      signatures.incrementAndGet();
    } catch (IllegalStateException e) {
      if (warnings.tryAcquire()) {
        LOG.warn("Cannot sign: {}", e.getMessage());
      }
      // A newer file may say where the same key, or its PIN, now is.
      reloadSoon();
    }
  }

  void deleteRetiredKeys(ZoneState state) {
    if (state.isFounded() && state.roster().version() > rosterVersion) {
      Roster inForce = state.roster();
      List<String> notes = state.archive().rostersOf(state.name());
      rosterVersion = inForce.version();
      Thread.startVirtualThread(() -> deleteRetired(inForce, notes));
    }
  }

  private void deleteRetired(Roster inForce, List<String> notes) {
    try {
      SigningKeys.deleteRetired(directory, inForce, notes);
    } catch (IOException | RuntimeException e) {
      LOG.warn(
          "Cannot delete the retired signing keys, so delete them by hand: {}", e.getMessage());
    }
  }

  private void reloadSoon() {
    if (System.nanoTime() - loadedNanos > RELOAD_EVERY_NANOS && !reloading.getAndSet(true)) {
      loadedNanos = System.nanoTime();
      Thread.startVirtualThread(this::reload);
    }
  }

  private void reload() {
    try {
      keys = SigningKeys.load(directory);
    } catch (RuntimeException e) {
      LOG.warn("Cannot read the signing keys: {}", e.getMessage());
    }
    reloading.set(false);
  }

  @Override
  public void close() {
    queues.values().forEach(queue -> queue.thread.shutdown());
  }
}
