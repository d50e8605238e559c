package custody.client.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import custody.api.Limits;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.client.Polling;
import custody.client.audit.Lineage.Status;
import custody.client.audit.ZoneRecords.Scope;
import custody.lineage.CertifiedRecord;
import custody.lineage.LineageException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the lineages of up to a page of jobs. The sink's head is read first: every record up to
 * it is already certified and never changes, so jobs may keep moving meanwhile.
 */
final class LineageFetcher {
  private static final Duration CREATE_PATIENCE = Duration.ofSeconds(2);

  private final Inquiry inquiry;

  private record Answer(
      String zone, List<String> jobs, List<CertifiedRecord> records, @Nullable String fault) {}

  LineageFetcher(Inquiry inquiry) {
    this.inquiry = inquiry;
  }

  /**
   * The sink's row of each job, in order. It is empty if the job's shard does not answer, or
   * refuses.
   */
  List<SinkJob> heads(List<String> jobs) {
    if (jobs.stream().anyMatch(job -> job.isEmpty() || job.length() > Limits.NAME_CHARS)) {
      throw new IllegalArgumentException("a job id has 1 to " + Limits.NAME_CHARS + " characters");
    }
    var found = new HashMap<String, SinkJob>();
    inquiry.heads(jobs).forEach(job -> found.put(job.getJob(), job));
    return jobs.stream()
        .map(job -> found.getOrDefault(job, SinkJob.newBuilder().setJob(job).build()))
        .toList();
  }

  /**
   * Leaves out the ids that are only reserved. A job whose Create the sink lacks stays, if its
   * labels are wanted or its zone cannot be asked.
   */
  List<SinkJob> existing(List<SinkJob> jobs, Predicate<String> areLabelsWanted) {
    Map<String, List<String>> reserved =
        jobs.stream()
            .filter(job -> !job.hasHead())
            .collect(groupingBy(SinkJob::getReservedBy, mapping(SinkJob::getJob, toList())));
    var begun = new ArrayList<String>();
    reserved.forEach((zone, ids) -> {
      Answer answer = ask(zone, ids, Scope.OWN);
      if (answer.fault() != null || !inquiry.whyNoWitness(zone).isEmpty()) {
        begun.addAll(ids);
      } else {
        answer.records().stream()
            .map(CertifiedRecord::record)
            .filter(it -> it.getType() == RecordType.CREATE && areLabelsWanted.test(it.getLabels()))
            .forEach(create -> begun.add(create.getJob()));
      }
    });
    // A Create usually reaches the sink within moments.
    var again = new HashMap<String, SinkJob>();
    Polling.until(
            () -> heads(begun), now -> now.stream().allMatch(SinkJob::hasHead), CREATE_PATIENCE)
        .forEach(job -> again.put(job.getJob(), job));
    return jobs.stream()
        .flatMap(job -> Stream.ofNullable(job.hasHead() ? job : again.get(job.getJob())))
        .toList();
  }

  /** One lineage for each job, in order. */
  List<Lineage> fetch(List<SinkJob> jobs) {
    Map<String, Trail> trails = trace(jobs);
    ask(trails, Scope.OWN, trail -> trail.takeUnnamedZones(inquiry));
    return jobs.stream()
        .map(job ->
            job.hasHead()
                ? Objects.requireNonNull(trails.get(job.getJob())).judge(inquiry)
                : headless(job))
        .toList();
  }

  /** A trail for each job that has a head. */
  Map<String, Trail> trace(List<SinkJob> jobs) {
    var trails = new LinkedHashMap<String, Trail>();
    jobs.stream()
        .filter(SinkJob::hasHead)
        .forEach(job -> trails.put(job.getJob(), new Trail(job, inquiry.voidedAborts)));
    followLeads(trails);
    // A new leader serves a record only once it has a certificate of its own that covers it.
    var _ = inquiry.persist(() -> fillGaps(trails));
    return trails;
  }

  /** Each record names the other end of its hop, so only the zones on a chain need be asked. */
  private void followLeads(Map<String, Trail> trails) {
    boolean asked;
    do {
      asked = ask(trails, Scope.OWN, Trail::takeLeads);
    } while (asked);
  }

  /** Returns whether every zone that answers has given all that it wrote. */
  private boolean fillGaps(Map<String, Trail> trails) {
    ask(trails, Scope.OWN, this::debtors);
    followLeads(trails);
    ask(trails, Scope.WITH_COPIES, trail -> trail.takeNeedOfCopies() ? inquiry.zones() : List.of());
    // Copies can lead on to zones whose part of the chain was hidden behind an unreachable one.
    followLeads(trails);
    return trails.values().stream().allMatch(trail -> debtors(trail).isEmpty());
  }

  /** A restored zone will never give what it has forgotten, so it is not waited for. */
  private List<String> debtors(Trail trail) {
    Set<String> zones = trail.withheld(inquiry).keySet();
    return zones.isEmpty() || trail.isBroken()
        ? List.of()
        : zones.stream().filter(zone -> !inquiry.isRestored(zone)).toList();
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
          trail.add(record, answer.zone());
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
      return new Answer(zone, jobs, ZoneRecords.fetch(inquiry, zone, jobs, scope), null);
    } catch (LineageException e) {
      return new Answer(zone, jobs, List.of(), e.getMessage());
    }
  }

  private Lineage headless(SinkJob row) {
    String job = row.getJob();
    String why =
        row.getReservedBy().isEmpty() || row.getReleased()
            ? inquiry.whyUnreachable(inquiry.shards().siteOf(job))
            : row.getReservedBy() + " has begun to create the job, and has yet to tell the sink";
    if (why != null) {
      String problem = "the head is missing because " + why;
      return new Lineage(job, Status.INCOMPLETE, problem, null, List.of(), "");
    }
    String problem = "the sink has no record of the job " + job + "; check its id";
    return new Lineage(job, Status.UNKNOWN_JOB, problem, null, List.of(), "");
  }
}
