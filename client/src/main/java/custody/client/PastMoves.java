package custody.client;

import static custody.client.CustodyClient.await;

import custody.api.CustodyRecord;
import custody.api.GetJobRequest;
import custody.api.JobInfo;
import custody.api.MoveRequest;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.Site;
import custody.client.Mover.Pin;
import custody.lineage.Succession;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds where an earlier request went, since only the zone that it went to knows how it ended. Its
 * methods block, and throw {@link CustodyException} if a zone that may know cannot be asked.
 */
record PastMoves(CustodyClient client, RecordBatches batches) {
  /** Where a request's id was sealed, or else where it was refused or is still unanswered. */
  record Earlier(Pin pin, boolean isSealed) {}

  /**
   * What a walk back through a job's zones came upon.
   *
   * @param zones those that were read, which are all that are not lost unless the record was found
   * @param lost a written-off zone that has had the job, or ""
   */
  private record Walk(@Nullable CustodyRecord found, List<String> zones, String lost) {}

  /** Null if a request that has an id is new. */
  @Nullable Earlier earlier(MoveRequest request, Pin now) {
    if (now.epoch() == 1) {
      return null;
    }
    Predicate<CustodyRecord> hasId =
        it -> it.getType() == RecordType.SEAL && it.getRequestId().equals(request.getRequestId());
    Predicate<CustodyRecord> isOwn =
        hasId.and(it ->
            it.getPeer().equals(request.getTo()) && it.getReason().equals(request.getReason()));
    Walk walk = walk(request, now.zone(), hasId);
    // Another request's Seal with this id keeps this one from moving the job, but hides no outcome.
    CustodyRecord withId = walk.found();
    if (withId != null && !isOwn.test(withId)) {
      walk = walk(request, now.zone(), isOwn);
    }
    if (walk.found() != null) {
      return new Earlier(pinOf(walk.found()), true);
    }
    Pin met =
        walk.zones().stream()
            .map(zone -> new Pin(zone, firstEpochAt(zone, request, now)))
            .filter(pin -> pin.epoch() != 0)
            .min(Comparator.comparingLong(Pin::epoch))
            .orElse(null);
    if (met != null) {
      return new Earlier(met, false);
    } else if (!walk.lost().isEmpty() && !client.isWrittenOff(now.zone())) {
      // A job that is still in a lost zone is reported as stranded instead.
      throw lostWith(walk.lost());
    }
    return withId == null ? null : new Earlier(pinOf(withId), true);
  }

  /** The zone that held an epoch which has ended. */
  Pin holderOf(MoveRequest request, String presentZone) {
    long epoch = request.getEpoch();
    Walk walk =
        walk(
            request,
            presentZone,
            it ->
                it.getEpoch() == epoch
                    && (it.getType() == RecordType.SEAL || Succession.opensEpoch(it.getType())));
    if (walk.found() != null) {
      return pinOf(walk.found());
    } else if (!walk.lost().isEmpty()) {
      throw lostWith(walk.lost());
    }
    throw CustodyException.unanswered(
        Status.Code.UNAVAILABLE,
        "the job's zones do not show which of them held epoch %d: see its lineage"
            .formatted(epoch));
  }

  private Pin pinOf(CustodyRecord record) {
    if (client.isWrittenOff(record.getZone())) {
      throw lostWith(record.getZone());
    }
    return new Pin(record.getZone(), record.getEpoch());
  }

  private static CustodyException lostWith(String zone) {
    return CustodyException.unanswered(
        Status.Code.FAILED_PRECONDITION,
        "whether this request was made before cannot be learnt, since the job has been in %s, which is written off:"
                .formatted(zone)
            + " see its lineage, and give its present epoch to move it now");
  }

  /** A zone that has yet to hear that the job has left could still refuse another copy. */
  private long firstEpochAt(String zone, MoveRequest request, Pin now) {
    var get = GetJobRequest.newBuilder().setJob(request.getJob()).setMove(request);
    Request call = Request.newBuilder().setGetJob(get).build();
    Predicate<JobInfo> isFinal =
        job ->
            job.getMoveEpoch() != 0
                || job.getStatus() != JobInfo.Status.SEALED
                || job.getEpoch() >= now.epoch();
    JobInfo job =
        Polling.until(() -> await(client.call(zone, call)).getGetJob(), isFinal, client.timeout());
    if (!isFinal.test(job)) {
      throw CustodyException.unanswered(
          Status.Code.UNAVAILABLE, zone + " has not heard how the job's move ended: try again");
    }
    return job.getMoveEpoch();
  }

  /** Goes from a zone that has had the job, through those that sent it there. */
  private Walk walk(MoveRequest request, String start, Predicate<CustodyRecord> wanted) {
    var zones = new ArrayList<>(List.of(start));
    var read = new ArrayList<String>();
    String lost = "";
    CustodyException unanswered = null;
    for (int next = 0; next < zones.size(); next++) {
      String zone = zones.get(next);
      if (client.isWrittenOff(zone)) {
        // Any zone may have sent it there.
        lost = zone;
        client.directory().zones().stream()
            .map(Site::getName)
            .filter(other -> !zones.contains(other) && !client.isWrittenOff(other))
            .forEach(zones::add);
        continue;
      }
      try {
        var line = new RecordBatches.Line(zone, request.getTo(), !lost.isEmpty());
        for (CustodyRecord record : batches.recordsOf(request.getJob(), line)) {
          if (wanted.test(record)) {
            return new Walk(record, read, lost);
          }
          boolean hasArrived =
              record.getType() == RecordType.ADMIT || record.getType() == RecordType.TAKEOVER;
          if (hasArrived && !zones.contains(record.getPeer())) {
            zones.add(record.getPeer());
          }
        }
        read.add(zone);
      } catch (CustodyException e) {
        // Whatever kept this zone from being read says nothing of an earlier copy of the request.
        unanswered = CustodyException.unanswered(e.code(), e.getMessage());
      }
    }
    if (unanswered != null) {
      throw unanswered;
    }
    return new Walk(null, read, lost);
  }
}
