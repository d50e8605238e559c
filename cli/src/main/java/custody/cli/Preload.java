package custody.cli;

import custody.api.Federation;
import custody.transport.HeadStart;
import custody.transport.Network;
import custody.transport.ProtoJson;
import java.io.File;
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
  private static final Set<String> REPLICAS = Set.of("node", "sink");

  private final boolean callsSites;
  private final List<CompletableFuture<?>> needed = new ArrayList<>();
  private final List<CompletableFuture<?>> others = new ArrayList<>();

  Preload(String... args) {
    // Each of these would load much of the JDK, for nothing that Custody uses.
    System.setProperty("io.netty.jfr.enabled", "false");
    System.setProperty("picocli.converters.excludes", "java.(sql|time).*");
    useUnpackedAwsLc();
    Logging.chooseManager();
    String command = args.length == 0 || List.of(args).contains("--help") ? "" : args[0];
    callsSites = CALL_SITES.contains(command);
    needed.add(start(Logging::forPeople));
    boolean isReplica = REPLICAS.contains(command);
    if (isReplica || command.equals("worker")) {
      // It checks a certificate at once, and hashes states with the same library.
      needed.add(start(HeadStart::signatures));
    } else if (CHECK_SIGNATURES.contains(command)) {
      others.add(start(HeadStart::signatures));
    } else if (callsSites) {
      others.add(start(HeadStart::curve));
    }
    if (callsSites || isReplica) {
      others.addAll(List.of(start(HeadStart::tls), start(HeadStart::channels)));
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

  /** Unlike Netty, it looks on the library path only if told to, and then nowhere else. */
  private static void useUnpackedAwsLc() {
    String name = System.mapLibraryName("amazonCorrettoCryptoProvider");
    String first = System.getProperty("java.library.path").split(File.pathSeparator, 2)[0];
    if (new File(first, name).isFile()) {
      System.setProperty("com.amazon.corretto.crypto.provider.useExternalLib", "true");
    }
  }

  private static void messages() {
    ProtoJson.merge("{}", Federation.newBuilder());
  }

  private static CompletableFuture<?> start(Runnable part) {
    return CompletableFuture.runAsync(part, Thread.ofPlatform().name("preload").daemon()::start);
  }
}
