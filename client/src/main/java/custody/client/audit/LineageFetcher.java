package custody.client.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import custody.api.Limits;
import custody.api.SinkJob;
import custody.client.audit.Lineage.Status;
import custody.client.audit.ZoneRecords.Scope;
import custody.lineage.CertifiedRecord;
import custody.lineage.LineageException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the lineages of up to a page of jobs. The sink's head is read first: every record up to
 * it is already certified and never changes, so jobs may keep moving meanwhile.
 */
final class LineageFetcher {
  private final Inquiry inquiry;

  private record Answer(List<String> jobs, List<CertifiedRecord> records, @Nullable String fault) {}

  LineageFetcher(Inquiry inquiry) {
    this.inquiry = inquiry;
  }

  /** One lineage for each job, in order. */
  List<Lineage> fetch(List<String> jobs) {
    if (jobs.stream().anyMatch(job -> job.isEmpty() || job.length() > Limits.NAME_CHARS)) {
      throw new IllegalArgumentException("a job id has 1 to " + Limits.NAME_CHARS + " characters");
    }
    List<SinkJob> heads = inquiry.heads(jobs);
    var found = new HashMap<String, Lineage>();
    heads.stream()
        .filter(job -> !job.hasHead())
        .forEach(job -> found.put(job.getJob(), unknown(job.getJob())));
    fetchUpTo(heads).forEach(lineage -> found.put(lineage.job(), lineage));
    return jobs.stream()
        .map(job -> Objects.requireNonNullElseGet(found.get(job), () -> headless(job)))
        .toList();
  }

  /** One lineage for each job that has a head. */
  List<Lineage> fetchUpTo(List<SinkJob> heads) {
    var trails = new LinkedHashMap<String, Trail>();
    heads.stream()
        .filter(SinkJob::hasHead)
        .forEach(job -> trails.put(job.getJob(), new Trail(job)));
    followLeads(trails);
    // A new leader serves a record only once it has a certificate of its own that covers it.
    var _ = inquiry.persist(() -> askWritersAgain(trails));
    ask(
        trails,
        Scope.WITH_COPIES,
        trail -> trail.missingWriter() == null ? List.of() : inquiry.zones());
    // Copies can lead on to zones whose part of the chain was hidden behind an unreachable one.
    followLeads(trails);
    return trails.values().stream().map(trail -> trail.judge(inquiry)).toList();
  }

  /** Each record names the other end of its hop, so only the zones on a chain need be asked. */
  private void followLeads(Map<String, Trail> trails) {
    boolean asked;
    do {
      asked = ask(trails, Scope.OWN, Trail::takeLeads);
    } while (asked);
  }

  /** Returns whether no record is missing from a zone that answers. */
  private boolean askWritersAgain(Map<String, Trail> trails) {
    ask(trails, Scope.OWN, this::reachableWriter);
    followLeads(trails);
    return trails.values().stream().allMatch(trail -> reachableWriter(trail).isEmpty());
  }

  private List<String> reachableWriter(Trail trail) {
    String writer = trail.missingWriter();
    return writer == null || inquiry.whyUnreachable(writer) != null ? List.of() : List.of(writer);
  }

  /**
   * Asks each trail's zones about it, in one call for each zone. Returns whether there were any.
   */
  private boolean ask(
      Map<String, Trail> trails, Scope scope, Function<Trail, List<String>> zonesOf) {
    Map<String, List<String>> jobsByZone =
        trails.values().stream()
            .flatMap(
                trail -> zonesOf.apply(trail).stream().map(zone -> Map.entry(zone, trail.job())))
            .collect(groupingBy(Map.Entry::getKey, mapping(Map.Entry::getValue, toList())));
    for (Answer answer :
        Inquiry.concurrently(jobsByZone.entrySet(), e -> ask(e.getKey(), e.getValue(), scope))) {
      for (CertifiedRecord record : answer.records()) {
        Trail trail = trails.get(record.record().getJob());
        if (trail != null) {
          trail.add(record);
        }
      }
      String fault = answer.fault();
      if (fault != null) {
        answer.jobs().forEach(job -> Objects.requireNonNull(trails.get(job)).reject(fault));
      }
    }
    return !jobsByZone.isEmpty();
  }

  private Answer ask(String zone, List<String> jobs, Scope scope) {
    try {
      return new Answer(jobs, ZoneRecords.fetch(inquiry, zone, jobs, scope), null);
    } catch (LineageException e) {
      return new Answer(jobs, List.of(), e.getMessage());
    }
  }

  private Lineage headless(String job) {
    String why = inquiry.whyUnreachable(inquiry.shards().siteOf(job));
    return why == null
        ? unknown(job)
        : new Lineage(
            job, Status.INCOMPLETE, "the head is missing because " + why, null, List.of(), "");
  }

  private static Lineage unknown(String job) {
    String problem = "the sink has no record of the job " + job + "; check its id";
    return new Lineage(job, Status.UNKNOWN_JOB, problem, null, List.of(), "");
  }
}
