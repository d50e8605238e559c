package custody.server;

import custody.api.Caller;
import custody.api.Member;
import custody.api.Site;
import custody.keys.SiteDirectory;
import custody.lineage.Descriptions;
import custody.replication.Replicas;
import custody.transport.Credentials;
import custody.transport.Dialer;
import custody.transport.Directory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.stream.IntStream;

/** A replica that its federation file no longer lists, and that its site may still count. */
final class UnlistedReplica {
  private UnlistedReplica() {}

  /**
   * Returns this replica as its site still counts it, or nothing if the file does not omit it.
   *
   * @throws IllegalArgumentException if it has been let go, once a zone's job states are erased
   * @throws UncheckedIOException if nobody can say yet
   */
  static Optional<Member> askSite(
      ServerConfig config, Credentials credentials, Directory directory) {
    Caller self = credentials.caller();
    Site site = directory.site(self.site());
    if (site == null || self.role() != Caller.Role.PEER) {
      return Optional.empty();
    }
    int number =
        IntStream.rangeClosed(1, Descriptions.highestNumber(site))
            .filter(it -> self.name().equals(SiteDirectory.replicaName(it)))
            .findAny()
            .orElse(0);
    if (!Descriptions.hasRemoved(site, number)) {
      return Optional.empty();
    }
    String omitted = "%s does not list %s".formatted(config.federationFile(), self);
    try (var loop = new Loop(_ -> {});
        var dialer = new Dialer(credentials, directory, config.route(), loop.thread())) {
      var peers = new CertifiedPeers(self.site(), dialer);
      String address =
          Replicas.askIfCounted(
                  number, config.data(), /* purge= */ !self.isOfSink(), peers, loop.thread())
              .orElseThrow(() ->
                  new IllegalArgumentException(
                      "%s, which was removed. %s its directory"
                          .formatted(
                              omitted,
                              self.isOfSink()
                                  ? "Delete"
                                  : "Its job states are now erased; delete")));
      return Optional.of(
          Member.newBuilder()
              .setNumber(number)
              .setFirstAddress(address)
              .setAddress(Membership.present(site, number, address))
              .build());
    } catch (IOException e) {
      throw new UncheckedIOException(
          "%s, and it keeps its data: %s. Start it again or, once `custody status` is well, delete its directory"
              .formatted(omitted, e.getMessage()),
          e);
    }
  }
}
