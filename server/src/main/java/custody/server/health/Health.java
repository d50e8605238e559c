package custody.server.health;

import static custody.server.health.Problem.Kind.ALARM;
import static custody.server.health.Problem.Kind.ARCHIVE_UNREADABLE;
import static custody.server.health.Problem.Kind.CHANGE_UNFINISHED;
import static custody.server.health.Problem.Kind.CLOCKS_DISAGREE;
import static custody.server.health.Problem.Kind.CLOCKS_JUMPED;
import static custody.server.health.Problem.Kind.DATABASE_BEHIND;
import static custody.server.health.Problem.Kind.DISK_LOW;
import static custody.server.health.Problem.Kind.JOBS_CATCHING_UP;
import static custody.server.health.Problem.Kind.JOBS_DISPUTED;
import static custody.server.health.Problem.Kind.JOBS_FAILED;
import static custody.server.health.Problem.Kind.JOBS_LOST;
import static custody.server.health.Problem.Kind.JOBS_OUT_OF_PLACE;
import static custody.server.health.Problem.Kind.JOBS_UNLISTED;
import static custody.server.health.Problem.Kind.LINK_SILENT;
import static custody.server.health.Problem.Kind.MOVES_WAITING;
import static custody.server.health.Problem.Kind.NO_WORKER;
import static custody.server.health.Problem.Kind.QUERIES_HANG;
import static custody.server.health.Problem.Kind.RECORDS_UNCONFIRMED;
import static custody.server.health.Problem.Kind.SINK_HALTED;
import static custody.server.health.Problem.Kind.SINK_UNREACHABLE;
import static custody.server.health.Problem.Kind.SINK_WAITING;
import static custody.server.health.Problem.Kind.TRANSFER_STUCK;
import static custody.server.health.Problem.Kind.WORKER_NOT_PAYING;
import static custody.server.health.Problem.Kind.ZONE_FULL;
import static custody.server.health.Problem.Kind.ZONE_RESTORED;
import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import custody.api.Alarm;
import custody.api.DiskLevel;
import custody.api.DrainInfo;
import custody.api.GrownList;
import custody.api.HistoryPlace;
import custody.api.JobCount;
import custody.api.LinkInfo;
import custody.api.Losses;
import custody.api.LostZone;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.Versions;
import custody.api.WorkerInfo;
import custody.api.WriteOffWaits;
import custody.api.ZoneInfo;
import custody.core.sink.SinkRoom;
import custody.core.zone.ZoneRoom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The one judge of sites' health. It asks nothing itself, so all who call it agree. */
public final class Health {
  private static final long LONG_UNSETTLED_MS = 30_000;
  private static final long OVERDUE_MS = 10_000;
  private static final long DATABASE_LAG_PAYMENTS = 100_000;

  private final Map<String, Long> newestVersions;
  private final RestoredZones restored;
  private final List<String> shutShards;
  private final Map<String, JobCount> counts;
  private final Outages outages;
  private final List<SiteReport> sites;

  /** Of each zone, what the peer that has heard its latest advert knows. */
  private final Map<String, LinkInfo> lastHeard;

  /** Each site's knowledge of the others is compared with the newest that any of these has. */
  public Health(List<SiteReport> sites) {
    this(sites, Map.of());
  }

  /**
   * Also takes the sink's count of the jobs of each zone that is {@linkplain #zonesToCount down}.
   */
  public Health(List<SiteReport> sites, Map<String, JobCount> counts) {
    this.sites = sites;
    this.counts = counts;
    outages = new Outages(sites, counts);
    newestVersions = KeyProblems.versionsKnownTo(sites);
    restored = new RestoredZones(sites);
    shutShards = sites.stream().filter(SiteReport::isShutShard).map(SiteReport::name).toList();
    lastHeard =
        sites.stream()
            .map(SiteReport::zone)
            .filter(Objects::nonNull)
            .flatMap(zone -> zone.getLinksList().stream())
            .collect(
                Collectors.toMap(
                    LinkInfo::getZone,
                    link -> link,
                    BinaryOperator.maxBy(comparingLong(LinkInfo::getAdvertVersion))));
  }

