package custody.cli;

import custody.api.Federation;
import custody.lineage.Ed25519;
import custody.transport.HeadStart;
import custody.transport.Network;
import custody.transport.ProtoJson;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Loads a command's libraries on other threads, while picocli reads its arguments. */
final class Preload {
  private static final Set<String> CALL_SITES =
      Set.of(
          "status job move drain policy transfers abort replica lineage audit payments".split(" "));
  private static final Set<String> CHECK_SIGNATURES = Set.of("lineage", "verify", "audit");

  private final boolean callsSites;
  private final CompletableFuture<?> needed;

  Preload(String command) {
    callsSites = CALL_SITES.contains(command);
    boolean checksSignatures = CHECK_SIGNATURES.contains(command);
    // Each of these would load much of the JDK, for nothing that Custody uses.
    System.setProperty("io.grpc.netty.shaded.io.netty.jfr.enabled", "false");
    System.setProperty("picocli.converters.excludes", "java.(sql|time).*");
    Logging.chooseManager();
    CompletableFuture<?> logging = CompletableFuture.runAsync(Logging::forPeople, Preload::start);
    if (callsSites) {
      start(HeadStart::curve);
      start(HeadStart::tls);
      start(HeadStart::channels);
    }
    if (checksSignatures) {
      start(Ed25519::provider);
    }
    needed =
        callsSites || checksSignatures
            ? CompletableFuture.allOf(
                logging, CompletableFuture.runAsync(Preload::messages, Preload::start))
            : logging;
  }

  /** Waits for logging, and for protobuf, whose classes are safest initialized by one thread. */
  void await() {
    needed.join();
  }

  void beforeExit() {
    if (callsSites) {
      Network.stop();
    }
  }

  private static void messages() {
    ProtoJson.merge("{}", Federation.newBuilder());
  }

  private static void start(Runnable part) {
    Thread.ofPlatform().name("preload").daemon().start(part);
  }
}
