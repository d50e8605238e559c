package custody.client.audit;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.api.Span;
import custody.api.ZoneInfo;
import custody.client.audit.Departure.Outcome;
import custody.client.audit.ZoneRecords.Scope;
import custody.lineage.CertifiedRecord;
import custody.lineage.HashedRecord;
import custody.lineage.Succession;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds a zone's Seals of one period, with their verdicts, and the Takeovers of its jobs. The
 * zone's own tree has most. The lineages show what a Takeover voided, or a restore made it forget.
 */
final class Departures {
  private final Inquiry inquiry;
  private final LineageFetcher fetcher;
  private final String zone;
  private final Period period;

  /** The Seals that the zone's tree has. They are noted only if it may lack some. */
  private final Set<ByteString> inTree = new HashSet<>();

  /** Why a lineage lacks a Takeover that its job has had, or "". */
  private String hiddenTakeover = "";

  Departures(Inquiry inquiry, String zone, Instant from, Instant until) {
    this.inquiry = inquiry;
    this.fetcher = new LineageFetcher(inquiry);
    this.zone = zone;
    this.period = new Period(inquiry, zone, from, until);
  }

  void scan(Consumer<Departure> each) {
    ZoneInfo info = inquiry.infoOfZone(zone);
    boolean usesSink =
        info.getFormat() >= SinkRecords.FORMAT
            || inquiry.shards().sites().stream().anyMatch(it -> SinkRecords.areKeptBy(inquiry, it));
    boolean mayLackSeals = inquiry.mayHaveForgotten(zone, period.from());
    period.read(records -> {
      List<HashedRecord> seals =
          records.stream().filter(it -> it.record().getType() == RecordType.SEAL).toList();
      Map<ByteString, HashedRecord> successors = successorsOf(seals);
      Map<String, Lineage> lineages = usesSink ? lineagesThatMayOverrule(seals) : Map.of();
      for (HashedRecord seal : seals) {
        HashedRecord verdict = successors.get(seal.hash());
        if (isInPeriod(seal, verdict)) {
          each.accept(departure(seal, verdict, lineages.get(seal.record().getJob())));
        }
        if (mayLackSeals) {
          inTree.add(seal.hash());
        }
      }
    });
    if (usesSink && (mayLackSeals || info.getProtection().getHighestVersion() > 0)) {
      Predicate<SinkJob> mayShowMore = job -> job.hasHead() && (mayLackSeals || wasTakenOver(job));
      fetcher.forEach(mayShowMore, lineage -> findIn(lineage, mayLackSeals, each));
    }
    String doubt = inquiry.whyNoWitness(zone, period.from());
    if (!doubt.isEmpty()) {
      throw new IncompleteException(doubt);
    } else if (!hiddenTakeover.isEmpty()) {
      throw new IncompleteException(hiddenTakeover);
    }
  }

  /** A job's epoch says how often it was taken over. No other gap can hide a departure. */
  private void checkTakeovers(Lineage lineage) {
    Head head = lineage.head();
    long found =
        lineage.records().stream()
            .filter(it -> it.record().getType() == RecordType.TAKEOVER)
            .count();
    if (head != null
        && !lineage.isVerified()
        && found < Succession.countTakeovers(head.getEpoch())) {
      hiddenTakeover =
          "a takeover of %s cannot be read: %s".formatted(lineage.job(), lineage.problem());
    }
  }

  /** Passes on the departures that the zone's tree lacks. */
  private void findIn(Lineage lineage, boolean mayLackSeals, Consumer<Departure> each) {
    checkTakeovers(lineage);
    for (CertifiedRecord found : lineage.records()) {
      CustodyRecord record = found.record();
      boolean isOwn = record.getZone().equals(zone);
      if (!period.dates(found.hashed())) {
        continue;
      }
      if (record.getType() == RecordType.TAKEOVER && record.getPeer().equals(zone) && !isOwn) {
        each.accept(new Departure(record, Outcome.BY_TAKEOVER, null));
      } else if (record.getType() == RecordType.SEAL
          && isOwn
          && mayLackSeals
          && !inTree.contains(found.hashed().hash())) {
        each.accept(departure(found.hashed(), null, lineage));
      }
    }
  }

  private static boolean wasTakenOver(SinkJob job) {
    return Succession.lastTakeoverEpoch(job.getHead().getEpoch()) > 0;
  }

  /** By job, those that a Takeover or a destination's restore may have given another outcome. */
  private Map<String, Lineage> lineagesThatMayOverrule(List<HashedRecord> seals) {
    Map<String, List<CustodyRecord>> byJob =
        seals.stream().map(HashedRecord::record).collect(groupingBy(CustodyRecord::getJob));
    List<SinkJob> heads = inquiry.heads(byJob.keySet());
    List<SinkJob> inDoubt =
        heads.stream()
            .filter(job ->
                byJob.getOrDefault(job.getJob(), List.of()).stream()
                    .anyMatch(seal ->
                        seal.getEpoch() < Succession.lastTakeoverEpoch(job.getHead().getEpoch())
                            || inquiry.mayHaveForgotten(seal.getPeer(), dateOf(seal))))
            .toList();
    List<Lineage> lineages = fetcher.fetch(inDoubt);
    lineages.forEach(this::checkTakeovers);
    byJob.keySet().stream().map(inquiry.shards()::siteOf).forEach(inquiry::requireReachable);
    return lineages.stream().collect(toMap(Lineage::job, it -> it));
  }

