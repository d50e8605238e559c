package custody.cli;

import custody.api.Federation;
import custody.lineage.Ed25519;
import custody.transport.HeadStart;
import custody.transport.Network;
import custody.transport.ProtoJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Loads a command's libraries on other threads, while picocli reads its arguments. */
final class Preload {
  private static final Set<String> CALL_SITES =
      Set.of(
          "status job move drain policy transfers abort replica lineage audit payments".split(" "));
  private static final Set<String> CHECK_SIGNATURES = Set.of("lineage", "verify", "audit");

  private final boolean callsSites;
  private final List<CompletableFuture<?>> needed = new ArrayList<>();
  private final List<CompletableFuture<?>> others = new ArrayList<>();

  Preload(String... args) {
    // Each of these would load much of the JDK, for nothing that Custody uses.
    System.setProperty("io.grpc.netty.shaded.io.netty.jfr.enabled", "false");
    System.setProperty("picocli.converters.excludes", "java.(sql|time).*");
    Logging.chooseManager();
    String command = args.length == 0 || List.of(args).contains("--help") ? "" : args[0];
    callsSites = CALL_SITES.contains(command);
    needed.add(start(Logging::forPeople));
    if (CHECK_SIGNATURES.contains(command)) {
      others.add(start(Ed25519::provider));
    }
    if (callsSites) {
      others.addAll(
          List.of(start(HeadStart::curve), start(HeadStart::tls), start(HeadStart::channels)));
    }
    if (!others.isEmpty()) {
      needed.add(start(Preload::messages));
    }
  }

  /** Waits for logging, and for protobuf, whose classes are safest initialized by one thread. */
  void await() {
    needed.forEach(CompletableFuture::join);
  }

  /** A native library that is still being unpacked would be left in the temporary directory. */
  void beforeExit() {
    others.forEach(part -> part.handle((_, _) -> true).join());
    if (callsSites) {
      Network.stop();
    }
  }

  private static void messages() {
    ProtoJson.merge("{}", Federation.newBuilder());
  }

  private static CompletableFuture<?> start(Runnable part) {
    return CompletableFuture.runAsync(part, Thread.ofPlatform().name("preload").daemon()::start);
  }
}
