package custody.client.worker;

import com.google.common.collect.Table;
import com.google.common.util.concurrent.Uninterruptibles;
import custody.api.Caller;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Network;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HexFormat;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the jobs that its zone gives it. It keeps nothing on disk, so it may be killed at any time:
 * the zone then gives its jobs to another worker, under a new epoch.
 */
public final class Worker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  private final String id;
  private final String zone;
  private final WorkerLoop loop;
  private final FutureTask<Void> running;
  private final Thread thread;

  private Worker(String id, String zone, WorkerLoop loop) {
    this.zone = zone;
    this.id = id;
    this.loop = loop;
    this.running = new FutureTask<>(loop::run, null);
    this.thread = Thread.ofPlatform().name("worker").start(running);
  }

  /**
   * Returns at once, and connects in the background for as long as it takes.
   *
   * @throws IllegalArgumentException if the jobs, certificate or federation file will not do
   */
  public static Worker start(WorkerConfig config, Collection<? extends Job> jobs) {
    Table<String, Integer, Job> kinds = Jobs.byKind(jobs);
    if (kinds.isEmpty()) {
      throw new IllegalArgumentException("a worker needs at least one kind of job: give it a jar");
    }
    var credentials = Credentials.load(config.directory());
    Caller caller = credentials.caller();
    if (caller.role() != Caller.Role.WORKER) {
      throw new IllegalArgumentException(
          "%s holds the certificate of %s: use the zone's worker directory"
              .formatted(config.directory(), caller));
    }
    var directory = new Directory(FederationFile.read(config.federationFile()));
    if (directory.site(caller.site()) == null) {
      throw new IllegalArgumentException(
          "%s does not list %s: add its site.json"
              .formatted(config.federationFile(), caller.site()));
    }
    String id = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    LOG.info("Worker {} of {} runs {}", id, caller.site(), kinds.rowKeySet());
    var dialer = new Dialer(credentials, directory, config.route(), Network.sharedLoop());
    return new Worker(id, caller.site(), new WorkerLoop(id, kinds, dialer, config));
  }

  /** Drawn at random on each start. The zone's log and the ledger know the worker by it. */
  public String id() {
    return id;
  }

  public String zone() {
    return zone;
  }

  /**
   * Waits until the worker is closed.
   *
   * @throws IllegalStateException if it broke down first
   */
  public void awaitEnd() throws InterruptedException {
    try {
      running.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("the worker broke down: start it again", e.getCause());
    }
  }

  /** Half a second old at most. */
  public WorkerStatus status() {
    return loop.status();
  }

  /** Hands its jobs and their states to the zone, unless that is silent, and ends its streams. */
  @Override
  public void close() {
    loop.end();
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
