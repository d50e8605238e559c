package custody.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import custody.api.ReplicaGrpc;
import custody.api.ReplicaInfo;
import custody.transport.Dialer;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/** Calls to single replicas, each on a connection that is kept for as long as it works. */
final class ReplicaCalls {
  private record Replica(String site, String address) {}

  private final Map<Replica, ManagedChannel> channels = new ConcurrentHashMap<>();

  CompletableFuture<ReplicaInfo> call(
      Dialer dialer,
      String site,
      String address,
      Duration timeout,
      BiConsumer<ReplicaGrpc.ReplicaStub, StreamObserver<ReplicaInfo>> method) {
    var replica = new Replica(site, address);
    var channel = channels.computeIfAbsent(replica, _ -> dialer.dial(site, address));
    var result = new CompletableFuture<ReplicaInfo>();
    method.accept(
        ReplicaGrpc.newStub(channel).withDeadlineAfter(NANOSECONDS.convert(timeout), NANOSECONDS),
        new StreamObserver<>() {
          @Override
          public void onNext(ReplicaInfo info) {
            result.complete(info);
          }

          @Override
          public void onError(Throwable failure) {
            // The next call dials afresh, and does not wait out gRPC's backoff.
            channels.remove(replica, channel);
            channel.shutdown();
            result.completeExceptionally(explain(replica, Status.fromThrowable(failure)));
          }

          @Override
          public void onCompleted() {}
        });
    return result;
  }

  void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
  }

  private static CustodyException explain(Replica replica, Status failure) {
    var status = Failures.explain(failure);
    String why =
        status.getCode() == Status.Code.DEADLINE_EXCEEDED
            ? "no answer in time"
            : status.getDescription();
    String message =
        "the replica of %s at %s: %s".formatted(replica.site(), replica.address(), why);
    return Failures.isPermanent(status)
        ? CustodyException.refused(status.getCode(), message)
        : CustodyException.unanswered(status.getCode(), message);
  }
}
