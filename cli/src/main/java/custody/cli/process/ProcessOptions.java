package custody.cli.process;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import custody.api.Caller;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Logging;
import custody.cli.practice.Optimizer;
import custody.lineage.Hashes;
import custody.replication.RemovedException;
import custody.server.http.HttpListener;
import custody.transport.Addresses;
import custody.transport.Credentials;
import custody.transport.Route;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** What every long-running process is told, and how it runs until it is told to stop. */
final class ProcessOptions {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "This process's keys, as made by `custody init`.")
  Path directory;

  @Option(
      names = "--federation",
      required = true,
      paramLabel = "FILE",
      description = "The federation file.")
  Path federation;

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Change a setting.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--proxy",
      paramLabel = "HOST:PORT",
      description = "Reach other sites through this HTTP CONNECT proxy.")
  @Nullable String proxy;

  @Option(names = "--proxy-own-site", description = "Reach this site through the proxy too.")
  boolean proxyOwnSite;

  @Option(
      names = "--proxy-udp",
      description =
          "The proxy relays UDP too, as a drill's does. Otherwise a proxy means gRPC only.")
  boolean proxyUdp;

  @Option(
      names = "--health",
      paramLabel = "HOST:PORT",
      description =
          "Answer /healthz and /readyz here too, over plain HTTP with no certificate."
              + " A worker adds /metrics.")
  @Nullable String health;

  /** Opens the port for probes, if there is to be one, for as long as the process lives. */
  void serveProbes(HttpListener.Handler pages) {
    if (health != null) {
      var _ = new HttpListener(Addresses.parse(health).toString(), null, pages);
    }
  }

  Route route() {
    if (proxy == null) {
      if (proxyOwnSite || proxyUdp) {
        throw Failure.badInput("--proxy-%s needs --proxy HOST:PORT", proxyUdp ? "udp" : "own-site");
      }
      return Route.DIRECT;
    }
    HostAndPort address = HostAndPort.fromString(proxy);
    if (!address.hasPort()) {
      throw Failure.badInput("--proxy %s has no port. Write HOST:PORT", proxy);
    }
    // A name is looked up at each dial, but a UDP socket keeps its relay.
    InetSocketAddress gate =
        proxyUdp || InetAddresses.isInetAddress(address.getHost())
            ? new InetSocketAddress(address.getHost(), address.getPort())
            : InetSocketAddress.createUnresolved(address.getHost(), address.getPort());
    return new Route(gate, proxyOwnSite, proxyUdp);
  }

  /** Checks that the directory suits the command, and turns to a server's way of logging. */
  void begin(String command) {
    Caller self = Credentials.load(directory).caller();
    if (!commandFor(self).equals(command)) {
      throw Failure.badInput(
          "%s belongs to %s, so start it with `custody %s`", directory, self, commandFor(self));
    }
    Logging.asJsonLines(self.toString());
    Optimizer.putLast();
    if (Optimizer.isAbsent()) {
      Hashes.alwaysUseNativeCode();
    }
  }

  /** Has SIGTERM and SIGINT close the process. */
  static void closeOnSignal(AutoCloseable process) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(process), "shutdown"));
    LoggerFactory.getLogger(ProcessOptions.class).info("Started");
  }

  /** Ends at once, as a crash would: a broken process cannot be trusted to close in good order. */
  static void halt(Throwable cause) {
    var log = LoggerFactory.getLogger(ProcessOptions.class);
    if (cause instanceof RemovedException) {
      // With this status a service manager does not start it again.
      log.warn("Stopping: {}", cause.getMessage());
      Logging.flush();
      Runtime.getRuntime().halt(Exit.BAD_INPUT);
    }
    try {
      log.error("Stopping: " + cause.getMessage(), cause);
      Logging.flush();
    } finally {
      // The heap may be too full even to log.
      Runtime.getRuntime().halt(Exit.FAILED);
    }
  }

  private String commandFor(Caller self) {
    return switch (self.role()) {
      case PEER -> self.isOfSink() ? "sink" : "node";
      case WORKER -> "worker";
      case OPERATOR, AUDITOR, SENDER ->
          throw Failure.badInput(
              "%s belongs to %s. Give the directory of a replica or a worker", directory, self);
    };
  }

  private static void stop(AutoCloseable process) {
    var log = LoggerFactory.getLogger(ProcessOptions.class);
    try {
      process.close();
      log.info("Stopped");
    } catch (Exception e) {
      log.error("Could not stop cleanly", e);
    }
    Logging.flush();
  }
}