  /** Where the two zones' clocks disagree about a move, either may be the right one. */
  private boolean isInPeriod(HashedRecord seal, @Nullable HashedRecord verdict) {
    return period.dates(seal)
        || (verdict != null
            && period.dates(verdict)
            && Math.abs(verdict.record().getTimeMs() - seal.record().getTimeMs())
                > Limits.DATES_AGREE_MS);
  }

  /**
   * The verdicts on these Seals, by the hash that each cites. The sender's copies come first, since
   * a restored destination may have forgotten the verdict that counted, or given another.
   */
  private Map<ByteString, HashedRecord> successorsOf(List<HashedRecord> seals) {
    var successors = new HashMap<ByteString, HashedRecord>();
    addMissing(seals, _ -> zone, Scope.WITH_COPIES, successors);
    List<HashedRecord> within = seals.stream().filter(period::dates).toList();
    addMissing(within, CustodyRecord::getPeer, Scope.OWN, successors);
    return successors;
  }

  private void addMissing(
      List<HashedRecord> seals,
      Function<CustodyRecord, String> keeper,
      Scope scope,
      Map<ByteString, HashedRecord> successors) {
    Map<String, Map<String, Span>> byKeeper =
        seals.stream()
            .filter(seal -> !successors.containsKey(seal.hash()))
            .map(HashedRecord::record)
            .collect(
                groupingBy(
                    keeper,
                    toMap(CustodyRecord::getJob, Departures::epochOf, Departures::enclosing)));
    Inquiry.concurrently(
            byKeeper.entrySet(), e -> ZoneRecords.fetch(inquiry, e.getKey(), e.getValue(), scope))
        .stream()
        .flatMap(List::stream)
        .filter(found -> Succession.isVerdict(found.record().getType()))
        // Z6: the sender may have closed that move as done.
        .filter(found ->
            scope == Scope.WITH_COPIES ? !isOverruled(found) : !mayFollowAForgottenAdmit(found))
        // The sender took an Abort if it has a copy, even one under keys that are now revoked.
        .sorted(comparing(found -> !inquiry.voidedAborts.contains(found.hashed().hash())))
        .forEach(found -> successors.putIfAbsent(found.record().getPrevious(), found.hashed()));
  }

  /** The sender may have taken a backup's Abort just as the sink took the true disks' Admit. */
  private boolean isOverruled(CertifiedRecord copy) {
    if (!ZoneRecords.isAbortOnBackup(copy)) {
      return false;
    }
    Lineage lineage = fetcher.fetch(fetcher.heads(List.of(copy.record().getJob()))).getFirst();
    return lineage.falseRecords().stream()
        .map(CertifiedRecord::record)
        .anyMatch(copy.record()::equals);
  }

  /** A zone marks no certificate before it knows of its restore, and 0.4.0 marked none. */
  private boolean mayFollowAForgottenAdmit(CertifiedRecord found) {
    CustodyRecord record = found.record();
    return ZoneRecords.isAbortOnBackup(found)
        || (record.getType() == RecordType.ABORT
            && inquiry.mayHaveForgotten(record.getZone(), dateOf(record)));
  }

  private static Instant dateOf(CustodyRecord record) {
    return Instant.ofEpochMilli(record.getTimeMs());
  }

  private static Span epochOf(CustodyRecord seal) {
    return Span.newBuilder().setFirst(seal.getEpoch()).setEnd(seal.getEpoch() + 1).build();
  }

  private static Span enclosing(Span one, Span other) {
    return Span.newBuilder()
        .setFirst(Math.min(one.getFirst(), other.getFirst()))
        .setEnd(Math.max(one.getEnd(), other.getEnd()))
        .build();
  }

  /** What the sink's chain shows counts for more than the verdict that a zone has. */
  private Departure departure(
      HashedRecord seal, @Nullable HashedRecord heard, @Nullable Lineage lineage) {
    if (lineage == null) {
      return departure(seal, heard);
    }
    CustodyRecord record = seal.record();
    HashedRecord verdict = heard;
    for (CertifiedRecord taken : lineage.records()) {
      if (Trail.voids(taken.record(), record.getPosition() + 1, record.getEpoch())) {
        return new Departure(record, Outcome.TAKEN_OVER, null);
      } else if (taken.record().getPrevious().equals(seal.hash())
          && (verdict == null || lineage.isVerified())) {
        verdict = taken.hashed();
      }
    }
    return departure(seal, verdict);
  }

  private Departure departure(HashedRecord seal, @Nullable HashedRecord verdict) {
    CustodyRecord record = seal.record();
    if (verdict == null
        || Succession.objection(Succession.headAfter(null, seal), verdict) != null) {
      boolean asked = inquiry.whyNoWitness(record.getPeer(), dateOf(record)).isEmpty();
      return new Departure(record, asked ? Outcome.UNSETTLED : Outcome.UNKNOWN, null);
    }
    boolean admitted = verdict.record().getType() == RecordType.ADMIT;
    return new Departure(record, admitted ? Outcome.ADMITTED : Outcome.ABORTED, verdict.record());
  }
}
