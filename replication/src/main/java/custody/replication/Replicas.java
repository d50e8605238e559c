package custody.replication;

import static com.google.common.base.Preconditions.checkArgument;

import custody.replication.disk.DataDirectory;
import custody.replication.link.Peers;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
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
   * For a replica that its site's description omits, and that must not start. Erases its data if
   * the leader says that the group has let it go too. Blocks for up to some seconds.
   */
  public static boolean eraseIfRemoved(int number, Path data, Peers peers, EventLoop thread)
      throws IOException {
    try (var directory = new DataDirectory(data)) {
      boolean isRemoved =
          new Inquiry(number, peers.listed(), peers, thread, Inquiry.Purpose.ERASE).isGranted();
      if (isRemoved) {
        directory.eraseAll();
      }
      return isRemoved;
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
      Storage storage = Storage.open(config, machine);
      return new RaftReplica<>(config, machine, storage, retention, onFailure);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open " + config.directory() + ": " + e, e);
    }
  }
}
