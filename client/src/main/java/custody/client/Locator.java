package custody.client;

import static custody.client.CustodyClient.await;

import com.google.common.collect.Comparators;
import custody.api.GetHeadsRequest;
import custody.api.GetJobRequest;
import custody.api.Head;
import custody.api.JobInfo;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.Site;
import custody.lineage.Labels;
import io.grpc.Status;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a job: by the sink's head, or by asking every zone. Its methods block. */
final class Locator {
  private static final Duration SHORT_PATIENCE = Duration.ofSeconds(3);
  private static final int MAX_HOPS = 8;
  private static final int MAX_SEARCHES = 5;

  private final CustodyClient client;

  Locator(CustodyClient client) {
    this.client = client;
  }

  JobInfo locate(String job) {
    return locate(job, askSink(job));
  }

  JobInfo locate(String job, @Nullable SinkJob atSink) {
    if (atSink == null) {
      return askEveryZone(job);
    }
    // Only the sink knows of every write-off, and a job's last zone may since have been lost.
    Head head = atSink.getHead();
    if (!atSink.getStrandedBy().isEmpty()) {
      JobInfo kept = keptOutside(job);
      return stranded(kept == null ? describe(head) : kept.toBuilder(), atSink.getStrandedBy());
    } else if (head.getType() == RecordType.RETIRE) {
      return describe(head).setStatus(JobInfo.Status.RETIRED).build();
    } else if (atSink.hasHead() && head.getZone().equals(atSink.getDeclaredLost())) {
      throw CustodyException.refused(
          Status.Code.UNAVAILABLE,
          "the job \"%s\" was last in %s, which is declared lost: ask again once that write-off is final"
              .formatted(job, head.getZone()));
    }
    return follow(job, atSink.hasHead() ? atSink.getHead().getZone() : atSink.getReservedBy());
  }

  /**
   * Null if the job's shard does not answer soon, or refuses because it may be out of date. Throws
   * if it has never heard of the job.
   */
  @Nullable SinkJob askSink(String job) {
    var request = Request.newBuilder().setGetHeads(GetHeadsRequest.newBuilder().addJobs(job));
    Reply reply = askShard(job, request);
    if (reply == null) {
      return null;
    }
    List<SinkJob> heads = reply.getGetHeads().getJobsList();
    if (heads.isEmpty()
        || heads.getFirst().getReleased()
        || (heads.getFirst().getReservedBy().isEmpty() && !heads.getFirst().hasHead())) {
      throw unknown(job);
    }
    if (!heads.getFirst().getStrandedBy().isEmpty()) {
      client.onWrittenOff(heads.getFirst().getStrandedBy());
    }
    return heads.getFirst();
  }

  private @Nullable Reply askShard(String job, Request.Builder request) {
    try {
      return await(
          client.call(client.directory().shards().siteOf(job), request.build(), shortPatience()));
    } catch (CustodyException e) {
      return null;
    }
  }

  private Duration shortPatience() {
    return Comparators.min(client.timeout(), SHORT_PATIENCE);
  }

  /** Another zone that lists the job as its own, among those that answer soon. */
  @Nullable String zoneWithFalseCopyOf(JobInfo real) {
    var get = Request.newBuilder().setGetJob(GetJobRequest.newBuilder().setJob(real.getJob()));
    List<CompletableFuture<Reply>> answers =
        zonesInService()
            .filter(zone -> !zone.equals(real.getZone()))
            .map(zone -> client.call(zone, get.build(), shortPatience()))
            .toList();
    return answers.stream()
        .map(answer -> answer.exceptionally(_ -> Reply.getDefaultInstance()).join().getGetJob())
        // With a higher epoch, it is the real job that has just moved there.
        .filter(it ->
            it.getStatus() == JobInfo.Status.DISPUTED
                || (isSettled(it) && it.getEpoch() <= real.getEpoch()))
        .map(JobInfo::getZone)
        .findFirst()
        .orElse(null);
  }

  private Stream<String> zonesInService() {
    return client.directory().zones().stream()
        .map(Site::getName)
        .filter(zone -> !client.isWrittenOff(zone));
  }

