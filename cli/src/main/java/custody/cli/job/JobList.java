package custody.cli.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.Head;
import custody.api.JobInfo;
import custody.api.JobInfo.Status;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.Shards;
import custody.api.SinkJob;
import custody.api.Site;
import custody.cli.Sites;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.client.StoppedZones;
import custody.lineage.Labels;
import custody.lineage.Succession;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists each job once while jobs move. Zones' pages are read at different times, so a moving job
 * can be on two of them or on none. The sink's list of heads misses none, and a job that only it
 * has is looked up. So is one that a zone lists against the sink's word, since that zone may have
 * been restored. A disputed copy is not the job, so it has a row of its own.
 */
final class JobList {
  private static final int LOOKUPS_AHEAD = 2000;

  /** What a zone lists, or else the sink's head. */
  record Sighting(JobInfo job, @Nullable Head head) {}

  private static final Comparator<Sighting> BY_ID =
      Comparator.comparing(
          it -> it.job().getJobBytes(), ByteString.unsignedLexicographicalComparator());

  /** One job's rows as zones list them, and the head by which to look it up, if it must be. */
  record Choice(List<JobInfo> rows, @Nullable Head toLookUp) {}

  private record Coming(String zone, boolean listed, CompletableFuture<JobInfo> job) {}

