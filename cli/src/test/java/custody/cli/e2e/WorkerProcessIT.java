package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.client.CustodyClient;
import custody.client.worker.Job;
import custody.client.worker.Step;
import custody.drill.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A worker's process, as a service manager and its jobs see it. */
@ExtendWith(Cluster.Shared.class)
class WorkerProcessIT {
  @AutoClose private final Ports ports = new Ports();

  /** Ends its process at step 3, for as long as the file that its state names is there. */
  public static final class Quitter implements Job {
    @Override
    public String kind() {
      return "quitter";
    }

    @Override
    @SuppressWarnings("SystemExitOutsideMain")
    public Step step(ByteString state, long number) {
      if (number == 3 && Files.exists(Path.of(state.toStringUtf8()))) {
        System.exit(0);
      }
      if (number == 3 && state.toStringUtf8().endsWith("elsewhere")) {
        CompletableFuture.runAsync(() -> System.exit(2)).join();
      }
      return new Step.Continue(List.of(), state, Duration.ofMillis(100));
    }
  }

  /** Keeps every byte of the heap that it can get. */
  public static final class Hoarder implements Job {
    private Object[] hoard = {};

    @Override
    public String kind() {
      return "hoarder";
    }

    @Override
    public Step step(ByteString state, long number) {
      // Looked up now, since in a full heap that could throw out of the handler.
      var _ = OutOfMemoryError.class.getName();
      for (int size = 1 << 16; ; ) {
        try {
          var more = new Object[size];
          more[0] = hoard;
          hoard = more;
        } catch (OutOfMemoryError _) {
          size = size / 16 + 1;
        }
      }
    }
  }

  @Test
  void aWorkerWhoseHeapStaysFullEndsSoThatItIsStartedAgain(Cluster cluster) throws IOException {
    JobJar.of(Hoarder.class, cluster.file("hoarder.jar"));
    cluster.ok("job", "create", "hoarder", "--zone=z02", "--kind=hoarder", "--state=x");
    try {
      cluster
          .custody()
          .script(
              """
              CUSTODY_JAVA_OPTS="$CUSTODY_JAVA_OPTS -Xmx96m" timeout -s KILL 180 custody worker \
                --dir .custody/z02/worker --federation .custody/federation.json --jobs hoarder.jar
              """)
          .exits(1)
          .says("Connected to z02");
    } finally {
      cluster.ok("job", "retire", "hoarder");
    }
  }

  @Test
  void aJobThatExitsIsHeldUntilItIsRetriedAndTheRestAreHandedOver(Cluster cluster)
      throws IOException {
    Path jar = JobJar.of(Quitter.class, cluster.file("quitter.jar"));
    Path flaw = Files.createFile(cluster.file("flaw"));
    String health = ports.freeAddress();
    try (CustodyClient client = cluster.client();
        var first = worker(cluster, jar, ports.freeAddress())) {
      create(cluster, "stayer", cluster.file("absent"));
      eventually(() -> assertThat(client.sink().payments("stayer")).isNotEmpty());
      create(cluster, "quitter", flaw);
      first.await().exits(1);
      eventually(
          () -> cluster.ok("job", "show", "quitter").says("failed", "ended its worker's process"));

      try (var second = worker(cluster, jar, health)) {
        eventually(
            () -> assertThat(get(health, "/metrics")).contains("worker_jobs{site=\"z02\"} 1"));
        eventually(() -> assertThat(get(health, "/readyz")).isEqualTo("ok\n"));
        cluster.run("job", "retry", "stayer").says("has not failed");

        Files.delete(flaw);
        cluster.ok("job", "retry", "quitter");
        eventually(() -> assertThat(client.sink().payments("quitter")).hasSizeGreaterThan(3));
        cluster.ok("lineage", "show", "stayer").says("left");
        List.of("stayer", "quitter").forEach(job -> cluster.ok("job", "retire", job));
        second.terminate();
      }
    }
  }

  @Test
  void anExitOnAnotherThreadIsADeathWhoseCauseTheZoneSeeks(Cluster cluster) throws IOException {
    Path jar = JobJar.of(Quitter.class, cluster.file("delegator.jar"));
    try (var first = worker(cluster, jar, ports.freeAddress())) {
      create(cluster, "delegator", cluster.file("elsewhere"));
      first.await().exits(1);
    }
    try (var second = worker(cluster, jar, ports.freeAddress())) {
      second.await();
    }
    cluster.ok("lineage", "show", "delegator").says("went silent");
    cluster.ok("job", "retire", "delegator");
  }

  private static Custody.Running worker(Cluster cluster, Path jar, String health) {
    Path directory = cluster.home().resolve("z02/worker");
    Path federation = cluster.home().resolve("federation.json");
    return cluster
        .custody()
        .start(
            "worker",
            "--dir",
            directory,
            "--federation",
            federation,
            "--jobs",
            jar,
            "--health",
            health);
  }

  private static void create(Cluster cluster, String job, Path state) {
    cluster.ok("job", "create", job, "--zone", "z02", "--kind", "quitter", "--state", state);
  }

  private static String get(String address, String path) {
    try (var in = URI.create("http://" + address + path).toURL().openStream()) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      return e.toString();
    }
  }
}
