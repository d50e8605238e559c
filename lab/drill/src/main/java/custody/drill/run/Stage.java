package custody.drill.run;

import custody.api.Federation;
import custody.drill.ClusterLayout;
import custody.drill.record.Outage;
import custody.drill.record.Relayed;
import custody.drill.record.Usage;
import custody.drill.scenario.Op;
import custody.transport.Route;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The cluster under a drill, and whatever the drill can do to it other than call it. */
interface Stage extends AutoCloseable {
  Federation federation();

  /** Where the credentials are. */
  ClusterLayout layout();

  /** How a client that sits in the site reaches it. */
  Route route(String site);

  /** Whether its processes read the drill's clock. */
  boolean sharesClock();

  /** The version of its processes, if the drill started them from another build than its own. */
  Optional<String> otherVersion();

  void setLink(Op.Link link);

  void setSite(Op.Site site);

  /** All that the site has sent to other sites, if that can be known. */
  OptionalLong sentBytes(String site);

  /** How well the proxies have kept up since set-up ended, if there are any. */
  Optional<Relayed> relayed();

  /** Each outage that the fault causes, which completes when it has healed. */
  List<CompletableFuture<Outage.Builder>> inflict(Op.Fault fault, Span span);

  /** Gives the replicas that the drill started time to warm up. Returns how many have not. */
  default long awaitWarm(Duration patience) {
    return 0;
  }

  void endSetUp();

  void startMeter();

  /** What was used since {@link #startMeter}, if that can be known. */
  Optional<Usage> readMeter();

  /** What has happened that no line asked for, such as a process that crashed. */
  List<String> mishaps();

  @Override
  void close();
}