  /**
   * Whether it is a zone that was emptied and is now down. Its peers may have missed that it was
   * opened again, so only the sink's count shows that no job waits for it.
   */
  public boolean isStopped(SiteReport site) {
    JobCount count = counts.get(site.name());
    return !site.answered()
        && (count == null || count.jobs() == 0)
        && site.replicas().stream().noneMatch(ReplicaReport::distrusted)
        && lastHeard.getOrDefault(site.name(), LinkInfo.getDefaultInstance()).getEmptied();
  }

  /** Whether it is a sound zone that has yet to get its jobs back after a takeover. */
  public boolean awaitsItsJobs(SiteReport site) {
    ZoneInfo zone = site.zone();
    return zone != null
        && outages.isBackWithNoJob(zone)
        && zone.getRestored().isEmpty()
        && !zone.getClosed();
  }

  /** The zones that are down, if the sink can count their jobs. */
  public static List<String> zonesToCount(List<SiteReport> sites) {
    var health = new Health(sites);
    List<SiteReport> shards = sites.stream().filter(it -> Shards.isSink(it.name())).toList();
    if (shards.isEmpty() || !shards.stream().allMatch(SiteReport::isWholeShard)) {
      return List.of();
    }
    return sites.stream()
        .filter(it -> !it.answered() && !health.isWrittenOff(it))
        .map(SiteReport::name)
        .toList();
  }

  public boolean isWrittenOff(SiteReport site) {
    return newestVersions.getOrDefault(site.name(), 0L) == Long.MAX_VALUE;
  }

  /** The worst first. A site is well only if there are none. */
  public List<Problem> of(SiteReport site) {
    if (isStopped(site)) {
      return List.of();
    }
    var problems = new ArrayList<Problem>();
    ReplicaProblems.find(site, outages, problems);
    KeyProblems.find(site, newestVersions, problems);
    if (site.zone() != null) {
      ZoneInfo zone = restored.withoutTheirFaults(site.zone());
      checkRestored(zone, problems);
      checkJobs(zone, problems);
      checkLinks(zone, problems);
      ProtectionProblems.check(zone.getProtection(), problems);
      ProtectionProblems.checkArrivals(zone, sites, problems);
    }
    if (site.sink() != null) {
      checkSink(site.name(), site.sink(), problems);
    }
    problems.sort(comparing(Problem::kind));
    return problems.stream().distinct().toList();
  }

  private void checkRestored(ZoneInfo zone, List<Problem> problems) {
    if (zone.getRecovery().getSearching()) {
      problems.add(
          ZONE_RESTORED.saying(
              "it is being recovered from a restore. Follow that with `custody zone recover %s`",
              zone.getSite().getName()));
    } else if (!zone.getRestored().isEmpty() && outages.isBackWithNoJob(zone)) {
      problems.add(
          ZONE_RESTORED.saying(
              "it is back after a takeover, but has lost its data: %1$s. Unless you can start it on its original disks, run `custody keys rotate-signing %2$s --accept-risk`, give it its policy, standbys, senders and accepted code again, and run `custody zone recover %2$s --accept-risk`. See \"Rebuild a destroyed zone\" in docs/takeovers.md",
              zone.getRestored(), zone.getSite().getName()));
    } else if (!zone.getRestored().isEmpty()) {
      long disputed = restored.countDisputesCausedBy(zone.getSite().getName());
      problems.add(
          ZONE_RESTORED.saying(
              "it was restored from a backup: %1$s. It creates, moves and changes no job. Those that it has forgotten pay nowhere, and those that are sealed to it wait.%2$s Start it on its original disks, or else run `custody zone recover %3$s`. To give it up, stop it, and run `custody takeover %3$s` or write it off. See \"A zone was restored\" in the manual",
              zone.getRestored(),
              disputed == 0 ? "" : " It has put " + jobs(disputed) + " in dispute in other zones.",
              zone.getSite().getName()));
    } else if (zone.getLost() > 0) {
      problems.add(
          JOBS_LOST.saying(
              "a restore has lost the state of %s. `custody zone recover %s` lists them",
              jobs(zone.getLost()), zone.getSite().getName()));
    }
    if (zone.getLettingGo() && zone.getRestored().isEmpty()) {
      problems.add(
          CHANGE_UNFINISHED.saying(
              "it is back after a takeover, and has yet to let go of the jobs that were taken over. Ask again shortly"));
    }
  }

