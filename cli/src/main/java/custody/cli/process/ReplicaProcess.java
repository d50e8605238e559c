package custody.cli.process;

import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.practice.Practice;
import custody.server.Server;
import custody.server.ServerConfig;
import custody.server.http.Probes;
import custody.transport.KeyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code custody node} and {@code custody sink}, which differ only in whose keys they take. */
public abstract class ReplicaProcess implements Callable<Integer> {
  @Mixin ProcessOptions options;
  @Spec CommandSpec command;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description =
          "Keep the data here, and not in data/ below --dir, which may then be read-only.")
  @Nullable Path data;

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "Listen on this local address, when the replica's own is a load balancer's.")
  @Nullable String bind;

  /** A zone's replica. */
  @Command(name = "node", description = "Run one replica of a zone.")
  public static final class OfZone extends ReplicaProcess {}

  /** The sink's replica. */
  @Command(name = "sink", description = "Run one replica of the sink, or of a shard of it.")
  public static final class OfSink extends ReplicaProcess {}

  @Override
  public Integer call() throws Exception {
    options.begin(command.name());
    var config =
        new ServerConfig(
            options.directory, data(), bind, options.federation, options.settings, options.route());
    var started = new CompletableFuture<Server>();
    options.serveProbes(
        new Probes(
            () -> started.isDone() && started.join().isHung(),
            () -> started.isDone() && started.join().isReady()));
    Server server = Server.start(config);
    started.complete(server);
    ProcessOptions.closeOnSignal(server);
    if (this instanceof OfZone) {
      HeapSize.follow(server::jobBytes);
    }
    server.reportWarmingUntil(Practice.start(server));
    ProcessOptions.halt(server.awaitFailure());
    return Exit.FAILED;
  }

  private Path data() throws IOException {
    Path beside = ServerConfig.dataBeside(options.directory);
    if (data == null) {
      return beside;
    }
    // Left behind, it would keep states that the zone must erase, or a mark that counts only once.
    if (!KeyFiles.list(beside).isEmpty()
        && !(Files.exists(data) && Files.isSameFile(beside, data))) {
      throw Failure.badInput(
          "%s is not empty. Move what it has to %s, or start without --data", beside, data);
    }
    return data;
  }
}
