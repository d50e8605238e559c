package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SendToJobRequest;
import custody.api.SessionGrpc;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.drill.LocalCluster;
import custody.drill.job.LiveSettlementJob;
import custody.drill.job.SettlementJob;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.LeaderStream;
import custody.transport.Route;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * One certificate sends all along, while its job is drained, taken over from its issuer, and sent
 * home.
 */
class SenderIT {
  private static final String GATEWAY = "--credentials=.custody/z02/gateway";

  @AutoClose private final Cluster cluster = Cluster.up();
  @AutoClose private final LocalCluster processes = cluster.processes();
  @AutoClose private final CustodyClient operator = cluster.client();
  private final AtomicInteger sent = new AtomicInteger();
  private volatile boolean hasEnded;

  /** To the zone, a killed caller's link that was cut looks like this stream. */
  @Test
  void aCallThatComesOutOfASilentLinkIsAskedForAgainIfItsJobWasLookedAt() throws Exception {
    ByteString state =
        LiveSettlementJob.initialState(SettlementJob.initialState("net", 64, 3_600_000));
    await(operator.create("z01", "net", LiveSettlementJob.KIND, Map.of(), state));
    var replies = new LinkedBlockingQueue<Reply>();
    var handler =
        new LeaderStream.Handler<Replies>() {
          @Override
          public void onConnected() {}

          @Override
          public void onMessage(Replies message) {
            replies.addAll(message.getRepliesList());
          }

          @Override
          public void onDisconnected() {}
        };
    var credentials = Credentials.load(cluster.home().resolve("z01/operator"));
    var silent = new LeaderStream.Timing(Duration.ZERO, Duration.ofMinutes(5));
    var send = SendToJobRequest.newBuilder().setJob("net");
    send.addInstructionsBuilder().setKey("late").setBody(ByteString.copyFromUtf8("1"));
    try (var dialer = new Dialer(credentials, operator.directory(), Route.DIRECT);
        var stream =
            new LeaderStream<>(dialer, "z01", SessionGrpc.getOpenMethod(), silent, handler)) {
      stream.start();
      eventually(() -> assertThat(stream.address()).isNotNull());
      Thread.sleep(Duration.ofSeconds(1));
      eventually(() -> assertThat(await(operator.locate("net")).getProblem()).isEmpty());

      var late = Requests.newBuilder().setClient(7).setStream(1);
      assertThat(
              stream.send(
                  late.addRequests(Request.newBuilder().setId(1).setSendToJob(send)).build()))
          .isTrue();

      assertThat(replies.take().getRefusal().getAskAgain()).isTrue();
    }
  }

  @Test
  void aSenderLosesNoInstructionThroughADrainAndATakeover() throws Exception {
    ByteString state =
        LiveSettlementJob.initialState(SettlementJob.initialState("net", 64, 3_600_000));
    await(operator.create("z01", "net", LiveSettlementJob.KIND, Map.of("desk", "fx"), state));
    await(operator.create("z01", "other", LiveSettlementJob.KIND, Map.of(), state));
    cluster.ok("keys", "issue", "z02", "sender", "gateway");
    cluster
        .ok("sender", "allow", "z02/gateway", "--label=desk=fx", "--zone=z01,z02")
        .says("no longer move from here to z03");
    cluster
        .run("job", "send", "other", "--key=a", "--body=1", GATEWAY)
        .exits(1)
        .says("may not send");
    for (String job : List.of("a", "b", "c", "d", "e", "f")) {
      await(
          operator.create(
              "z02",
              job,
              SettlementJob.KIND,
              Map.of(),
              SettlementJob.initialState(job, 64, 3_600_000)));
    }
    cluster.ok("standby", "set", "z02", "--in=z01,z03");
    cluster.ok("standby", "show", "z02", "--wait");
    assertThat(copiesOfZ02InZ01()).isPositive();
    eventually(
        () -> cluster.run("status", "z02").says("z03 would lock out the sender z02/gateway"));

    try (var gateway =
        CustodyClient.open(
            cluster.home().resolve("federation.json"), cluster.home().resolve("z02/gateway"))) {
      CompletableFuture<?> sending =
          CompletableFuture.runAsync(() -> sendUntilTheEnd(gateway), Thread::startVirtualThread);
      awaitMore(sending);
      assertThat(cluster.ok("drain", "z01").err()).doesNotContain("Warning");
      assertThat(copiesOfZ02InZ01()).isZero();
      assertThat(await(operator.locate("net")).getZone()).isEqualTo("z02");
      awaitMore(sending);
      cluster.ok("sender", "allow", "z02/gateway", "--label=desk=fx");
      cluster.ok("standby", "show", "z02", "--wait");
      eventually(() ->
          assertThat(
                  cluster
                      .ok("takeover", "z02", "--dry-run", "--json")
                      .jsonLines()
                      .getLast()
                      .get("replayed_steps")
                      .getAsInt())
              .isPositive());
      processes.nodes("z02").forEach(processes::kill);
      cluster.ok("takeover", "z02");
      awaitMore(sending);
      List<String> withoutZ02 = TakeoverIT.confirmedRecords(cluster, "net");
      processes.nodes("z02").forEach(processes::start);
      eventually(() -> cluster.ok("takeover", "undo", "z02"));
      assertThat(TakeoverIT.confirmedRecords(cluster, "net"))
          .startsWith(withoutZ02.toArray(String[]::new));
      assertThat(await(operator.locate("net")).getZone()).isEqualTo("z02");
      awaitMore(sending);
      hasEnded = true;
      sending.join();
    }

    eventually(() ->
        assertThat(
                operator
                    .sink()
                    .payments("net")
                    .flatMap(it -> it.getEffectsList().stream())
                    .filter(LiveSettlementJob::paysAnInstruction)
                    .map(Effect::getReference))
            .containsExactlyElementsOf(
                IntStream.range(0, sent.get()).mapToObj(Integer::toString).toList()));
    assertThat(cluster.ok("audit").out()).doesNotContain("absent");
    cluster.ok("sender", "withdraw", "z02/gateway", "--zone=z02").says("still has a grant in z01");
    cluster.run("job", "send", "net", "--key=b", "--body=1", GATEWAY).exits(1).says("may not send");
  }

  private long copiesOfZ02InZ01() {
    return await(operator.zone("z02").info()).getProtection().getStandbys(0).getCopies();
  }

  /** It repeats a call that got no answer, and fails at any denial. */
  private void sendUntilTheEnd(CustodyClient gateway) {
    while (!hasEnded) {
      String key = Integer.toString(sent.get());
      try {
        await(gateway.job("net").send(key, ByteString.copyFromUtf8(key)));
        sent.incrementAndGet();
      } catch (CustodyException e) {
        assertThat(e.code()).isIn(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED);
      }
    }
  }

  private void awaitMore(CompletableFuture<?> sending) {
    int before = sent.get();
    eventually(() -> assertThat(sending.isDone() || sent.get() > before + 5).isTrue());
    assertThat(sending).isNotDone();
  }
}
