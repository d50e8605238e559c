package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.Site;
import custody.client.CustodyClient;
import custody.core.Format;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.keys.SiteKeys;
import custody.replication.proto.Frame;
import custody.replication.proto.Hello;
import custody.replication.proto.Member;
import custody.replication.proto.Part;
import custody.replication.proto.ReplicationGrpc;
import custody.replication.proto.Span;
import custody.replication.proto.Spans;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Route;
import io.grpc.ManagedChannel;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes to the federation and to its sites' replicas, with traffic running. */
class ReshapeIT {
  @AutoClose private final Cluster cluster = Cluster.up();
  @AutoClose private final LocalCluster processes = cluster.processes();

  @Test
  void aZoneJoinsTheFederation() throws IOException {
    Path oldFile = Files.copy(cluster.home().resolve("federation.json"), cluster.file("old.json"));
    try (var _ = new Traffic(cluster, "busy")) {
      cluster.ok(
          "init", "z04", processes.freeAddress(), processes.freeAddress(), processes.freeAddress());
      cluster.ok("federation", "add", cluster.home().resolve("z04/site.json"));
      IntStream.rangeClosed(1, 3).forEach(number -> cluster.serve("node", "z04/replica-" + number));
      cluster.serve("worker", "z04/worker");
      cluster.ok("federation", "announce", "z04").says("z01, z02, z03, sink");
      eventually(() -> cluster.ok("status"));

      cluster.ok("job", "create", "pioneer", "--zone", "z01", "--every", "200ms");
      cluster.ok("move", "pioneer", "--to", "z04");
      try (CustodyClient client = cluster.client()) {
        eventually(() ->
            assertThat(client.sink().payments("pioneer"))
                .anyMatch(it -> it.getZone().equals("z04")));
      }
      cluster.ok("move", "pioneer", "--to", "z02");

      // The machine with the sink's root key may never have been given the new file.
      cluster.ok("replica", "apply", "sink", "--federation", oldFile).says("z01, z02, z03, z04");
      cluster.ok("replica", "apply", "z01", "--federation", oldFile).says("z02, z03, z04");
    }
  }

  @ParameterizedTest
  @CsvSource({"z01, node", "sink, sink"})
  void aDeadReplicaIsReplaced(String site, String command) {
    try (var traffic = new Traffic(cluster, "busy")) {
      Node dead = processes.leader(site);
      processes.kill(dead);
      cluster.run("status").exits(1).says(site + ": replica " + dead.number() + " is down");
      cluster.run("replica", "remove", site, dead.number()).exits(2).says("replica add");

      cluster.ok("replica", "add", site, processes.freeAddress()).says("replica-4");
      cluster
          .run("replica", "apply", site, "--timeout", "15s")
          .exits(1)
          .says("replica 4", "Start it");
      cluster.serve(command, site + "/replica-4");

      cluster.ok("replica", "remove", site, dead.number(), "--timeout", "2m");
      eventually(() -> cluster.ok("status"));
      if (command.equals("node")) {
        Path removed = cluster.home().resolve("z01/replica-" + dead.number());
        assertThat(removed.resolve("data/replica/log")).isNotEmptyDirectory();
        Path file = cluster.home().resolve("federation.json");
        eventually(() ->
            cluster
                .run("node", "--dir", removed, "--federation", file)
                .exits(2)
                .says("was removed", "now erased"));
        assertThat(removed.resolve("data/replica/log")).isEmptyDirectory();
      }

      // The site now needs the newcomer to commit and to sign.
      processes.kill(Node.replica(site, dead.number() % 3 + 1));
      traffic.awaitMore();
    }
  }

  @Test
  void aReplacementThatWasCutShortIsNoticedAndFinished() throws IOException {
    Path backup = cluster.file("backup");
    for (String part : List.of("federation.json", "z01/site.json", "z01/root", "z01/operator")) {
      copyTree(cluster.home().resolve(part), backup.resolve(part));
    }
    cluster.ok("replica", "add", "z01", processes.freeAddress());
    cluster.serve("node", "z01/replica-4");
    // As far as `replica remove` gets before it changes the roster.
    Site site = SiteKeys.removeReplicas(cluster.home().resolve("z01"), Set.of(1));
    try (CustodyClient client = cluster.client()) {
      CustodyClient.await(client.zone("z01").setSite(site));
    }
    cluster.ok("federation", "add", cluster.home().resolve("z01/site.json"));
    eventually(() -> cluster.run("status").exits(1).says("custody replica apply z01"));

    cluster.ok("replica", "remove", "z01", 1, "--timeout", "2m");
    eventually(() -> cluster.ok("status"));

    cluster
        .run("replica", "add", "z01", processes.freeAddress(), "--home", backup)
        .exits(1)
        .says("newest site.json");
    assertThat(backup.resolve("z01/replica-4")).doesNotExist();
  }

