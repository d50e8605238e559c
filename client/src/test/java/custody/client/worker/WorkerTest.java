package custody.client.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import custody.api.Federation;
import custody.api.HeldJob;
import custody.api.Inventory;
import custody.api.JobReport;
import custody.api.JobReport.Event;
import custody.api.Limits;
import custody.api.Order;
import custody.api.Site;
import custody.keys.SiteDirectory;
import custody.transport.FederationFile;
import custody.transport.Route;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.jar.JarOutputStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The whole worker, with its threads and streams. */
@Timeout(120)
class WorkerTest {
  private static final List<Job> THREE_STEPS = List.of(new Counter(Duration.ofMillis(10), 3));

  @TempDir Path home;
  private StandIns sites;

  @BeforeEach
  void listen() {
    sites = new StandIns(home);
  }

  @AfterEach
  void close() {
    sites.close();
  }

  @Test
  void runsAJobToItsEndAndListsItOnTheNextStream() throws Exception {
    try (var worker = Worker.start(sites.config, THREE_STEPS)) {
      assertThat(awaitCompleteInventory().getWorker()).isEqualTo(worker.id());
      sites.sink.open("j", 1);
      sites.order(Orders.of(1, 1, Orders.start("j", 1, 0, 0)));
      awaitReports(Event.FINISHED, 1);
      assertThat(sites.sink.amounts("j")).containsExactly(1L, 3L, 6L);

      sites.endStream();

      assertThat(awaitCompleteInventory().getJobsList())
          .extracting(HeldJob::getJob)
          .containsExactly("j");
    }
  }

  @Test
  void warnsOnceOfManyRefusalsAndPaysWhenTheyEnd() throws Exception {
    PrintStream usual = System.err;
    var log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try (var _ = Worker.start(sites.config, THREE_STEPS)) {
      awaitCompleteInventory();
      sites.refusals.set(100);
      sites.sink.open("j", 1);
      sites.order(Orders.of(1, 1, Orders.start("j", 1, 0, 0)));
      awaitReports(Event.FINISHED, 1);
    } finally {
      System.setErr(usual);
    }
    assertThat(log.toString(UTF_8)).containsOnlyOnce("The sink refused payments");
  }

  @Test
  void answersEveryStopEvenWhenTheStatesOverfillTheStream() throws Exception {
    ByteString state = ByteString.copyFrom(new byte[Limits.STATE_BYTES]);
    List<String> jobs = IntStream.range(0, 20).mapToObj(i -> "big-" + i).toList();
    Job growing =
        new ScriptedJob(
            Counter.KIND,
            (_, number) ->
                number == 1
                    ? new Step.Continue(List.of(), state, Duration.ZERO)
                    : new Step.Finish(List.of()));
    try (var _ = Worker.start(sites.config, List.of(growing))) {
      awaitCompleteInventory();
      long sequence = 0;
      for (String job : jobs) {
        sites.sink.open(job, 1);
        sites.order(Orders.of(1, ++sequence, Orders.start(job, 1, 0, 0)));
      }
      var finished = new HashSet<String>();
      while (finished.size() < jobs.size()) {
        awaitReports(Event.FINISHED, 1).forEach(report -> finished.add(report.getJob()));
      }
      Order[] stops = jobs.stream().map(job -> Orders.stop(job, 1)).toArray(Order[]::new);
      sites.order(Orders.of(1, ++sequence, stops));

      assertThat(awaitReports(Event.STOPPED, jobs.size()))
          .map(report -> report.getState().equals(state) ? report.getJob() : "another state")
          .isEqualTo(jobs);
    }
  }

  @Test
  void findsAReplicaThatANewerFederationFileNames() throws Exception {
    Path file = sites.config.federationFile();
    Federation right = FederationFile.read(file);
    Federation.Builder changed = right.toBuilder();
    // The sink's listener is the wrong site, so it can never give a stream to the zone.
    changed.getZonesBuilder(0).setReplicas(0, right.getSink().getReplicas(0));
    changed.getSinkBuilder().setReplicas(0, right.getZones(0).getReplicas(0));
    FederationFile.write(file, changed.build());
    try (var worker = Worker.start(sites.config, THREE_STEPS)) {
      Site zone = right.getZones(0);
      FederationFile.write(
          file,
          right.toBuilder()
              .setZones(0, zone.toBuilder().setVersion(zone.getVersion() + 1))
              .build());
      assertThat(awaitCompleteInventory().getWorker()).isEqualTo(worker.id());
    }
  }

  @Test
  @Timeout(30)
  void asksTheSinkForAZoneThatHasLeftEveryAddressInItsFile() throws Exception {
    Path file = sites.config.federationFile();
    Federation right = FederationFile.read(file);
    Federation.Builder old = right.toBuilder();
    old.getZonesBuilder(0).setReplicas(0, right.getSink().getReplicas(0));
    FederationFile.write(file, old.build());
    var zone = new SiteDirectory(home.resolve("z01"));
    sites.newsAtSink = List.of(zone.publish(right.getZones(0).toBuilder()));

    try (var worker = Worker.start(sites.config, THREE_STEPS)) {
      assertThat(awaitCompleteInventory().getWorker()).isEqualTo(worker.id());
    }
  }

  @Test
  void badSetUpIsRefusedWithItsCause() throws IOException {
    Path federation = sites.config.federationFile();
    Path empty = home.resolve("empty.jar");
    new JarOutputStream(Files.newOutputStream(empty)).close();
    var operator = new WorkerConfig(home.resolve("z01/operator"), federation);
    var twins = List.of(Counter.every(1), Counter.every(2));

    assertRefused(() -> Worker.start(operator, THREE_STEPS), "use the zone's worker directory");
    assertRefused(() -> Worker.start(sites.config, List.of()), "at least one kind");
    assertRefused(() -> Worker.start(sites.config, twins), "both have the kind");
    assertRefused(() -> Jobs.load(List.of(federation)), "as a jar");
    assertRefused(() -> Jobs.load(List.of(empty)), "META-INF/services/custody.client.worker.Job");
    assertRefused(() -> configure("timeout", "1"), "no setting \"timeout\"");
    assertRefused(() -> configure("step_timeout_ms", "1s"), "a whole number");
    assertRefused(() -> configure("heartbeat_ms", "5000"), "more than heartbeat_ms");
  }

  private WorkerConfig configure(String name, String value) {
    return new WorkerConfig(home, home, Map.of(name, value), Route.DIRECT);
  }

  private static void assertRefused(Runnable call, String cause) {
    assertThatIllegalArgumentException().isThrownBy(call::run).withMessageContaining(cause);
  }

  private Inventory awaitCompleteInventory() throws InterruptedException {
    while (true) {
      Inventory inventory = sites.reports.take().getInventory();
      if (inventory.getComplete()) {
        return inventory;
      }
    }
  }

  private List<JobReport> awaitReports(Event event, int count) throws InterruptedException {
    var found = new ArrayList<JobReport>();
    while (found.size() < count) {
      sites.reports.take().getJobsList().stream()
          .filter(report -> report.getEvent() == event)
          .forEach(found::add);
    }
    return found;
  }
}
