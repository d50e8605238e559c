package custody.cli.e2e;

import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Site;
import custody.client.CustodyClient;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.lineage.Descriptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rotating and revoking keys, with traffic running. */
class KeysIT {
  @AutoClose private final Cluster cluster = Cluster.up();

  @Test
  void signingKeysRotateAndOldLineagesStillVerifyUntilAKeyIsRevoked() throws IOException {
    try (var traffic = new Traffic(cluster, "busy")) {
      List<String> old = signingKeys();
      Path before = cluster.file("before.jsonl");
      cluster.ok("lineage", "export", "busy-0", "--out", before);
      cluster
          .run("keys", "rotate-signing", "z01", "--revoke", old.getFirst())
          .exits(2)
          .says("no newer key");

      Path zone = cluster.home().resolve("z01");
      cluster.ok(
          "keys",
          "add-signing",
          zone.resolve("replica-1"),
          zone.resolve("replica-2"),
          zone.resolve("replica-3"));
      Path retired = zone.resolve("replica-3/signing/0001.key");
      Path backup = Files.copy(retired, cluster.file("backup.key"));
      cluster.ok("keys", "rotate-signing", "z01").says("Roster 2 is in force");
      Cluster.eventually(() -> assertThat(retired).doesNotExist());
      assertThat(signingKeys()).hasSize(3).doesNotContainAnyElementsOf(old);
      traffic.awaitMore();

      Files.move(backup, retired);
      Path newest = zone.resolve("replica-3/signing/0002.key");
      Path aside = Files.move(newest, cluster.file("aside.key"));
      cluster.run("keys", "rotate-signing", "z01").exits(1).says("3 has only retired keys");
      Files.move(aside, newest);

      Path after = cluster.file("after.jsonl");
      cluster.ok("lineage", "export", "busy-0", "--out", after);
      cluster.ok("verify", before, after);

      cluster.ok("keys", "rotate-signing", "z01", "--revoke", old.get(0), "--revoke", old.get(1));
      cluster.run("verify", before).exits(1).says("revoked");
      traffic.awaitMore();
      cluster.ok("lineage", "export", "busy-0", "--out", cluster.file("again.jsonl"));
      cluster.ok("verify", cluster.file("again.jsonl"));
    }
  }

  @Test
  void aReplicaThatSleptThroughARotationRejoins() {
    try (var traffic = new Traffic(cluster, "busy");
        LocalCluster processes = cluster.processes()) {
      Node sleeper = processes.leader("z01");
      processes.pause(sleeper);
      traffic.awaitMore();
      cluster.ok("keys", "rotate-tls", "z01");
      cluster.ok("keys", "revoke-old-tls", "z01");

      processes.resume(sleeper);

      Cluster.eventually(() -> cluster.ok("status", "z01"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"z01", "sink"})
  void certificatesRotateAndAStolenOneIsRevoked(String site) throws IOException {
    try (var traffic = new Traffic(cluster, "busy")) {
      cluster.ok("keys", "issue", site, "operator", "alice").says(site + "/operator/alice");
      Path stolen = Files.move(cluster.home().resolve(site + "/alice"), cluster.file("stolen"));
      cluster.ok("keys", "renew-tls", site);
      Cluster.eventually(() -> cluster.ok("status", site, "--credentials", stolen));
      cluster.run("keys", "revoke-old-tls", site).exits(2).says("rotate-tls");

      cluster.ok("keys", "rotate-tls", site);
      Cluster.eventually(() -> cluster.ok("status", site, "--credentials", stolen));
      cluster
          .run("keys", "revoke-old-tls", site, "--credentials", stolen)
          .exits(1)
          .says("your own certificate");
      cluster.ok("keys", "revoke-old-tls", site);
      traffic.awaitMore();

      for (String asked : List.of("z01", "z02", "sink")) {
        cluster
            .run("status", asked, "--credentials", stolen)
            .exits(1)
            .says("certificate", "its state is unknown");
      }
      // Every connection to the site is now made afresh.
      try (LocalCluster processes = cluster.processes()) {
        processes.kill(processes.leader(site));
      }
      traffic.awaitMore();
    }
  }

  @Test
  void noChangeIsReportedUntilItIsTrueEverywhere() throws IOException {
    try (LocalCluster processes = cluster.processes();
        CustodyClient lasting =
            CustodyClient.open(
                cluster.home().resolve("federation.json"),
                cluster.home().resolve("z01/operator"))) {
      Site site = await(lasting.zone("z01").info()).getSite();
      Site forged = site.toBuilder().setVersion(Long.MAX_VALUE).build();
      assertThatThrownBy(() -> await(lasting.zone("z01").setSite(forged)))
          .hasMessageContaining("not signed by its root key");
      assertThatThrownBy(() -> await(lasting.sink().setSite(Descriptions.writtenOff(site))))
          .hasMessageContaining("may not");

      cluster.ok("keys", "issue", "z01", "auditor", "alice");
      Path stolen = Files.move(cluster.home().resolve("z01/alice"), cluster.file("stolen"));
      cluster.ok("keys", "rotate-tls", "z01");
      processes.nodes("sink").forEach(processes::pause);
      // On a starved machine the time can run out at z01, before the sink is asked.
      var runs = new ArrayList<Result>();
      Cluster.eventually(() -> {
        runs.add(cluster.run("keys", "revoke-old-tls", "z01", "--timeout=15s"));
        runs.getLast().says("not in force");
      });
      runs.forEach(run -> run.exits(3));
      processes.nodes("sink").forEach(processes::resume);
      Cluster.eventually(() -> cluster.run("status").exits(1).says("federation announce z01"));
      cluster.ok("keys", "revoke-old-tls", "z01");
      cluster.run("status", "sink", "--credentials", stolen).exits(1).says("certificate");

      // The client's connection dies too, so it must trust the new authority.
      Node dead;
      try (LocalCluster afterRotation = cluster.processes()) {
        dead = afterRotation.leader("z01");
      }
      processes.kill(dead);
      assertThat(await(lasting.zone("z01").info()).getSite().getVersion()).isEqualTo(3);

      List<String> old = signingKeys();
      for (int number = 1; number <= 3; number++) {
        cluster.ok("keys", "add-signing", cluster.home().resolve("z01/replica-" + number));
      }
      cluster.run("keys", "rotate-signing", "z01").exits(1).says(dead.number() + " is down");
      assertThat(signingKeys()).filteredOn(old::contains).hasSize(1);
      processes.start(dead);
      Cluster.eventually(() -> cluster.ok("status"));
      cluster.ok("keys", "rotate-signing", "z01").says("1 new key of 3");

      Files.writeString(cluster.home().resolve("z01/replica-2/signing/0002.key"), "damaged");
      cluster.run("status").exits(1).says("replica 2 cannot sign");
    }
  }

  private List<String> signingKeys() {
    return cluster.ok("keys", "list", "z01", "--json").jsonLines().stream()
        .filter(key -> key.get("use").getAsString().equals("signing"))
        .map(key -> key.get("key").getAsString())
        .toList();
  }
}
