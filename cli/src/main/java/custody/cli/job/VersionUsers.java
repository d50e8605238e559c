package custody.cli.job;

import static custody.client.CustodyClient.await;

import com.google.common.collect.Iterables;
import custody.api.JobInfo;
import custody.api.Limits;
import custody.api.SinkJob;
import custody.api.Versions;
import custody.client.CustodyClient;
import custody.drill.Await;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * One search for the jobs that still need a version of their kind.
 *
 * <p>The sink knows a job's versions, and its zone knows the step from which it would be replayed.
 * The two are listed at different times, so a job that has changed meanwhile is asked about again.
 * Jobs of every zone count, since any of them may move, or have its copy in another zone.
 */
final class VersionUsers {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Set<JobInfo.Status> HELD =
      EnumSet.of(JobInfo.Status.WAITING, JobInfo.Status.RUNNING, JobInfo.Status.FAILED);

  private final CustodyClient client;
  private final String kind;
  private final int version;
  private final Map<String, SinkJob> atSink = new HashMap<>();
  private final Map<String, JobInfo> inZones = new HashMap<>();
  private final Set<String> undecided = new TreeSet<>();
  private final Set<String> found = new TreeSet<>();

  private VersionUsers(CustodyClient client, String kind, int version) {
    this.client = client;
    this.kind = kind;
    this.version = version;
  }

  /** Their ids, in order. They include those that these zones have yet to tell the sink of. */
  static List<String> find(
      CustodyClient client, String kind, int version, Collection<String> zones, Duration patience) {
    var search = new VersionUsers(client, kind, version);
    search.list(zones);
    Await.until(patience, POLL, search::askAgain);
    return List.copyOf(search.found);
  }

  private void list(Collection<String> zones) {
    var toList = new TreeSet<>(zones);
    client
        .sink()
        .heads()
        .filter(job -> job.getHead().getKind().equals(kind))
        .forEach(job -> {
          atSink.put(job.getJob(), job);
          if (needs(job, /* storedStep= */ 0)) {
            undecided.add(job.getJob());
            toList.add(job.getHead().getZone());
          }
        });
    for (String zone : toList) {
      client
          .zone(zone)
          .jobsWithoutSink(Map.of())
          .filter(job -> job.getKind().equals(kind))
          .forEach(this::take);
    }
    undecided.removeIf(this::decide);
  }

  private void take(JobInfo job) {
    undecided.add(job.getJob());
    if (HELD.contains(job.getStatus())) {
      inZones.put(job.getJob(), job);
    }
  }

  /** Returns what it still waits for. */
  private Optional<String> askAgain() {
    for (List<String> page : Iterables.partition(List.copyOf(undecided), Limits.PAGE_ITEMS)) {
      List<CompletableFuture<JobInfo>> located =
          page.stream().filter(job -> !inZones.containsKey(job)).map(client::locate).toList();
      located.forEach(answer -> take(await(answer)));
      await(client.sink().heads(page)).forEach(job -> atSink.put(job.getJob(), job));
    }
    undecided.removeIf(this::decide);
    return undecided.stream()
        .findFirst()
        .filter(_ -> found.isEmpty())
        .map(job -> job + " is moving or in dispute, or the sink lacks its last records");
  }

  /** Returns whether enough is known of the job. */
  private boolean decide(String id) {
    SinkJob job = atSink.get(id);
    JobInfo held = inZones.get(id);
    if (job == null || !job.hasHead()) {
      return false;
    } else if (held == null) {
      return !needs(job, /* storedStep= */ 0);
    } else if (job.getHead().getEpoch() < held.getEpoch() && UpgradeCommand.stillSteps(job, kind)) {
      return false;
    } else if (needs(job, held.getStoredStep())) {
      found.add(id);
    }
    return true;
  }

  private boolean needs(SinkJob job, long storedStep) {
    return UpgradeCommand.stillSteps(job, kind)
        && Versions.neededAfter(job.getVersions(), storedStep).anyMatch(it -> it == version);
  }
}
