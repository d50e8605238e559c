package custody.drill.proxy;

import com.google.protobuf.Descriptors;
import custody.api.Caller;
import custody.api.Member;
import custody.api.Services;
import custody.keys.SiteDirectory;
import custody.transport.Dialer;
import custody.transport.Listener;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * Stands in for one replica at the far end of a tunnel, where it can see whole messages, and relays
 * each call to the real one. The tunnel has already delayed them.
 */
final class Impostor implements AutoCloseable {
  private final String site;
  private final String realAddress;
  private final Disguises disguises;
  private final BiFunction<String, String, Link> links;
  private final Listener listener;
  private final Map<Caller, ManagedChannel> channels = new HashMap<>();

  Impostor(
      String site, Member replica, Disguises disguises, BiFunction<String, String, Link> links) {
    this.site = site;
    this.realAddress = replica.getAddress();
    this.disguises = disguises;
    this.links = links;
    listener =
        disguises.listenAs(
            new Caller(site, Caller.Role.PEER, SiteDirectory.replicaName(replica.getNumber())),
            Services.getDescriptor().getServices().stream().map(this::relayed).toList());
  }

  InetSocketAddress address() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), listener.port());
  }

  @Override
  public void close() {
    listener.close();
    synchronized (this) {
      channels.values().forEach(ManagedChannel::shutdownNow);
    }
  }

  private ServerServiceDefinition relayed(Descriptors.ServiceDescriptor service) {
    var definition = ServerServiceDefinition.builder(service.getFullName());
    for (Descriptors.MethodDescriptor method : service.getMethods()) {
      definition.addMethod(
          MethodDescriptor.newBuilder(Opaque.MESSAGE, Opaque.MESSAGE)
              .setType(method.isClientStreaming() ? MethodType.BIDI_STREAMING : MethodType.UNARY)
              .setFullMethodName(service.getFullName() + "/" + method.getName())
              .build(),
          this::relay);
    }
    return definition.build();
  }

  private ServerCall.Listener<byte[]> relay(ServerCall<byte[], byte[]> call, Metadata headers) {
    Caller caller = Listener.caller();
    Dialer dialer = disguises.dialerAs(caller);
    var onward =
        new Onward(
            () -> channel(caller, dialer),
            headers,
            dialer.scheduler(),
            links.apply(caller.site(), site),
            links.apply(site, caller.site()));
    return call.getMethodDescriptor().getType() == MethodType.UNARY
        ? new UnaryRelay(call, onward).start()
        : new StreamRelay(call, onward).start();
  }

  private synchronized ManagedChannel channel(Caller caller, Dialer dialer) {
    ManagedChannel channel = channels.get(caller);
    // gRPC's backoff would hide a replica's restart from a caller that redials at once.
    if (channel != null && channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      channel.shutdown();
      channels.remove(caller);
    }
    return channels.computeIfAbsent(caller, _ -> dialer.dial(site, realAddress));
  }
}
