package custody.cli.site;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableMap;
import custody.api.Federation;
import custody.api.Shards;
import custody.api.Site;
import custody.cli.Exit;
import custody.cli.Home;
import custody.cli.Text;
import custody.cli.output.Json;
import custody.cli.output.Output;
import custody.keys.SiteKeys;
import custody.transport.Addresses;
import custody.transport.Directory;
import custody.transport.FederationFile;
import custody.transport.FederationWatch;
import custody.transport.KeyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody federation targets}. */
@Command(
    name = "targets",
    description = "Write the replicas and authorities that deploy/prometheus.yml reads.")
final class TargetsCommand implements Callable<Integer> {
  /** As Prometheus's discovery by file reads it. */
  private record Group(List<String> targets, Map<String, String> labels) {}

  @Parameters(
      paramLabel = "DIR",
      description = "Gets targets.json and the authorities' .pem files.")
  Path out;

  @Option(names = "--follow", description = "Write them again whenever the federation changes.")
  boolean follow;

  @Mixin Home home;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var directory = new Directory(FederationFile.read(home.federationFile()));
    var watch = new FederationWatch(home.federationFile(), directory, _ -> true);
    Files.createDirectories(out);
    Federation written = directory.federation();
    write(written);
    while (follow) {
      Thread.sleep(Duration.ofSeconds(1));
      watch.refresh();
      if (!directory.federation().equals(written)) {
        written = directory.federation();
        write(written);
      }
    }
    return Exit.OK;
  }

  private void write(Federation federation) {
    List<Site> sites =
        Shards.sitesIn(federation).stream().filter(site -> !site.getWrittenOff()).toList();
    var jobs = new ScrapeJobs(sites);
    KeyFiles.write(out.resolve("authorities.pem"), authorities(sites));
    for (int job = 1; job <= ScrapeJobs.APART; job++) {
      // Prometheus takes no empty file, even for a job that has no targets.
      List<Site> trusted = jobs.sitesOf(job).isEmpty() ? sites : jobs.sitesOf(job);
      KeyFiles.write(out.resolve("authorities-" + job + ".pem"), authorities(trusted));
    }
    List<Group> groups = sites.stream().map(site -> group(site, jobs.of(site))).toList();
    KeyFiles.write(out.resolve("targets.json"), Json.text(groups) + "\n");
    if (!jobs.crowded().isEmpty()) {
      System.err.println(
          "Too many sites share a host with %s, so those sites could forge their metrics."
              .formatted(String.join(", ", jobs.crowded())));
    }
    output.say(groups, "%s lists %s.".formatted(out, Text.count(sites.size(), "site")));
  }

  private static String authorities(List<Site> sites) {
    return sites.stream().map(SiteKeys::authoritiesOfOwnHosts).collect(joining("\n"));
  }

  private static Group group(Site site, int job) {
    return new Group(
        site.getReplicasList().stream().map(it -> Addresses.https(it.getAddress())).toList(),
        job == 0
            ? Map.of("site", site.getName())
            : ImmutableMap.of("site", site.getName(), "job", "custody", "__apart", "" + job));
  }
}
