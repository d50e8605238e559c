package custody.client.worker;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.Order;
import custody.api.Start;
import custody.api.Stop;
import custody.api.WorkerOrders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Measures one worker process, over TLS, against a zone and a sink that answer at once. The
 * arguments are a number of jobs (5,000 or more), the seconds to watch them pay, and the worker's
 * JVM flags.
 */
final class WorkerBenchmark {
  private static final int PERIOD_MS = 60_000;
  private static final int ORDERS_PER_MESSAGE = 512;
  private static final ByteString STATE = ByteString.copyFrom(new byte[256]);

  private final StandIns sites;
  private final Process worker;
  private final int jobs;
  private long sequence;

  private WorkerBenchmark(StandIns sites, Process worker, int jobs) {
    this.sites = sites;
    this.worker = worker;
    this.jobs = jobs;
  }

  public static void main(String[] args) throws Exception {
    Path home = Files.createTempDirectory("worker-benchmark");
    var command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
    command.addAll(List.of(args).subList(2, args.length));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(Payer.class.getName(), home.toString()));
    try (var sites = new StandIns(home)) {
      Process worker = new ProcessBuilder(command).inheritIO().start();
      try {
        new WorkerBenchmark(sites, worker, Integer.parseInt(args[0]))
            .run(Integer.parseInt(args[1]));
      } finally {
        worker.destroy();
        worker.waitFor();
      }
    } finally {
      MoreFiles.deleteRecursively(home);
    }
  }

  private void run(int watchSeconds) throws Exception {
    sites.reports.take();
    Thread.sleep(1000);
    System.out.printf("idle: %s%n", memory());
    for (int epoch = 1; epoch <= 3; epoch++) {
      start(epoch);
      if (epoch == 1) {
        watch(watchSeconds);
      }
      stop(epoch);
    }
  }

  private void start(long epoch) throws Exception {
    var start =
        Start.newBuilder().setKind("payer").setEpoch(epoch).setOpening(STATE.substring(0, 32));
    List<WorkerOrders> orders =
        orders(job -> {
          sites.sink.open(job, epoch);
          sites.sink.makeDue(job);
          long step = sites.sink.lastStep(job);
          ByteString state = ByteString.copyFromUtf8(job).concat(STATE).substring(0, STATE.size());
          return Order.newBuilder()
              .setStart(start.setJob(job).setState(state).setStep(step).setLastStep(step));
        });
    long paid = sites.sink.payments();
    Span span = new Span();
    orders.forEach(sites::order);
    while (sites.sink.payments() < paid + jobs) {
      Thread.sleep(1);
    }
    span.print("start and pay", jobs);
  }

  private void watch(int seconds) throws Exception {
    for (int watched = 0; watched < seconds; watched += 30) {
      long paid = sites.sink.payments();
      Span span = new Span();
      Thread.sleep(30_000);
      span.print("pay", sites.sink.payments() - paid);
    }
  }

  private void stop(long epoch) throws Exception {
    List<WorkerOrders> orders =
        orders(job -> Order.newBuilder().setStop(Stop.newBuilder().setJob(job).setEpoch(epoch)));
    Span span = new Span();
    var answerMs = new ArrayList<Double>();
    for (WorkerOrders run : orders) {
      long sentNanos = System.nanoTime();
      sites.order(run);
      for (int stopped = 0; stopped < run.getOrdersCount(); ) {
        stopped += sites.reports.take().getJobsCount();
      }
      answerMs.add((System.nanoTime() - sentNanos) / 1e6);
    }
    span.print("stop", jobs);
    System.out.printf(
        "  a run is answered in %.1f ms at first, %.1f the tenth time, and %.1f at the median%n",
        answerMs.getFirst(), answerMs.get(9), Quantiles.median().compute(answerMs));
  }

  private List<WorkerOrders> orders(Function<String, Order.Builder> order) {
    var messages = new ArrayList<WorkerOrders>();
    for (int next = 0; next < jobs; ) {
      var message = WorkerOrders.newBuilder().setTerm(1).setSequence(++sequence);
      while (next < jobs && message.getOrdersCount() < ORDERS_PER_MESSAGE) {
        message.addOrders(order.apply("job-" + next++));
      }
      messages.add(message.build());
    }
    return messages;
  }

  private String memory() throws IOException {
    return Files.readAllLines(Path.of("/proc/" + worker.pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmRSS"))
        .map(line -> "RSS " + Long.parseLong(line.replaceAll("\\D", "")) / 1024 + " MiB")
        .findFirst()
        .orElseThrow();
  }

  private final class Span {
    private final long startNanos = System.nanoTime();
    private final Duration startCpu = cpu();

    void print(String what, long count) throws IOException {
      System.out.printf(
          "%s %,d: %,d ms, %.1f us of CPU each, %s%n",
          what,
          count,
          (System.nanoTime() - startNanos) / 1_000_000,
          cpu().minus(startCpu).toNanos() / 1000.0 / count,
          memory());
    }

    private Duration cpu() {
      return worker.info().totalCpuDuration().orElseThrow();
    }
  }

  /** Does as much as the settlement job: hashes its state, changes it and makes one payment. */
  static final class Payer implements Job {
    public static void main(String[] args) throws InterruptedException {
      var config =
          new WorkerConfig(Path.of(args[0], "z01/worker"), Path.of(args[0], "federation.json"));
      Worker.start(config, List.of(new Payer())).awaitEnd();
    }

    @Override
    public String kind() {
      return "payer";
    }

    @Override
    public Step step(ByteString state, long number) {
      byte[] next = state.toByteArray();
      var hash = Hashing.sha256().hashBytes(next);
      hash.writeBytesTo(next, 16, 32);
      var payment = Effect.newBuilder().setPayer("a1").setPayee("b2").setCurrency("EUR");
      return new Step.Continue(
          List.of(payment.setAmount(number).setReference(Long.toHexString(hash.asLong())).build()),
          ByteString.copyFrom(next),
          Duration.ofMillis(number == 1 ? Math.floorMod(hash.asLong(), PERIOD_MS) : PERIOD_MS));
    }
  }
}
