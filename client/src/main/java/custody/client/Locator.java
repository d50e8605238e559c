package custody.client;

import static custody.client.CustodyClient.await;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import custody.api.GetHeadsRequest;
import custody.api.GetJobRequest;
import custody.api.Head;
import custody.api.JobInfo;
import custody.api.MoveRequest;
import custody.api.PausedJobs;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.Site;
import custody.lineage.Labels;
import io.grpc.Status;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a job: by the sink's head, or by asking every zone. Its methods block. */
final class Locator {
  private static final Duration SHORT_PATIENCE = Duration.ofSeconds(3);
  private static final int MAX_HOPS = 8;
  private static final int MAX_SEARCHES = 5;

  /** The reads at one shard for the moves to one destination. */
  private record Line(String shard, String destination) {}

  /** The job as its shard has it, or else why that is unknown. */
  record AtSink(@Nullable SinkJob job, String problem) {}

  private final CustodyClient client;
  private final Batches<Line, SinkJob> batches =
      new Batches<>((line, jobs, timeout) -> heads(line.shard(), jobs, timeout));

  Locator(CustodyClient client) {
    this.client = client;
  }

  JobInfo locate(String job) {
    return locate(job, askSink(job));
  }

  JobInfo locate(String job, AtSink atSink) {
    SinkJob known = atSink.job();
    return known == null
        ? askEveryZone(job).toBuilder().setSinkProblem(atSink.problem()).build()
        : withSinksPart(find(job, known), known);
  }

  /**
   * The same, for a caller who acts on what it sees. J8: the holder first stops the instructions
   * that timed out, or says that it cannot, and only then is the inbox read.
   */
  JobInfo describe(String job) {
    AtSink atSink = askSinkOnceShipped(job);
    JobInfo found = locate(job, atSink);
    boolean isSealed = found.getStatus() == JobInfo.Status.SEALED;
    if (atSink.job() == null
        || found.getStatus() == JobInfo.Status.RETIRED
        || !(isSettled(found) || isSealed)) {
      return found;
    }
    JobInfo looked = await(client.zone(found.getZone()).job(job));
    boolean mayTakeInstructions = atSink.job().hasLive() || atSink.job().getLastStep() == 0;
    String further = isSealed && mayTakeInstructions ? lookWhereItIsGoing(found) : "";
    AtSink after = askSinkOnceShipped(job);
    // The sink takes nothing from a zone that the job has left.
    JobInfo seen =
        after.job() == null || looked.getStatus() == JobInfo.Status.DEPARTED
            ? locate(job, after)
            : withSinksPart(looked, after.job());
    return further.isEmpty()
        ? seen
        : seen.toBuilder()
            .setProblem(seen.getProblem().isEmpty() ? further : seen.getProblem() + "; " + further)
            .build();
  }

  /**
   * A sealed job's destination may have admitted it, and sent the sink an instruction. Returns why
   * that may still arrive, or "".
   */
  private String lookWhereItIsGoing(JobInfo sealed) {
    var get = Request.newBuilder().setGetJob(GetJobRequest.newBuilder().setJob(sealed.getJob()));
    var asked = new HashSet<>(Set.of(sealed.getZone()));
    for (JobInfo at = sealed;
        at.getStatus() == JobInfo.Status.SEALED && asked.add(at.getDestination()); ) {
      String zone = at.getDestination();
      Reply reply =
          client
              .call(zone, get.build(), shortPatience())
              .exceptionally(_ -> Reply.getDefaultInstance())
              .join();
      at = reply.getGetJob();
      if (!reply.hasGetJob() || !at.getSinkProblem().isEmpty()) {
        return "%s or its link to the sink is silent, so an instruction that timed out there may still arrive"
            .formatted(zone);
      }
    }
    return "";
  }

  /** It shows nothing that a recovery could undo. */
  private AtSink askSinkOnceShipped(String job) {
    AtSink atSink = askSink(job);
    SinkJob known = atSink.job();
    if (known == null || !known.getUnshipped()) {
      return atSink;
    }
    var get = GetHeadsRequest.newBuilder().addJobs(job).setOnceShipped(true);
    AtSink shipped = askSink(job, shard -> heads(shard, get, shortPatience()).get(job));
    if (shipped.job() == null
        && known.getHeadUnshipped()
        && known.getHead().getType() == RecordType.RETIRE) {
      throw CustodyException.unanswered(
          Status.Code.UNAVAILABLE,
          "the end of the job \"%s\" is not in the off-site log yet: %s"
              .formatted(job, shipped.problem()));
    }
    return shipped;
  }

  static JobInfo withSinksPart(JobInfo job, SinkJob atSink) {
    JobInfo.Builder whole =
        PausedJobs.mark(job.toBuilder(), atSink.getPaused())
            .setLastStep(atSink.getLastStep())
            .setDueMs(atSink.getDueMs())
            .setVersion(atSink.getVersions().getVersion());
    return (atSink.hasLive() ? whole.setLive(atSink.getLive()) : whole).build();
  }

