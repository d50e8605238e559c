package custody.cli.job;

import static custody.client.CustodyClient.await;

import com.google.common.base.Splitter;
import custody.api.SenderGrant;
import custody.api.SenderGrants;
import custody.api.SetSenderRequest;
import custody.api.Shards;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.input.LabelOptions;
import custody.cli.output.Listing;
import custody.cli.zone.SiteReports;
import custody.cli.zone.Witnesses;
import custody.client.CustodyClient;
import custody.lineage.Labels;
import custody.server.health.SiteReport;
import custody.transport.Subjects;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody sender}. */
@Command(
    name = "sender",
    description = "Let a service send instructions to some jobs and query them, and nothing else.",
    synopsisSubcommandLabel = "COMMAND",
    footer =
        "%nIssue its certificate with `custody keys issue SITE sender NAME`. See docs/senders.md.")
public final class SenderCommand {
  private static final Duration GLANCE = Duration.ofSeconds(3);

  static final class Change {
    @Parameters(
        paramLabel = "ISSUER[/NAME]",
        description =
            "The site that issued the certificate, and its name. With no name, every sender of that site.")
    String sender = "";

    @Option(
        names = "--zone",
        split = ",",
        paramLabel = "ZONE",
        description = "Where. Default: each zone that you operate.")
    List<String> zones = new ArrayList<>();

    @Mixin ConnectionOptions connection = new ConnectionOptions();
    @Mixin Listing listing = new Listing();

    SenderGrant grant(String kind, Map<String, String> labels) {
      List<String> parts = Splitter.on('/').splitToList(sender);
      if (parts.size() > 2) {
        throw Failure.badInput("%s is not ISSUER or ISSUER/NAME. Leave out the role", sender);
      }
      parts.forEach(Subjects::checkName);
      return SenderGrants.of(
          parts.getFirst(), parts.size() == 1 ? "" : parts.getLast(), kind, labels);
    }

    /** Returns the zones that have made it. */
    List<String> make(CustodyClient client, SetSenderRequest request) {
      List<String> where =
          zones.isEmpty()
              ? connection.operatedSites(client.directory()).stream()
                  .filter(it -> !Shards.isSink(it))
                  .toList()
              : zones.stream().map(it -> Sites.zone(client.directory(), it)).toList();
      if (where.isEmpty()) {
        throw Failure.badInput("you operate no zone. Give an operator's --credentials");
      }
      listing.print(
          "zone changed",
          "",
          rows ->
              Sites.each(
                  where,
                  zone ->
                      rows.add(zone, await(client.zone(zone).setSender(request)) ? "yes" : "no")));
      return where;
    }
  }

  @Command(
      name = "allow",
      description = "Honour a sender for the jobs of a kind, or with some labels.",
      footer = "%nGrants add up. Those jobs then move only to zones that honour the sender too.")
  void allow(
      @Mixin Change change,
      @Option(names = "--kind", paramLabel = "KIND", description = "Only jobs of this kind.")
          @Nullable String kind,
      @Mixin LabelOptions labels,
      @Option(names = "--all-jobs", description = "Every job, in place of --kind and --label.")
          boolean allJobs) {
    if (kind != null && kind.isBlank()) {
      throw Failure.badInput("--kind is empty. Name a kind");
    } else if (allJobs != (kind == null && labels.get().isEmpty())) {
      throw Failure.badInput("give --kind, --label or both, or else --all-jobs");
    }
    SenderGrant grant = change.grant(Objects.requireNonNullElse(kind, ""), labels.get());
    try (CustodyClient client = change.connection.open()) {
      var _ = change.make(client, SetSenderRequest.newBuilder().setGrant(grant).build());
      List<String> lacking =
          zonesWhose(glance(client), grants -> !SenderGrants.allow(grants, grant));
      if (!lacking.isEmpty()) {
        System.err.printf(
            "Those jobs can no longer move from here to %s, until the operators there run this too.%n",
            String.join(", ", lacking));
      }
    }
  }

  @Command(name = "withdraw", description = "End every grant that names this sender, at once.")
  void withdraw(@Mixin Change change) {
    SenderGrant grant = change.grant("", Map.of());
    try (CustodyClient client = change.connection.open()) {
      List<String> changed =
          change.make(
              client, SetSenderRequest.newBuilder().setGrant(grant).setWithdraw(true).build());
      List<SiteReport> zones = glance(client);
      List<String> still =
          zonesWhose(zones, grants -> grants.stream().anyMatch(it -> mayShareAHolder(it, grant)));
      if (!still.isEmpty()) {
        System.err.printf(
            "It still has a grant in %s. See `custody sender list`.%n", String.join(", ", still));
      }
      List<String> silent =
          zones.stream().filter(it -> !it.answered()).map(SiteReport::name).toList();
      if (!silent.isEmpty()) {
        throw new Failure(
            Exit.NO_ANSWER,
            "it may still have a grant in %s, which did not answer. Have the operators there run this too"
                .formatted(String.join(", ", silent)));
      }
      changed.forEach(zone -> new Witnesses(client, zone).awaitWithdrawal());
    }
  }

  private static boolean mayShareAHolder(SenderGrant one, SenderGrant other) {
    return one.getIssuer().equals(other.getIssuer())
        && (one.getName().isEmpty()
            || other.getName().isEmpty()
            || one.getName().equals(other.getName()));
  }

  @Command(name = "list", description = "List the senders that each zone honours.")
  void list(
      @Option(names = "--zone", paramLabel = "ZONE", description = "Only this zone.")
          @Nullable String only,
      @Mixin ConnectionOptions connection,
      @Mixin Listing listing) {
    try (CustodyClient client = connection.open()) {
      listing.print(
          "zone sender kind labels",
          "No zone honours a sender.",
          rows ->
              Sites.eachZone(
                  client,
                  only,
                  zone ->
                      await(client.zone(zone).info())
                          .getSendersList()
                          .forEach(it ->
                              rows.add(
                                  zone,
                                  SenderGrants.holderOf(it),
                                  it.getKind(),
                                  Labels.encode(it.getLabelsMap())))));
    }
  }

  private static List<SiteReport> glance(CustodyClient client) {
    List<String> zones = Sites.zones(client.directory(), null);
    List<SiteReport> reports =
        zones.stream()
            .gather(
                Gatherers.mapConcurrent(zones.size(), it -> SiteReports.find(client, it, GLANCE)))
            .toList();
    Sites.requireListed(
        client.directory(), reports.stream().flatMap(it -> Stream.ofNullable(it.zone())).toList());
    return reports;
  }

  /** Of the zones that answered. */
  private static List<String> zonesWhose(
      List<SiteReport> zones, Predicate<List<SenderGrant>> grants) {
    return zones.stream()
        .filter(it -> it.zone() != null && grants.test(it.zone().getSendersList()))
        .map(SiteReport::name)
        .toList();
  }
}
