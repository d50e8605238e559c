package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.cli.e2e.S3Clients.KEY;
import static custody.cli.e2e.S3Clients.SECRET;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.google.protobuf.ByteString;
import custody.core.offsite.Storage;
import custody.drill.Launcher;
import custody.drill.LocalCluster;
import custody.server.offsite.OffsiteLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The off-site log and the archive on a real S3 server. Every client is given its endpoint, region
 * and keys.
 */
@Tag("s3")
class S3IT {
  private static LocalS3 server;
  private static String bucket;

  private final List<Custody.Running> newReplicas = new ArrayList<>();

  @BeforeAll
  static void startTheServer(@TempDir Path data) throws Exception {
    server = new LocalS3(data);
    bucket = server.makeBucket();
  }

  @AfterAll
  static void stopIt() {
    server.close();
  }

  @Test
  void aSinkShipsTrimsAndArchivesThereAndIsRecoveredFromThere(@TempDir Path directory)
      throws IOException {
    Custody custody = Custody.in(directory);
    Storage log = OffsiteLocation.parse(bucket).storage("sink");
    try {
      run(custody, SECRET, "up --zones=2 --set 'offsite=%s'").exits(0);
      custody.ok("job", "create", "job", "--zone=z01", "--every=100ms");
      eventually(() -> assertThat(log.list("entries/0000000000000000")).hasSizeGreaterThan(10));
      custody.ok("ledger", "backup");

      run(custody, SECRET, "ledger check-backup '%s'").exits(0).says("Backup 2 and the log");

      eventually(() ->
          assertThat(log.exists("entries/0000000000000000/0000000000000001.pb.gz")).isFalse());
      assertThat(log.list("backups/0000000000000001")).isEmpty();
      eventually(() -> custody.ok("status", "sink"));
      run(custody, "wrong", "ledger check-backup '%s'")
          .exits(1)
          .says("s3://ledger/custody/sink/log", "403");

      custody.ok("ledger", "archive", "--older-than=1ms");
      assertThat(OffsiteLocation.parse(bucket).folder("sink").list("archive")).isNotEmpty();
      destroyAndRecover(custody);
    } finally {
      newReplicas.forEach(Custody.Running::close);
      custody.run("down");
    }
  }

  /** The job then replays its first steps, which only the archive has. */
  private void destroyAndRecover(Custody custody) throws IOException {
    String before = custody.ok("payments", "--csv").out();
    try (var processes =
        LocalCluster.open(custody.directory().resolve(".custody"), Launcher.likeThisProcess())) {
      processes.nodes("sink").forEach(processes::kill);
      String addresses = Stream.generate(processes::freeAddress).limit(3).collect(joining(" "));
      run(custody, SECRET, "ledger recover sink --from '%s' --accept-risk " + addresses).exits(0);
      for (int number = 4; number <= 6; number++) {
        String replica =
            "sink --federation .custody/federation.json --dir .custody/sink/replica-" + number;
        newReplicas.add(custody.startScript(withKeys(SECRET, replica + " --set 'offsite=%s'")));
      }
      custody.ok("ledger", "recover", "sink").says("sink is recovered");
      processes.nodes("z01").stream().filter(it -> !it.isReplica()).forEach(processes::kill);
      custody.ok("move", "job", "--to=z02", "--timeout=2m");
      eventually(() ->
          assertThat(custody.ok("payments", "--csv").out()).startsWith(before).contains("z02"));
      custody.ok("audit");
    }
  }

  @Test
  void ofManyWritersExactlyOneCreatesAFileAndListsGoPastOnePage() throws Exception {
    Storage storage = OffsiteLocation.parse(bucket).storage("races");
    try (var threads = Executors.newFixedThreadPool(8)) {
      for (int file = 0; file < 30; file++) {
        String name = "a/" + file;
        List<Boolean> created =
            threads
                .invokeAll(IntStream.range(0, 8).mapToObj(it -> writer(storage, name, it)).toList())
                .stream()
                .map(Futures::getUnchecked)
                .toList();
        assertThat(created).containsOnlyOnce(true);
        assertThat(storage.read(name)).isEqualTo(contents(created.indexOf(true)));
      }
      threads.invokeAll(
          IntStream.range(30, 1010).mapToObj(it -> writer(storage, "a/" + it, 0)).toList());
    }
    assertThat(storage.create("a/folder/file", contents(0))).isTrue();
    assertThat(storage.list("a")).hasSize(1011).isSorted().contains("folder");
    assertThat(storage.read("a/none")).isNull();
  }

  private static Callable<Boolean> writer(Storage storage, String name, int number) {
    return () -> storage.create(name, contents(number));
  }

  private static ByteString contents(int writer) {
    return ByteString.copyFromUtf8(Integer.toString(writer).repeat(1000));
  }

  private static Result run(Custody custody, String secret, String command) {
    return custody.script(withKeys(secret, command));
  }

  private static String withKeys(String secret, String command) {
    String trust =
        Stream.of("javax.net.ssl.trustStore", "javax.net.ssl.trustStorePassword")
            .map(name -> "-D" + name + "=" + System.getProperty(name))
            .collect(joining(" "));
    return ("JAVA_TOOL_OPTIONS='%s' AWS_EC2_METADATA_DISABLED=true"
            + " AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s custody %s")
        .formatted(trust, KEY, secret, command.formatted(bucket));
  }
}
