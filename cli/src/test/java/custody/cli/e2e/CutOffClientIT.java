package custody.cli.e2e;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThatCode;

import custody.api.Caller;
import custody.client.CustodyClient;
import custody.drill.LocalCluster;
import custody.knownbug.KnownBug;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.Route;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** The client goes through a proxy that reaches every replica but the zone's leader. */
class CutOffClientIT {
  @Test
  @KnownBug(value = "leader-cut-from-clients-keeps-leading", failsWith = "leader of z01")
  void aClientThatReachesOnlyFollowersIsServed() throws IOException {
    try (Cluster cluster = Cluster.up("--zones", 2);
        LocalCluster local = cluster.processes();
        var proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      var directory = new Directory(local.federation());
      String leader =
          Objects.requireNonNull(directory.site("z01"))
              .getReplicas(local.leader("z01").number() - 1)
              .getAddress();
      inBackground(() -> {
        while (true) {
          Socket near = proxy.accept();
          inBackground(() -> relayUnlessTo(leader, near));
        }
      });
      var operator = Credentials.load(local.layout().credentials("z01", Caller.Role.OPERATOR));
      var route =
          new Route((InetSocketAddress) proxy.getLocalSocketAddress(), /* proxyOwnSite= */ true);

      try (var client =
          new CustodyClient(directory, List.of(operator), _ -> route, Duration.ofSeconds(15))) {
        assertThatCode(() -> client.zone("z01").jobs(Map.of()).forEach(_ -> {}))
            .doesNotThrowAnyException();
      }
    }
  }

  private static long relayUnlessTo(String cutOff, Socket near) throws IOException {
    try (near) {
      var request = new BufferedReader(new InputStreamReader(near.getInputStream(), US_ASCII));
      List<String> heading = request.lines().takeWhile(line -> !line.isEmpty()).toList();
      String target = heading.getFirst().split(" ", -1)[1];
      if (target.equals(cutOff)) {
        return 0;
      }
      int port = Integer.parseInt(target.substring(target.lastIndexOf(':') + 1));
      try (var far = new Socket(InetAddress.getLoopbackAddress(), port)) {
        near.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII));
        inBackground(() -> far.getInputStream().transferTo(near.getOutputStream()));
        return near.getInputStream().transferTo(far.getOutputStream());
      }
    }
  }

  /** Each task ends when its socket is closed. */
  private static void inBackground(Callable<Long> task) {
    Thread.startVirtualThread(new FutureTask<>(task));
  }
}
