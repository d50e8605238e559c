package custody.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.UnsafeByteOperations;
import custody.api.carrier.Ballast;
import custody.api.carrier.GaugeGrpc;
import custody.transport.coded.CodedLink;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;

/**
 * Both ends of a speed test, which shows whether gRPC is much faster than a QUIC link that lags.
 */
final class Gauge extends GaugeGrpc.GaugeImplBase {
  private static final int SECONDS_ALLOWED = 4;

  /** Twice this crosses, there and back, so gRPC must be about four times as fast. */
  private static final int SECONDS_OF_QUIC = 2 * SECONDS_ALLOWED;

  private static final int LEAST_BYTES = 64 << 10;

  /** For the handshake, and TCP's slow start in each direction. */
  private static final int ROUND_TRIPS_ALLOWED = 12;

  /** Runs the action, on the channel's thread, if gRPC wins. Either way it shuts the channel. */
  static void race(ManagedChannel channel, CodedLink.Health quic, Runnable onWon) {
    int bytes = (int) Math.max(LEAST_BYTES, SECONDS_OF_QUIC * quic.laggingBytesPerSecond());
    long allowedUs = SECONDS.toMicros(SECONDS_ALLOWED) + ROUND_TRIPS_ALLOWED * quic.roundTripUs();
    var ballast = Ballast.newBuilder().setData(UnsafeByteOperations.unsafeWrap(new byte[bytes]));
    var outcome =
        new StreamObserver<Ballast>() {
          @Override
          public void onNext(Ballast echo) {}

          @Override
          public void onError(Throwable failure) {
            channel.shutdownNow();
          }

          @Override
          public void onCompleted() {
            channel.shutdownNow();
            onWon.run();
          }
        };
    // From the root context, or the call would end with whichever call happened to cause it.
    Context.ROOT.run(() ->
        GaugeGrpc.newStub(channel)
            .withDeadlineAfter(allowedUs, MICROSECONDS)
            .echo(ballast.build(), outcome));
  }

  @Override
  public void echo(Ballast ballast, StreamObserver<Ballast> out) {
    if (UdpPeers.usesUdp(Listener.caller())) {
      out.onNext(ballast);
      out.onCompleted();
    } else {
      out.onError(
          Status.PERMISSION_DENIED
              .withDescription("only replicas and workers may gauge a link")
              .asRuntimeException());
    }
  }
}