  private JobInfo find(String job, SinkJob atSink) {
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
    } else if (!atSink.hasHead() && isOnlyReserved(job, atSink.getReservedBy())) {
      throw unknown(job, atSink);
    }
    return follow(job, atSink.hasHead() ? atSink.getHead().getZone() : atSink.getReservedBy());
  }

  /** Its zone may not know yet that it was restored, so the others are asked too. */
  private boolean isOnlyReserved(String job, String by) {
    return !client.isWrittenOff(by)
        && neverHad(await(ask(by, job)))
        && askAll(job).stream().map(CustodyClient::await).allMatch(Locator::neverHad);
  }

  private static boolean neverHad(JobInfo info) {
    return info.getStatus() == JobInfo.Status.DEPARTED
        && info.getDestination().isEmpty()
        && !info.getZoneRestored();
  }

  /**
   * Unknown if the job's shard does not answer soon, or refuses because it may be out of date.
   * Throws if it has never heard of the job.
   */
  AtSink askSink(String job) {
    return askSink(job, shard -> askAlone(shard, job));
  }

  /** The same, in one call with other moves to the same destination. */
  AtSink askSink(MoveRequest move) {
    String job = move.getJob();
    return askSink(
        job,
        shard -> {
          try {
            return batches.get(job, new Line(shard, move.getTo()), shortPatience());
          } catch (CustodyException e) {
            if (e.code() != Status.Code.INVALID_ARGUMENT) {
              throw e;
            }
            return askAlone(shard, job); // The bad id may be another job's.
          }
        });
  }

  private AtSink askSink(String job, Function<String, @Nullable SinkJob> askShard) {
    SinkJob found;
    try {
      found = askShard.apply(client.directory().shards().siteOf(job));
    } catch (CustodyException e) {
      return new AtSink(null, e.getMessage());
    }
    if (found == null) {
      throw unknown(job);
    } else if (found.getReleased() || (found.getReservedBy().isEmpty() && !found.hasHead())) {
      throw unknown(job, found);
    }
    if (!found.getStrandedBy().isEmpty()) {
      client.onWrittenOff(found.getStrandedBy());
    }
    return new AtSink(found, "");
  }

  private @Nullable SinkJob askAlone(String shard, String job) {
    return heads(shard, List.of(job), shortPatience()).get(job);
  }

  private Map<String, SinkJob> heads(String shard, List<String> jobs, Duration timeout) {
    return heads(shard, GetHeadsRequest.newBuilder().addAllJobs(jobs), timeout);
  }

  private Map<String, SinkJob> heads(String shard, GetHeadsRequest.Builder get, Duration timeout) {
    Reply reply = await(client.call(shard, Request.newBuilder().setGetHeads(get).build(), timeout));
    var byId = new HashMap<String, SinkJob>();
    Streams.forEachPair(
        get.getJobsList().stream(), reply.getGetHeads().getJobsList().stream(), byId::put);
    return byId;
  }

  private Duration shortPatience() {
    return Comparators.min(client.timeout(), SHORT_PATIENCE);
  }

  /** By zone, what each that answers soon says of the job. The holder is not asked again. */
  Map<String, JobInfo> sightsOf(JobInfo real) {
    var get =
        Request.newBuilder()
            .setGetJob(GetJobRequest.newBuilder().setJob(real.getJob()).setWithoutSink(true));
    var others = zonesInService().filter(zone -> !zone.equals(real.getZone())).toList();
    var sights = new TreeMap<>(Map.of(real.getZone(), real));
    Maps.toMap(others, zone -> client.call(zone, get.build(), shortPatience()))
        .forEach((zone, answer) -> {
          Reply reply = answer.exceptionally(_ -> Reply.getDefaultInstance()).join();
          if (reply.hasGetJob()) {
            sights.put(zone, reply.getGetJob());
          }
        });
    return sights;
  }

  Stream<String> zonesInService() {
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

  static boolean isSettled(JobInfo info) {
    return switch (info.getStatus()) {
      case WAITING, RUNNING, FAILED, LOST, RETIRED -> true;
      case SEALED, DEPARTED, DISPUTED, STRANDED, STATUS_UNSPECIFIED, UNRECOGNIZED -> false;
    };
  }

  private CompletableFuture<JobInfo> ask(String zone, String job) {
    return client.zone(listed(client, job, zone)).jobWithoutSink(job);
  }

  /** Returns the name of a zone that another site gave for the job, if the client can reach it. */
  static String listed(CustodyClient client, String job, String zone) {
    if (client.directory().site(zone) == null) {
      throw CustodyException.refused(
          Status.Code.UNAVAILABLE,
          "the job \"%s\" has gone to %s, which the federation file lacks: get the newest file"
              .formatted(job, zone));
    }
    return zone;
  }

  /** For a job of which the sink has no record. */
  static CustodyException unknown(String job, SinkJob atSink) {
    return atSink.getMayBeInCount() == 0
        ? unknown(job)
        : CustodyException.unanswered(Status.Code.UNAVAILABLE, SinkClient.doubtAbout(atSink));
  }

  static CustodyException unknown(String job) {
    return CustodyException.refused(
        Status.Code.NOT_FOUND, "there is no job \"" + job + "\": check the id, or create it");
  }
}