  private static void copyTree(Path from, Path to) throws IOException {
    Files.createDirectories(to.getParent());
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  @Test
  void aZoneComesBackWithItsDisksAtOtherAddresses() {
    // It follows the federation file while its calls wait.
    var client =
        CustodyClient.open(
            cluster.home().resolve("federation.json"),
            Stream.of("z01", "z02", "z03", "sink")
                .map(site -> cluster.home().resolve(site + "/operator"))
                .toArray(Path[]::new));
    try (var traffic = new Traffic(cluster, "busy", client)) {
      IntStream.rangeClosed(1, 3).forEach(number -> processes.kill(Node.replica("z01", number)));
      cluster.ok(
          "replica",
          "readdress",
          "z01",
          processes.freeAddress(),
          processes.freeAddress(),
          processes.freeAddress());
      IntStream.rangeClosed(1, 3).forEach(number -> cluster.serve("node", "z01/replica-" + number));

      cluster.ok("replica", "apply", "z01", "--timeout", "2m");
      eventually(() -> cluster.ok("status"));
      traffic.awaitMore();
    }
  }

  @Test
  void aLeaderThatIsRemovedSaysSoAndEndsAndItsCertificateCopiesNothing() throws Exception {
    try (var traffic = new Traffic(cluster, "busy")) {
      Node leader = processes.leader("z01");
      cluster.ok("replica", "add", "z01", processes.freeAddress());
      cluster.serve("node", "z01/replica-4");

      cluster.ok("replica", "remove", "z01", leader.number(), "--timeout", "2m");
      eventually(() -> assertThat(processes.isRunning(leader)).isFalse());
      assertThat(processes.layout().log(leader))
          .content()
          .contains("replica " + leader.number() + " was removed")
          .doesNotContain("RemovedException");
      traffic.awaitMore();

      int stayed = leader.number() % 3 + 1;
      assertThat(copy(stayed, 4).getData()).isNotEmpty();
      assertThatThrownBy(() -> copy(leader.number(), 4)).hasMessageContaining("present member");
      assertThat(greet(leader.number(), stayed, 4).getRefusal())
          .contains("certificate is not that of replica " + stayed);
    }
  }

  private Part copy(int holder, int callee) throws Exception {
    return call(
        holder,
        callee,
        (dialer, address) -> {
          ManagedChannel channel = dialer.dialSibling("replica-" + callee, address);
          try {
            var copy = ReplicationGrpc.newBlockingV2Stub(channel).copy();
            var spans = Spans.newBuilder().setNewestFormat(Format.NEWEST.number());
            var _ = copy.write(spans.addSpans(Span.getDefaultInstance()).build());
            return copy.read();
          } finally {
            channel.shutdownNow();
          }
        });
  }

  private Frame greet(int holder, int claimed, int callee) throws Exception {
    var hello = Hello.newBuilder().setVersion(5).setFrom(Member.newBuilder().setNumber(claimed));
    byte[] frame = Frame.newBuilder().setHello(hello).build().toByteArray();
    var answer = new CompletableFuture<Frame>();
    var greeter =
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          public void channelActive(ChannelHandlerContext socket) {
            var _ =
                socket.writeAndFlush(Unpooled.buffer().writeInt(frame.length).writeBytes(frame));
          }

          @Override
          protected void channelRead0(ChannelHandlerContext socket, ByteBuf bytes)
              throws Exception {
            answer.complete(Frame.parseFrom(bytes.skipBytes(Integer.BYTES).nioBuffer()));
          }
        };
    return call(
        holder,
        callee,
        (dialer, address) -> {
          dialer.connectSibling("replica-" + callee, address, greeter, () -> {});
          return answer.get(1, TimeUnit.MINUTES);
        });
  }

  private interface Call<T> {
    T make(Dialer dialer, String address) throws Exception;
  }

  /** Calls one replica of z01 with another's certificate. */
  private <T> T call(int holder, int callee, Call<T> call) throws Exception {
    var directory = new Directory(FederationFile.read(cluster.home().resolve("federation.json")));
    String address =
        Objects.requireNonNull(directory.site("z01")).getReplicasList().stream()
            .filter(it -> it.getNumber() == callee)
            .findAny()
            .orElseThrow()
            .getAddress();
    var credentials = Credentials.load(cluster.home().resolve("z01/replica-" + holder));
    try (var dialer = new Dialer(credentials, directory, Route.DIRECT)) {
      return call.make(dialer, address);
    }
  }

  @Test
  void aZoneGrowsToFiveReplicasAndThenSurvivesTheLossOfTwo() {
    try (var traffic = new Traffic(cluster, "busy")) {
      cluster.ok("replica", "add", "z02", processes.freeAddress(), processes.freeAddress());
      cluster.serve("node", "z02/replica-4");
      cluster.serve("node", "z02/replica-5");

      cluster.ok("replica", "apply", "z02", "--timeout", "2m").says("1, 2, 3, 4, 5");
      eventually(() -> cluster.ok("status").says("5 of 5"));

      processes.kill(Node.replica("z02", 1));
      processes.kill(Node.replica("z02", 2));
      traffic.awaitMore();
    }
  }
}