  /** Starts at a zone that may have had the job, and goes where each says that it went. */
  JobInfo follow(String job, String zone) {
    for (int hop = 0; hop < MAX_HOPS && !zone.isEmpty(); hop++) {
      if (client.isWrittenOff(zone)) {
        JobInfo kept = keptOutside(job);
        return kept != null ? kept : stranded(JobInfo.newBuilder().setJob(job).setZone(zone), zone);
      }
      var info = await(ask(zone, job));
      if (info.getStatus() != JobInfo.Status.DEPARTED) {
        return info;
      }
      zone = info.getDestination();
    }
    return askEveryZone(job);
  }

  /** The job as the zone that kept it last sees it, if one that is not written off did. */
  private @Nullable JobInfo keptOutside(String job) {
    return askAll(job).stream()
        .map(CustodyClient::await)
        .filter(info -> info.getStatus() != JobInfo.Status.DEPARTED)
        .max(Comparator.comparingLong(JobInfo::getEpoch))
        .orElse(null);
  }

  private static JobInfo.Builder describe(Head head) {
    return JobInfo.newBuilder()
        .setJob(head.getJob())
        .setZone(head.getZone())
        .setEpoch(head.getEpoch())
        .setKind(head.getKind())
        .putAllLabels(Labels.decode(head.getLabels()));
  }

  private static JobInfo stranded(JobInfo.Builder job, String lostZone) {
    return job.setStatus(JobInfo.Status.STRANDED)
        .clearWorker()
        .setProblem(whyStranded(lostZone))
        .build();
  }

  static String whyStranded(String lostZone) {
    return lostZone + " is written off, so the job never pays again";
  }

  private List<CompletableFuture<JobInfo>> askAll(String job) {
    return zonesInService().map(zone -> ask(zone, job)).toList();
  }

  private JobInfo askEveryZone(String job) {
    // Zones answer at different moments, so a job on the move can slip between them.
    for (int search = 0; search < MAX_SEARCHES; search++) {
      var answers = askAll(job);
      var holder = firstHolder(answers);
      if (holder != null) {
        return holder;
      }
      var heard =
          answers.stream()
              .filter(it -> !it.isCompletedExceptionally())
              .map(CompletableFuture::join)
              .toList();
      var inDoubt =
          heard.stream()
              .filter(info -> info.getStatus() != JobInfo.Status.DEPARTED)
              .max(Comparator.comparingLong(JobInfo::getEpoch));
      if (inDoubt.isEmpty() || inDoubt.get().getZoneRestored()) {
        answers.forEach(CustodyClient::await); // A zone that did not answer may hold it.
      }
      if (inDoubt.isPresent()) {
        return inDoubt.get();
      }
      if (heard.stream().allMatch(info -> info.getDestination().isEmpty())) {
        break;
      }
    }
    // It may be in a zone that is written off, or that the federation file lacks.
    throw CustodyException.refused(
        Status.Code.UNAVAILABLE,
        "no zone that was asked has the job \"%s\" just now: see `custody status`, and try again. If this lasts, `custody audit` shows whether a restored zone has forgotten it"
            .formatted(job));
  }

  /** Returns as soon as one zone has the job for certain, or null once all have answered. */
  private static @Nullable JobInfo firstHolder(List<CompletableFuture<JobInfo>> answers) {
    var holder = new CompletableFuture<@Nullable JobInfo>();
    var checked =
        answers.stream()
            .map(answer ->
                answer.thenApply(
                    info -> isSettled(info) && !info.getZoneRestored() && holder.complete(info)))
            .toArray(CompletableFuture[]::new);
    var _ = CompletableFuture.allOf(checked).handle((_, _) -> holder.complete(null));
    return holder.join();
  }

  private static boolean isSettled(JobInfo info) {
    return switch (info.getStatus()) {
      case WAITING, RUNNING, FAILED, RETIRED -> true;
      case SEALED, DEPARTED, DISPUTED, STRANDED, STATUS_UNSPECIFIED, UNRECOGNIZED -> false;
    };
  }

  private CompletableFuture<JobInfo> ask(String zone, String job) {
    if (client.directory().site(zone) == null) {
      throw CustodyException.refused(
          Status.Code.UNAVAILABLE,
          "the job \"%s\" has gone to %s, which the federation file lacks: get the newest file"
              .formatted(job, zone));
    }
    return client.zone(zone).job(job);
  }

  private static CustodyException unknown(String job) {
    return CustodyException.refused(
        Status.Code.NOT_FOUND, "there is no job \"" + job + "\": check the id, or create it");
  }
}
