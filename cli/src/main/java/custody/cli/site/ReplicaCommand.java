package custody.cli.site;

import static custody.client.CustodyClient.await;
import static java.util.stream.Collectors.joining;

import custody.api.Member;
import custody.api.ReplicaInfo;
import custody.api.Site;
import custody.cli.ConnectionOptions;
import custody.cli.Errors;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.keys.ChangeException;
import custody.keys.SiteChange;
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
    description = "Add, remove, readdress and vouch for a site's replicas.",
    subcommands = {FoundCommand.class, MayStopCommand.class},
    synopsisSubcommandLabel = "COMMAND")
public final class ReplicaCommand {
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
    List<Member> added = own.change(change -> SiteKeys.addReplicas(change.directory(), addresses));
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
          System.out.println("Add every --set that the site's other replicas have.");
          System.out.println("Then run `custody replica apply " + own.name + "`.");
        });
  }

  @Command(
      name = "apply",
      description = "Make the running site's replicas and roster match its site.json.")
  void apply(@Mixin OwnSite own) {
    sayReplicas(own, own.change(SiteChange::apply));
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
    sayReplicas(own, own.change(change -> remove(change, own.name, numbers)));
  }

  private static SiteChange.Applied remove(SiteChange change, String site, Set<Integer> numbers) {
    try {
      return change.remove(numbers);
    } catch (Failure | CustodyException | ChangeException e) {
      throw Errors.explain(e).advising("%s", whichMayStop(change, site, numbers));
    }
  }

  private static String whichMayStop(SiteChange change, String site, Set<Integer> numbers) {
    try {
      String left =
          change.sites().description(site).getReplicasList().stream()
              .map(Member::getNumber)
              .filter(numbers::contains)
              .map(String::valueOf)
              .collect(joining(", "));
      return left.isEmpty()
          ? "%s itself no longer lists those replicas".formatted(site)
          : "%s still counts on the replicas %s. Do not stop them".formatted(site, left);
    } catch (CustodyException _) {
      return "Stop no replica until this command succeeds";
    }
  }

  private static void sayReplicas(OwnSite own, SiteChange.Applied applied) {
    for (String why : applied.unasked()) {
      System.err.println(
          "The roster keeps an old key, since %s. Mend or replace that replica."
              .formatted(Text.printable(why)));
    }
    Announcement told = own.toldTo(applied.told());
    String numbers =
        own.description().getReplicasList().stream()
            .map(it -> Integer.toString(it.getNumber()))
            .collect(joining(", "));
    own.output.say(told, "%s has the replicas %s. %s".formatted(own.name, numbers, told));
  }

  @Command(
      name = "readdress",
      description = "Give a site's replicas new addresses. The site may be down.")
  void readdress(
      @Mixin OwnSite own,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "HOST:PORT",
              description = "One for each replica, in order of number.")
          List<String> addresses) {
    Path file = own.connection.home().federationFile();
    Federations.checkCurrent(file, own.description());
    Site site = SiteKeys.readdress(own.directory(), addresses);
    var _ = Federations.add(file, List.of(site));
    own.output.say(
        site,
        "%s lists the new addresses. Give it to the replicas and workers, and each replica that moved its new tls.key and tls.crt from %s. Restart those, then run `custody replica apply %s`."
            .formatted(file, own.directory(), own.name));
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
      @Mixin ConnectionOptions connection,
      @Mixin Output output) {
    try (CustodyClient client = connection.open()) {
      if (!answers(client, Sites.site(client.directory(), site), number)) {
        var _ = await(client.learnAbout(site));
      }
      String address = member(Sites.site(client.directory(), site), number).getAddress();
      ReplicaInfo info = await(client.replica(site, address, client.timeout()));
      if (!mayNeedVouch(info)) {
        output.say(
            info, "Replica %d of %s is not waiting, so nothing was done.".formatted(number, site));
      } else if (!accepted) {
        throw Failure.badInput(
            "replica %d of %s waits for %s.%n%s",
            number, site, info.getWaitingFor().isEmpty() ? "a leader" : info.getWaitingFor(), RISK);
      } else {
        output.say(
            await(client.vouch(site, address)),
            "Replica %d of %s now trusts its disk.".formatted(number, site));
      }
    }
  }

  private static boolean answers(CustodyClient client, Site site, int number) {
    return site.getReplicasList().stream()
        .filter(it -> it.getNumber() == number)
        .anyMatch(it ->
            client
                .replica(site.getName(), it.getAddress(), client.timeout())
                .handle((_, failure) -> failure == null)
                .join());
  }

  /** One that has never stopped needs a vouch too, before it counts a suspended replica. */
  static boolean mayNeedVouch(ReplicaInfo replica) {
    return replica.getRole() == ReplicaInfo.Role.WAITING || replica.getLeader().isEmpty();
  }

  static Member member(Site site, int number) {
    return site.getReplicasList().stream()
        .filter(member -> member.getNumber() == number)
        .findFirst()
        .orElseThrow(() ->
            Failure.badInput(
                "%s has no replica %d. See `custody status`, or finish a change with `custody replica apply`",
                site.getName(), number));
  }
}
