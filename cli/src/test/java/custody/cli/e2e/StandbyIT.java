package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Member;
import custody.api.Replies;
import custody.api.SessionGrpc;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import custody.transport.Listener;
import custody.transport.Route;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class StandbyIT {
  @Test
  void aFollowerHoldsAStandbyCallAndAcceptsItWhenItLeads() throws IOException {
    try (Cluster cluster = Cluster.up("--zones=1");
        LocalCluster processes = cluster.processes();
        var dialer =
            new Dialer(
                Credentials.load(cluster.home().resolve("z01/operator")),
                new Directory(processes.federation()),
                Route.DIRECT)) {
      Map<Integer, String> acceptedIn = new ConcurrentHashMap<>();
      for (var replica : processes.federation().getZones(0).getReplicasList()) {
        standBy(dialer, replica, acceptedIn);
      }
      Node first = processes.leader("z01");
      eventually(() -> assertThat(acceptedIn).containsKey(first.number()));

      // Its connections stay open, so nothing else tells a caller that it has gone.
      processes.pause(first);
      eventually(() -> assertThat(acceptedIn).hasSizeGreaterThan(1));
      processes.resume(first);

      assertThat(acceptedIn.values())
          .doesNotHaveDuplicates()
          .allMatch(term -> term.matches("[1-9][0-9]*"));
    }
  }

  private static void standBy(Dialer dialer, Member replica, Map<Integer, String> acceptedIn) {
    var headers = new Metadata();
    headers.put(Listener.STANDBY, "1");
    var call =
        dialer
            .dial("z01", replica.getAddress())
            .newCall(SessionGrpc.getOpenMethod(), CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<Replies>() {
          @Override
          public void onHeaders(Metadata acceptance) {
            acceptedIn.put(replica.getNumber(), String.valueOf(acceptance.get(Listener.TERM)));
          }
        },
        headers);
  }
}
