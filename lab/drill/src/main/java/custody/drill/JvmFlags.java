package custody.drill;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The launcher's JVM flags, and those that the manual gives for processes that share a machine. */
final class JvmFlags {
  static final String NO_PRACTICE = "-Dcustody.practice=off";

  private static final long BASE_HEAP_MIB = 192;
  private static final long LEAST_HEAP_LIMIT_MIB = 640;
  private static final long HEAP_BYTES_PER_JOB = 4096;

  /** Garbage fills any heap in time. With about 300 MiB beside it, this one comes to 1 GiB. */
  private static final long FLOOR_HEAP_MIB = 704;

  private static final long MOST_JOBS_IN_FLOOR_HEAP = 200_000;

  /** A replica keeps its states on disk, and holds only those that are on their way. */
  private static final long MOST_STATE_MIB_IN_REPLICA = 1024;

  private static final long MANY_STATES_MIB = 512;

  private static final int CORES_FOR_PRACTICE = 5;

  private static final int MANY_ZONES = 8;

  /** For many zones, whose young generations would otherwise take a fifth of their memory. */
  private static final long SMALL_YOUNG_MIB = 32;

  private JvmFlags() {}

  static List<String> of(Node node, ClusterPlan plan) {
    long roomyMib = roomyHeapMib(node, plan);
    long heapMib = isHeldToFloor(node, plan) ? Math.min(roomyMib, FLOOR_HEAP_MIB) : roomyMib;
    int processors = processors(node, plan);
    long youngMib =
        !node.isOfSink() && plan.zones() >= MANY_ZONES && processors == 2
            ? SMALL_YOUNG_MIB
            : Math.clamp(Math.min(roomyMib / 4, heapMib / 3), 48, 512);
    // Serial is the smallest. Parallel shortens pauses where there are cores.
    String collector = processors > 2 ? "-XX:+UseParallelGC" : "-XX:+UseSerialGC";
    if (!node.isReplica() && plan.stateMibPerZone() > MANY_STATES_MIB) {
      // A young collection copies every state that has arrived, and a full one would move them all.
      collector = "-XX:+UseG1GC";
      youngMib = SMALL_YOUNG_MIB;
    }
    var flags =
        new ArrayList<>(
            List.of(
                collector,
                "-Xmn" + youngMib + "m",
                // Untouched pages cost nothing, and growing the heap costs a full collection.
                "-Xms" + heapMib + "m",
                // Page faults and TLB misses are a large share of the cost, above all in a VM.
                "-XX:+UseTransparentHugePages",
                // What outlives one collection is a held job, so copying it again is waste.
                "-XX:MaxTenuringThreshold=1",
                // Room for more jobs than were planned. The collector will use it, so it is small.
                "-Xmx" + Math.max(heapMib, LEAST_HEAP_LIMIT_MIB) + "m",
                // The quick compiler's default is so small that its code causes full collections.
                "-XX:ReservedCodeCacheSize=240m",
                // Otherwise new classes and new code each cause full collections too.
                "-XX:MetaspaceSize=256m",
                "-XX:SweeperThreshold=100",
                "-XX:ActiveProcessorCount=" + processors,
                // Writing this file's mapped pages can stall a safepoint behind others' fsyncs.
                "-XX:-UsePerfData",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
    flags.addAll(compiler(node));
    int cores = Runtime.getRuntime().availableProcessors();
    boolean isCrowdedByShards = plan.shards().count() > 1 && plan.shards().count() >= cores;
    if (isCrowdedByShards || (!node.isOfSink() && plan.zones() > cores / 2)) {
      // So many processes would take minutes to optimize their code, and again after restarts.
      flags.add("-XX:TieredStopAtLevel=1");
      if (plan.zones() >= MANY_ZONES) {
        // Its code would take long to earn compiling. This doubles the compiler's cost at a start.
        flags.add("-XX:CompileThresholdScaling=0.1");
      }
    }
    if (cores < CORES_FOR_PRACTICE) {
      flags.add(NO_PRACTICE);
    }
    if (node.isReplica()) {
      // A worker fails only the job that asked for too much.
      flags.add("-XX:+ExitOnOutOfMemoryError");
      // Otherwise glibc keeps what RocksDB frees.
      flags.add("-XX:TrimNativeHeapInterval=5000");
    }
    // Last, so that they win.
    String extra = Objects.requireNonNullElse(System.getenv("CUSTODY_JAVA_OPTS"), "");
    Splitter.onPattern("\\s+").omitEmptyStrings().split(extra).forEach(flags::add);
    return flags;
  }

  /** Exactly the launcher's, which explains them. */
  static List<String> compiler(Node node) {
    var flags =
        new ArrayList<>(
            List.of(
                "-XX:Tier4InvocationThreshold=1000",
                "-XX:Tier4MinInvocationThreshold=100",
                "-XX:Tier4LoadFeedback=1000",
                "-XX:Tier3DelayOn=1000",
                "-XX:TieredCompileTaskTimeout=600000",
                "-XX:-UseDynamicNumberOfCompilerThreads"));
    flags.addAll(
        node.isOfSink()
            ? List.of("-XX:FreqInlineSize=120", "-XX:MaxInlineLevel=7", "-XX:InlineSmallCode=1000")
            : List.of(
                "-XX:FreqInlineSize=35",
                "-XX:MaxInlineLevel=4",
                "-XX:InlineSmallCode=400",
                "-XX:LoopOptsCount=5"));
    return flags;
  }

  private static boolean isHeldToFloor(Node node, ClusterPlan plan) {
    return node.isReplica() && !node.isOfSink() && plan.jobsPerZone() <= MOST_JOBS_IN_FLOOR_HEAP;
  }

  private static long roomyHeapMib(Node node, ClusterPlan plan) {
    long forJobs = (plan.jobsPerZone() * HEAP_BYTES_PER_JOB) >> 20;
    if (node.isOfSink()) {
      // The sink keeps only a head for each job, but it does so for every zone's.
      return BASE_HEAP_MIB + Math.max(forJobs, forJobs * plan.zones() / 4) / plan.shards().count();
    }
    // A state can be in a worker, in a log entry and in a message at once.
    long forStates = 3 * plan.stateMibPerZone();
    return BASE_HEAP_MIB
        + forJobs
        + (node.isReplica() ? Math.min(forStates, MOST_STATE_MIB_IN_REPLICA) : forStates);
  }

  /** Libraries size their thread pools by this. */
  private static int processors(Node node, ClusterPlan plan) {
    int machine = Runtime.getRuntime().availableProcessors();
    return Math.clamp(
        node.isOfSink() ? machine / 4 / plan.shards().count() : machine / (plan.zones() + 1), 2, 8);
  }
}
