package custody.transport;

import custody.api.Caller;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the network buffers that callers can fill, by sending too much at once or by not reading.
 * Past the bound, the connection that holds most is dropped: ending its calls would free nothing,
 * since their last word waits behind the unread replies.
 */
final class Buffers {
  private static final Logger LOG = LoggerFactory.getLogger(Buffers.class);

  /** A connection with less is not the cause. */
  private static final int LEAST_BLAMED_BYTES = 1 << 20;

  private final long limitBytes;
  private final Connections connections;
  private final Intake<Caller> intake;
  private final Set<CallMeter> calls = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean dropping = new AtomicBoolean();

  Buffers(long limitBytes, Connections connections) {
    this.limitBytes = limitBytes;
    this.connections = connections;
    // Well below the limit, so that single calls are refused before any connection is dropped.
    this.intake = new Intake<>(limitBytes / 3);
  }

  ServerStreamTracer.Factory meters() {
    return new ServerStreamTracer.Factory() {
      @Override
      public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
        return new CallMeter(Buffers.this);
      }
    };
  }

  Channel watch(Channel socket) {
    socket
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelReadComplete(ChannelHandlerContext context) {
                context.fireChannelReadComplete();
                check();
              }
            });
    return socket;
  }

  Intake<Caller> intake() {
    return intake;
  }

  void add(CallMeter call) {
    calls.add(call);
  }

  void remove(CallMeter call) {
    calls.remove(call);
  }

  /** Call after each read and write, from any thread. */
  void check() {
    // The first is cheap, but counts the pool's free space too.
    if (Network.BUFFERS.metric().usedDirectMemory() > limitBytes
        && Network.BUFFERS.pinnedDirectMemory() > limitBytes
        && dropping.compareAndSet(false, true)) {
      dropLargest();
    }
  }

  /** One at a time, since that one may free enough. */
  private void dropLargest() {
    var held = new HashMap<SocketAddress, Long>();
    calls.forEach(call -> held.merge(call.connection(), call.heldBytes(), Long::sum));
    var largest = held.entrySet().stream().max(Map.Entry.comparingByValue()).orElse(null);
    if (largest == null || largest.getValue() < LEAST_BLAMED_BYTES) {
      dropping.set(false);
      return;
    }
    LOG.warn(
        "Closing the connection from {}, which holds up to {} MiB: it sends too much at once, or does not read its replies",
        largest.getKey(),
        largest.getValue() >> 20);
    connections.drop(largest.getKey(), () -> dropping.set(false));
  }
}
