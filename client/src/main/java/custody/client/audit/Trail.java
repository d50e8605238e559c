package custody.client.audit;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.client.audit.Lineage.Status;
import custody.lineage.CertifiedRecord;
import custody.lineage.Chain;
import custody.lineage.LineageException;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What has been found of one job's chain, traced back from the sink's head by its hashes. */
final class Trail {
  private static final Comparator<CertifiedRecord> BY_POSITION =
      Comparator.comparingLong(it -> it.record().getPosition());

  private final Head head;
  private final String strandedBy;
  private final String declaredLost;
  private final Lifetime lifetime;
  private final Map<ByteString, CertifiedRecord> found = new HashMap<>();

  /** Those of them that have come only as copies, which say nothing of what their writers keep. */
  private final Map<ByteString, CustodyRecord> onlyCopied = new HashMap<>();

  /** For each Abort that is marked as signed on a backup, whether only its copies say so. */
  private final Map<ByteString, Boolean> isMarkedOnlyInCopies = new HashMap<>();

  /** Marked copies of any job's Aborts, under keys that count for nothing now. */
  private final Set<ByteString> voidedAborts;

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

  Trail(SinkJob job, Set<ByteString> voidedAborts) {
    this.voidedAborts = voidedAborts;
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

  /**
   * Ends the tracing, and gives the other zones that may have a copy. A restored zone may have
   * forgotten the only record that names one.
   */
  List<String> takeUnnamedZones(Inquiry inquiry) {
    strays = new ArrayList<>();
    return wanted == null && namedZones.stream().anyMatch(inquiry::isRestored)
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
      later.put(record.getPrevious(), certified.hashed().hash(), certified);
      followOn();
      return;
    }
    ByteString hash = certified.hashed().hash();
    boolean isNew = found.putIfAbsent(hash, certified) == null;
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
  private String doubt(Inquiry inquiry) {
    for (CertifiedRecord record : sequel) {
      if (later.row(record.record().getPrevious()).size() > 1) {
        return record.record().getZone() + " has given it two branches";
      }
    }
    Stream<String> next =
        end.getType() == RecordType.RETIRE ? Stream.of() : Stream.of(Succession.nextWriter(end));
    return inquiry.whyNoWitnesses(
        Stream.concat(sequel.stream().map(it -> it.record().getZone()), next));
  }

  void reject(String problem) {
    falseEvidence = problem;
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

  /** For each zone that answers, the position of a record that it wrote and has not given. */
  SortedMap<String, Long> withheld(Inquiry inquiry) {
    var byWriter = new TreeMap<String, Long>();
    List<CustodyRecord> excused = abortsOnBackups().map(CertifiedRecord::record).toList();
    onlyCopied.values().stream()
        .filter(copy -> !excused.contains(copy))
        .forEach(copy -> byWriter.merge(copy.getZone(), copy.getPosition(), Math::max));
    if (wanted != null && !inquiry.voidedAborts.contains(wanted.hash())) {
      byWriter.put(wanted.writer(), wanted.position());
    }
    byWriter.keySet().removeIf(zone -> inquiry.whyUnreachable(zone) != null);
    return byWriter;
  }

  /** Whether no further record could mend it. */
  boolean isBroken() {
    return falseEvidence != null || forkIn(records()) != null;
  }

  Lineage judge(Inquiry inquiry) {
    List<CertifiedRecord> records = records();
    Fork fork = forkIn(records);
    SortedMap<String, Long> withheld = withheld(inquiry);
    if (falseEvidence != null) {
      return lineage(Status.BROKEN, falseEvidence, records);
    } else if (fork != null) {
      String culprit = culpritOf(fork);
      return inquiry.isWrittenOff(culprit)
          ? lineage(
              Status.INCOMPLETE, culprit + " gave it a second branch, and is written off", records)
          : lineage(Status.BROKEN, fork.toString(), records);
    } else if (!withheld.isEmpty()) {
      String problem =
          "record %d is missing: %s wrote it and no longer has it"
              .formatted(withheld.firstEntry().getValue(), withheld.firstKey());
      return lineage(Status.BROKEN, problem, records);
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
            new Sequel(List.copyOf(sequel), doubt(inquiry)),
            otherBranches(records, inquiry))
        : lineage(Status.BROKEN, fault, records);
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
                it.hashed().hash(), voidedAborts.contains(it.hashed().hash())));
  }

