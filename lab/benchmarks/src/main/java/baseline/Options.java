package baseline;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The command line. */
final class Options {
  enum Mode {
    PLAIN,
    SIGNED,
    BATCHED
  }

  static final String USAGE =
      """
      usage: baseline-etcd [options]
        --mode plain|signed|batched  (plain)
        --zones N          3-member etcd clusters (3)
        --jobs N           (150000)
        --rate N           move requests offered a second, open loop (500)
        --seconds N        measured time (20)
        --warmup N         seconds of unmeasured load first (5)
        --zipf S           skew of the choice of job; 0 is uniform (0.99)
        --seed N           (1)
        --drain            start every job in one zone, and time moving them all out
        --batch N          batched mode: most steps in one txn (1000)
        --in-flight N      most txns in flight to one zone (batched: 4, otherwise 1024)
        --connections N    connections to each leader (2)
        --port N           first of 6 loopback ports a zone (13000)
        --etcd-flag FLAG   extra flag for every etcd member; may be repeated\
      """;

  Mode mode = Mode.PLAIN;
  int zones = 3;
  int jobs = 150_000;
  int rate = 500;
  int seconds = 20;
  int warmup = 5;
  double zipf = 0.99;
  long seed = 1;
  boolean drain;
  int batch = 1000;
  int inFlight;
  int connections = 2;
  int port = 13000;
  final List<String> etcdFlags = new ArrayList<>();
  String etcd = "etcd";
  Path data = Path.of("data");
  boolean help;

  Options(String[] args) {
    for (var rest = List.of(args).iterator(); rest.hasNext(); ) {
      String name = rest.next();
      if (name.equals("--drain")) {
        drain = true;
      } else if (name.equals("--help")) {
        help = true;
      } else if (rest.hasNext()) {
        set(name, rest.next());
      } else {
        throw new IllegalArgumentException("unknown option, or no value: " + name);
      }
    }
    if (zones < 2) throw new IllegalArgumentException("--zones must be at least 2");
    if (mode != Mode.BATCHED) batch = 1;
    if (inFlight == 0) inFlight = mode == Mode.BATCHED ? 4 : 1024;
  }

  private void set(String name, String value) {
    switch (name) {
      case "--mode" -> mode = Mode.valueOf(value.toUpperCase(Locale.ROOT));
      case "--zones" -> zones = positive(name, value);
      case "--jobs" -> jobs = positive(name, value);
      case "--rate" -> rate = positive(name, value);
      case "--seconds" -> seconds = positive(name, value);
      case "--warmup" -> warmup = Integer.parseUnsignedInt(value);
      case "--zipf" -> zipf = Double.parseDouble(value);
      case "--seed" -> seed = Long.parseLong(value);
      case "--batch" -> batch = positive(name, value);
      case "--in-flight" -> inFlight = positive(name, value);
      case "--connections" -> connections = positive(name, value);
      case "--port" -> port = positive(name, value);
      case "--etcd-flag" -> etcdFlags.add(value);
      case "--etcd" -> etcd = value;
      case "--data" -> data = Path.of(value);
      default -> throw new IllegalArgumentException("unknown option: " + name);
    }
  }

  private static int positive(String name, String value) {
    int n = Integer.parseInt(value);
    if (n < 1) throw new IllegalArgumentException(name + " must be positive");
    return n;
  }
}