  private void checkJobs(ZoneInfo zone, List<Problem> problems) {
    if (zone.getWorkersCount() == 0 && zone.getHeld() > 0) {
      problems.add(
          NO_WORKER.saying("it has no worker, so its jobs wait. Start one with `custody worker`"));
    } else if (zone.getWithoutWorker() > 0 && zone.getReassigning()) {
      problems.add(
          NO_WORKER.saying(
              "it is giving out its jobs after a change of workers, and has yet to place %s. Ask again shortly",
              jobs(zone.getWithoutWorker())));
    } else if (zone.getWithoutWorker() > 0) {
      problems.add(
          NO_WORKER.saying(
              "no worker has the kind of %s, or none that has it has room. See `custody job list`",
              jobs(zone.getWithoutWorker())));
    }
    for (WorkerInfo worker : zone.getWorkersList()) {
      for (String kind : worker.getRefusedKindsList()) {
        problems.add(
            WORKER_NOT_PAYING.saying(
                "worker %s %s, so it gets no job of that kind. Restart it with the accepted jars, or see `custody code accept --help`",
                worker.getId(),
                Versions.lack(kind, zone.getCodeList(), worker.getCodeList()).orElseThrow()));
      }
      if (worker.getKindsWithHungQueriesCount() > 0) {
        problems.add(
            QUERIES_HANG.saying(
                "worker %s has lost threads to queries of the kind %s that hang, so it refuses some queries. Fix that code, and restart it",
                worker.getId(), String.join(", ", worker.getKindsWithHungQueriesList())));
      }
      if (worker.getAvoidedKindsCount() > 0) {
        problems.add(
            WORKER_NOT_PAYING.saying(
                "worker %s has failed every step of the kind %s, so other workers get those jobs. See its log. If its jars are at fault, mend them. If those jobs were, this ends within 10 minutes. A restart ends it in either case",
                worker.getId(), String.join(", ", worker.getAvoidedKindsList())));
      } else if (worker.getOverdueMs() >= OVERDUE_MS && zone.getSinkReachable()) {
        problems.add(overdue(zone, worker));
      } else if (worker.getUnobeyedMs() >= OVERDUE_MS) {
        problems.add(
            WORKER_NOT_PAYING.saying(
                "worker %s has obeyed no order for %d s, so the jobs that it was given do not run. Check its log and its link to the zone",
                worker.getId(), worker.getUnobeyedMs() / 1000));
      }
    }
    if (zone.getFailed() > 0) {
      problems.add(JOBS_FAILED.saying("%s failed. See `custody job list`", jobs(zone.getFailed())));
    }
    if (zone.getDisputed() > 0) {
      List<String> forkers = peers(zone, link -> link.getDisputed() > 0);
      problems.add(
          JOBS_DISPUTED.saying(
              "%s in dispute%s. See the runbook",
              jobs(zone.getDisputed()),
              forkers.isEmpty() ? "" : ", after a false record of " + String.join(", ", forkers)));
    }
    if (zone.getFull()) {
      problems.add(
          ZONE_FULL.saying(
              "it is full, and takes no more jobs. Move some out, or give its replicas more %s",
              zone.hasSpare() && ZoneRoom.isShortOfDisk(zone.getSpare().getDiskBytes())
                  ? "disk"
                  : "heap"));
    }
    if (zone.getOutOfPlace() > 0) {
      problems.add(
          JOBS_OUT_OF_PLACE.saying(
              "its stay rule does not allow %s that it still has. See `custody drain list`",
              jobs(zone.getOutOfPlace())));
    }
    if (zone.getOldestUnsettledMs() > LONG_UNSETTLED_MS) {
      problems.add(
          TRANSFER_STUCK.saying(
              "a transfer has been unsettled for %d s, and its job runs nowhere. See `custody transfers`",
              zone.getOldestUnsettledMs() / 1000));
    }
  }

