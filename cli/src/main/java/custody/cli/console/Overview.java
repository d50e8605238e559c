package custody.cli.console;

import static custody.client.CustodyClient.await;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import custody.api.Absence;
import custody.api.JobCount;
import custody.api.ListTransfersRequest;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.TransferInfo;
import custody.api.ZoneInfo;
import custody.cli.Sites;
import custody.cli.zone.SiteReports;
import custody.cli.zone.WriteOffStatus;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.server.health.Health;
import custody.server.health.Problem;
import custody.server.health.ReplicaReport;
import custody.server.health.SiteReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The latest reading of every site. Each is renewed in the background, so a silent site holds up no
 * other. However many pages are open a site is read twice a second at most, and with none, never.
 */
final class Overview {
  static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final Duration RENEW_AFTER = Duration.ofMillis(500);
  private static final Duration FORGET_AFTER = Duration.ofSeconds(10);
  private static final int TRANSFERS_PER_ZONE = 50;

  /**
   * What the page gets of a site. If its leader did not answer, it has no zone and no sink. A zone
   * that the sink has given up has nothing but its write-off.
   *
   * @param stopped it is a zone that was emptied and is now down, which is no fault
   * @param forgotten for a zone that was restored, once they have been counted
   * @param absences by shard, for each shard at which this zone is absent
   */
  record Reading(
      String name,
      long timeMs,
      List<ReplicaReport> replicas,
      @Nullable ZoneInfo zone,
      @Nullable SinkInfo sink,
      List<TransferInfo> transfers,
      List<KnownDrains.Drain> drains,
      List<Problem> problems,
      boolean stopped,
      boolean awaitsItsJobs,
      ForgottenJobs.@Nullable Found forgotten,
      Map<String, Absence> absences,
      @Nullable WriteOffStatus writeOff) {}

  record Sample(
      SiteReport report,
      long timeMs,
      List<TransferInfo> transfers,
      List<KnownDrains.Drain> drains,
      ForgottenJobs.@Nullable Found forgotten) {}

  private final CustodyClient client;
  private final KnownDrains drains;
  private final KnownWriteOffs writeOffs;
  private final ForgottenJobs forgotten;
  private final Searches<JobCount> counts;
  private final LoadingCache<String, Sample> samples;

  Overview(CustodyClient client) {
    this.client = client;
    this.drains = new KnownDrains(client);
    this.writeOffs = new KnownWriteOffs(client);
    this.forgotten = new ForgottenJobs(client);
    this.counts =
        new Searches<>(Duration.ofSeconds(5), zone -> client.sink().countWaitingFor(zone));
    this.samples =
        CacheBuilder.newBuilder()
            .refreshAfterWrite(RENEW_AFTER)
            .expireAfterWrite(FORGET_AFTER)
            .build(
                CacheLoader.asyncReloading(
                    CacheLoader.from(this::sample), Thread::startVirtualThread));
  }

  /** Only the site that is named has its links' carriers and times, which grow as zones squared. */
  List<Reading> sites(String inDetail) {
    List<String> names = Sites.names(client.directory());
    List<Sample> all =
        names.stream()
            .gather(Gatherers.mapConcurrent(names.size(), samples::getUnchecked))
            .toList();
    List<SiteReport> reports = all.stream().map(Sample::report).toList();
    var readings = new LinkedHashMap<String, Reading>();
    readings(all, countJobs(reports), inDetail)
        .forEach(reading -> readings.put(reading.name(), reading));
    writeOffs.among(reports).forEach(writeOff -> readings.put(writeOff.zone(), reading(writeOff)));
    return List.copyOf(readings.values());
  }

  private Map<String, JobCount> countJobs(List<SiteReport> reports) {
    List<String> down = Health.zonesToCount(reports);
    var found = new HashMap<String, JobCount>();
    reports.forEach(
        it -> found.compute(it.name(), (zone, _) -> counts.latest(zone, down.contains(zone))));
    return found;
  }

