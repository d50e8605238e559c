package custody.drill.proxy;

import custody.api.Federation;
import custody.keys.SiteKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Two zones and a sink with real keys, of which only z02's first replica is ever dialled. */
record Sites(Path root, Federation federation) {
  static Sites create(Path root, String dialled) throws IOException {
    return new Sites(
        root,
        Federation.newBuilder()
            .setFormat(1)
            .addZones(SiteKeys.create(root.resolve("z01"), "z01", addresses("127.0.0.1:10", 20)))
            .addZones(SiteKeys.create(root.resolve("z02"), "z02", addresses(dialled, 40)))
            .setSink(SiteKeys.create(root.resolve("sink"), "sink", addresses("127.0.0.1:50", 60)))
            .build());
  }

  Network network(long seed, SitePair... messageLevel) {
    return new Network(
        federation,
        Map.of("z01", root.resolve("z01"), "z02", root.resolve("z02")),
        Set.of(messageLevel),
        seed);
  }

  private static List<String> addresses(String first, int unusedPort) {
    return List.of(first, "127.0.0.1:" + unusedPort, "127.0.0.1:" + (unusedPort + 2));
  }
}
