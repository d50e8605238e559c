package custody.cli.e2e;

import static com.google.common.io.Files.fileTraverser;
import static custody.cli.e2e.Cluster.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Limits;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.PeersGrpc;
import custody.api.StatesAhead;
import custody.core.moves.AheadIntake;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import custody.transport.LeaderStream;
import custody.transport.Route;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Ciphertexts that no Seal follows. The test sends them itself, so that it knows their bytes. */
class LeftoversIT {
  /** What is promised of any state that a zone has erased. */
  private static final Duration UNTIL_OFF_THE_DISKS = Duration.ofMinutes(5);

  @AutoClose private final Cluster cluster = Cluster.up("--zones=2");
  @AutoClose private final LocalCluster processes = cluster.processes();

  private final BlockingQueue<PeerAnswer> answers = new LinkedBlockingQueue<>();
  private final List<String> needles = new ArrayList<>();

  @Test
  void theyLeaveEveryDiskInTimeThoughTheirLeaderIsKilled() throws Exception {
    // A log cuts the last into pieces.
    sendAhead(20_000, 300_000, Limits.STATE_BYTES);
    long deadline =
        System.nanoTime() + UNTIL_OFF_THE_DISKS.plusMillis(AheadIntake.LIFE_MS).toNanos();
    for (Node replica : replicas()) {
      eventually(() -> assertThat(foundOn(replica)).hasSameSizeAs(needles));
    }

    Node leader = processes.leader("z02");
    processes.kill(leader);
    processes.start(leader);

    for (Node replica : replicas()) {
      while (!foundOn(replica).isEmpty()) {
        assertThat(deadline - System.nanoTime()).as("time left for " + replica).isPositive();
        Thread.sleep(Duration.ofSeconds(2));
      }
    }
    // Nor has a replica that was behind brought any back.
    eventually(() -> cluster.ok("status"));
    for (Node replica : replicas()) {
      assertThat(foundOn(replica)).isEmpty();
    }
  }

  private List<Node> replicas() {
    return processes.nodes("z02").stream().filter(Node::isReplica).toList();
  }

  private void sendAhead(int... sizes) {
    var states = StatesAhead.newBuilder().setBatch(1).addKinds(SettlementJob.KIND).addLabels("");
    for (int size : sizes) {
      var bytes = new byte[size];
      new Random(size).nextBytes(bytes);
      states.addCiphertexts(ByteString.copyFrom(bytes));
      needles.add(new String(bytes, 64, 32, ISO_8859_1));
      needles.add(new String(bytes, size - 32, 32, ISO_8859_1));
    }
    var credentials = Credentials.load(cluster.home().resolve("z01/replica-1"));
    var timing = new LeaderStream.Timing(Duration.ZERO, Duration.ofMinutes(1));
    try (var dialer = new Dialer(credentials, new Directory(processes.federation()), Route.DIRECT);
        var stream =
            new LeaderStream<>(dialer, "z02", PeersGrpc.getLinkMethod(), timing, new Answers())) {
      stream.start();
      eventually(() -> {
        assertThat(stream.sendInBulk(PeerCall.newBuilder().setId(1).setAhead(states).build()))
            .isTrue();
        assertThat(answers.poll(30, SECONDS)).isEqualTo(PeerAnswer.newBuilder().setId(1).build());
      });
    }
  }

  private Set<Integer> foundOn(Node replica) throws IOException {
    var found = new TreeSet<Integer>();
    File folder = cluster.home().resolve("z02/replica-" + replica.number()).toFile();
    for (File file : fileTraverser().breadthFirst(folder)) {
      try {
        String text = file.isFile() ? Files.readString(file.toPath(), ISO_8859_1) : "";
        needles.stream().filter(text::contains).map(needles::indexOf).forEach(found::add);
      } catch (NoSuchFileException _) {
        // Its replica has just deleted it.
      }
    }
    return found;
  }

  private final class Answers implements LeaderStream.Handler<PeerAnswer> {
    @Override
    public void onConnected() {}

    @Override
    public void onMessage(PeerAnswer answer) {
      answers.add(answer);
    }

    @Override
    public void onDisconnected() {}
  }
}
