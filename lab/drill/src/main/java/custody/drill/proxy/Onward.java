package custody.drill.proxy;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/** How a relayed call reaches the real replica, and the links that decide its messages' fates. */
record Onward(
    Supplier<Channel> channel,
    Metadata headers,
    ScheduledExecutorService scheduler,
    Link out,
    Link back) {
  ClientCall<byte[], byte[]> start(
      MethodDescriptor<byte[], byte[]> method, ClientCall.Listener<byte[]> listener) {
    // In the caller's context the call would be cancelled along with it, even across a cut.
    Context callers = Context.ROOT.attach();
    try {
      ClientCall<byte[], byte[]> call = channel.get().newCall(method, CallOptions.DEFAULT);
      call.start(listener, headers);
      return call;
    } finally {
      Context.ROOT.detach(callers);
    }
  }
}
