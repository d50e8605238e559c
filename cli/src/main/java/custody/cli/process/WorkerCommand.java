package custody.cli.process;

import custody.cli.Exit;
import custody.client.worker.Jobs;
import custody.client.worker.Worker;
import custody.client.worker.WorkerConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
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

  @Override
  public Integer call() throws InterruptedException {
    options.begin("worker");
    var config =
        new WorkerConfig(options.directory, options.federation, options.settings, options.route());
    Worker worker = Worker.start(config, Jobs.load(jars));
    ProcessOptions.closeOnSignal(worker);
    try {
      worker.awaitEnd();
    } catch (IllegalStateException e) {
      ProcessOptions.halt(e);
    }
    return Exit.OK;
  }
}
