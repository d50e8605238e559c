package custody.client.audit;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.api.WantedRecord;
import custody.client.audit.Lineage.Status;
import custody.lineage.CertifiedRecord;
import custody.lineage.Chain;
import custody.lineage.LineageException;
import custody.lineage.Succession;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What has been found of one job's chain, traced back from the sink's head by its hashes. */
final class Trail {
  private static final Comparator<CertifiedRecord> BY_POSITION =
      Comparator.comparingLong(it -> it.record().getPosition());

  private final Inquiry inquiry;
  private final Head head;
  private final String strandedBy;
  private final String declaredLost;
  private final Lifetime lifetime;
  private final Map<ByteString, CertifiedRecord> found = new HashMap<>();

  /** Those of them that have come only as copies, which say nothing of what their writers keep. */
  private final Map<ByteString, CustodyRecord> onlyCopied = new HashMap<>();

  /** For each Abort that is marked as signed on a backup, whether only its copies say so. */
  private final Map<ByteString, Boolean> isMarkedOnlyInCopies = new HashMap<>();

  /** Those that are found, and lead to the head with no gap. */
  private final Set<ByteString> traced = new HashSet<>();

  /** The records above the head, by the hash that each cites, and then by its own. */
  private final Table<ByteString, ByteString, CertifiedRecord> later = HashBasedTable.create();

  /** Those of them that extend the head, and the head that they lead to. */
  private final List<CertifiedRecord> sequel = new ArrayList<>();

  private Head end;

  /** What the zones that its records do not name have written. It is null until they are asked. */
  private @Nullable List<CertifiedRecord> strays;

  private final Set<String> namedZones = new HashSet<>();
  private final List<String> leads = new ArrayList<>();
  private @Nullable String falseEvidence;
  private boolean hasSoughtCopies;
  private boolean hasAskedSink;

  /** The newest record that is not yet traced, or null once the trail has reached its start. */
  private @Nullable Wanted wanted;

  private record Wanted(ByteString hash, long position, String writer) {}

  private record Fork(CustodyRecord one, CustodyRecord other) {
    @Override
    public String toString() {
      return "fork: record %d is both a %s by %s and a %s by %s"
          .formatted(
              one.getPosition(), one.getType(), one.getZone(), other.getType(), other.getZone());
    }
  }

  Trail(Inquiry inquiry, SinkJob job) {
    this.inquiry = inquiry;
    head = job.getHead();
    end = head;
    strandedBy = job.getStrandedBy();
    declaredLost = job.getDeclaredLost();
    lifetime = Lifetime.of(job);
    wanted = new Wanted(head.getHash(), head.getPosition(), head.getZone());
    name(head.getZone());
    name(job.getReservedBy());
  }

  String job() {
    return head.getJob();
  }

  /** The zones that the chain passes through, each given out once. */
  List<String> takeLeads() {
    List<String> taken = List.copyOf(leads);
    leads.clear();
    return taken;
  }

  /** The sender of the last Seal, if only its copy can show the verdict. */
  List<String> keeperOfTheLastVerdict() {
    return end.getType() == RecordType.SEAL && inquiry.whyUnreachable(end.getPeer()) != null
        ? List.of(end.getZone())
        : List.of();
  }

  /**
   * Ends the tracing, and gives the other zones that may have a copy. A restored zone may have
   * forgotten the only record that names one, and an absent zone cannot give it.
   */
  List<String> takeUnnamedZones() {
    strays = new ArrayList<>();
    boolean wasTakenOver = Succession.lastTakeoverEpoch(head.getEpoch()) > 0;
    Predicate<String> mayHideOne =
        zone ->
            inquiry.mayHaveForgotten(zone, Instant.MIN)
                || (wasTakenOver && inquiry.whyUnreachable(zone) != null);
    return wanted == null && namedZones.stream().anyMatch(mayHideOne)
        ? inquiry.zones().stream().filter(zone -> !namedZones.contains(zone)).toList()
        : List.of();
  }

