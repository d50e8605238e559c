package custody.cli;

import static custody.client.CustodyClient.await;

import com.google.common.util.concurrent.Uninterruptibles;
import custody.api.Caller.Role;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.WatchDrainReply;
import custody.cli.practice.Practice;
import custody.client.CustodyClient;
import custody.client.ZoneClient;
import custody.client.worker.Worker;
import custody.client.worker.WorkerConfig;
import custody.drill.ClusterLayout;
import custody.drill.ClusterPlan;
import custody.drill.Launcher;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import custody.server.Server;
import custody.server.ServerConfig;
import custody.transport.Route;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * The JVM's training run for the servers' ahead-of-time cache: a small cluster inside this one
 * process. The launcher runs it with a directory, and then the command line of a {@link Rehearsal}.
 */
final class WarmUp {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final StallWatch WATCHDOG = new StallWatch();

  private static final List<Integer> STATE_BYTES = List.of(256, 64 << 10);
  private static final int HOPS = 40;

  private static final int DRAINED_JOBS = 1000;
  private static final int STEP_MS = 60_000;

  private WarmUp() {}

  public static void main(String[] args) throws Exception {
    new Preload("node").await();
    Thread.startVirtualThread(() -> {
      WATCHDOG.awaitStall(PATIENCE, Uninterruptibles::sleepUninterruptibly);
      ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
      Runtime.getRuntime().halt(Exit.NO_ANSWER);
    });
    Path home = Path.of(args[0]);
    try (var cluster =
        LocalCluster.create(
            home, ClusterPlan.ofZones(2).withoutOffsiteLog(), Launcher.likeThisProcess())) {
      for (Node node : cluster.nodes()) {
        start(node, cluster.layout());
        WATCHDOG.onProgress();
      }
      cluster.awaitReady();
      WATCHDOG.onProgress();
      var _ = Practice.run();
      moveJobs(cluster.layout());
      var rehearsal = new ProcessBuilder(List.of(args).subList(1, args.length));
      follow(rehearsal.redirectErrorStream(true).start());
      var _ = Main.run("status", "--home=" + home);
    }
    Logging.asJsonLines("warm-up");
    LoggerFactory.getLogger(WarmUp.class).info("Done");
    System.exit(Main.run("--help"));
  }

  private static void follow(Process rehearsal) throws IOException, InterruptedException {
    rehearsal.getOutputStream().close();
    try (BufferedReader output = rehearsal.inputReader()) {
      output
          .lines()
          .forEach(line -> {
            System.out.println(line);
            WATCHDOG.onProgress();
          });
    }
    var _ = rehearsal.waitFor();
  }

  /** So that the cache has every class that moves and drains load. */
  private static void moveJobs(ClusterLayout layout) {
    try (var client =
        CustodyClient.open(
            layout.federationFile(),
            layout.credentials("z01", Role.OPERATOR),
            layout.credentials("z02", Role.OPERATOR))) {
      for (int bytes : STATE_BYTES) {
        String job = "warm-" + bytes;
        await(
            client.create(
                "z01",
                job,
                SettlementJob.KIND,
                Map.of(),
                SettlementJob.initialState(job, bytes, 100)));
        for (int hop = 1; hop <= HOPS; hop++) {
          await(client.move(job, ClusterPlan.zoneName(1 + hop % 2), "warm-up"));
          WATCHDOG.onProgress();
        }
        await(client.retire(job, "warm-up"));
      }
      createMany(client);
      drain(client.zone("z01"));
    }
  }

  private static void createMany(CustodyClient client) {
    IntStream.range(0, DRAINED_JOBS)
        .mapToObj(number -> "drained-" + number)
        .map(job ->
            client.create(
                "z01",
                job,
                SettlementJob.KIND,
                Map.of(),
                SettlementJob.initialState(job, 256, STEP_MS)))
        .toList()
        .forEach(CustodyClient::await);
    WATCHDOG.onProgress();
  }

  private static void drain(ZoneClient zone) {
    var _ = await(zone.startDrain(DrainPlan.newBuilder().setId("warm-up").build()));
    var news = WatchDrainReply.getDefaultInstance();
    do {
      news = await(zone.watchDrain("warm-up", news.getCursor()));
    } while (news.getDrain().getState() == DrainInfo.State.RUNNING);
    var _ = await(zone.reopen());
    WATCHDOG.onProgress();
  }

  private static void start(Node node, ClusterLayout layout) throws Exception {
    if (node.isReplica()) {
      Map<String, String> settings =
          node.isOfSink() ? Map.of(ClusterPlan.OFFSITE, "none") : Map.of();
      var _ =
          Server.start(
              new ServerConfig(layout.home(node), layout.federationFile(), settings, Route.DIRECT));
    } else {
      var _ =
          Worker.start(
              new WorkerConfig(layout.home(node), layout.federationFile()),
              List.of(new SettlementJob()));
    }
  }
}
