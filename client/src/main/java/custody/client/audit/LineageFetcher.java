package custody.client.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import custody.api.HeadsReply;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.api.WantedRecord;
import custody.client.Polling;
import custody.client.SinkClient;
import custody.client.audit.Lineage.Status;
import custody.client.audit.ZoneRecords.Scope;
import custody.lineage.CertifiedRecord;
import custody.lineage.LineageException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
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
      String site, List<String> jobs, List<CertifiedRecord> records, @Nullable String fault) {}

  LineageFetcher(Inquiry inquiry) {
    this.inquiry = inquiry;
  }

  /**
   * The sink's row of each job, in order. It is empty if the job's shard does not answer, or
   * refuses.
   */
  List<SinkJob> heads(List<String> jobs) {
    requireIds(jobs);
    return inOrder(jobs, inquiry.heads(jobs));
  }

  /** One export for each job, in order. The sink signs the very heads that the lineages end at. */
  Stream<Export> exports(List<String> jobs) {
    requireIds(jobs);
    Map<String, HeadsReply> replies = inquiry.headsByShard(jobs, /* confirm= */ true);
    Map<String, Exporter> exporters = Map.copyOf(Maps.transformEntries(replies, Exporter::new));
    return inPages(inOrder(jobs, Inquiry.jobsIn(replies)).iterator(), this::fetch)
        .map(it ->
            Objects.requireNonNull(exporters.get(inquiry.shards().siteOf(it.job()))).export(it));
  }

  private static void requireIds(List<String> jobs) {
    if (jobs.stream().anyMatch(job -> job.isEmpty() || job.length() > Limits.NAME_CHARS)) {
      throw new IllegalArgumentException("a job id has 1 to " + Limits.NAME_CHARS + " characters");
    }
  }

  private static List<SinkJob> inOrder(List<String> jobs, List<SinkJob> rows) {
    var found = new HashMap<String, SinkJob>();
    rows.forEach(job -> found.put(job.getJob(), job));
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
      if (answer.fault() != null || !inquiry.whyNoWitness(zone, Instant.MIN).isEmpty()) {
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

  /** One lineage for each job, in order. It waits for no zone once a chain is whole. */
  List<Lineage> fetch(List<SinkJob> jobs) {
    Map<String, Trail> trails = trace(jobs, Trail::hasGap);
    ask(trails, Scope.WITH_COPIES, Trail::keeperOfTheLastVerdict);
    ask(trails, Scope.OWN, Trail::takeUnnamedZones);
    return jobs.stream()
        .map(job ->
            job.hasHead()
                ? Objects.requireNonNull(trails.get(job.getJob())).judge()
                : headless(job))
        .toList();
  }

  /**
   * Passes on the lineage of each of the sink's jobs that is wanted, in order of id.
   *
   * @throws IncompleteException after the rest, if a shard did not list its jobs
   */
  void forEach(Predicate<SinkJob> isWanted, Consumer<Lineage> each) {
    forEach(isWanted, page -> page, each);
  }

  /** The same, for those that {@code sift} leaves of each page. */
  void forEach(
      Predicate<SinkJob> isWanted, UnaryOperator<List<SinkJob>> sift, Consumer<Lineage> each) {
    inPages(
            Iterators.filter(Census.everyHead(inquiry), isWanted::test),
            page -> fetch(sift.apply(page)))
        .forEach(each);
    inquiry.shards().sites().forEach(inquiry::requireReachable);
  }

  /** Fetches a few pages at a time, and keeps the order. */
  static Stream<Lineage> inPages(
      Iterator<SinkJob> heads, Function<List<SinkJob>, List<Lineage>> fetch) {
    return Streams.stream(new HeadPages(heads))
        .gather(Gatherers.mapConcurrent(HeadPages.IN_FLIGHT, fetch))
        .flatMap(List::stream);
  }

  /** A trail for each job that has a head. It waits for each zone to give all that it wrote. */
  Map<String, Trail> trace(List<SinkJob> jobs) {
    return trace(jobs, _ -> true);
  }

  private Map<String, Trail> trace(List<SinkJob> jobs, Predicate<Trail> isWorthWaiting) {
    var trails = new LinkedHashMap<String, Trail>();
    jobs.stream()
        .filter(SinkJob::hasHead)
        .forEach(job -> trails.put(job.getJob(), new Trail(inquiry, job)));
    // A zone that a shard knows to be lost is not waited for.
    var _ = Inquiry.concurrently(byShard(trails).keySet(), inquiry::infoOf);
    followLeads(trails);
    // A new leader serves a record only once it has a certificate of its own that covers it.
    var _ = inquiry.persist(() -> fillGaps(trails, isWorthWaiting));
    return trails;
  }

  /** Each record names the other end of its hop, so only the zones on a chain need be asked. */
  private void followLeads(Map<String, Trail> trails) {
    boolean asked;
    do {
      asked = ask(trails, Scope.OWN, Trail::takeLeads);
    } while (asked);
  }

  /** Returns whether no zone that answers still owes a record that is worth waiting for. */
  private boolean fillGaps(Map<String, Trail> trails, Predicate<Trail> isWorthWaiting) {
    ask(trails, Scope.OWN, this::debtors);
    followLeads(trails);
    askSink(trails);
    ask(trails, Scope.WITH_COPIES, trail -> trail.takeNeedOfCopies() ? inquiry.zones() : List.of());
    // Copies can lead on to zones whose part of the chain was hidden behind an unreachable one.
    followLeads(trails);
    return trails.values().stream()
        .filter(isWorthWaiting)
        .allMatch(trail -> debtors(trail).isEmpty());
  }

  private Map<String, List<Trail>> byShard(Map<String, Trail> trails) {
    return trails.values().stream().collect(groupingBy(it -> inquiry.shards().siteOf(it.job())));
  }

  /** Z8: a shard has every record that it took since it was finalized to format 7. */
  private void askSink(Map<String, Trail> trails) {
    var shards = Maps.filterKeys(byShard(trails), shard -> SinkRecords.areKeptBy(inquiry, shard));
    add(
        Inquiry.concurrently(shards.entrySet(), it -> askShard(it.getKey(), it.getValue())),
        trails);
  }

  private Answer askShard(String shard, List<Trail> trails) {
    List<WantedRecord> wanted =
        trails.stream().flatMap(trail -> trail.takeNeedsOfSink().stream()).toList();
    List<String> jobs = wanted.stream().map(WantedRecord::getJob).distinct().toList();
    return answerOf(shard, jobs, () -> SinkRecords.fetch(inquiry, shard, wanted));
  }

  /** A restored zone will never give what it has forgotten, so it is not waited for. */
  private List<String> debtors(Trail trail) {
    Set<String> zones = trail.withheld().keySet();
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
    add(
        Inquiry.concurrently(jobsByZone.entrySet(), e -> ask(e.getKey(), e.getValue(), scope)),
        trails);
    return !jobsByZone.isEmpty();
  }

  private static void add(List<Answer> answers, Map<String, Trail> trails) {
    for (Answer answer : answers) {
      for (CertifiedRecord record : answer.records()) {
        Trail trail = trails.get(record.record().getJob());
        if (trail != null) {
          trail.add(record, answer.site());
        }
      }
      String fault = answer.fault();
      if (fault != null) {
        answer.jobs().forEach(job -> Objects.requireNonNull(trails.get(job)).reject(fault));
      }
    }
  }

  private Answer ask(String zone, List<String> jobs, Scope scope) {
    return answerOf(zone, jobs, () -> ZoneRecords.fetch(inquiry, zone, jobs, scope));
  }

  private static Answer answerOf(
      String site, List<String> jobs, Supplier<List<CertifiedRecord>> fetch) {
    try {
      return new Answer(site, jobs, fetch.get(), null);
    } catch (LineageException e) {
      return new Answer(site, jobs, List.of(), e.getMessage());
    }
  }

  private Lineage headless(SinkJob row) {
    String job = row.getJob();
    String why =
        row.getReservedBy().isEmpty() || row.getReleased()
            ? inquiry.whyUnreachable(inquiry.shards().siteOf(job))
            : row.getReservedBy() + " has begun to create the job, and has yet to tell the sink";
    if (why == null && row.getMayBeInCount() > 0) {
      why = SinkClient.doubtAbout(row);
    }
    if (why != null) {
      String problem = "the head is missing because " + why;
      return new Lineage(job, Status.INCOMPLETE, problem, null, List.of(), "");
    }
    String problem = "the sink has no record of the job " + job + "; check its id";
    return new Lineage(job, Status.UNKNOWN_JOB, problem, null, List.of(), "");
  }
}
