package custody.client.audit;

import static java.util.stream.Collectors.groupingBy;

import custody.api.GetJobRequest;
import custody.api.Head;
import custody.api.JobInfo;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.client.audit.Census.Page;
import custody.client.audit.Finding.Check;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each job is held where the sink says, and nowhere else.
 *
 * <p>The lists are read at different times, so a moving job can show in two zones or in none. Such
 * a job is looked at again: the sink first, then the zones. A zone commits a record before the sink
 * hears of it, so in that order a zone may be ahead of the head but never behind it, however fast
 * the job moves.
 */
final class HolderCheck {
  private final Inquiry inquiry;

  HolderCheck(Inquiry inquiry) {
    this.inquiry = inquiry;
  }

  List<Finding> run(Page page) {
    Map<String, List<JobInfo>> suspects =
        new HashMap<>(page.claims().stream().collect(groupingBy(JobInfo::getJob)));
    for (SinkJob job : page.heads()) {
      if (agree(job.getHead(), suspects.computeIfAbsent(job.getJob(), _ -> List.of()))) {
        suspects.remove(job.getJob());
      }
    }
    var findings = new ArrayList<Finding>();
    for (List<String> jobs :
        suspects.keySet().stream()
            .sorted()
            .gather(Gatherers.windowFixed(Limits.PAGE_ITEMS))
            .toList()) {
      List<SinkJob> heads = inquiry.heads(jobs);
      inquiry.leaveOutIfTakenOver(zonesBehindATakeover(heads, suspects));
      Inquiry.concurrently(
              heads, job -> lookAgain(job, suspects.getOrDefault(job.getJob(), List.of())))
          .forEach(finding -> finding.ifPresent(findings::add));
    }
    return findings;
  }

  private static List<String> zonesBehindATakeover(
      List<SinkJob> heads, Map<String, List<JobInfo>> claims) {
    return heads.stream()
        .flatMap(job ->
            claims.getOrDefault(job.getJob(), List.of()).stream()
                .filter(
                    it -> it.getEpoch() < Succession.lastTakeoverEpoch(job.getHead().getEpoch())))
        .map(JobInfo::getZone)
        .distinct()
        .toList();
  }

  private static boolean agree(Head head, List<JobInfo> claims) {
    if (!Succession.opensEpoch(head.getType())) {
      return claims.isEmpty();
    }
    return claims.size() == 1 && holds(claims.getFirst()) && isOpenedBy(head, claims.getFirst());
  }

  private Optional<Finding> lookAgain(SinkJob job, List<JobInfo> claims) {
    Set<String> zones = new TreeSet<>();
    claims.forEach(claim -> zones.add(claim.getZone()));
    if (Succession.opensEpoch(job.getHead().getType())) {
      zones.add(job.getHead().getZone());
    }
    var holders = new HashMap<Long, String>();
    for (String zone : zones) {
      var request = GetJobRequest.newBuilder().setJob(job.getJob()).setWithoutSink(true);
      Reply reply = inquiry.ask(zone, Request.newBuilder().setGetJob(request));
      if (reply != null) {
        JobInfo info = reply.getGetJob().toBuilder().setZone(zone).build();
        String problem = contradiction(job, info);
        String other = holds(info) ? holders.put(info.getEpoch(), zone) : null;
        if (problem == null && other != null) {
          problem = other + " and " + zone + " both hold epoch " + info.getEpoch();
        }
        if (problem != null) {
          return Optional.of(new Finding(Check.HOLDER, job.getJob(), problem));
        }
      }
    }
    return Optional.empty();
  }

  /** Why a zone that was asked after the sink cannot honestly have given this answer, or null. */
  private @Nullable String contradiction(SinkJob job, JobInfo info) {
    Head head = job.getHead();
    String zone = info.getZone();
    if (info.getStatus() == JobInfo.Status.DISPUTED) {
      // A zone keeps such a job as disputed for ever, though the fault has been dealt with.
      return inquiry.isWrittenOff(info.getForkedBy())
          ? null
          : zone + " has it as disputed: the sink took another branch of its chain";
    }
    if (info.getStatus() == JobInfo.Status.LOST) {
      return zone + " has lost its state in a restore, so it pays nowhere";
    }
    if (Succession.opensEpoch(head.getType())
        && head.getZone().equals(zone)
        && info.getEpoch() < head.getEpoch()) {
      return "the sink says that "
          + zone
          + " holds epoch "
          + head.getEpoch()
          + ", and "
          + zone
          + " does not know of it";
    }
    if (!holds(info) || isOpenedBy(head, info) || isRetiring(head, info)) {
      return null;
    }
    String claim = zone + " holds epoch " + info.getEpoch();
    if (job.getReservedBy().isEmpty()
        || (info.getEpoch() == 1 && !job.getReservedBy().equals(zone))) {
      return claim + " of an id that the sink did not reserve for it";
    }
    if (info.getEpoch() <= head.getEpoch() || head.getType() == RecordType.RETIRE) {
      return claim
          + ", but the sink's head is a %s by %s at epoch %d"
              .formatted(head.getType(), head.getZone(), head.getEpoch());
    }
    return null;
  }

  /** A zone says that a job has retired only once it has heard so from the sink (R6). */
  private static boolean isRetiring(Head head, JobInfo claim) {
    return head.getType() == RecordType.RETIRE
        && claim.getStatus() == JobInfo.Status.WAITING
        && head.getZone().equals(claim.getZone())
        && head.getEpoch() == claim.getEpoch();
  }

  private static boolean isOpenedBy(Head head, JobInfo claim) {
    return Succession.opensEpoch(head.getType())
        && head.getZone().equals(claim.getZone())
        && head.getEpoch() == claim.getEpoch();
  }

  private static boolean holds(JobInfo info) {
    return switch (info.getStatus()) {
      case WAITING, RUNNING, FAILED -> true;
      case SEALED, DEPARTED, RETIRED, DISPUTED, STRANDED, LOST, STATUS_UNSPECIFIED, UNRECOGNIZED ->
          false;
    };
  }
}
