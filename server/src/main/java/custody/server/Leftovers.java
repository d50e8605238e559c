package custody.server;

import custody.api.Caller;
import custody.api.Site;
import custody.keys.SiteDirectory;
import custody.lineage.Descriptions;
import custody.replication.Replicas;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** The job states of a zone's replica that was removed while it was down. */
final class Leftovers {
  private Leftovers() {}

  /**
   * Does nothing unless the description shows this replica to have been removed.
   *
   * @throws IllegalArgumentException saying whether its states could be erased
   */
  static void eraseAndRefuse(ServerConfig config, Credentials credentials, Directory directory) {
    Caller self = credentials.caller();
    Site site = directory.site(self.site());
    Path data = config.directory().resolve("data");
    if (site == null || self.role() != Caller.Role.PEER || self.isOfSink() || !Files.exists(data)) {
      return;
    }
    int number =
        IntStream.rangeClosed(1, Descriptions.highestNumber(site))
            .filter(it -> self.name().equals(SiteDirectory.replicaName(it)))
            .findAny()
            .orElse(0);
    if (!Descriptions.hasRemoved(site, number)) {
      return;
    }
    try (var loop = new Loop(_ -> {});
        var dialer = new Dialer(credentials, directory, config.route(), loop.thread())) {
      var peers = new CertifiedPeers(self.site(), dialer);
      throw new IllegalArgumentException(
          "%s does not list %s, which was removed. %s"
              .formatted(
                  config.federationFile(),
                  self,
                  Replicas.eraseIfRemoved(number, data, peers, loop.thread())
                      ? "Its job states are now erased; delete its directory"
                      : "No leader confirmed that, so it still holds job states; once `custody status` is well, delete its directory"));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot erase " + data + ": " + e.getMessage(), e);
    }
  }
}
