package custody.cli.e2e;

import static com.google.common.io.Files.fileTraverser;
import static custody.cli.e2e.Cluster.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.CreateJobRequest;
import custody.api.Limits;
import custody.client.CustodyClient;
import custody.drill.job.SettlementJob;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** States that a drain sends ahead, as real disks hold them. */
class SendAheadIT {
  private static final long PERIOD_MS = Duration.ofDays(10_000).toMillis();

  @AutoClose private final Cluster cluster = Cluster.up();
  @AutoClose private final CustodyClient client = cluster.client();

  /** By job, some bytes of its state that no step changes. */
  private final Map<String, String> needles = new TreeMap<>();

  private int drains;

  @Test
  void aReceiverStoresOnlyCiphertextAndReadsItAfterAllOfItsProcessesWereKilled()
      throws IOException {
    create("z02", "first", 100);
    // A worker that is slow to answer has its jobs stopped first, so one drain may not be enough.
    eventually(() -> {
      needles.clear();
      drains++;
      create("z01", "medium-" + drains, 20_000);
      create("z01", "huge-" + drains, Limits.STATE_BYTES);
      cluster.ok("drain", "z01", "--to", "z02", "-l", "set=" + drains).says("2 of 2");
      assertThat(foundOnDisksOf("z02")).isEmpty();
    });

    var processes = cluster.processes().nodes("z02");
    processes.forEach(cluster.processes()::kill);
    processes.forEach(cluster.processes()::start);

    // A requested move sends the state itself, and the receiver checks its hash.
    for (String job : needles.keySet()) {
      eventually(() -> cluster.ok("move", job, "--to", "z03"));
    }
    assertThat(foundOnDisksOf("z03")).containsExactlyElementsOf(needles.keySet());
    cluster.ok("audit");
  }

  private void create(String zone, String job, int bytes) {
    ByteString state = SettlementJob.initialState(job, bytes, PERIOD_MS);
    needles.put(job, state.substring(64, 96).toString(ISO_8859_1));
    var create =
        CreateJobRequest.newBuilder()
            .setJob(job)
            .setKind(SettlementJob.KIND)
            .setState(state)
            .putLabels("set", String.valueOf(drains));
    var _ = CustodyClient.await(client.create(zone, create.build()));
    eventually(() -> assertThat(client.sink().payments(job)).isNotEmpty());
  }

  private List<String> foundOnDisksOf(String zone) throws IOException {
    var unseen = new TreeMap<>(needles);
    for (File file : fileTraverser().breadthFirst(cluster.home().resolve(zone).toFile())) {
      try {
        if (file.isFile()) {
          unseen.values().removeIf(Files.readString(file.toPath(), ISO_8859_1)::contains);
        }
      } catch (NoSuchFileException _) {
        // Its replica has just deleted it.
      }
    }
    return needles.keySet().stream().filter(job -> !unseen.containsKey(job)).toList();
  }
}