  /** Whether it has a second branch, even one that is no fault any more. */
  boolean hasFork() {
    return forkIn(everyBranch()) != null;
  }

  /** Like those, but its zone may still run on the backup. */
  private boolean isMarked(CertifiedRecord record) {
    ByteString hash = record.hashed().hash();
    return isMarkedOnlyInCopies.containsKey(hash) || voidedAborts.contains(hash);
  }

  /** It leaves out what the sink has overruled. */
  private List<CertifiedRecord> records() {
    var kept = new HashMap<>(found);
    abortsOnBackups()
        .flatMap(abort -> overruledAt(abort).stream())
        .forEach(it -> kept.remove(it.hashed().hash()));
    return kept.values().stream().sorted(BY_POSITION).toList();
  }

  /**
   * Of such an Abort and the true disks' verdict, the one that the sink refused, and all that
   * follows it.
   */
  private List<CertifiedRecord> overruledAt(CertifiedRecord abort) {
    return branchAfter(
        abort.record().getPrevious(),
        Stream.concat(found.values().stream(), later.values().stream()));
  }

  /** Those of the records that follow that hash, and do not lead to the head. */
  private List<CertifiedRecord> branchAfter(ByteString start, Stream<CertifiedRecord> among) {
    var cited = new HashSet<>(Set.of(start));
    var branch = new ArrayList<CertifiedRecord>();
    for (CertifiedRecord next : among.sorted(BY_POSITION).toList()) {
      ByteString hash = next.hashed().hash();
      if (cited.contains(next.record().getPrevious()) && !traced.contains(hash)) {
        cited.add(hash);
        branch.add(next);
      }
    }
    return List.copyOf(branch);
  }

  /** Every branch beside the verified chain that is known, or that no witness rules out. */
  private List<OverruledBranch> otherBranches(List<CertifiedRecord> chain, Inquiry inquiry) {
    return Streams.concat(
            found.values().stream()
                .filter(this::isMarked)
                .sorted(BY_POSITION)
                .map(it -> overruledBranch(it, inquiry)),
            strayBranches(),
            possibleBranches(chain, inquiry))
        .toList();
  }

  /** Those that begin above the head are left out, since the sink may yet take them. */
  private Stream<OverruledBranch> strayBranches() {
    List<CertifiedRecord> all = Objects.requireNonNullElse(strays, List.of());
    Set<ByteString> hashes = all.stream().map(it -> it.hashed().hash()).collect(toSet());
    return all.stream()
        .map(CertifiedRecord::record)
        .filter(it -> it.getPosition() <= head.getPosition() && !hashes.contains(it.getPrevious()))
        .map(first -> branchAfter(first.getPrevious(), all.stream()))
        .filter(branch -> !branch.isEmpty())
        .map(branch ->
            new OverruledBranch(branch, Dates.of(plain(branch), /* goesOn= */ false), ""));
  }

  /** During each visit, its zone may have passed the job on and then forgotten that. */
  private Stream<OverruledBranch> possibleBranches(List<CertifiedRecord> chain, Inquiry inquiry) {
    List<CustodyRecord> records = plain(Stream.concat(chain.stream(), sequel.stream()).toList());
    return Visit.along(records, lifetime).stream()
        .map(it -> new OverruledBranch(List.of(), it.dates(), inquiry.whyNoWitness(it.zone())))
        .filter(branch -> !branch.doubt().isEmpty());
  }

  private static List<CustodyRecord> plain(List<CertifiedRecord> records) {
    return records.stream().map(CertifiedRecord::record).toList();
  }

  /** Only the Abort's zone and those on the branch can show that there is no more of it. */
  private OverruledBranch overruledBranch(CertifiedRecord abort, Inquiry inquiry) {
    List<CertifiedRecord> branch = overruledAt(abort);
    List<CustodyRecord> records = plain(branch);
    String doubt =
        inquiry.whyNoWitnesses(
            Stream.concat(
                Stream.of(abort.record().getZone()), records.stream().map(CustodyRecord::getPeer)));
    var dated = new ArrayList<>(records);
    dated.add(abort.record());
    Stream.ofNullable(found.get(abort.record().getPrevious()))
        .forEach(seal -> dated.add(seal.record()));
    return new OverruledBranch(branch, Dates.of(dated, /* goesOn= */ false), doubt);
  }

  private List<CertifiedRecord> everyBranch() {
    return found.values().stream().sorted(BY_POSITION).toList();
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
          case ADMIT, ABORT, RETURN -> record.getPeer();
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
