package custody.drill.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.api.AdvanceRequest;
import custody.api.Bundle;
import custody.api.Caller;
import custody.api.GetReplicaRequest;
import custody.api.Limits;
import custody.api.ReplicaGrpc;
import custody.api.ReplicaInfo;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.drill.Ports;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import custody.transport.Listener;
import custody.transport.Route;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real gRPC over mutual TLS, from z01's operator to a replica of z02 that echoes request ids. */
@Timeout(60)
class MessageLevelTest {
  private static final long REDIRECT = -1;
  private static final String LEADER = "127.0.0.1:40";

  private final BlockingQueue<Long> atReplica = new LinkedBlockingQueue<>();
  private final BlockingQueue<Long> atClient = new LinkedBlockingQueue<>();
  private final BlockingQueue<Caller> callers = new LinkedBlockingQueue<>();
  private final CompletableFuture<Throwable> endAtReplica = new CompletableFuture<>();
  private final CompletableFuture<Throwable> endAtClient = new CompletableFuture<>();
  private final List<AutoCloseable> open = new ArrayList<>();
  @AutoClose private final Ports ports = new Ports();
  private Network network;
  private ManagedChannel channel;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    String address = ports.freeAddress();
    Sites sites = Sites.create(root, address);
    var directory = new Directory(sites.federation());
    open.add(
        Listener.start(
            address,
            Credentials.load(root.resolve("z02/replica-1")),
            directory,
            List.of(new Echo().bindService(), new Greeter().bindService())));
    network = sites.network(1, new SitePair("z02", "z01"));
    open.add(network);
    var route = new Route(network.gate("z01", "client"), false);
    var dialer = new Dialer(Credentials.load(root.resolve("z01/operator")), directory, route);
    open.add(dialer);
    channel = dialer.dial("z02", address);
  }

  @AfterEach
  void stop() throws Exception {
    channel.shutdownNow();
    for (AutoCloseable resource : open.reversed()) {
      resource.close();
    }
  }

  @Test
  void theReplicaSeesTheRealCallerAndTheCallerItsRedirect() throws Exception {
    var stream = openStream();
    assertThat(callers.take().toString()).startsWith("z01/operator/");
    stream.onNext(request(REDIRECT));
    Throwable end = endAtClient.get();
    assertThat(Status.fromThrowable(end).getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    var key = Metadata.Key.of("custody-leader", Metadata.ASCII_STRING_MARSHALLER);
    assertThat(Status.trailersFromThrowable(end))
        .extracting(trailers -> trailers.get(key))
        .isEqualTo(LEADER);
  }

  @Test
  void largeMessagesPassInOrder() throws Exception {
    var stream = openStream();
    var bundle = Bundle.newBuilder().setProof(ByteString.copyFrom(new byte[Limits.STATE_BYTES]));
    var big = Request.newBuilder().setAdvance(AdvanceRequest.newBuilder().addBundles(bundle));
    for (long id = 1; id <= 5; id++) {
      stream.onNext(Requests.newBuilder().addRequests(big.setId(id)).build());
    }
    assertThat(finish(stream)).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void lossReallyLosesMessagesEachWay() throws Exception {
    var stream = openStream();
    network.setLink("z01", "z02", new LinkSettings(0, 0, 0.5, 0, 0));
    LongStream.rangeClosed(1, 1000).forEach(id -> stream.onNext(request(id)));
    assertThat(finish(stream)).hasSizeBetween(180, 320).isSorted().doesNotHaveDuplicates();
    assertThat(atReplica).hasSizeBetween(420, 580);
  }

  @Test
  void duplicationReallyRepeatsMessagesEachWay() throws Exception {
    var stream = openStream();
    network.setLink("z01", "z02", new LinkSettings(0, 0, 0, 1, 0));
    stream.onNext(request(1));
    assertThat(finish(stream)).containsExactly(1L, 1L, 1L, 1L);
    assertThat(atReplica).containsExactly(1L, 1L);
  }

  @Test
  void aOneWayCutDeliversRequestsAndDropsTheirAnswersAndTheEnd() throws Exception {
    var stream = openStream();
    Fault cut = network.cut("z02", "z01");
    stream.onNext(request(1));
    stream.onNext(request(REDIRECT));
    assertThat(List.of(atReplica.take(), atReplica.take())).containsExactly(1L, REDIRECT);
    Thread.sleep(1000);
    assertThat(endAtClient).isNotDone();
    cut.heal();
    assertThat(Status.fromThrowable(endAtClient.get()).getCode())
        .isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(atClient).isEmpty();
  }

  @Test
  void aCallersCloseDoesNotCrossACut() throws Exception {
    var stream = openStream();
    Fault cut = network.cut("z01", "z02");
    stream.onNext(request(1));
    channel.shutdownNow();
    Thread.sleep(1000);
    assertThat(endAtReplica).isNotDone();
    cut.heal();
    assertThat(Status.fromThrowable(endAtReplica.get()).getCode()).isEqualTo(Status.Code.CANCELLED);
    assertThat(atReplica).isEmpty();
  }

  @Test
  void aRepeatedUnaryCallRunsTwiceAndALostOneTimesOut() throws Exception {
    var stub = ReplicaGrpc.newBlockingStub(channel);
    var request = GetReplicaRequest.getDefaultInstance();
    network.setLink("z01", "z02", new LinkSettings(0, 0, 0, 1, 0));
    assertThat(stub.getReplica(request).getSite()).isEqualTo("z02");
    assertThat(callers.take()).isEqualTo(callers.take());

    network.setLink("z01", "z02", new LinkSettings(0, 0, 1, 0, 0));
    assertThatThrownBy(() -> stub.withDeadlineAfter(300, MILLISECONDS).getReplica(request))
        .hasMessageContaining("DEADLINE_EXCEEDED");
    assertThat(callers).isEmpty();
  }

  /** Opens a stream, and waits until it works from end to end. */
  private StreamObserver<Requests> openStream() throws InterruptedException {
    var stream =
        SessionGrpc.newStub(channel)
            .open(
                observer(
                    replies -> atClient.add(replies.getReplies(0).getId()),
                    endAtClient,
                    () -> endAtClient.complete(Status.OK.asException())));
    stream.onNext(request(0));
    assertThat(atReplica.take()).isEqualTo(atClient.take());
    return stream;
  }

  private List<Long> finish(StreamObserver<Requests> stream) throws Exception {
    stream.onCompleted();
    assertThat(Status.fromThrowable(endAtClient.get()).isOk()).isTrue();
    return List.copyOf(atClient);
  }

  private static Requests request(long id) {
    return Requests.newBuilder().addRequests(Request.newBuilder().setId(id)).build();
  }

  private static <T> StreamObserver<T> observer(
      Consumer<T> onNext, CompletableFuture<Throwable> failure, Runnable onCompleted) {
    return new StreamObserver<>() {
      @Override
      public void onNext(T message) {
        onNext.accept(message);
      }

      @Override
      public void onError(Throwable error) {
        failure.complete(error);
      }

      @Override
      public void onCompleted() {
        onCompleted.run();
      }
    };
  }

  private final class Echo extends SessionGrpc.SessionImplBase {
    @Override
    public StreamObserver<Requests> open(StreamObserver<Replies> replies) {
      callers.add(Listener.caller());
      return observer(
          requests -> {
            long id = requests.getRequests(0).getId();
            if (id == REDIRECT) {
              replies.onError(Listener.notLeader(LEADER));
            } else {
              replies.onNext(Replies.newBuilder().addReplies(Reply.newBuilder().setId(id)).build());
            }
            atReplica.add(id);
          },
          endAtReplica,
          replies::onCompleted);
    }
  }

  private final class Greeter extends ReplicaGrpc.ReplicaImplBase {
    @Override
    public void getReplica(GetReplicaRequest request, StreamObserver<ReplicaInfo> reply) {
      callers.add(Listener.caller());
      reply.onNext(ReplicaInfo.newBuilder().setSite("z02").build());
      reply.onCompleted();
    }
  }
}
