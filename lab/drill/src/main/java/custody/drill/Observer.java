package custody.drill;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import custody.api.Caller;
import custody.api.GetReplicaRequest;
import custody.api.GetSinkRequest;
import custody.api.GetZoneRequest;
import custody.api.ReplicaGrpc;
import custody.api.ReplicaInfo;
import custody.api.SinkGrpc;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.ZoneGrpc;
import custody.api.ZoneInfo;
import custody.transport.Addresses;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import custody.transport.Route;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.net.Socket;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Asks single replicas about themselves, past any proxy. */
public final class Observer implements AutoCloseable {
  private static final int DEADLINE_MS = 3000;

  private final Directory directory;
  private final Dialer dialer;
  private final Map<Node, ManagedChannel> channels = new ConcurrentHashMap<>();

  public Observer(ClusterLayout layout, Directory directory) {
    this.directory = directory;
    var auditor =
        Credentials.load(layout.credentials(directory.shards().site(0), Caller.Role.AUDITOR));
    this.dialer = new Dialer(auditor, directory, Route.DIRECT);
  }

  public Optional<ReplicaInfo> replica(Node replica) {
    return ask(
        replica,
        channel ->
            ReplicaGrpc.newBlockingStub(channel)
                .withDeadlineAfter(DEADLINE_MS, MILLISECONDS)
                .getReplica(GetReplicaRequest.getDefaultInstance()));
  }

  Optional<ZoneInfo> zone(Node leader) {
    return ask(
        leader,
        channel ->
            ZoneGrpc.newBlockingStub(channel)
                .withDeadlineAfter(DEADLINE_MS, MILLISECONDS)
                .getZone(GetZoneRequest.getDefaultInstance()));
  }

  Optional<SinkInfo> sink(Node leader) {
    return ask(
        leader,
        channel ->
            SinkGrpc.newBlockingStub(channel)
                .withDeadlineAfter(DEADLINE_MS, MILLISECONDS)
                .getSink(GetSinkRequest.getDefaultInstance()));
  }

  private <T> Optional<T> ask(Node replica, Function<ManagedChannel, T> call) {
    if (!channels.containsKey(replica) && !listens(replica)) {
      return Optional.empty();
    }
    ManagedChannel channel = channels.computeIfAbsent(replica, this::dial);
    try {
      return Optional.of(call.apply(channel));
    } catch (StatusRuntimeException e) {
      // A fresh channel skips gRPC's backoff. A slow one is left to finish its handshake.
      if (e.getStatus().getCode() != Status.Code.DEADLINE_EXCEEDED) {
        channels.remove(replica, channel);
        channel.shutdownNow();
      }
      return Optional.empty();
    }
  }

  /** A refused channel costs so much more that polling would slow the replicas' start. */
  private boolean listens(Node replica) {
    try (var socket = new Socket()) {
      socket.connect(Addresses.resolve(address(replica)), DEADLINE_MS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private ManagedChannel dial(Node replica) {
    return dialer.dial(replica.site(), address(replica));
  }

  private String address(Node replica) {
    Site site = Objects.requireNonNull(directory.site(replica.site()));
    return site.getReplicasList().stream()
        .filter(member -> member.getNumber() == replica.number())
        .findFirst()
        .orElseThrow(() -> new DrillException(replica + " is not in the federation file."))
        .getAddress();
  }

  @Override
  public void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
    dialer.close();
  }
}
