package custody.cli.zone;

import com.google.common.collect.ImmutableMap;
import custody.api.Caller;
import custody.api.JobCount;
import custody.api.LinkInfo;
import custody.api.Shards;
import custody.api.Site;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.drill.Await;
import custody.server.health.Health;
import custody.server.health.SiteReport;
import custody.transport.Directory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code custody status}. */
@Command(
    name = "status",
    description = "Show every site, or one in detail.",
    footer = "%nExits with 1 if anything needs attention. Its --timeout is 10s by default.")
public final class StatusCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Parameters(
      arity = "0..1",
      paramLabel = "SITE",
      description = "A zone, sink, or a shard like sink-1-of-4.")
  @Nullable String site;

  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Override
  public Integer call() {
    try (CustodyClient client = connection.open(TIMEOUT)) {
      var filed = new Directory(client.directory().federation());
      List<String> shown = names(filed);
      List<SiteReport> all =
          followMoves(client, withWitnesses(client, askAll(client, shown)), filed);
      List<SiteReport> answers = all.subList(0, shown.size());
      Map<String, JobCount> counts = countJobs(client, Health.zonesToCount(all), answers);
      var health = new Health(all, counts);
      List<SiteStatus> sites = answers.stream().map(it -> SiteStatus.of(it, health)).toList();
      int exitCode;
      if (site == null || sites.size() > 1) {
        exitCode = showAll(sites, WriteOffStatus.findAll(client.directory(), answers));
        Sites.requireListed(
            client.directory(),
            answers.stream().flatMap(it -> Stream.ofNullable(it.zone())).toList());
      } else {
        exitCode = showOne(client, sites.getFirst());
      }
      for (SiteReport zone : answers) {
        if (exitCode == Exit.OK
            && health.isStopped(zone)
            && !counts.containsKey(zone.name())
            && !health.isWrittenOff(zone)) {
          throw new Failure(
              Exit.NO_ANSWER,
              "only the sink can confirm that %s has no job. See `custody status sink`"
                  .formatted(zone.name()));
        }
      }
      return exitCode;
    }
  }

  /** Only the other sites can say what became of one that is down, or was restored. */
  private static List<SiteReport> withWitnesses(CustodyClient client, List<SiteReport> answers) {
    var others = new ArrayList<>(Sites.names(client.directory()));
    answers.forEach(it -> others.remove(it.name()));
    return others.isEmpty()
            || answers.stream()
                .allMatch(
                    it -> it.answered() && (it.zone() == null || it.zone().getRestored().isEmpty()))
        ? answers
        : Stream.concat(answers.stream(), askAll(client, others).stream()).toList();
  }

  /**
   * Asks again each site that has moved since the federation file was written. A sink that has been
   * recovered must not look lost. The reports keep the file's descriptions, so that its age shows.
   */
  private static List<SiteReport> followMoves(
      CustodyClient client, List<SiteReport> reports, Directory filed) {
    if (!reports.stream().allMatch(SiteReport::answered)) {
      Map<String, Long> known = filed.versions();
      reports.stream()
          .filter(SiteReport::answered)
          .filter(it ->
              it.answers().stream()
                  .flatMap(replica -> replica.getSiteVersionsMap().entrySet().stream())
                  .anyMatch(
                      its -> its.getValue() > known.getOrDefault(its.getKey(), Long.MAX_VALUE)))
          .map(it -> client.learnSitesFrom(it.name()).handle((_, _) -> true))
          .toList()
          .forEach(CompletableFuture::join);
    }
    return reports.stream()
        .map(report -> {
          Site newest = Sites.site(client.directory(), report.name());
          SiteReport last =
              report.answered() || newest.equals(report.site()) ? report : ask(client, newest);
          return new SiteReport(
              Sites.site(filed, last.name()),
              last.replicas(),
              last.zone(),
              last.sink(),
              last.error());
        })
        .toList();
  }

  /** A count that fails is left out. */
  private static Map<String, JobCount> countJobs(
      CustodyClient client, List<String> down, List<SiteReport> shown) {
    var counts = new HashMap<String, JobCount>();
    for (SiteReport zone : shown) {
      try {
        if (down.contains(zone.name())) {
          counts.put(zone.name(), client.sink().countWaitingFor(zone.name()));
        }
      } catch (CustodyException e) {
        System.err.println(
            Text.printable(
                "The sink cannot count the jobs of %s: %s".formatted(zone.name(), e.getMessage())));
        break;
      }
    }
    return counts;
  }

  /** A zone that the sink has given up is shown as that, whatever its replicas say. */
  private int showAll(List<SiteStatus> asked, List<WriteOffStatus> writeOffs) {
    List<SiteStatus> sites =
        asked.stream()
            .filter(it -> writeOffs.stream().noneMatch(lost -> lost.zone().equals(it.site())))
            .toList();
    output.show(
        ImmutableMap.of("sites", sites, "write_offs", writeOffs),
        () -> StatusView.printAll(sites, writeOffs));
    return sites.stream().allMatch(it -> it.problems().isEmpty()) ? Exit.OK : Exit.FAILED;
  }

  /** The sink is asked only about a zone that is in trouble, so that a sound one needs no sink. */
  private int showOne(CustodyClient client, SiteStatus status) {
    boolean isWell = status.problems().isEmpty();
    Optional<WriteOffStatus> writeOff =
        isWell || Shards.isSink(status.site()) ? Optional.empty() : writeOff(client, status.site());
    writeOff.ifPresentOrElse(
        it ->
            output.show(
                ImmutableMap.of("site", it.zone(), "health", it.state(), "write_off", it),
                () -> StatusView.printOne(it)),
        () -> output.show(status, () -> StatusView.printOne(status)));
    return isWell ? Exit.OK : Exit.FAILED;
  }

  private static Optional<WriteOffStatus> writeOff(CustodyClient client, String zone) {
    List<SiteReport> shards = askAll(client, client.directory().shards().sites());
    return WriteOffStatus.findAll(client.directory(), shards).stream()
        .filter(it -> it.zone().equals(zone))
        .findAny()
        .map(it -> it.isFinal() ? withList(client, it) : it);
  }

  private static WriteOffStatus withList(CustodyClient client, WriteOffStatus writeOff) {
    try {
      return writeOff.with(WriteOffStatus.Stranded.list(client, writeOff.zone()));
    } catch (CustodyException e) {
      System.err.println("Its stranded jobs cannot be listed: " + Text.printable(e.getMessage()));
      return writeOff;
    }
  }

  private static List<SiteReport> askAll(CustodyClient client, List<String> names) {
    return names.stream()
        .map(name -> Sites.site(client.directory(), name))
        .gather(Gatherers.mapConcurrent(names.size(), it -> ask(client, it)))
        .toList();
  }

  /** A leader that has just taken office has heard from nobody yet, and that is no fault. */
  private static SiteReport ask(CustodyClient client, Site site) {
    return Await.poll(
        client.timeout(),
        Duration.ofMillis(100),
        () -> SiteReports.ask(client, site, client.timeout()),
        it ->
            it.zone() == null
                || it.zone().getLinksList().stream().noneMatch(LinkInfo::getDialling));
  }

  private List<String> names(Directory directory) {
    if (site == null) {
      return Sites.names(directory);
    }
    return site.equals(Caller.SINK) ? directory.shards().sites() : List.of(site);
  }
}
