package custody.drill.proxy;

import custody.api.Caller;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import custody.transport.Listener;
import custody.transport.Route;
import io.grpc.ServerServiceDefinition;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Listens and dials with the real processes' credentials, so that neither end sees a proxy. */
final class Disguises implements AutoCloseable {
  private final Map<String, Path> siteDirectories;
  private final Directory directory;
  private final Map<Caller, Dialer> dialers = new ConcurrentHashMap<>();

  Disguises(Map<String, Path> siteDirectories, Directory directory) {
    this.siteDirectories = Map.copyOf(siteDirectories);
    this.directory = directory;
  }

  /** Serves on a free loopback port. */
  Listener listenAs(Caller replica, List<ServerServiceDefinition> services) {
    return Listener.start("127.0.0.1:0", credentials(replica), directory, services);
  }

  Dialer dialerAs(Caller caller) {
    return dialers.computeIfAbsent(
        caller, _ -> new Dialer(credentials(caller), directory, Route.DIRECT));
  }

  @Override
  public void close() {
    dialers.values().forEach(Dialer::close);
  }

  private Credentials credentials(Caller caller) {
    Path site = siteDirectories.get(caller.site());
    if (site == null) {
      throw new IllegalArgumentException("the network needs the directory of " + caller.site());
    }
    boolean replica = caller.role() == Caller.Role.PEER;
    return Credentials.load(site.resolve(replica ? caller.name() : caller.role().toString()));
  }
}
