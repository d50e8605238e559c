package custody.replication;

import custody.replication.link.Peers;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * How to run one replica.
 *
 * @param members each replica's address by its number, used until the log says otherwise
 * @param owner the site's root key, to which the directory belongs from its first start with one
 * @param thread runs Raft and its sockets
 * @param loop runs the state machine's tasks in order, best on that same thread
 * @param cacheBytes the memory that the database may use for rows that it has read
 * @param purge whether erased values must leave the disk within minutes, the log included
 * @param onFailure told when the disk or the state machine fails, or given a {@link
 *     RemovedException}; the replica has stopped acting
 */
public record ReplicaConfig(
    int number,
    Map<Integer, String> members,
    Path directory,
    String owner,
    Peers peers,
    EventLoop thread,
    Executor loop,
    Duration electionTimeout,
    long cacheBytes,
    boolean purge,
    Consumer<Throwable> onFailure) {}
