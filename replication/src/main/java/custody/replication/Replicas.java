package custody.replication;

import static com.google.common.base.Preconditions.checkArgument;

import custody.replication.disk.DataDirectory;
import custody.replication.link.Peers;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;

/** Opens replicas. */
public final class Replicas {
  private Replicas() {}

  /**
   * Opens the data directory. The state machine is not loaded until {@link Replica#start}.
   *
   * @throws UncheckedIOException if the directory is in use, unreadable or of another format
   * @throws IllegalArgumentException if its data has another owner
   */
  public static <E> Replica open(ReplicaConfig config, StateMachine<E> machine) {
    return open(config, machine, config.purge() ? Retention.DEFAULT : Retention.WITHOUT_PURGE);
  }

  /**
   * For a replica that its site's description omits, which its group may have yet to follow. Blocks
   * for up to some seconds.
   *
   * @param purge whether to erase its data if the leader says that the group has let it go
   * @return the address at which a member still counts it, or nothing if it has been let go
   * @throws IOException also if nobody said either
   */
  public static Optional<String> askIfCounted(
      int number, Path data, boolean purge, Peers peers, EventLoop thread) throws IOException {
    try (var directory = new DataDirectory(data)) {
      var inquiry =
          new DiscardCheck(number, peers.listed(), peers, thread, DiscardCheck.Purpose.ERASE);
      if (inquiry.isGranted()) {
        if (purge) {
          directory.eraseAll();
        }
        return Optional.empty();
      } else if (inquiry.countedAt().isEmpty()) {
        throw new IOException("no other replica said whether it has left");
      }
      return inquiry.countedAt();
    }
  }

  static <E> Replica open(ReplicaConfig config, StateMachine<E> machine, Retention retention) {
    checkArgument(
        config.members().containsKey(config.number()),
        "replica %s is not among the members %s; add its address",
        config.number(),
        config.members());
    checkArgument(
        config.electionTimeout().toMillis() >= 300,
        "the election timeout must be at least 300 ms, which is three heartbeats");
    return new RenewedReplica(config, onFailure -> open(config, machine, retention, onFailure));
  }

  private static <E> RaftReplica<E> open(
      ReplicaConfig config,
      StateMachine<E> machine,
      Retention retention,
      Consumer<Throwable> onFailure) {
    try {
      ReplicaData storage = ReplicaData.open(config, machine);
      return new RaftReplica<>(config, machine, storage, retention, onFailure);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open " + config.directory() + ": " + e, e);
    }
  }
}