  private final CustodyClient client;
  private final Map<String, String> labels;
  private final ArrayDeque<Coming> coming = new ArrayDeque<>();
  private final Map<String, CustodyException> silentSites = new HashMap<>();
  private final Map<String, CustodyException> stoppedZones = new HashMap<>();
  private final List<Sighting> ofOneJob = new ArrayList<>();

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
          site -> zone == null ? noneIfStopped(site, sightings(site)) : withPauses(sightings(site)),
          BY_ID,
          sighting -> {
            if (!ofOneJob.isEmpty() && BY_ID.compare(ofOneJob.getFirst(), sighting) != 0) {
              endJob();
              passOn(LOOKUPS_AHEAD, each);
            }
            ofOneJob.add(sighting);
          });
    } finally {
      endJob();
      passOn(0, each);
    }
    if (!silentSites.isEmpty()) {
      throw silentSites.values().iterator().next();
    }
  }

  private Stream<Sighting> sightings(String site) {
    if (!Shards.isSink(site)) {
      return client.zone(site).jobsWithoutSink(labels).map(job -> new Sighting(job, null));
    }
    return headsOf(site)
        .filter(job -> job.hasHead() && hasLabels(job.getHead(), labels))
        .map(job ->
            new Sighting(
                JobInfo.newBuilder().setJob(job.getJob()).setPaused(job.getPaused()).build(),
                job.getHead()));
  }

  /** A job that the sink puts in such a zone all the same fails the list at its end. */
  private Stream<Sighting> noneIfStopped(String site, Stream<Sighting> listed) {
    Iterator<Sighting> all = listed.iterator();
    return Streams.stream(
        new AbstractIterator<Sighting>() {
          @Override
          protected @Nullable Sighting computeNext() {
            try {
              return all.hasNext() ? all.next() : endOfData();
            } catch (CustodyException e) {
              if (!StoppedZones.isWhy(e)) {
                throw e;
              }
              stoppedZones.put(site, e);
              return endOfData();
            }
          }
        });
  }

  /** A merge reads ahead, so a shard's failure is noted before any row that it lacks is ended. */
  private Stream<SinkJob> headsOf(String shard) {
    Iterator<SinkJob> heads = client.sink().shard(shard).heads().iterator();
    return Streams.stream(
        new AbstractIterator<SinkJob>() {
          @Override
          protected @Nullable SinkJob computeNext() {
            try {
              return heads.hasNext() ? heads.next() : endOfData();
            } catch (CustodyException e) {
              silentSites.put(shard, e);
              throw e;
            }
          }
        });
  }

  /** Only the sink knows of a pause. If it cannot tell, the list goes on, and fails at its end. */
  private Stream<Sighting> withPauses(Stream<Sighting> ofAZone) {
    return ofAZone
        .map(Sighting::job)
        .gather(Gatherers.windowFixed(Limits.PAGE_ITEMS))
        .flatMap(this::withPauses)
        .map(job -> new Sighting(job, null));
  }

  private Stream<JobInfo> withPauses(List<JobInfo> page) {
    if (!silentSites.containsKey(Caller.SINK)) {
      try {
        List<String> ids = page.stream().map(JobInfo::getJob).toList();
        List<CompletableFuture<SinkJob>> heads =
            CustodyClient.await(client.sink().heads(ids)).stream()
                .map(this::withLastingPause)
                .toList();
        return Streams.zip(
            page.stream(),
            heads.stream().map(CustodyClient::await).toList().stream(),
            (job, atSink) -> job.toBuilder().setPaused(atSink.getPaused()).build());
      } catch (CustodyException e) {
        silentSites.put(Caller.SINK, e);
      }
    }
    String problem = requireNonNull(silentSites.get(Caller.SINK)).getMessage();
    return page.stream().map(job -> job.toBuilder().setSinkProblem(problem).build());
  }

  /** A recovery of the sink could undo a pause that its off-site log lacks. */
  private CompletableFuture<SinkJob> withLastingPause(SinkJob job) {
    return job.getPaused() && job.getHeadUnshipped()
        ? client.sink().shippedHead(job.getJob())
        : CompletableFuture.completedFuture(job);
  }

  /** Whether the sink has a record of a job with exactly this id. */
  static boolean exists(CustodyClient client, String job) {
    return CustodyClient.await(client.sink().heads(List.of(job))).stream()
        .anyMatch(SinkJob::hasHead);
  }

  /** Whether the job is alive, and has all these labels. */
  static boolean isWanted(SinkJob job, Map<String, String> labels) {
    return job.hasHead()
        && job.getHead().getType() != RecordType.RETIRE
        && hasLabels(job.getHead(), labels);
  }

  private static boolean hasLabels(Head head, Map<String, String> labels) {
    return labels.isEmpty()
        || Labels.decode(head.getLabels()).entrySet().containsAll(labels.entrySet());
  }

  static Choice choose(List<Sighting> sightings) {
    Head head =
        sightings.stream().map(Sighting::head).filter(Objects::nonNull).findAny().orElse(null);
    var rows = new ArrayList<JobInfo>();
    JobInfo best = null;
    boolean isFound = false;
    for (Sighting sighting : sightings) {
      JobInfo job = sighting.job();
      if (job.getStatus() == Status.DISPUTED) {
        rows.add(job);
        isFound |= head != null && head.getZone().equals(job.getZone());
      } else if (sighting.head() == null && (head == null || agrees(job, head))) {
        best = best == null || job.getEpoch() > best.getEpoch() ? job : best;
        isFound = true;
      }
    }
    if (best != null) {
      rows.addFirst(best);
    }
    boolean hasEnded = head != null && head.getType() == RecordType.RETIRE;
    return new Choice(rows, isFound || hasEnded ? null : head);
  }

  private static boolean agrees(JobInfo job, Head head) {
    return job.getStatus() == Status.STRANDED || Succession.involves(head, Set.of(job.getZone()));
  }

  private void endJob() {
    Choice choice = choose(ofOneJob);
    // Only the sink knows of every pause.
    boolean isPaused = ofOneJob.stream().anyMatch(it -> it.job().getPaused());
    boolean isAtSink = ofOneJob.stream().anyMatch(it -> it.head() != null);
    ofOneJob.clear();
    for (JobInfo listed : choice.rows()) {
      JobInfo.Builder whole = listed.toBuilder().setPaused(isPaused);
      CustodyException silence =
          silentSites.get(client.directory().shards().siteOf(listed.getJob()));
      if (silence != null && !isAtSink) {
        whole.setSinkProblem(silence.getMessage());
      }
      JobInfo row = whole.build();
      coming.add(new Coming(row.getZone(), true, CompletableFuture.completedFuture(row)));
    }
    Head head = choice.toLookUp();
    if (head != null && stoppedZones.containsKey(head.getZone())) {
      silentSites.put(head.getZone(), stoppedZones.get(head.getZone()));
    }
    if (head != null && !isWrittenOff(head.getZone()) && !silentSites.containsKey(head.getZone())) {
      coming.add(new Coming(head.getZone(), false, client.locate(head.getJob())));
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
        silentSites.putIfAbsent(next.zone(), e);
      }
    }
  }
}
