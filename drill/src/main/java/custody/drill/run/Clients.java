package custody.drill.run;

import custody.api.Caller;
import custody.client.CustodyClient;
import custody.transport.Credentials;
import custody.transport.Directory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Makes the clients that a drill of these zones needs. */
record Clients(Stage stage, List<String> zones) {
  /** The operator of every zone and of the sink, already dialling. */
  CustodyClient operator(Duration timeout) {
    List<String> sites = Stream.concat(zones.stream(), Stream.of(Caller.SINK)).toList();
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
    for (String zone : zones) {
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
