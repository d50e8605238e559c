package custody.cli.job;

import com.google.protobuf.ByteString;
import custody.api.Head;
import custody.api.JobInfo;
import custody.api.JobInfo.Status;
import custody.api.RecordType;
import custody.api.Shards;
import custody.api.SinkJob;
import custody.api.Site;
import custody.cli.Sites;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.lineage.Labels;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists each job once while jobs move. Zones' pages are read at different times, so a moving job
 * can be on two of them or on none. The sink's list of heads misses none, and a job that only it
 * has is looked up. A disputed copy is not the job, so it has a row of its own.
 */
final class JobList {
  private static final int LOOKUPS_AHEAD = 2000;

  /** A job's best sighting comes first: a zone's, at the highest epoch. */
  private static final Comparator<JobInfo> ORDER =
      Comparator.comparing(JobInfo::getJobBytes, ByteString.unsignedLexicographicalComparator())
          .thenComparing(JobList::isOnlyAHead)
          .thenComparing(JobInfo::getEpoch, Comparator.reverseOrder());

  private record Coming(String zone, boolean listed, CompletableFuture<JobInfo> job) {}

  private final CustodyClient client;
  private final Map<String, String> labels;
  private final ArrayDeque<Coming> coming = new ArrayDeque<>();
  private final Map<String, CustodyException> silentZones = new HashMap<>();
  private final Set<String> disputing = new HashSet<>();
  private String last = "";
  private boolean isLastFound;

  JobList(CustodyClient client, Map<String, String> labels) {
    this.client = client;
    this.labels = labels;
  }

  /** Passes on the jobs of one zone, or of all, in order of id. */
  void forEach(@Nullable String zone, Consumer<JobInfo> each) {
    List<String> sites =
        zone == null ? Sites.names(client.directory()) : Sites.zones(client.directory(), zone);
    try {
      Sites.merge(
          sites,
          this::sightings,
          ORDER,
          sighting -> {
            add(sighting, zone);
            passOn(LOOKUPS_AHEAD, each);
          });
    } finally {
      passOn(0, each);
    }
    if (!silentZones.isEmpty()) {
      throw silentZones.values().iterator().next();
    }
  }

  private Stream<JobInfo> sightings(String site) {
    if (!Shards.isSink(site)) {
      return client.zone(site).jobs(labels);
    }
    return client
        .sink()
        .shard(site)
        .heads()
        .filter(SinkJob::hasHead)
        .map(SinkJob::getHead)
        .filter(this::isWanted)
        .map(head -> JobInfo.newBuilder().setJob(head.getJob()).setZone(head.getZone()).build());
  }

  private boolean isWanted(Head head) {
    return head.getType() != RecordType.RETIRE
        && (labels.isEmpty()
            || Labels.decode(head.getLabels()).entrySet().containsAll(labels.entrySet()));
  }

  private static boolean isOnlyAHead(JobInfo sighting) {
    return sighting.getStatus() == Status.STATUS_UNSPECIFIED;
  }

  private void add(JobInfo sighting, @Nullable String onlyZone) {
    if (!sighting.getJob().equals(last)) {
      last = sighting.getJob();
      isLastFound = false;
      disputing.clear();
    }
    String zone = sighting.getZone();
    if (sighting.getStatus() == Status.DISPUTED) {
      disputing.add(zone);
    } else if (isLastFound || disputing.contains(zone)) {
      return;
    } else {
      isLastFound = true;
    }
    if (!isOnlyAHead(sighting)) {
      coming.add(new Coming(zone, true, CompletableFuture.completedFuture(sighting)));
    } else if ((onlyZone == null || onlyZone.equals(zone))
        && !isWrittenOff(zone)
        && !silentZones.containsKey(zone)) {
      coming.add(new Coming(zone, false, client.locate(last)));
    }
  }

  private boolean isWrittenOff(String zone) {
    Site site = client.directory().site(zone);
    return site != null && site.getWrittenOff();
  }

  private void passOn(int kept, Consumer<JobInfo> each) {
    while (coming.size() > kept || (!coming.isEmpty() && coming.getFirst().job().isDone())) {
      Coming next = coming.removeFirst();
      try {
        JobInfo job = CustodyClient.await(next.job());
        // A stranded job's chain takes no Retire. Its zone lists it until it is retired.
        boolean isGone =
            job.getStatus() == Status.STRANDED ? !next.listed() : job.getStatus() == Status.RETIRED;
        if (!isGone) {
          each.accept(job);
        }
      } catch (CustodyException e) {
        silentZones.putIfAbsent(next.zone(), e);
      }
    }
  }
}