  private Problem overdue(ZoneInfo zone, WorkerInfo worker) {
    List<String> stopped = shutShards.isEmpty() ? zone.getShardsNotPayingList() : shutShards;
    if (!stopped.isEmpty()) {
      return SINK_UNREACHABLE.saying(
          "its steps are overdue because of %s, which takes no payment or has only just resumed. See `custody status sink`",
          String.join(", ", stopped));
    } else if (worker.getCatchingUp()) {
      return JOBS_CATCHING_UP.saying(
          "%s is %d s behind its schedule, and is catching up",
          worker.getOverdueJob(), worker.getOverdueMs() / 1000);
    }
    return WORKER_NOT_PAYING.saying(
        "worker %s has had a step%s unpaid for %d s. %s",
        worker.getId(),
        worker.getOverdueJob().isEmpty() ? "" : " of " + worker.getOverdueJob(),
        worker.getOverdueMs() / 1000,
        adviceOnOverdue(worker));
  }

  private static String adviceOnOverdue(WorkerInfo worker) {
    return worker.getUsedBytes() > worker.getRoomBytes() && worker.getRoomBytes() > 0
        ? "Its jobs have outgrown its room: add a worker, or raise its -Xmx"
        : "Check its log, its load, and its link to the sink";
  }

  private static void checkLinks(ZoneInfo zone, List<Problem> problems) {
    if (!zone.getSinkReachable()) {
      problems.add(
          SINK_UNREACHABLE.saying(
              "it cannot reach %s, so jobs may not be paying. See `custody status sink`",
              zone.getSinkMarksCount() > 1 ? "some shard of the sink" : "the sink"));
    } else if (zone.getUnconfirmedMs() > LONG_UNSETTLED_MS) {
      problems.add(
          RECORDS_UNCONFIRMED.saying(
              "the sink has not taken its records for %d s, so their jobs wait and their moves cannot finish. See `custody status sink`",
              zone.getUnconfirmedMs() / 1000));
    }
    List<String> silent =
        peers(
            zone,
            it -> it.getSilent() && !it.getDialling() && !it.getWrittenOff() && !it.getEmptied());
    if (!silent.isEmpty()) {
      problems.add(
          LINK_SILENT.saying(
              "it hears nothing from %s. Jobs that are bound there keep running here",
              String.join(", ", silent)));
    }
    for (LinkInfo link : zone.getLinksList()) {
      if (!link.getUnfit().isEmpty() && !link.getSilent() && isAwaited(zone, link)) {
        problems.add(
            MOVES_WAITING.saying(
                "moves wait for %s, which %s. Their jobs keep running here",
                link.getZone(), link.getUnfit()));
      }
    }
    for (String peer : peers(zone, LinkInfo::getUnknownToSink)) {
      problems.add(
          CHANGE_UNFINISHED.saying(
              "it sends no job to %1$s, which the sink does not know. The sink's operator should run `custody federation announce %1$s`",
              peer));
    }
    openAlarms(zone)
        .forEach(it ->
            problems.add(ALARM.saying("ALARM about %s: %s", it.getZone(), it.getDescription())));
  }

  /**
   * Whether a restore has made it forget its standbys, so that jobs which come to it get no copy.
   */
  public static boolean hasForgottenItsStandbys(ZoneInfo zone) {
    return ProtectionProblems.hasForgottenItsNote(zone.getProtection());
  }

  /** An alarm's proof is kept for ever, but a write-off deals with its cause. */
  public static List<Alarm> openAlarms(ZoneInfo zone) {
    List<String> writtenOff = peers(zone, LinkInfo::getWrittenOff);
    return zone.getAlarmsList().stream().filter(it -> !writtenOff.contains(it.getZone())).toList();
  }

  /** Whether a move waits for that zone, or a drain has nowhere better to go. */
  private static boolean isAwaited(ZoneInfo zone, LinkInfo link) {
    List<String> open =
        peers(zone, it -> it.getUnfit().isEmpty() && !it.getSilent() && !it.getClosed());
    return link.getWaiting() > 0
        || zone.getDrainsList().stream()
            .filter(drain -> drain.getState() == DrainInfo.State.RUNNING)
            .map(drain -> drain.getPlan().getToList())
            .anyMatch(to ->
                to.isEmpty()
                    ? open.isEmpty()
                    : to.contains(link.getZone()) && Collections.disjoint(to, open));
  }

