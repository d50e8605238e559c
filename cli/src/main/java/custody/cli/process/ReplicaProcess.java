package custody.cli.process;

import custody.cli.Exit;
import custody.cli.practice.Practice;
import custody.server.Server;
import custody.server.ServerConfig;
import custody.server.http.Probes;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code custody node} and {@code custody sink}, which differ only in whose keys they take. */
public abstract class ReplicaProcess implements Callable<Integer> {
  @Mixin ProcessOptions options;
  @Spec CommandSpec command;

  /** A zone's replica. */
  @Command(name = "node", description = "Run one replica of a zone.")
  public static final class OfZone extends ReplicaProcess {}

  /** The sink's replica. */
  @Command(name = "sink", description = "Run one replica of the sink, or of a shard of it.")
  public static final class OfSink extends ReplicaProcess {}

  @Override
  public Integer call() throws Exception {
    options.begin(command.name());
    var started = new CompletableFuture<Server>();
    options.serveProbes(
        new Probes(
            () -> started.isDone() && started.join().isHung(),
            () -> started.isDone() && started.join().isReady()));
    Server server =
        Server.start(
            new ServerConfig(
                options.directory, options.federation, options.settings, options.route()));
    started.complete(server);
    ProcessOptions.closeOnSignal(server);
    if (this instanceof OfZone) {
      HeapSize.follow(server::jobBytes);
    }
    server.reportWarmingUntil(Practice.start(server));
    ProcessOptions.halt(server.awaitFailure());
    return Exit.FAILED;
  }
}
