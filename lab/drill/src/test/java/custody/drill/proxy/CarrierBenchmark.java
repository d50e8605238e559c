package custody.drill.proxy;

import com.google.common.io.MoreFiles;
import custody.api.Federation;
import custody.api.Site;
import custody.keys.SiteKeys;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures how much of an uplink the transport alone fills, and how long messages take meanwhile.
 * One process sends a backlog and small messages to several others, through the drill's proxy. Not
 * a test: run its main method with the uplink's Mbit/s, its loss and the length of its bursts, and
 * then each route's round trip in milliseconds. Every route loses 1% besides.
 */
final class CarrierBenchmark {
  static final String SENDER = "z01";
  static final String REPLICA = "replica-1";

  private static final double ROUTE_LOSS = 0.01;

  private CarrierBenchmark() {}

  static void main(String[] args) throws IOException, InterruptedException {
    double[] numbers = Arrays.stream(args).mapToDouble(Double::parseDouble).toArray();
    double[] tripsMs = Arrays.copyOfRange(numbers, 3, numbers.length);
    Path root = Files.createTempDirectory("carrier");
    Federation federation = createSites(root, 1 + tripsMs.length);
    var processes = new ArrayList<Process>();
    try (Network network = network(root, federation)) {
      network.setUplink(SENDER, numbers[0], numbers[1], numbers[2]);
      for (int i = 0; i < tripsMs.length; i++) {
        String zone = federation.getZones(i + 1).getName();
        network.setLink(SENDER, zone, new LinkSettings(tripsMs[i], 0, ROUTE_LOSS, 1, 0, 0, true));
        processes.add(start(root, network, zone, args));
      }
      processes.add(start(root, network, SENDER, args));
      processes.getLast().waitFor();
      System.out.printf(
          "The proxy lost %d packets, and lagged by up to %d ms%n",
          network.counts().getLost(), network.counts().getLagUsMax() / 1000);
    } finally {
      processes.forEach(Process::destroy);
      MoreFiles.deleteRecursively(root);
    }
  }

  private static Federation createSites(Path root, int zones) throws IOException {
    var federation = Federation.newBuilder().setFormat(1);
    federation.setSink(SiteKeys.create(root.resolve("sink"), "sink", addresses(0)));
    for (int number = 1; number <= zones; number++) {
      String zone = "z%02d".formatted(number);
      federation.addZones(SiteKeys.create(root.resolve(zone), zone, addresses(number)));
    }
    Files.write(root.resolve("federation"), federation.build().toByteArray());
    return federation.build();
  }

  private static Network network(Path root, Federation federation) {
    var keys = new HashMap<String, Path>();
    var lossy = new HashSet<SitePair>();
    for (Site zone : federation.getZonesList()) {
      keys.put(zone.getName(), root.resolve(zone.getName()));
      lossy.add(new SitePair(SENDER, zone.getName()));
    }
    return new Network(federation, keys, lossy, System.nanoTime());
  }

  private static List<String> addresses(int site) {
    return IntStream.range(0, 3)
        .mapToObj(i -> "127.0.0.1:" + (21_000 + 10 * site + 2 * i))
        .toList();
  }

  /** With this process's own flags, so that a profiler's apply to each. */
  private static Process start(Path root, Network network, String zone, String[] args)
      throws IOException {
    var command = new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    // A replica's collector and heap.
    command.addAll(List.of("-XX:-UseZGC", "-XX:+UseG1GC", "-Xms256m", "-Xmx1g", "-Xmn48m"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(CarrierEnd.class.getName(), root.toString(), zone));
    command.add(Integer.toString(network.gate(zone, REPLICA).getPort()));
    command.addAll(List.of(args));
    return new ProcessBuilder(command).inheritIO().start();
  }
}
