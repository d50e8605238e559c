package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import custody.drill.Ports;
import custody.transport.Addresses;
import custody.transport.FederationFile;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The deployment guide: each site's operator has a home of their own, and shares only site.json.
 */
class SeparateOperatorsIT {
  private static final List<String> SITES = List.of("east", "west", "sink");

  @TempDir Path directory;
  private final List<Custody.Running> servers = new ArrayList<>();
  @AutoClose private final Ports ports = new Ports();
  private Custody custody;

  @BeforeEach
  void makeKeysAndExchangeDescriptions() throws IOException {
    custody = Custody.in(directory);
    for (String site : SITES) {
      as(site, "init", site, ports.freeAddress(), ports.freeAddress(), ports.freeAddress())
          .exits(0);
      Files.createDirectory(directory.resolve(site + "-machine"));
      for (String part : List.of("replica-1", "replica-2", "replica-3", "worker")) {
        Files.move(keys(site).resolve(part), machine(site, part));
      }
    }
    for (String site : SITES) {
      as(site, "federation", "add", description("east"), description("west"), description("sink"))
          .exits(0);
    }
  }

  @AfterEach
  void stopServers() {
    servers.forEach(Custody.Running::close);
  }

  @Test
  void sitesThatShareOnlyPublicMaterialMoveJobsAndRotateKeys() throws IOException {
    for (String site : SITES) {
      IntStream.rangeClosed(1, 3)
          .forEach(i -> serve(site.equals("sink") ? "sink" : "node", site, "replica-" + i));
    }
    Path federation = federation("east");
    custody
        .run("worker", "--dir", machine("east", "worker"), "--federation", federation)
        .exits(2)
        .says("--jobs JAR");
    as("east", "job", "create", "a", "--zone", "east", "--timeout", "2m").exits(2).says("--kind");
    serve("worker", "east", "worker");
    serve("worker", "west", "worker");
    eventually(() -> as("east", "status").exits(0));

    as("east", "job", "create", "a", "--zone", "east").exits(0);
    as("west", "move", "a", "--to", "west").exits(1).says("west/operator/operator may not");
    as("east", "move", "a", "--to", "west").exits(0);

    custody.ok("keys", "add-signing", machine("west", "replica-2"));
    as("west", "keys", "rotate-signing", "west")
        .exits(0)
        .says("Roster 2", "is known to east, sink");

    as("west", "keys", "rotate-tls", "west").exits(0).says("Back up root/ again");
    as("west", "keys", "revoke-old-tls", "west").exits(1).says("still has its old certificate");
    as("west", "keys", "issue", "west", "worker", "worker").exits(0);
    for (String part : List.of("replica-1", "replica-2", "replica-3", "worker")) {
      if (part.equals("worker")) {
        as("west", "keys", "revoke-old-tls", "west", "--timeout=10s")
            .exits(1)
            .says("still use an old certificate");
      }
      for (String file : List.of("tls.key", "tls.crt")) {
        Files.move(
            keys("west").resolve(part).resolve(file),
            machine("west", part).resolve(file),
            StandardCopyOption.ATOMIC_MOVE);
      }
    }
    as("west", "keys", "revoke-old-tls", "west").exits(0);
    as("west", "move", "a", "--to", "east").exits(0);
    as("east", "lineage", "show", "a")
        .exits(0)
        .says("east/operator/operator", "west/operator/operator");

    for (Custody.Running server : servers) {
      List<JsonObject> log =
          server
              .terminate()
              .exits(143)
              .err()
              .lines()
              .map(line -> JsonParser.parseString(line).getAsJsonObject())
              .toList();
      assertThat(log)
          .allSatisfy(
              line -> assertThat(line.keySet()).contains("time", "level", "process", "message"));
      assertThat(log)
          .extracting(line -> line.get("message").getAsString())
          .contains("Started", "Stopped");
    }
  }

  @Test
  void aServerThatCannotStartSaysWhy() throws IOException {
    Path replica = machine("east", "replica-1");
    Path broken =
        Files.writeString(directory.resolve("broken.json"), "{\"format\": 1, \"zones\": [");
    custody
        .run("node", "--dir", replica, "--federation", broken)
        .exits(2)
        .says("broken.json is not valid");
    custody
        .run("sink", "--dir", replica, "--federation", federation("east"))
        .exits(2)
        .says("custody node");
    custody
        .run("node", "--dir", "nowhere", "--federation", federation("east"))
        .exits(2)
        .says("custody init");
    custody
        .run("node", "--dir", replica, "--federation", federation("east"), "--set", "speed=11")
        .exits(2)
        .says("no setting speed");

    String address = FederationFile.readSite(description("east")).getReplicas(0).getAddress();
    try (var taken = new ServerSocket()) {
      taken.bind(Addresses.resolve(address));
      Result refused = custody.run("node", "--dir", replica, "--federation", federation("east"));
      assertThat(refused.says(address, "in use").exitCode()).isIn(1, 2);
    }
  }

  @Test
  void keysAreNeverOverwrittenNorASiteReplacedByAnother() throws IOException {
    as("east", "init", "east", "a:1", "b:1", "c:1").exits(2).says("never overwritten");
    as("east", "init", "north", "a:1", "b:1").exits(2).says("3 or 5");
    as("other", "init", "east", "a:1", "b:1", "c:1").exits(0);
    String before = Files.readString(federation("west"));

    as("west", "federation", "add", directory.resolve("other/east/site.json"))
        .exits(2)
        .says("another site named east");

    assertThat(federation("west")).hasContent(before);
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path key : files.filter(file -> file.toString().matches(".*\\.(key|pem)")).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
            .isEqualTo("rw-------");
      }
    }
  }

  private Result as(String operator, Object... args) {
    return custody.run(Stream.concat(Stream.of(args), Stream.of("--home", operator)).toArray());
  }

  private void serve(String command, String site, String part) {
    servers.add(custody.serve(command, machine(site, part), federation(site)));
  }

  private Path keys(String site) {
    return directory.resolve(site).resolve(site);
  }

  private Path description(String site) {
    return keys(site).resolve("site.json");
  }

  private Path federation(String site) {
    return directory.resolve(site).resolve("federation.json");
  }

  private Path machine(String site, String part) {
    return directory.resolve(site + "-machine").resolve(part);
  }
}
