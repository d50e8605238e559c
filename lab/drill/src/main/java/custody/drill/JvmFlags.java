package custody.drill;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The launcher's JVM flags, and those that the manual gives for processes that share a machine. */
final class JvmFlags {
  static final String NO_PRACTICE = "-Dcustody.practice=off";

  private static final String HEAP =
      """
      -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:TrimNativeHeapInterval=1000
      -XX:+UnlockExperimentalVMOptions -XX:G1ExpandByPercentOfAvailable=0
      -XX:G1PeriodicGCInterval=30000
      """;

  private static final String WORKER_HEAP =
      """
      -XX:G1ExpandByPercentOfAvailable=20 -XX:GCTimeRatio=4
      -Xms64m -XX:NewSize=32m -XX:MaxNewSize=192m
      -XX:MinHeapFreeRatio=40 -XX:MaxHeapFreeRatio=55 -XX:MaxTenuringThreshold=1
      """;

  private static final String NODE_HEAP =
      """
      -Xms160m -XX:G1HeapRegionSize=2m -XX:G1NewSizePercent=15 -XX:G1MaxNewSizePercent=40
      -XX:G1ReservePercent=15 -XX:MaxGCPauseMillis=30
      -XX:G1MixedGCCountTarget=2 -XX:G1OldCSetRegionThresholdPercent=40
      """;

  private static final String SINK_HEAP =
      """
      -Xms64m -Xmn256m -XX:MinHeapFreeRatio=50 -XX:MaxHeapFreeRatio=60
      -XX:MaxTenuringThreshold=1
      """;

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
    var flags =
        new ArrayList<>(
            isCrowded(plan) && System.getenv("EXP_G1") == null || System.getenv("EXP_OLD") != null ? crowdedCollector(node, plan) : usualCollector(node, plan));
    flags.addAll(
        List.of(
            "-XX:+UseTransparentHugePages",
            // The quick compiler's default is so small that its code causes full collections.
            "-XX:ReservedCodeCacheSize=240m",
            "-XX:ActiveProcessorCount=" + processors(node, plan),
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
    }
    // Last, so that they win.
    flags.addAll(words(Objects.requireNonNullElse(System.getenv("CUSTODY_JAVA_OPTS"), "")));
    flags.addAll(words(Objects.requireNonNullElse(System.getenv(node.isOfSink() ? "EXP_SINK" : node.isReplica() ? "EXP_NODE" : "EXP_WORKER"), "")));
    flags.addAll(words(Objects.requireNonNullElse(System.getenv("EXP_ALL"), "")));
    if (System.getenv("EXP_G1") != null) {
      flags.removeAll(List.of(NO_PRACTICE, "-XX:TieredStopAtLevel=1"));
    }
    return flags;
  }

  /** Whether a zone has too few cores for a collector's concurrent threads. */
  private static boolean isCrowded(ClusterPlan plan) {
    return Runtime.getRuntime().availableProcessors() / (plan.zones() + 1) <= 2;
  }

  /** Exactly the launcher's, which explains them, but for the heap's limit. */
  static List<String> collector(Node node) {
    String own = node.isOfSink() ? SINK_HEAP : node.isReplica() ? NODE_HEAP : WORKER_HEAP;
    return words(HEAP + own);
  }

  static List<String> usualCollector(Node node, ClusterPlan plan) {
    var flags = new ArrayList<>(collector(node));
    // Only a limit, which an operator would also raise to fit the jobs.
    flags.add("-Xmx" + Math.max(roomyHeapMib(node, plan), usualLimitMib(node)) + "m");
    return flags;
  }

  private static long usualLimitMib(Node node) {
    return node.isOfSink() ? 4096 : node.isReplica() ? 8192 : 1024;
  }

  static List<String> crowdedCollector(Node node, ClusterPlan plan) {
    long roomyMib = roomyHeapMib(node, plan);
    long heapMib = isHeldToFloor(node, plan) ? Math.min(roomyMib, FLOOR_HEAP_MIB) : roomyMib;
    long youngMib =
        !node.isOfSink() && plan.zones() >= MANY_ZONES
            ? SMALL_YOUNG_MIB
            : Math.clamp(Math.min(roomyMib / 4, heapMib / 3), 48, 512);
    // Serial is the smallest. Parallel shortens pauses where there are cores, as at the sink.
    String collector = processors(node, plan) > 2 ? "-XX:+UseParallelGC" : "-XX:+UseSerialGC";
    if (!node.isReplica() && plan.stateMibPerZone() > MANY_STATES_MIB) {
      // A young collection copies every state that has arrived, and a full one would move them all.
      collector = "-XX:+UseG1GC";
      youngMib = SMALL_YOUNG_MIB;
    }
    return List.of(
        collector,
        "-Xmn" + youngMib + "m",
        // Untouched pages cost nothing, and growing the heap costs a full collection.
        "-Xms" + heapMib + "m",
        // What outlives one collection is a held job, so copying it again is waste.
        "-XX:MaxTenuringThreshold=1",
        // Room for more jobs than were planned. The collector will use it, so it is small.
        "-Xmx" + Math.max(heapMib, LEAST_HEAP_LIMIT_MIB) + "m",
        // Otherwise new classes and new code each cause full collections.
        "-XX:MetaspaceSize=256m",
        "-XX:SweeperThreshold=100",
        // Otherwise glibc keeps what RocksDB frees.
        "-XX:TrimNativeHeapInterval=5000");
  }

  private static List<String> words(String text) {
    return Splitter.onPattern("\\s+").omitEmptyStrings().splitToList(text);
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
            : List.of("-XX:FreqInlineSize=35", "-XX:MaxInlineLevel=4", "-XX:InlineSmallCode=400"));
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
