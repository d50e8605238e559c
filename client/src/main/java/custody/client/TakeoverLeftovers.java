package custody.client;

import static custody.client.CustodyClient.await;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import custody.api.Absence;
import custody.api.GetTakeoverObstaclesRequest;
import custody.api.Head;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds out why a takeover has left jobs behind, from each zone that could have saved them. */
final class TakeoverLeftovers {
  private final CustodyClient client;
  private final String absentZone;
  private final Map<String, Absence> absences = new HashMap<>();

  /** Each zone that cannot be asked, with the reason that stands in for its answers. */
  private final Map<String, String> unasked = new HashMap<>();

  /** Why a job is left, if no zone gives a reason. */
  private final String otherwise;

  TakeoverLeftovers(CustodyClient client, String absentZone) {
    this.client = client;
    this.absentZone = absentZone;
    var sink = await(client.sink().info());
    otherwise =
        sink.getEndedAbsencesList().stream().anyMatch(it -> it.getZone().equals(absentZone))
            ? absentZone + " is back, and keeps it"
            : "no standby has heard that " + absentZone + " is absent";
    for (Absence absence : sink.getAbsencesList()) {
      absences.put(absence.getZone(), absence);
      unasked.put(absence.getZone(), absence.getZone() + " is absent too");
    }
    sink.getFederation().getZonesList().stream()
        .filter(Site::getWrittenOff)
        .forEach(zone -> unasked.put(zone.getName(), zone.getName() + " is written off"));
  }

  List<Takeover.Left> explain(List<SinkJob> jobs) {
    var reasons = new HashMap<String, Set<String>>();
    var jobsByZone = new TreeMap<String, List<SinkJob>>();
    for (SinkJob job : jobs) {
      Head head = job.getHead();
      zonesFor(head)
          .forEach(zone -> jobsByZone.computeIfAbsent(zone, _ -> new ArrayList<>()).add(job));
      if (head.getType() == RecordType.SEAL) {
        add(
            reasons,
            head,
            "its move from %s to %s has no verdict".formatted(head.getZone(), head.getPeer()));
      }
    }
    jobsByZone.forEach((zone, some) -> {
      for (List<SinkJob> page : Lists.partition(some, Limits.OBSTACLE_HEADS)) {
        Streams.forEachPair(
            page.stream(),
            ask(zone, page).stream(),
            (job, why) -> add(reasons, job.getHead(), why));
      }
    });
    Set<String> fallback = Set.of(otherwise);
    return jobs.stream()
        .map(job ->
            new Takeover.Left(job, String.join("; ", reasons.getOrDefault(job.getJob(), fallback))))
        .toList();
  }

  private static void add(Map<String, Set<String>> reasons, Head head, String why) {
    if (!why.isEmpty()) {
      reasons.computeIfAbsent(head.getJob(), _ -> new LinkedHashSet<>()).add(why);
    }
  }

  /**
   * Both ends of the job's move, if it is moving, and the standbys of the zone that last ran it.
   */
  private Stream<String> zonesFor(Head head) {
    boolean isAborted = head.getType() == RecordType.ABORT;
    boolean isMoving = isAborted || head.getType() == RecordType.SEAL;
    Absence ofHolder =
        absences.getOrDefault(
            isAborted ? head.getPeer() : head.getZone(), Absence.getDefaultInstance());
    return Stream.concat(
            isMoving ? Stream.of(head.getZone(), head.getPeer()) : Stream.empty(),
            ofHolder.getStandbysList().stream())
        .filter(zone -> !zone.equals(absentZone))
        .distinct();
  }

  private List<String> ask(String zone, List<SinkJob> jobs) {
    if (!unasked.containsKey(zone)) {
      var question = GetTakeoverObstaclesRequest.newBuilder();
      jobs.forEach(job -> question.addHeads(job.getHead()).addSaltTags(job.getSaltTag()));
      var request = Request.newBuilder().setGetTakeoverObstacles(question);
      try {
        return await(client.call(zone, request.build())).getGetTakeoverObstacles().getReasonsList();
      } catch (CustodyException e) {
        unasked.put(zone, zone + " cannot be asked: " + e.getMessage());
      }
    }
    return Collections.nCopies(jobs.size(), unasked.get(zone));
  }
}
