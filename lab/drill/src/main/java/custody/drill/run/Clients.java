package custody.drill.run;

import custody.api.Caller;
import custody.client.CustodyClient;
import custody.drill.scenario.Scenario;
import custody.transport.Credentials;
import custody.transport.Directory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes the clients that a scenario needs. */
record Clients(Stage stage, Scenario scenario) {
  /** The operator of every zone and shard, already dialling. */
  CustodyClient operator(Duration timeout) {
    List<String> sites = scenario.cluster().plan().siteNames();
    List<Credentials> credentials =
        sites.stream()
            .map(site -> Credentials.load(stage.layout().credentials(site, Caller.Role.OPERATOR)))
            .toList();
    CustodyClient client = client(credentials, timeout);
    for (String site : sites) {
      var _ = client.connect(site);
    }
    return client;
  }

  /** A worker of each zone whose worker credentials are at hand. */
  Map<String, CustodyClient> workers() {
    var workers = new HashMap<String, CustodyClient>();
    for (String zone : scenario.zones()) {
      Path directory = stage.layout().credentials(zone, Caller.Role.WORKER);
      if (Files.isDirectory(directory)) {
        var credentials = List.of(Credentials.load(directory));
        workers.put(zone, client(credentials, CustodyClient.DEFAULT_TIMEOUT));
      }
    }
    return workers;
  }

  private CustodyClient client(List<Credentials> credentials, Duration timeout) {
    return new CustodyClient(new Directory(stage.federation()), credentials, stage::route, timeout);
  }
}
