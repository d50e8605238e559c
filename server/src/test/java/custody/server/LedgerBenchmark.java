package custody.server;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.Head;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.api.Written;
import custody.core.Committed;
import custody.core.Setting;
import custody.core.sink.SinkRequests;
import custody.core.sink.SinkState;
import custody.core.sink.StoredLedger;
import custody.drill.Directories;
import custody.replication.proto.LogRecord;
import custody.replication.rows.RowStore;
import custody.replication.rows.WriteBehind;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;

/**
 * Measures what a payment costs one replica as the embedded ledger grows, without Raft or sockets.
 * In each round every job pays once, in scattered order, as fast as it can. Not a test: run its
 * main method with the number of jobs and of rounds.
 */
final class LedgerBenchmark {
  private static final long JOB_CACHE_BYTES = (long) Setting.JOB_CACHE_MIB.in(Map.of()) << 20;
  private static final int WRITES_PER_ENTRY = 200;

  /** Prime, so multiplying by it shuffles the jobs. */
  private static final long SCATTER = Integer.MAX_VALUE;

  private final Random random = new Random(1);
  private final WriteBehind rows;
  private final StoredLedger ledger;
  private final SinkState state;

  private LedgerBenchmark(WriteBehind rows) {
    this.rows = rows;
    ledger = new StoredLedger(new Rows(rows), JOB_CACHE_BYTES);
    state = new SinkState(ledger);
  }

  static void main(String[] args) throws IOException {
    int jobs = Integer.parseInt(args[0]);
    long cacheBytes = (long) Setting.CACHE_MIB.in(Map.of()) << 20;
    Path directory = Files.createTempDirectory("ledger");
    try (var writer = Executors.newSingleThreadExecutor()) {
      try (var store = new RowStore(directory, cacheBytes)) {
        var benchmark = new LedgerBenchmark(store.view(writer));
        benchmark.create(jobs);
        for (int step = 1; step <= Integer.parseInt(args[1]); step++) {
          benchmark.payAll(jobs, step);
        }
        benchmark.rows.flush().run();
      }
      long start = System.nanoTime();
      try (var store = new RowStore(directory, cacheBytes)) {
        var _ = new LedgerBenchmark(store.view(writer));
        System.out.printf("opened again in %.0f ms%n", (System.nanoTime() - start) / 1e6);
      }
    } finally {
      Directories.delete(directory);
    }
  }

  private void create(int jobs) {
    for (int job = 0; job < jobs; job++) {
      var head =
          Head.newBuilder()
              .setJob(id(job))
              .setType(RecordType.CREATE)
              .setEpoch(1)
              .setZone("z01")
              .setHash(hash(job))
              .setKind("settlement");
      var row = SinkJob.newBuilder().setJob(id(job)).setReservedBy("z01").setHead(head).build();
      rows.apply(
          LogRecord.newBuilder().setIndex(rows.appliedIndex() + 1).build(),
          () -> ledger.putJob(row));
    }
  }

  private void payAll(int jobs, int step) throws IOException {
    var threads = ManagementFactory.getThreadMXBean();
    long cpuBefore = cpuNanos();
    long writtenBefore = counter("io", "wchar");
    long applyCpu = 0;
    long applyWall = 0;
    long longest = 0;
    for (int first = 0; first < jobs; first += WRITES_PER_ENTRY) {
      Committed entry = entry(first, Math.min(jobs, first + WRITES_PER_ENTRY), jobs, step);
      long cpu = threads.getCurrentThreadCpuTime();
      long start = System.nanoTime();
      rows.apply(
          LogRecord.newBuilder().setIndex(rows.appliedIndex() + 1).build(),
          () -> {
            if (state.apply(entry).getFirst().getWrite().getResults(0).getResult()
                != Written.Result.PAID) {
              throw new AssertionError("a step was not paid");
            }
          });
      applyWall += System.nanoTime() - start;
      longest = Math.max(longest, System.nanoTime() - start);
      applyCpu += threads.getCurrentThreadCpuTime() - cpu;
    }
    System.out.printf(
        "%,d payments. Each: %.1f us on the loop (%.1f of CPU), %.1f us of CPU in all, %d bytes written. Longest entry %d ms, RSS %d MiB%n",
        (long) jobs * step,
        applyWall / 1e3 / jobs,
        applyCpu / 1e3 / jobs,
        (cpuNanos() - cpuBefore) / 1e3 / jobs,
        (counter("io", "wchar") - writtenBefore) / jobs,
        longest / 1_000_000,
        counter("status", "VmRSS") >> 10);
  }

  private Committed entry(int first, int end, int jobs, int step) {
    var request = WriteRequest.newBuilder().setWorker("worker-1/0123456789abcdef");
    for (int i = first; i < end; i++) {
      int job = (int) (i * SCATTER % jobs);
      var effect =
          Effect.newBuilder()
              .setPayer("a" + random.nextInt(10_000))
              .setPayee("b" + random.nextInt(10_000))
              .setAmount(random.nextInt(1_000_000))
              .setCurrency("EUR")
              .setReference(Long.toHexString(random.nextLong()));
      request.addWrites(
          Write.newBuilder()
              .setJob(id(job))
              .setEpoch(1)
              .setOpening(hash(job))
              .setStep(step)
              .addEffects(effect));
    }
    var command = SinkRequests.command("z01", Request.newBuilder().setWrite(request).build());
    return Committed.parse(
        Committed.entry(System.currentTimeMillis(), List.of(command.build())).toByteString());
  }

  private static String id(int job) {
    return "z" + (10 + job % 40) + "-256-" + job / 40;
  }

  private static ByteString hash(int job) {
    return ByteString.copyFrom(Hashing.sha256().hashInt(job).asBytes());
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long counter(String file, String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/self", file)).stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)))
        .sum();
  }
}
