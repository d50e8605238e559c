package custody.server.health;

import custody.api.Caller;
import custody.api.JobCount;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.WorkerInfo;
import custody.api.ZoneInfo;
import custody.lineage.StandbyNote;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says what a site with no leader costs, and the one thing to do next. The site itself can tell
 * nothing, so all of it comes from the others.
 *
 * @param counts the sink's counts of the jobs of the zones that are down, as far as they are known
 */
record Outages(List<SiteReport> sites, Map<String, JobCount> counts) {
  /** A zone calls the sink twice a second. */
  private static final long SILENT_MS = 3000;

  private static final String RESTART = "See \"A site waits after a restart\" in docs/runbook.md";

  /** Whole sentences, without the last full stop. */
  String advise(SiteReport site) {
    return Shards.isSink(site.name()) ? adviseOnShard(site) : adviseOnZone(site);
  }

  boolean isBackWithNoJob(ZoneInfo zone) {
    return zone.getHeld() == 0
        && shards()
            .flatMap(it -> it.getEndedAbsencesList().stream())
            .anyMatch(it -> it.getZone().equals(zone.getSite().getName()));
  }

  private String adviseOnZone(SiteReport site) {
    String zone = site.name();
    List<SinkInfo> shards = shards().toList();
    JobCount count = counts.get(zone);
    if (shards.isEmpty()) {
      return "Start its replicas. If their disks are lost, mend the sink first, which a takeover needs. "
          + RESTART;
    } else if (shards.stream()
        .anyMatch(it -> it.getZoneSilenceMsOrDefault(zone, SILENT_MS) < SILENT_MS)) {
      return "The sink heard it within the last 3 s, so ask again. If that stays so, check this machine's link to it";
    } else if (shards.stream()
        .flatMap(it -> it.getAbsencesList().stream())
        .anyMatch(it -> it.getZone().equals(zone))) {
      return count != null && count.jobs() == 0
          ? adviseOnReturn(site)
          : "Its standbys are taking over its jobs. %sRun `custody takeover %s`, which says why any job is left"
              .formatted(describe(count), zone);
    }
    List<String> standbys =
        StandbyNote.standbysAmong(shards.getFirst().getStandbyNotesList(), zone);
    if (standbys.isEmpty()) {
      return describe(count)
          + "It names no standby, so start its replicas. "
          + RESTART
          + " or, if most of their disks are lost, \"A zone is lost for good\" in docs/disasters.md";
    }
    return ("%s%s. Unless you can start it at once on its own disks, run `custody takeover %s`, and do that before you rebuild or vouch for any replica."
            + " It is safe even if the zone is only cut off, and --dry-run checks each job first. See docs/takeovers.md")
        .formatted(describe(count), describeCopies(zone, standbys, count), zone);
  }

  private static String describe(@Nullable JobCount count) {
    if (count == null) {
      return "";
    } else if (count.unpaid() == 0) {
      return "It holds %s, and no payment is late yet. ".formatted(Health.jobs(count.jobs()));
    }
    return String.format(
        Locale.ROOT,
        "It holds %s, with %,d unpaid for up to %d s. ",
        Health.jobs(count.jobs()),
        count.unpaid(),
        count.longestUnpaidMs() / 1000);
  }

  /** A standby may still store the copies of jobs that have left, so its count is only a bound. */
  private String describeCopies(String zone, List<String> standbys, @Nullable JobCount count) {

    var copies = new HashMap<String, Long>();
    zones().forEach(it -> copies.put(it.getSite().getName(), it.getStoredCopiesOrDefault(zone, 0)));
    long stored = standbys.stream().mapToLong(it -> copies.getOrDefault(it, 0L)).sum();
    List<String> silent = standbys.stream().filter(it -> !copies.containsKey(it)).toList();
    return String.format(
        Locale.ROOT,
        "Its standbys (%s) have copies of up to %s%s",
        String.join(", ", standbys),
        Health.jobs(count == null ? stored : Math.min(stored, count.jobs())),
        silent.isEmpty()
            ? ""
            : ", not counting " + String.join(", ", silent) + ", which did not answer");
  }

  private static String adviseOnReturn(SiteReport site) {
    String next =
        site.answers().size() == site.replicas().size() && countWithData(site) == 0
            ? "Its replicas run with no data, so go on with `custody replica vouch %s NUMBER --accept-risk` for each"
                .formatted(site.name())
            : "To bring them home, start it on its own disks, or rebuild it if those are lost";
    return "Its standbys have taken over all its jobs. %s. See \"Bring the jobs home\" in docs/takeovers.md"
        .formatted(next);
  }

  private String adviseOnShard(SiteReport site) {
    if (zones().anyMatch(it -> SiteReport.hears(it, site.name()))) {
      return "A zone still reaches it, so ask again. If that stays so, check this machine's link to it";
    } else if (countWithData(site) > site.replicas().size() / 2) {
      return describeStop(site) + RESTART;
    }
    return ("%1$sIf most of its replicas still have their disks, start them. Otherwise restart no worker, vouch for no replica, and run"
            + " `custody ledger recover %2$s --from OFFSITE_LOG HOST:PORT HOST:PORT HOST:PORT --accept-risk`.%3$s See \"The sink is lost\" in docs/disasters.md")
        .formatted(
            describeStop(site),
            site.name(),
            site.site().getReplicas(0).getNumber() == 1
                ? ""
                : " If you have done that, start the new replicas and run `custody ledger recover %s`."
                    .formatted(site.name()));
  }

  /** Only the workers know how late its jobs are, and they do not say on which shard. */
  private String describeStop(SiteReport shard) {
    long overdueMs =
        zones()
            .flatMap(it -> it.getWorkersList().stream())
            .mapToLong(WorkerInfo::getOverdueMs)
            .max()
            .orElse(0);
    long held = zones().mapToLong(ZoneInfo::getHeld).sum();
    return held == 0
        ? ""
        : "%s cannot pay%s. "
            .formatted(
                (shard.name().equals(Caller.SINK) ? "The zones' " : "Its share of the zones' ")
                    + Health.jobs(held),
                overdueMs < 1000
                    ? ""
                    : ", and steps are unpaid for up to " + overdueMs / 1000 + " s");
  }

  private static long countWithData(SiteReport site) {
    return site.answers().stream()
        .filter(it -> it.getAppliedIndex() > 0 || it.getTerm() > 0)
        .count();
  }

  private Stream<SinkInfo> shards() {
    return sites.stream().map(SiteReport::sink).filter(Objects::nonNull);
  }

  private Stream<ZoneInfo> zones() {
    return sites.stream().map(SiteReport::zone).filter(Objects::nonNull);
  }
}
