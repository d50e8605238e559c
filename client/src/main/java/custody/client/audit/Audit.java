package custody.client.audit;

import custody.api.JobInfo;
import custody.api.SinkJob;
import custody.api.ZoneInfo;
import custody.client.audit.AuditReport.Verdict;
import custody.client.audit.Census.Page;
import custody.client.audit.Finding.Check;
import custody.client.audit.ZoneRecords.Scope;
import custody.lineage.LineageException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One pass over every job that the sink knows, a few pages at a time. */
final class Audit {
  private static final int FINDINGS_KEPT = 1000;

  private final Inquiry inquiry;
  private final @Nullable String onlyZone;
  private final List<Finding> findings = new ArrayList<>();
  private final List<String> forkedJobs = new ArrayList<>();
  private long findingCount;
  private long passed;
  private long jobs;
  private long incompleteJobs;
  private long strandedJobs;
  private long records;
  private long underRevokedKeys;

  private record Checked(
      int passed, List<Lineage> lineages, List<Finding> otherFindings, Set<String> forked) {}

  Audit(Inquiry inquiry, @Nullable String onlyZone) {
    this.inquiry = inquiry;
    this.onlyZone = onlyZone;
  }

  AuditReport run(Auditor.Progress progress) {
    long total =
        Inquiry.concurrently(inquiry.shards().sites(), this::jobsAt).stream().reduce(0L, Long::sum);
    progress.passed(0, total);
    TreeCheck.Result trees = checkTrees();
    var ledgers = new LedgerCheck(inquiry);
    ledgers.run().forEach(this::report);

    var census = new Census(inquiry);
    Stream.generate(census::nextPage)
        .takeWhile(Objects::nonNull)
        .gather(Gatherers.mapConcurrent(HeadPages.IN_FLIGHT, this::check))
        .forEach(checked -> {
          tally(checked);
          progress.passed(passed, Math.max(passed, total));
        });
    if (findingCount == 0) {
      // A site that was restored meanwhile gave the later pages from its backup.
      trees = checkTrees();
      ledgers.run().forEach(this::report);
    }

    SortedMap<String, String> unreachable = inquiry.unreachable();
    return new AuditReport(
        findingCount > 0
            ? Verdict.FAILED
            : inquiry.isComplete() && incompleteJobs == 0 ? Verdict.PASSED : Verdict.INCOMPLETE,
        jobs,
        incompleteJobs,
        strandedJobs,
        List.copyOf(forkedJobs),
        records,
        trees.checkpoints(),
        findingCount,
        List.copyOf(findings),
        unreachable,
        recoveredZones(),
        underRevokedKeys);
  }

  private SortedMap<String, Instant> recoveredZones() {
    var recovered = new TreeMap<String, Instant>();
    for (String zone : inquiry.zones()) {
      ZoneInfo info = inquiry.infoOfZone(zone);
      if (info.hasRecovery()) {
        recovered.put(zone, Instant.ofEpochMilli(info.getRecovery().getTimeMs()));
      }
    }
    return recovered;
  }

  private TreeCheck.Result checkTrees() {
    TreeCheck.Result trees =
        new TreeCheck(inquiry).run(onlyZone == null ? inquiry.zones() : List.of(onlyZone));
    trees.findings().forEach(this::report);
    return trees;
  }

  private long jobsAt(String shard) {
    return inquiry.infoOf(shard).getJobs();
  }

  private Checked check(Page whole) {
    Page page = onlyZone == null ? whole : whole.only(jobsKnownTo(onlyZone, whole));
    Map<String, Trail> trails = new LineageFetcher(inquiry).trace(page.heads());
    List<Finding> holderFindings = new HolderCheck(inquiry).run(page);
    Set<String> forked =
        Stream.concat(
                trails.values().stream().filter(Trail::hasFork).map(Trail::job),
                page.claims().stream()
                    .filter(claim -> claim.getStatus() == JobInfo.Status.DISPUTED)
                    .map(JobInfo::getJob))
            .collect(Collectors.toCollection(HashSet::new));
    holderFindings.forEach(fault -> forked.remove(fault.subject()));
    var otherFindings = new ArrayList<>(holderFindings);
    trails.values().forEach(trail -> trail.lossByWriter().ifPresent(otherFindings::add));
    return new Checked(
        whole.heads().size(),
        trails.values().stream().map(Trail::judge).toList(),
        otherFindings,
        forked);
  }

  /** The page's jobs that the zone has a record of, or should have. */
  private Set<String> jobsKnownTo(String zone, Page page) {
    var known = new HashSet<String>();
    for (SinkJob job : page.heads()) {
      if (job.getReservedBy().equals(zone) || job.getHead().getZone().equals(zone)) {
        known.add(job.getJob());
      }
    }
    page.claims().stream()
        .filter(claim -> claim.getZone().equals(zone))
        .forEach(claim -> known.add(claim.getJob()));
    List<String> all = page.heads().stream().map(SinkJob::getJob).toList();
    try {
      if (!all.isEmpty()) {
        ZoneRecords.fetch(inquiry, zone, all, Scope.OWN)
            .forEach(found -> known.add(found.record().getJob()));
      }
    } catch (LineageException e) {
      // Tracing every chain meets the false evidence again, and names the jobs that it spoils.
      known.addAll(all);
    }
    return known;
  }

  private void tally(Checked checked) {
    passed += checked.passed();
    for (Lineage lineage : checked.lineages()) {
      jobs++;
      strandedJobs += lineage.strandedBy().isEmpty() ? 0 : 1;
      records += lineage.records().size();
      underRevokedKeys += lineage.countUnderRevokedKeys();
      if (checked.forked().contains(lineage.job())
          && lineage.status() != Lineage.Status.BROKEN
          && forkedJobs.size() < FINDINGS_KEPT) {
        forkedJobs.add(lineage.job());
      }
      switch (lineage.status()) {
        case VERIFIED -> {}
        case INCOMPLETE -> incompleteJobs++;
        case BROKEN, UNKNOWN_JOB ->
            report(new Finding(Check.CHAIN, lineage.job(), lineage.problem()));
      }
    }
    checked.otherFindings().forEach(this::report);
  }

  private void report(Finding finding) {
    if (findingCount++ < FINDINGS_KEPT) {
      findings.add(finding);
    }
  }
}
