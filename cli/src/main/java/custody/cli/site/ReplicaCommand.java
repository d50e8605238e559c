package custody.cli.site;

import static custody.client.CustodyClient.await;
import static java.util.stream.Collectors.joining;

import custody.api.Member;
import custody.api.ReplicaInfo;
import custody.api.Site;
import custody.cli.Connection;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.output.Output;
import custody.cli.zone.SiteStatus;
import custody.client.CustodyClient;
import custody.keys.SiteDirectory;
import custody.keys.SiteKeys;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody replica}. */
@Command(
    name = "replica",
    description = "Add, remove and vouch for a site's replicas.",
    synopsisSubcommandLabel = "COMMAND")
public final class ReplicaCommand {
  private static final int FEWEST = 3;
  private static final String RISK =
      """
      A replica cannot tell an old copy of its disk from a good one, so it waits for its peers.
      Vouching ends the wait. If this disk was wiped, restored or rolled back, moves that were
      reported done can be lost, and their jobs end in dispute.
      Vouch only if the missing replicas are gone for good, and this is the very disk that the
      replica last wrote. To go ahead, add --accept-risk\
      """;

  @Command(
      name = "add",
      description = "Make the keys of new replicas. Start them, then run `replica apply`.")
  void add(
      @Mixin OwnSite own,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "HOST:PORT",
              description = "Where each will listen.")
          List<String> addresses) {
    Path file = own.connection.home().federationFile();
    List<Member> added = SiteKeys.addReplicas(own.directory(), addresses);
    var _ = Federations.add(file, List.of(own.description()));
    own.output.show(
        Map.of("added", added),
        () -> {
          System.out.println(
              "Move each new directory to its machine with the federation file, and start it:");
          for (Member member : added) {
            System.out.printf(
                "  custody %s --dir %s --federation %s%n",
                own.isSink() ? "sink" : "node",
                own.directory().resolve(SiteDirectory.replicaName(member.getNumber())),
                file);
          }
          System.out.println("Then run `custody replica apply " + own.name + "`.");
        });
  }

  @Command(
      name = "apply",
      description = "Make the running site's replicas and roster match its site.json.")
  void apply(@Mixin OwnSite own) {
    try (CustodyClient client = own.open()) {
      List<Member> before = own.inForce(client).getReplicasList();
      own.tellItself(client);
      Site site = own.description();

      own.awaitClear(() ->
          SiteStatus.askReplicas(client, own.newcomers(before)).stream()
              .filter(replica -> !replica.serves())
              .findFirst()
              .map(replica ->
                  "replica "
                      + replica.number()
                      + " "
                      + replica.obstacle()
                      + ". Run this again once it has caught up."));
      Announcement told =
          own.isSink()
              ? own.tellOthers(client)
              : new RosterChange(own, client).apply(List.of()).told();
      String numbers =
          site.getReplicasList().stream()
              .map(it -> Integer.toString(it.getNumber()))
              .collect(joining(", "));
      own.output.say(told, "%s has the replicas %s. %s".formatted(own.name, numbers, told));
    }
  }

  @Command(
      name = "remove",
      description = "Take replicas out of the site, and apply that. Then stop them.")
  void remove(
      @Mixin OwnSite own,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "NUMBER",
              description = "As in `custody status SITE`.")
          Set<Integer> numbers) {
    Site site = own.description();
    // A number that is used but not listed is that of a removal which may not have finished.
    int last = new SiteDirectory(own.directory()).lastNumber();
    numbers.stream().filter(it -> it < 1 || it > last).forEach(it -> member(site, it));
    if (site.getReplicasList().stream().filter(it -> !numbers.contains(it.getNumber())).count()
        < FEWEST) {
      throw Failure.badInput(
          "a site needs %d replicas. First make the replacement with `custody replica add`",
          FEWEST);
    }
    try (CustodyClient client = own.open()) {
      List<SiteStatus.Replica> staying =
          SiteStatus.askReplicas(client, site).stream()
              .filter(it -> !numbers.contains(it.number()))
              .toList();
      if (staying.stream().filter(it -> it.info() != null).count() <= staying.size() / 2) {
        throw Failure.failed(
            "too few of the other replicas are up to run %s. See `custody status %s`",
            own.name, own.name);
      }
    }
    var _ = SiteKeys.removeReplicas(own.directory(), numbers);
    apply(own);
  }

  @Command(
      name = "vouch",
      description = "Let a waiting replica trust its own disk. Explains the risk first.")
  void vouch(
      @Parameters(
              index = "0",
              paramLabel = "SITE",
              description = "A zone, sink, or a shard like sink-1-of-4.")
          String site,
      @Parameters(index = "1", paramLabel = "NUMBER", description = "The waiting replica.")
          int number,
      @Option(names = "--accept-risk", description = "Go ahead.") boolean accepted,
      @Mixin Connection connection,
      @Mixin Output output) {
    try (CustodyClient client = connection.open()) {
      String address = member(Sites.site(client.directory(), site), number).getAddress();
      ReplicaInfo info = await(client.replica(site, address, client.timeout()));
      if (info.getRole() != ReplicaInfo.Role.WAITING) {
        output.say(
            info, "Replica %d of %s is not waiting, so nothing was done.".formatted(number, site));
      } else if (!accepted) {
        throw Failure.badInput(
            "replica %d of %s waits for %s.%n%s", number, site, info.getWaitingFor(), RISK);
      } else {
        output.say(
            await(client.vouch(site, address)),
            "Replica %d of %s now trusts its disk.".formatted(number, site));
      }
    }
  }

  private static Member member(Site site, int number) {
    return site.getReplicasList().stream()
        .filter(member -> member.getNumber() == number)
        .findFirst()
        .orElseThrow(() ->
            Failure.badInput(
                "%s has no replica %d. See `custody status`, or finish a change with `custody replica apply`",
                site.getName(), number));
  }
}
