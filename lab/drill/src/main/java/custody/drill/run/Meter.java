package custody.drill.run;

import static custody.drill.Footprint.bytesIn;
import static custody.drill.Footprint.cpuUs;
import static custody.drill.Footprint.rss;
import static java.util.concurrent.TimeUnit.SECONDS;

import custody.api.ReplicaInfo;
import custody.drill.Footprint;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.Parallel;
import custody.drill.record.Usage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/** Measures what a local cluster uses. Counts are kept by process, so they outlast a restart. */
final class Meter implements AutoCloseable {
  private final LocalCluster cluster;
  private final Map<Long, Long> cpuUsByPid = new ConcurrentHashMap<>();
  private final Map<Long, Long> writtenBytesByPid = new ConcurrentHashMap<>();
  private final Map<Long, ReplicaInfo> replicasByPid = new ConcurrentHashMap<>();
  private final AtomicLong rssBytesMax = new AtomicLong();
  private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();
  private volatile Usage atStart = Usage.getDefaultInstance();

  Meter(LocalCluster cluster) {
    this.cluster = cluster;
    var _ = sampler.scheduleWithFixedDelay(this::sampleMemory, 1, 1, SECONDS);
  }

  /** Counts from now, even if it was started before. */
  void start() {
    rssBytesMax.set(0);
    atStart = totals();
  }

  Usage read() {
    sampleMemory();
    Usage now = totals();
    return Usage.newBuilder()
        .setBeginUs(atStart.getEndUs())
        .setEndUs(now.getEndUs())
        .setCpuUs(now.getCpuUs() - atStart.getCpuUs())
        .setDrillCpuUs(now.getDrillCpuUs() - atStart.getDrillCpuUs())
        .setSignatures(now.getSignatures() - atStart.getSignatures())
        .setQuicMessages(now.getQuicMessages() - atStart.getQuicMessages())
        .setGrpcMessages(now.getGrpcMessages() - atStart.getGrpcMessages())
        .setDiskBytes(now.getDiskBytes() - atStart.getDiskBytes())
        .setWrittenBytes(now.getWrittenBytes() - atStart.getWrittenBytes())
        .setReplicaRssBytesMax(rssBytesMax.get())
        .build();
  }

  /** Notes a process's counts. Call it before one is killed. */
  void sample(Node node) {
    cluster
        .process(node)
        .ifPresent(process -> {
          cpuUsByPid.merge(process.pid(), cpuUs(process), Math::max);
          if (node.isReplica()) {
            writtenBytesByPid.merge(process.pid(), Footprint.writtenBytes(process), Math::max);
            cluster.describe(node).ifPresent(info -> replicasByPid.put(process.pid(), info));
          }
        });
  }

  private Usage totals() {
    Parallel.forEach(cluster.nodes(), this::sample);
    long drillCpuUs = cpuUs(ProcessHandle.current());
    return Usage.newBuilder()
        .setEndUs(Clock.nowUs())
        .setCpuUs(cpuUsByPid.values().stream().reduce(drillCpuUs, Long::sum))
        .setDrillCpuUs(drillCpuUs)
        .setSignatures(sum(ReplicaInfo::getSignatures))
        .setQuicMessages(sum(ReplicaInfo::getQuicMessages))
        .setGrpcMessages(sum(ReplicaInfo::getGrpcMessages))
        .setWrittenBytes(writtenBytesByPid.values().stream().reduce(0L, Long::sum))
        .setDiskBytes(
            zoneReplicas().stream()
                .mapToLong(replica -> bytesIn(cluster.layout().data(replica).toFile()))
                .sum())
        .build();
  }

  private long sum(ToLongFunction<ReplicaInfo> count) {
    return replicasByPid.values().stream().mapToLong(count).sum();
  }

  private void sampleMemory() {
    for (Node replica : zoneReplicas()) {
      cluster.process(replica).ifPresent(it -> rssBytesMax.accumulateAndGet(rss(it), Math::max));
    }
  }

  private List<Node> zoneReplicas() {
    return cluster.nodes().stream().filter(node -> node.isReplica() && !node.isOfSink()).toList();
  }

  @Override
  public void close() {
    sampler.close();
  }
}
