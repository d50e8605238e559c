package custody.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.lineage.Chain;
import custody.lineage.HashedRecord;
import custody.lineage.LineageException;
import custody.lineage.Succession;
import custody.promises.Promise;
import custody.promises.Violation;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every record that any zone has committed, seen as it commits. The checks judge by this. */
final class Lineages {
  private record Seen(CustodyRecord record, long atMs) {}

  private final Timeline time;
  private final Trace trace;
  private final Map<String, Chain> chains = new TreeMap<>();
  private final Map<ByteString, Seen> byHash = new HashMap<>();
  private boolean honest = true;
  private boolean anythingGoes;
  private final Set<String> lostIds = new HashSet<>();
  private final Set<String> withTakeovers = new HashSet<>();

  /** By job, its chain as it would be without its last Takeover. */
  private final Map<String, Chain> displaced = new HashMap<>();

  Lineages(Timeline time, Trace trace) {
    this.time = time;
    this.trace = trace;
  }

  /** A site may do anything. From here on only containment is checked. */
  void expectForks() {
    honest = false;
    anythingGoes = true;
  }

  /** From here on {@link RestoredZones} says what may go wrong. */
  void expectRestoredZone() {
    honest = false;
  }

  /** The sink has lost the id's reservation, and has excused the zone that had it. */
  void mayBeCreatedAgain(String job) {
    lostIds.add(job);
  }

  /** Whether nothing worse than the restore of a zone has happened. */
  boolean hasOnlyRestoredZones() {
    return !anythingGoes;
  }

  boolean isHonest() {
    return honest;
  }

  void onCommitted(HashedRecord hashed) {
    CustodyRecord record = hashed.record();
    trace.record(hashed);
    trace.reachIf(record.getType() == RecordType.REASSIGN, Rarity.REASSIGNED);
    if (record.getType() == RecordType.ABORT) {
      trace.reach(
          record.getReason().startsWith("reclaimed")
              ? Rarity.RECLAIM_BEAT_ENVELOPE
              : Rarity.REFUSED_BY_RECEIVER);
    }
    if (record.getType() == RecordType.CREATE
        && lostIds.contains(record.getJob())
        && hasRecordOf(record.getJob())) {
      // One of the two jobs is disputed, as the manual warns.
      expectForks();
    }
    byHash.put(hashed.hash(), new Seen(record, time.nowMs()));
    if (record.getType() == RecordType.TAKEOVER) {
      // It joins the chain only if the sink takes it.
      withTakeovers.add(record.getJob());
      return;
    } else if (wasTakenOverSince(record.getJob(), record.getEpoch())) {
      trace.reach(Rarity.VOID_RECORD_AFTER_TAKEOVER);
      Chain other = displaced.get(record.getJob());
      if (honest && other != null && other.head().getHash().equals(record.getPrevious())) {
        other.append(hashed);
      }
      return;
    }
    try {
      if (honest) {
        chains.computeIfAbsent(record.getJob(), Chain::new).append(hashed);
      }
    } catch (LineageException e) {
      throw new Violation(
          Promise.ONE_CHAIN,
          "%s committed %s of %s: %s"
              .formatted(record.getZone(), record.getType(), record.getJob(), e.getMessage()),
          null);
    }
    Promise.NO_FALSE_ALARM.require(
        !honest
            || withTakeovers.contains(record.getJob())
            || !record.getReason().contains("another branch"),
        "%s took %s for a fork",
        record.getZone(),
        record.getJob());
  }

  private boolean hasRecordOf(String job) {
    return byHash.values().stream().anyMatch(it -> it.record().getJob().equals(job));
  }

  /** The sink has taken this Takeover, so whatever else followed the record before it is void. */
  void onTakenOver(CustodyRecord takeover) {
    trace.reach(
        takeover.getZone().equals(takeover.getPeer())
            ? Rarity.SENDER_TOOK_BACK
            : Rarity.STANDBY_TOOK_OVER);
    if (honest) {
      var chain = new Chain(takeover.getJob());
      Chain former = requireNonNull(chains.put(takeover.getJob(), chain));
      displaced.put(takeover.getJob(), former);
      former.records().stream().limit(takeover.getPosition()).forEach(chain::append);
      chain.append(HashedRecord.of(takeover));
    }
  }

  /** The sink was destroyed before it had shipped the job's last Takeover. */
  void onTakeoverLost(String job) {
    trace.reach(Rarity.TAKEOVER_LOST_WITH_SINK);
    if (honest) {
      chains.put(job, requireNonNull(displaced.remove(job)));
    }
  }

  boolean wasTakenOverSince(String job, long epoch) {
    return withTakeovers.contains(job)
        && of(job).stream()
            .anyMatch(it -> it.getType() == RecordType.TAKEOVER && it.getEpoch() > epoch);
  }

  Collection<Chain> chains() {
    return chains.values();
  }

  @Nullable CustodyRecord withHash(ByteString hash) {
    Seen seen = byHash.get(hash);
    return seen == null ? null : seen.record();
  }

  long committedMs(ByteString hash) {
    return requireNonNull(byHash.get(hash)).atMs();
  }

  int count() {
    return byHash.size();
  }

  /** Of every branch. The chains stop growing once a fork is expected. */
  long count(RecordType type) {
    return byHash.values().stream().filter(seen -> seen.record().getType() == type).count();
  }

  List<CustodyRecord> of(String job) {
    Chain chain = chains.get(job);
    return chain == null ? List.of() : chain.records().stream().map(HashedRecord::record).toList();
  }

  /** The zones that have opened a later epoch of the job, on any branch. */
  List<String> holdersAfter(String job, long epoch) {
    return byHash.values().stream()
        .map(Seen::record)
        .filter(it -> it.getJob().equals(job) && it.getEpoch() > epoch)
        .filter(it -> Succession.opensEpoch(it.getType()))
        .map(CustodyRecord::getZone)
        .toList();
  }

  /** The Seal that ended an epoch, if one did, and all that has followed it. */
  List<CustodyRecord> fromSeal(String job, long epoch) {
    return of(job).stream()
        .dropWhile(record -> record.getType() != RecordType.SEAL || record.getEpoch() != epoch)
        .toList();
  }
}
