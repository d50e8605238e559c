package custody.cli.process;

import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Logging;
import custody.client.worker.Jobs;
import custody.client.worker.Starts;
import custody.client.worker.Worker;
import custody.client.worker.WorkerConfig;
import custody.drill.job.LiveSettlementJob;
import custody.drill.job.SettlementJob;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody worker}. */
@Command(name = "worker", description = "Run a zone's jobs.")
public final class WorkerCommand implements Callable<Integer> {
  @Mixin ProcessOptions options;

  @Option(
      names = "--jobs",
      paramLabel = "JAR",
      description = "A jar of jobs, or of their libraries. May be repeated.")
  List<Path> jars = new ArrayList<>();

  @Option(
      names = "--stand-in",
      description =
          "Also run the kind `settlement`, which makes up its payments, and log each arrival."
              + " For trials and drills only.")
  boolean standIn;

  @Override
  public Integer call() throws InterruptedException {
    options.begin("worker");
    var config =
        new WorkerConfig(options.directory, options.federation, options.settings, options.route());
    var jobs = new ArrayList<>(Jobs.load(jars));
    if (standIn) {
      jobs.add(new SettlementJob());
      jobs.add(new LiveSettlementJob());
      Logging.debug(Starts.class);
    }
    if (jobs.isEmpty()) {
      throw Failure.badInput(
          "give the worker your jobs with --jobs JAR, or try it with --stand-in");
    }
    haltIfItsOwnThreadsRunOutOfMemory();
    Worker worker = Worker.start(config, jobs);
    options.serveProbes(new WorkerPages(worker));
    ProcessOptions.closeOnSignal(() -> end(worker));
    try {
      worker.awaitEnd();
    } catch (IllegalStateException | OutOfMemoryError e) {
      ProcessOptions.halt(e);
    }
    return Exit.OK;
  }

  /** In a heap that stays full, the worker cannot even say that it has broken down. */
  private static void haltIfItsOwnThreadsRunOutOfMemory() {
    // Looked up now, since that too takes memory.
    Class<?> outOfMemory = OutOfMemoryError.class;
    Runtime runtime = Runtime.getRuntime();
    ClassLoader own = Thread.currentThread().getContextClassLoader();
    Thread.UncaughtExceptionHandler usual = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler((thread, e) -> {
      try {
        if (usual == null) {
          LoggerFactory.getLogger(WorkerCommand.class)
              .error("Thread {} failed", thread.getName(), e);
        } else {
          usual.uncaughtException(thread, e);
        }
      } finally {
        if (outOfMemory.isInstance(e) && own.equals(thread.getContextClassLoader())) {
          runtime.halt(Exit.FAILED);
        }
      }
    });
  }

  /**
   * A job's exit is a failure whatever status it chose, or a service manager might not restart the
   * worker. Unless the step's own thread made it, the worker must not leave in good order, since
   * only a death makes its zone look for the job that did it.
   */
  private static void end(Worker worker) {
    if (isEndingTheProcess("SIG\\w+ handler")) {
      worker.close();
      return;
    }
    try {
      if (isEndingTheProcess("step-.*")) {
        worker.close();
      }
    } finally {
      ProcessOptions.halt(new IllegalStateException("a job has called System.exit"));
    }
  }

  private static boolean isEndingTheProcess(String threadName) {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(thread -> thread.getKey().getName().matches(threadName))
        .flatMap(thread -> Arrays.stream(thread.getValue()))
        .anyMatch(frame -> frame.getClassName().equals("java.lang.Shutdown"));
  }
}