  private static String waysOutOfWaiting(String shard, SinkInfo sink) {
    if (sink.getRecovery().getUnderWay()) {
      return "Run `custody ledger recover %s`, which tells the zones of its new replicas and follows the recovery. Start any of these zones that are down, and upgrade any that run a release before 0.5.0. See \"The sink is lost\" in docs/disasters.md"
          .formatted(shard);
    }
    return sink.getAwaitedZonesCount() == 0
        ? "See \"The sink is waiting\" in the manual"
        : "Start these zones, or read \"The sink is waiting\" in the manual and run `custody federation excuse %s`"
            .formatted(String.join(" ", sink.getAwaitedZonesList()));
  }

  private static void checkSink(String shard, SinkInfo sink, List<Problem> problems) {
    Losses.in(sink).ifPresent(loss -> problems.add(SINK_HALTED.saying("%s", loss)));
    if (!sink.getAwaiting().isEmpty() && sink.getHalted().isEmpty()) {
      problems.add(
          SINK_WAITING.saying("it %s. %s", sink.getAwaiting(), waysOutOfWaiting(shard, sink)));
    }
    for (LostZone lost : sink.getDeclaredLostList()) {
      problems.add(
          CHANGE_UNFINISHED.saying(
              "its write-off of %s is not final%s. See \"A zone is lost for good\" in the manual",
              lost.getZone(),
              lost.getWaitingForCount() == 0 ? "" : ", and " + WriteOffWaits.describe(lost)));
    }
    if (sink.getOwedOldRecordsCount() > 0) {
      problems.add(
          CHANGE_UNFINISHED.saying(
              "it is fetching the records from before its upgrade from %s. Until it has them, a lost zone takes its own with it. See \"Finalize\" in docs/upgrading.md",
              sink.getOwedOldRecordsList().stream()
                  .map(HistoryPlace::getZone)
                  .collect(Collectors.joining(", "))));
    }
    for (GrownList list : sink.getGrownListsList()) {
      if (list.getAdded() > list.getNoted()) {
        problems.add(
            JOBS_UNLISTED.saying(
                "its write-off of %1$s stranded %2$s after it was final, so earlier lists lack %3$s%4$s. Get the list again with `custody federation write-off %1$s --accept-risk`, and create again only the jobs that are new on it",
                list.getZone(),
                jobs(list.getAdded() - list.getNoted()),
                String.join(", ", list.getJobsList()),
                list.getAdded() - list.getNoted() > list.getJobsCount() ? " and others" : ""));
      }
    }
    if (sink.getDisk() != DiskLevel.DISK_LEVEL_ENOUGH) {
      problems.add(
          DISK_LOW.saying("it %s. Give its replicas more disk", SinkRoom.describe(sink.getDisk())));
    }
    if (sink.getClocksDisagree()) {
      problems.add(CLOCKS_DISAGREE.saying("no majority of its clocks agrees, so steps may wait"));
    }
    // The zones that a recovery waits for also confirm the time, and accepting it cannot be undone.
    if (!sink.getClockProblem().isEmpty() && !sink.getRecovery().getUnderWay()) {
      problems.add(CLOCKS_JUMPED.saying("it %s", sink.getClockProblem()));
    }
    if (!sink.getArchiveProblem().isEmpty()) {
      problems.add(ARCHIVE_UNREADABLE.saying("%s", sink.getArchiveProblem()));
    }
    OffsiteProblems.check(sink, problems);
    DeliveryProblems.check(sink, problems);
    ProtectionProblems.checkAbsences(sink, problems);
    long lag = sink.getPayments() - sink.getDatabase().getSequence();
    String stops = sink.getHalted() + sink.getAwaiting() + sink.getClockProblem();
    if (!sink.getDatabase().getProblem().isEmpty()) {
      problems.add(
          DATABASE_BEHIND.saying(
              "it %scannot feed its database: %s",
              stops.isEmpty() ? "pays, but " : "", sink.getDatabase().getProblem()));
    } else if (sink.hasDatabase() && lag > DATABASE_LAG_PAYMENTS) {
      problems.add(
          DATABASE_BEHIND.saying(
              "%sits database is %d payments behind", stops.isEmpty() ? "it pays, but " : "", lag));
    }
  }

  private static List<String> peers(ZoneInfo zone, Predicate<LinkInfo> wanted) {
    return zone.getLinksList().stream().filter(wanted).map(LinkInfo::getZone).toList();
  }

  static String jobs(long count) {
    return String.format(Locale.ROOT, count == 1 ? "%,d job" : "%,d jobs", count);
  }
}
