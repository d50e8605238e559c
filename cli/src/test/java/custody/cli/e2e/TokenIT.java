package custody.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import custody.drill.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A zone moves its signing keys into SoftHSM tokens, with traffic running. */
@Tag("softhsm")
class TokenIT {
  private static final String MODULE = "/usr/lib/softhsm/libsofthsm2.so";

  @Test
  void aZoneSignsWithKeysThatNeverLeaveItsTokens(@TempDir Path tokens) throws Exception {
    Files.writeString(
        Path.of(Objects.requireNonNull(System.getenv("SOFTHSM2_CONF"))),
        "directories.tokendir = " + tokens + "\n");
    try (var cluster = Cluster.up();
        var processes = cluster.processes();
        var traffic = new Traffic(cluster, "busy")) {
      Path pin = Files.writeString(cluster.file("pin"), "1234\n");
      Files.setPosixFilePermissions(pin, PosixFilePermissions.fromString("rw-------"));
      List<String> replicas = List.of("replica-1", "replica-2", "replica-3");
      for (String replica : replicas) {
        run(
            "softhsm2-util --init-token --free --label %s --pin 1234 --so-pin 5678"
                .formatted(replica));
        run(
            "pkcs11-tool --module %s --token-label %s --login --pin 1234 --keypairgen --key-type EC:edwards25519 --label custody"
                .formatted(MODULE, replica));
        String uri =
            "pkcs11:token=%s;object=custody?module-path=%s&pin-source=%s"
                .formatted(replica, MODULE, pin);
        cluster.ok("keys", "add-signing", ".custody/z01/" + replica, "--pkcs11", uri);
      }
      cluster.ok("keys", "rotate-signing", "z01").says("Roster 2 is in force");
      traffic.awaitMore();

      // With the old keys gone and the old processes dead, only the tokens can be signing.
      for (int number = 1; number <= replicas.size(); number++) {
        Path old = cluster.home().resolve("z01/replica-" + number + "/signing/0001.key");
        Cluster.eventually(() -> assertThat(old).doesNotExist());
        processes.kill(Node.replica("z01", number));
      }
      cluster.ok("up");
      traffic.awaitMore();
      cluster.ok("lineage", "export", "busy-0", "--out", "busy.jsonl");
      cluster.ok("verify", "busy.jsonl");
    }
  }

  private static void run(String command) throws Exception {
    var process = new ProcessBuilder(command.split(" ", -1)).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