  void add(CertifiedRecord certified, String sentBy) {
    if (strays != null) {
      strays.add(certified);
      return;
    }
    CustodyRecord record = certified.record();
    name(record.getPeer());
    if (record.getPosition() > head.getPosition()) {
      // T9: a Takeover counts for nothing, and nothing follows it, until the sink has taken it.
      if (record.getType() != RecordType.TAKEOVER) {
        later.put(record.getPrevious(), certified.hashed().hash(), certified);
        followOn();
      }
      return;
    }
    ByteString hash = certified.hashed().hash();
    boolean isNew = !found.containsKey(hash);
    found.merge(hash, certified, (old, next) -> old.isUnderRevokedKeys() ? next : old);
    if (sentBy.equals(record.getZone())) {
      onlyCopied.remove(hash);
    } else if (isNew) {
      onlyCopied.put(hash, record);
    }
    if (ZoneRecords.isAbortOnBackup(certified)) {
      isMarkedOnlyInCopies.merge(hash, !sentBy.equals(record.getZone()), Boolean::logicalAnd);
    } else if (record.getType() == RecordType.ABORT && certified.certificate().getSignedAgain()) {
      isMarkedOnlyInCopies.putIfAbsent(hash, true);
    }
    while (wanted != null && found.containsKey(wanted.hash())) {
      traced.add(wanted.hash());
      wanted = before(found.get(wanted.hash()).record());
    }
  }

  /** Each zone is named once, so a job that keeps moving is not chased for ever. */
  private void followOn() {
    for (var next = successorsOf(end); !next.isEmpty(); next = successorsOf(end)) {
      sequel.add(next.getFirst());
      end = Succession.headAfter(end, next.getFirst().hashed());
      name(Succession.nextWriter(end));
    }
  }

  private List<CertifiedRecord> successorsOf(Head last) {
    return later.row(last.getHash()).values().stream()
        .filter(next -> Succession.objection(last, next.hashed()) == null)
        .toList();
  }

  /** Only the zones that follow the head can show that it has no other successors. */
  private String doubt() {
    for (CertifiedRecord record : sequel) {
      if (later.row(record.record().getPrevious()).size() > 1) {
        return record.record().getZone() + " has given it two branches";
      }
    }
    if (isForgottenByItsHolder()) {
      return head.getZone()
          + " was restored from a backup, and has forgotten that it holds the job, which pays nowhere";
    }
    Stream<String> next =
        end.getType() == RecordType.RETIRE ? Stream.of() : Stream.of(Succession.nextWriter(end));
    return inquiry.whyNoWitnesses(
        Stream.concat(sequel.stream().map(it -> it.record().getZone()), next), Instant.MAX);
  }

  private boolean isForgottenByItsHolder() {
    return sequel.isEmpty()
        && Succession.opensEpoch(head.getType())
        && onlyCopied.containsKey(head.getHash())
        && inquiry.isRestored(head.getZone());
  }

  void reject(String problem) {
    falseEvidence = problem;
  }

  /** The records to ask the sink for, if the zones have left a gap. It gives them once. */
  List<WantedRecord> takeNeedsOfSink() {
    if (wanted == null || falseEvidence != null || hasAskedSink) {
      return List.of();
    }
    hasAskedSink = true;
    // A record that was found before the gap may be of another branch, so all are asked for.
    return LongStream.rangeClosed(0, wanted.position())
        .mapToObj(position -> WantedRecord.newBuilder().setJob(job()).setPosition(position).build())
        .toList();
  }

  /** Whether copies might fill a gap, or excuse a fork. It says so once. */
  boolean takeNeedOfCopies() {
    boolean needed =
        (wanted != null || mayForkAtAnAbort()) && falseEvidence == null && !hasSoughtCopies;
    hasSoughtCopies |= needed;
    return needed;
  }

  private boolean mayForkAtAnAbort() {
    return (found.size() > traced.size() && found.values().stream().anyMatch(Trail::isReturn))
        || later.values().stream().anyMatch(it -> isReturn(it) && !isInSequel(it));
  }

  private boolean isInSequel(CertifiedRecord certified) {
    return sequel.stream().map(CertifiedRecord::record).anyMatch(certified.record()::equals);
  }

  private static boolean isReturn(CertifiedRecord certified) {
    return certified.record().getType() == RecordType.RETURN;
  }

  /** For each zone that answers, the position of a record that it should have and has not given. */
  SortedMap<String, Long> withheld() {
    var byWriter = new TreeMap<String, Long>();
    List<CustodyRecord> excused = abortsOnBackups().map(CertifiedRecord::record).toList();
    onlyCopied.values().stream()
        .filter(copy -> !excused.contains(copy))
        .filter(copy -> !inquiry.wasRecoveredSince(copy.getZone(), copy))
        .forEach(copy -> byWriter.merge(copy.getZone(), copy.getPosition(), Math::max));
    if (wanted != null && !inquiry.voidedAborts.contains(wanted.hash())) {
      byWriter.put(wanted.writer(), wanted.position());
    }
    byWriter.keySet().removeIf(zone -> inquiry.whyUnreachable(zone) != null);
    return byWriter;
  }

  boolean hasGap() {
    return wanted != null;
  }

