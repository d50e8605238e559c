package custody.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.GetZoneRequest;
import custody.api.RetireJobReply;
import custody.api.RetireJobRequest;
import custody.api.ZoneGrpc;
import custody.api.ZoneInfo;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PresenceTest {
  @TempDir Path home;

  private final List<String> arrived = new CopyOnWriteArrayList<>();
  private final List<String> retired = new CopyOnWriteArrayList<>();

  private final class Zone extends ZoneGrpc.ZoneImplBase {
    @Override
    public void getZone(GetZoneRequest request, StreamObserver<ZoneInfo> reply) {
      reply.onNext(ZoneInfo.getDefaultInstance());
      reply.onCompleted();
    }

    @Override
    public void retireJob(RetireJobRequest request, StreamObserver<RetireJobReply> reply) {
      arrived.add(request.getJob());
      Listener.ifStillWaiting(() -> {
        retired.add(request.getJob());
        reply.onNext(RetireJobReply.getDefaultInstance());
        reply.onCompleted();
      });
    }
  }

  private static RetireJobRequest retire(String job) {
    return RetireJobRequest.newBuilder().setJob(job).build();
  }

  @Test
  void aCallThatWasHeldUpPastItsDeadlineIsDroppedAndOneThatIsStillWantedIsNot() throws Exception {
    try (var sites = new Fixture(home);
        var proxy = new BlackHole()) {
      sites.keep(
          Listener.start(
              sites.leader,
              sites.credentials("z01/replica-3"),
              sites.directory,
              List.of(new Zone().bindService())));
      ManagedChannel channel =
          sites.dialer("z01/operator", proxy.route()).dial("z01", sites.leader);
      sites.keep(channel::shutdownNow);
      var zone = ZoneGrpc.newBlockingStub(channel);
      assertThat(zone.getZone(GetZoneRequest.getDefaultInstance())).isNotNull();
      CountDownLatch release = proxy.holdUp();
      assertThatThrownBy(() -> zone.withDeadlineAfter(2000, MILLISECONDS).retireJob(retire("late")))
          .hasMessageStartingWith("DEADLINE_EXCEEDED");
      // The connection is now too old for this call to be taken on trust.
      Thread.sleep(Origin.LEAST_PATIENCE.minusSeconds(2));

      release.countDown();
      assertThat(zone.withDeadlineAfter(1, MINUTES).retireJob(retire("timely"))).isNotNull();

      assertThat(arrived).containsExactly("late", "timely");
      assertThat(retired).containsExactly("timely");
    }
  }
}