  /** Judges the samples together, since one site's answer may explain another's silence. */
  static List<Reading> readings(List<Sample> all, Map<String, JobCount> counts, String inDetail) {
    var health = new Health(all.stream().map(Sample::report).toList(), counts);
    return all.stream()
        .map(sample -> reading(sample, health, absencesOf(sample.report().name(), all), inDetail))
        .toList();
  }

  private static Map<String, Absence> absencesOf(String zone, List<Sample> all) {
    var byShard = new LinkedHashMap<String, Absence>();
    for (Sample sample : all) {
      SinkInfo shard = sample.report().sink();
      if (shard != null) {
        shard.getAbsencesList().stream()
            .filter(absence -> absence.getZone().equals(zone))
            .forEach(absence -> byShard.put(sample.report().name(), absence));
      }
    }
    return byShard;
  }

  /** Whether the latest reading shows that asking the site would only mean a wait. */
  boolean isDown(String site) {
    Sample latest = samples.getIfPresent(site);
    return latest != null && !SiteReport.mayHaveLeader(latest.report().replicas());
  }

  /** Whether the latest reading shows a shard that refuses to be read. */
  boolean isShut(String shard) {
    Sample latest = samples.getIfPresent(shard);
    return latest != null && latest.report().isShutShard();
  }

  private static Reading reading(WriteOffStatus writeOff) {
    return new Reading(
        writeOff.zone(),
        0,
        List.of(),
        null,
        null,
        List.of(),
        List.of(),
        List.of(),
        false,
        false,
        null,
        Map.of(),
        writeOff);
  }

  private Sample sample(String name) {
    SiteReport report = SiteReports.ask(client, Sites.site(client.directory(), name), PATIENCE);
    long timeMs = System.currentTimeMillis();
    ZoneInfo zone = report.zone();
    boolean settled =
        zone == null
            || (zone.getUnsettled() == 0
                && zone.getUnconfirmed() == 0
                && zone.getLinksList().stream().allMatch(it -> it.getWaiting() == 0));
    return new Sample(
        report,
        timeMs,
        settled ? List.of() : transfers(name),
        drains.of(name, zone),
        forgotten.in(name, zone));
  }

  /** If the list fails, the page still has their number. */
  private List<TransferInfo> transfers(String zone) {
    var list = ListTransfersRequest.newBuilder().setLimit(TRANSFERS_PER_ZONE);
    try {
      return await(client.call(zone, Request.newBuilder().setListTransfers(list).build(), PATIENCE))
          .getListTransfers()
          .getTransfersList();
    } catch (CustodyException _) {
      return List.of();
    }
  }

  /** Keys, proofs and versions would be most of the bytes, and the page shows none. */
  private static Reading reading(
      Sample sample, Health health, Map<String, Absence> absences, String inDetail) {
    SiteReport report = sample.report();
    boolean detailed = report.name().equals(inDetail);
    return new Reading(
        report.name(),
        sample.timeMs(),
        report.replicas().stream().map(it -> detailed ? it : slim(it)).toList(),
        report.zone() == null ? null : slim(report.zone(), detailed),
        report.sink() == null ? null : report.sink().toBuilder().clearFederation().build(),
        sample.transfers(),
        sample.drains(),
        health.of(report),
        health.isStopped(report),
        health.awaitsItsJobs(report),
        sample.forgotten(),
        absences,
        null);
  }

  private static ReplicaReport slim(ReplicaReport replica) {
    if (replica.info() == null) {
      return replica;
    }
    var info = replica.info().toBuilder().clearSiteVersions().clearRosterVersions();
    return new ReplicaReport(
        replica.number(),
        replica.address(),
        info.clearSigningKeys().clearCarriers().build(),
        "",
        false);
  }

  private static ZoneInfo slim(ZoneInfo zone, boolean detailed) {
    var slim = zone.toBuilder().clearSite().clearRoster().clearDrains().clearAlarms();
    slim.getLinksBuilderList().forEach(link -> link.clearWitnessed());
    if (!detailed) {
      slim.getLinksBuilderList().forEach(link -> link.clearHandoff());
    }
    return slim.build();
  }
}