  /** Whether no further record could mend it. */
  boolean isBroken() {
    return falseEvidence != null || forkIn(records()) != null;
  }

  Lineage judge() {
    List<CertifiedRecord> records = records();
    Fork fork = forkIn(records);
    SortedMap<String, Long> withheld = withheld();
    if (falseEvidence != null) {
      return lineage(Status.BROKEN, falseEvidence, records);
    } else if (fork != null) {
      String culprit = culpritOf(fork);
      return inquiry.isWrittenOff(culprit)
          ? lineage(
              Status.INCOMPLETE, culprit + " gave it a second branch, and is written off", records)
          : lineage(Status.BROKEN, fork.toString(), records);
    } else if (wanted != null && !withheld.isEmpty()) {
      return lineage(Status.BROKEN, describeLoss(withheld), records);
    } else if (wanted != null) {
      String why =
          inquiry.voidedAborts.contains(wanted.hash())
              ? wanted.writer()
                  + " signed it on a backup, with keys that are now revoked or retired"
              : inquiry.whyUnreachable(wanted.writer());
      return lineage(
          Status.INCOMPLETE, "record " + wanted.position() + " is missing because " + why, records);
    }
    String fault = faultInLinks(records);
    return fault == null
        ? lineage(
            Status.VERIFIED,
            "",
            records,
            new Sequel(List.copyOf(sequel), doubt()),
            otherBranches(records))
        : lineage(Status.BROKEN, fault, records);
  }

  /** A zone that has lost a record is at fault, even if copies make the chain whole. */
  Optional<Finding> lossByWriter() {
    SortedMap<String, Long> withheld = withheld();
    return wanted != null || withheld.isEmpty() || isBroken()
        ? Optional.empty()
        : Optional.of(new Finding(Finding.Check.CHAIN, job(), describeLoss(withheld)));
  }

  private static String describeLoss(SortedMap<String, Long> withheld) {
    return "record %d is missing: %s wrote it and no longer has it"
        .formatted(withheld.firstEntry().getValue(), withheld.firstKey());
  }

  /** The zone that signed two records for one place, which may be before all that were found. */
  private String culpritOf(Fork fork) {
    if (fork.one().getPrevious().equals(fork.other().getPrevious())) {
      return fork.one().getZone();
    }
    // The earlier gap may be in the part that both branches share.
    return Stream.of(fork.one(), fork.other())
        .flatMap(record -> Stream.ofNullable(firstMissingBefore(record)))
        .max(Comparator.comparingLong(Wanted::position))
        .map(Wanted::writer)
        .orElse(fork.one().getZone());
  }

  private @Nullable Wanted firstMissingBefore(CustodyRecord record) {
    Wanted earlier = before(record);
    while (earlier != null && found.containsKey(earlier.hash())) {
      earlier = before(found.get(earlier.hash()).record());
    }
    return earlier;
  }

  private Lineage lineage(Status status, String problem, List<CertifiedRecord> records) {
    return lineage(status, problem, records, Sequel.NONE, List.of());
  }

  private Lineage lineage(
      Status status,
      String problem,
      List<CertifiedRecord> records,
      Sequel after,
      List<OverruledBranch> overruled) {
    return new Lineage(
        job(),
        status,
        problem,
        head,
        records,
        strandedBy,
        declaredLost,
        after,
        overruled,
        lifetime);
  }

  /**
   * A zone that runs on a backup aborts the moves to it, and marks their certificates. Once it is
   * back on its true disks, only the senders' copies have the mark, and its own say that it signed
   * them again.
   */
  private Stream<CertifiedRecord> abortsOnBackups() {
    return found.values().stream()
        .filter(it ->
            isMarkedOnlyInCopies.getOrDefault(
                it.hashed().hash(), inquiry.voidedAborts.contains(it.hashed().hash())));
  }

  /** Whether it has a second branch, even one that is no fault any more. */
  boolean hasFork() {
    return forkIn(withoutVoidRecords()) != null;
  }

  /**
   * Whether the first is a Takeover that leaves no place for a record of this position and epoch.
   */
  static boolean voids(CustodyRecord takeover, long position, long epoch) {
    return takeover.getType() == RecordType.TAKEOVER
        && takeover.getPosition() <= position
        && takeover.getEpoch() > epoch;
  }

  /**
   * Leaves out what honest zones may have signed in vain: a Takeover that the sink refused, and any
   * record that a Takeover in the sink's chain took the place of.
   */
  private List<CertifiedRecord> withoutVoidRecords() {
    List<CustodyRecord> takeovers =
        tracedRecords().filter(it -> it.getType() == RecordType.TAKEOVER).toList();
    Predicate<CustodyRecord> isVoid =
        record ->
            (record.getType() == RecordType.TAKEOVER && !takeovers.contains(record))
                || takeovers.stream()
                    .anyMatch(it -> voids(it, record.getPosition(), record.getEpoch()));
    return found.values().stream()
        .filter(it -> !isVoid.test(it.record()))
        .sorted(BY_POSITION)
        .toList();
  }

