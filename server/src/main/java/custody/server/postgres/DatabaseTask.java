package custody.server.postgres;

import static java.util.Objects.requireNonNull;

import custody.core.Refused;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's work with the database. It has a thread of its own, so the loop never waits for it,
 * and starts again on a new connection after any failure.
 */
public final class DatabaseTask implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DatabaseTask.class);
  private static final int RETRY_MS = 500;

  /** Longer than a statement may take, or than most databases need to fail over. */
  private static final long PATIENCE_MS = 20_000;

  /** One attempt. The task is done when it returns. */
  public interface Work {
    void run(Sql sql) throws InterruptedException;
  }

  private final Executor loop;
  private final Thread thread;
  private volatile String problem = "";
  private @Nullable Long workedMs;
  private volatile boolean keepsFailing;
  private volatile boolean connects;

  public DatabaseTask(Connector connector, Executor loop, Work work) {
    this.loop = loop;
    thread = Thread.ofPlatform().name("database").daemon().unstarted(() -> run(connector, work));
  }

  public void start() {
    thread.start();
  }

  /** Why the last attempt failed, or empty if one has made progress since. */
  public String problem() {
    return problem;
  }

  /** Call it at each tick of the loop. */
  public void tick(long nowMs) {
    if (workedMs == null || problem.isEmpty()) {
      workedMs = nowMs;
    }
    keepsFailing = nowMs - workedMs >= PATIENCE_MS;
  }

  /** Whether it has failed for so long that another replica should try. For any thread. */
  public boolean keepsFailing() {
    return keepsFailing;
  }

  /** Whether its last attempt to connect worked. */
  boolean connects() {
    return connects;
  }

  public void onProgress() {
    if (!problem.isEmpty()) {
      LOG.info("The database works again");
      problem = "";
    }
  }

  /** Runs a task on the loop and waits for the result that it gives. A refusal ends the attempt. */
  public <T> T onLoop(Consumer<Consumer<T>> task) throws InterruptedException {
    var result = new CompletableFuture<T>();
    loop.execute(() -> {
      try {
        task.accept(result::complete);
      } catch (Refused refused) {
        result.completeExceptionally(refused);
      }
    });
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw (Refused) requireNonNull(e.getCause());
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run(Connector connector, Work work) {
    try {
      while (!attempt(connector, work)) {
        Thread.sleep(RETRY_MS);
      }
    } catch (InterruptedException _) {
      // Deposed.
    } catch (RuntimeException | Error bug) {
      loop.execute(() -> {
        throw bug;
      });
    }
  }

  private boolean attempt(Connector connector, Work work) throws InterruptedException {
    boolean connected = false;
    try (Sql sql = connector.connect()) {
      connects = connected = true;
      work.run(sql);
      return true;
    } catch (DatabaseFailure | Refused failure) {
      connects = connected;
      String reason = String.valueOf(failure.getMessage());
      if (!reason.equals(problem)) {
        LOG.warn("Cannot use the database, and will keep trying: {}", reason);
      }
      problem = reason;
      return false;
    }
  }
}
