package custody.server;

import custody.api.Federation;
import custody.core.sink.Shard;
import custody.keys.SiteKeys;
import custody.replication.ReplicaConfig;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Route;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The seat of a sink that has one replica, and no sockets. */
final class OnlyMember {
  private static final List<String> ADDRESSES =
      List.of("127.0.0.1:7000", "127.0.0.1:7002", "127.0.0.1:7004");

  private OnlyMember() {}

  static SiteStateMachine of(Path home, Loop raft, Loop loop) {
    Federation federation =
        FederationFile.of(
            List.of(
                SiteKeys.create(home.resolve("z01"), "z01", ADDRESSES),
                SiteKeys.create(home.resolve("sink"), "sink", ADDRESSES)));
    var config =
        new ReplicaConfig(
            1,
            Map.of(1, ADDRESSES.getFirst()),
            home.resolve("data"),
            "",
            new CertifiedPeers(
                "sink",
                new Dialer(
                    Credentials.load(home.resolve("sink/replica-1")),
                    new Directory(federation),
                    Route.DIRECT)),
            raft.thread(),
            loop,
            Duration.ofSeconds(1),
            1 << 20,
            /* purge= */ false,
            Throwable::printStackTrace);
    return new SiteStateMachine(
        "sink",
        config,
        new Directory(federation),
        _ -> List.of(),
        loop,
        siblings ->
            new SinkMachine(
                Shard.WHOLE,
                federation,
                1 << 20,
                SinkSettings.of(Map.of("offsite", "none")),
                siblings));
  }
}