  /**
   * It also leaves out the branch that the sink refused after an Abort on a backup, and the false
   * branches of a zone that has since been recovered.
   */
  private List<CertifiedRecord> records() {
    Set<ByteString> overruled =
        abortsOnBackups()
            .flatMap(
                abort -> OtherBranches.after(abort.record().getPrevious(), offChain()).stream())
            .map(it -> it.hashed().hash())
            .collect(toSet());
    Map<Long, CustodyRecord> taken =
        tracedRecords().collect(toMap(CustodyRecord::getPosition, it -> it, (one, _) -> one));
    return withoutVoidRecords().stream()
        .filter(it -> !overruled.contains(it.hashed().hash()))
        .filter(it -> !isOfRecoveredFork(it.record(), taken))
        .toList();
  }

  private Stream<CustodyRecord> tracedRecords() {
    return found.values().stream()
        .filter(it -> traced.contains(it.hashed().hash()))
        .map(CertifiedRecord::record);
  }

  /** The records that do not lead to the head, by position. A refused Takeover leads nowhere. */
  private List<CertifiedRecord> offChain() {
    List<CertifiedRecord> ofUnnamedZones = Objects.requireNonNullElse(strays, List.of());
    return Streams.concat(found.values().stream(), later.values().stream(), ofUnnamedZones.stream())
        .filter(it -> !traced.contains(it.hashed().hash()))
        .filter(it -> it.record().getType() != RecordType.TAKEOVER)
        .sorted(BY_POSITION)
        .toList();
  }

  private List<OverruledBranch> otherBranches(List<CertifiedRecord> chain) {
    var branches = new OtherBranches(inquiry, chain.stream().map(CertifiedRecord::record).toList());
    List<CustodyRecord> withSequel =
        Stream.concat(chain.stream(), sequel.stream()).map(CertifiedRecord::record).toList();
    return Stream.concat(
            branches.madeOf(offChain()), branches.possibleDuring(Visit.along(withSequel, lifetime)))
        .toList();
  }

  /**
   * Z4: whether the record's branch left the sink's where a zone wrote two records, one of them
   * before its recovery.
   */
  private boolean isOfRecoveredFork(CustodyRecord record, Map<Long, CustodyRecord> taken) {
    if (wanted != null) {
      return false;
    }
    CustodyRecord first = null;
    for (CustodyRecord at = record; at != null && !at.equals(taken.get(at.getPosition())); ) {
      first = at;
      CertifiedRecord previous = found.get(at.getPrevious());
      at = previous == null ? null : previous.record();
    }
    CustodyRecord rival = first == null ? null : taken.get(first.getPosition());
    if (first == null || rival == null) {
      return false;
    }
    String culprit = culpritOf(new Fork(first, rival));
    return inquiry.wasRecoveredSince(culprit, first) || inquiry.wasRecoveredSince(culprit, rival);
  }

  private static @Nullable Fork forkIn(List<CertifiedRecord> sorted) {
    for (int i = 1; i < sorted.size(); i++) {
      CustodyRecord one = sorted.get(i - 1).record();
      CustodyRecord other = sorted.get(i).record();
      if (one.getPosition() == other.getPosition()) {
        return new Fork(one, other);
      }
    }
    return null;
  }

  private @Nullable String faultInLinks(List<CertifiedRecord> records) {
    var chain = new Chain(job());
    try {
      records.forEach(record -> chain.append(record.hashed()));
    } catch (LineageException e) {
      return "record " + chain.records().size() + ": " + e.getMessage();
    }
    return chain.head().equals(head)
        ? null
        : "the sink's head does not match the record that it cites";
  }

  private static @Nullable Wanted before(CustodyRecord record) {
    if (record.getPosition() == 0) {
      return null;
    }
    String writer =
        switch (record.getType()) {
          case ADMIT, ABORT, RETURN, TAKEOVER -> record.getPeer();
          case CREATE, SEAL, REASSIGN, RETIRE, RECORD_TYPE_UNSPECIFIED, UNRECOGNIZED ->
              record.getZone();
        };
    return new Wanted(record.getPrevious(), record.getPosition() - 1, writer);
  }

  private void name(String zone) {
    if (!zone.isEmpty() && namedZones.add(zone)) {
      leads.add(zone);
    }
  }
}
