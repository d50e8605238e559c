package custody.cli.site;

import static custody.client.CustodyClient.await;

import custody.api.Member;
import custody.api.Shards;
import custody.api.Site;
import custody.cli.Connection;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.output.Output;
import custody.cli.zone.SiteStatus;
import custody.client.CustodyClient;
import custody.drill.Await;
import custody.keys.SiteKeys;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.Route;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A site whose root keys are in the home directory, and how changes to it are put into force. */
final class OwnSite {
  @Parameters(
      index = "0",
      paramLabel = "SITE",
      description = "A zone, sink, or a shard like sink-1-of-4.")
  String name;

  @Mixin Connection connection;
  @Mixin Output output;

  Path directory() {
    Path directory = connection.home().site(name);
    if (!Files.exists(directory.resolve(SiteKeys.SITE))) {
      throw Failure.badInput(
          "%s does not hold the keys of %s. Run this where `custody init` made them, or give --home",
          connection.home().directory(), name);
    }
    return directory;
  }

  /** Its description as last edited here, which the site itself may not have yet. */
  Site description() {
    return FederationFile.readSite(directory().resolve(SiteKeys.SITE));
  }

  /**
   * A client that calls as this site's operator wherever it has no certificate of the site called.
   */
  CustodyClient open() {
    return open(new Directory(FederationFile.read(connection.home().federationFile())));
  }

  CustodyClient open(Directory directory) {
    List<Credentials> ownFirst =
        connection.credentials(directory).stream()
            .sorted(Comparator.comparing(it -> !it.caller().site().equals(name)))
            .toList();
    return new CustodyClient(directory, ownFirst, _ -> Route.DIRECT, connection.timeout());
  }

  boolean isSink() {
    return Shards.isSink(name);
  }

  /** Its description as the running site has it. */
  Site inForce(CustodyClient client) {
    return isSink()
        ? Sites.site(new Directory(await(client.sink().shard(name).info()).getFederation()), name)
        : await(client.zone(name).info()).getSite();
  }

  /** Gives the description to the site itself, which changes its replicas to match. */
  void tellItself(CustodyClient client) {
    Site site = description();
    List<Member> members = inForce(client).getReplicasList();
    awaitClear(() ->
        SiteStatus.askReplicas(client, newcomers(members)).stream()
            .filter(replica -> replica.info() == null)
            .findFirst()
            .map(replica ->
                "replica %d is to join %s, but %s. Start it and run `custody replica apply %s`, or remove it."
                    .formatted(replica.number(), name, replica.obstacle(), name)));
    var _ = await(Announcement.tell(client, name, site));
    var _ = Federations.add(connection.home().federationPath(), List.of(site));
    client.directory().learn(site);
  }

  /** The description, with only the replicas that are not among these members. */
  Site newcomers(List<Member> members) {
    Site site = description();
    return site.toBuilder()
        .clearReplicas()
        .addAllReplicas(
            site.getReplicasList().stream().filter(it -> !members.contains(it)).toList())
        .build();
  }

  /** Returns once every other site has stored the description. */
  Announcement tellOthers(CustodyClient client) {
    return Announcement.to(Sites.names(client.directory()), client, description());
  }

  /** Waits, for as long as a call may, until there is no obstacle. */
  void awaitClear(Supplier<Optional<String>> obstacle) {
    Await.until(connection.timeout(), Duration.ofMillis(200), obstacle);
  }
}
