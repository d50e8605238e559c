package custody.replication;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.replication.disk.DataDirectory;
import custody.replication.proto.Capacity;
import custody.replication.proto.Position;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.netty.channel.ChannelHandler;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica that starts again, empty, when it gives up its {@link Outdated} data. It carries over
 * its floor (R11), so it needs no other replica's answer. To its host that is only a wait.
 */
final class RenewedReplica implements Replica {
  private static final Logger LOG = LoggerFactory.getLogger(RenewedReplica.class);

  /** Ends a start whose data the others have all of, and which should not be kept. */
  static final class Outdated extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Position promised;

    Outdated(String reason, Position promised) {
      super(reason);
      this.promised = promised;
    }
  }

  private final ReplicaConfig config;
  private final Function<Consumer<Throwable>, RaftReplica<?>> open;
  private volatile RaftReplica<?> current;
  private boolean closed;

  RenewedReplica(ReplicaConfig config, Function<Consumer<Throwable>, RaftReplica<?>> open) {
    this.config = config;
    this.open = open;
    current = open.apply(this::onFailure);
  }

  private void onFailure(Throwable cause) {
    if (cause instanceof Outdated outdated) {
      LOG.warn("dropping this replica's outdated data, since {}", cause.getMessage());
      Thread.ofPlatform().name("renewal-" + config.number()).daemon().start(() -> renew(outdated));
    } else {
      config.onFailure().accept(cause);
    }
  }

  private synchronized void renew(Outdated outdated) {
    if (closed) {
      return;
    }
    closed = true;
    try {
      current.close();
      try (var directory = new DataDirectory(config.directory())) {
        directory.dropOutdated();
      }
      current = open.apply(this::onFailure);
      closed = false;
      current.resume(outdated.promised);
    } catch (IOException | RuntimeException e) {
      config.onFailure().accept(e);
    }
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      current.close();
    }
  }

  @Override
  public ServerServiceDefinition service() {
    return ServerInterceptors.intercept(
        current.service(),
        new ServerInterceptor() {
          @Override
          @SuppressWarnings("unchecked") // Every start serves the same methods.
          public <I, O> ServerCall.Listener<I> interceptCall(
              ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> first) {
            String name = call.getMethodDescriptor().getFullMethodName();
            var method = requireNonNull(current.service().getMethod(name));
            return ((ServerCallHandler<I, O>) method.getServerCallHandler())
                .startCall(call, headers);
          }
        });
  }

  @Override
  public ChannelHandler accept(IntPredicate isCaller) {
    return current.accept(isCaller);
  }

  @Override
  public void start() {
    current.start();
  }

  @Override
  public void propose(long term, ByteString entry) {
    current.propose(term, entry);
  }

  @Override
  public void afterConfirmation(long term, Runnable action) {
    current.afterConfirmation(term, action);
  }

  @Override
  public void afterBarrier(long term, Runnable action) {
    current.afterBarrier(term, action);
  }

  @Override
  public void tell(int member, ByteString message) {
    current.tell(member, message);
  }

  @Override
  public Map<Integer, String> members() {
    return current.members();
  }

  @Override
  public CompletableFuture<Void> changeMembers(Map<Integer, String> members) {
    return current.changeMembers(members);
  }

  @Override
  public void vouch() {
    current.vouch();
  }

  @Override
  public void onHeardFrom(String site) {
    current.onHeardFrom(site);
  }

  @Override
  public void onReachedBy(String site) {
    current.onReachedBy(site);
  }

  @Override
  public void askForTurn() {
    current.askForTurn();
  }

  @Override
  public double slowdown() {
    return current.slowdown();
  }

  @Override
  public double lastingSlowdown() {
    return current.lastingSlowdown();
  }

  @Override
  public double cpuWaitShare() {
    return current.cpuWaitShare();
  }

  @Override
  public Capacity capacity() {
    return current.capacity();
  }

  @Override
  public Status status() {
    return current.status();
  }
}
