package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.ZoneInfo;
import custody.client.CustodyClient;
import custody.drill.Node;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The console on the worst day: a whole zone is restored from a backup. */
@Tag("chromium")
class ConsoleAlarmsIT {
  @Test
  void showsADisputeAnAlarmAndABrokenLineage() throws Exception {
    try (var cluster = Cluster.up("--zones=2", "--set=witness_every_ms=200");
        var client = cluster.client();
        var processes = cluster.processes();
        var console = cluster.custody().start("console", "--no-browser", "--timeout=5s");
        var browser = new Browser()) {
      List<Node> replicas = processes.nodes("z01").stream().filter(Node::isReplica).toList();
      cluster.ok("job", "create", "twice", "--zone=z01", "--every=1h");
      replicas.forEach(processes::saveDisk);
      cluster.ok("job", "create", "forgotten", "--zone=z01", "--every=1h");
      cluster.ok("move", "twice", "--to=z02");
      long size = zone(client, "z01").getTreeSize();
      eventually(() ->
          assertThat(zone(client, "z02").getLinks(0).getWitnessed().getSize()).isEqualTo(size));

      processes.nodes("z01").forEach(processes::kill);
      replicas.forEach(processes::restoreDisk);
      cluster.ok("up");
      for (String job : List.of("after-1", "after-2")) {
        cluster.ok("job", "create", job, "--zone=z01", "--every=1h");
      }

      browser.driver.get(Browser.linkOf(console));
      browser.awaitText(".attention .bad", "1 job in dispute", "ALARM about z01");
      browser.awaitText(".sites .badge.bad", "jobs disputed", "alarm");
      browser.screenshot("alarms");
      browser.trace("forgotten");
      browser.awaitText(".verdict.bad", "Broken", "z01");
      browser.screenshot("broken-lineage");
      assertThat(browser.errors()).isEmpty();
    }
  }

  private static ZoneInfo zone(CustodyClient client, String name) {
    return await(client.zone(name).info());
  }
}
