package custody.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import custody.api.Advert;
import custody.api.Alarm;
import custody.api.Certificate;
import custody.api.Code;
import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.Head;
import custody.api.LastSeen;
import custody.api.LeftJob;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.ZoneRecovery;
import custody.core.rows.CopyRow;
import custody.core.rows.DrainRow;
import custody.core.rows.Episode;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.PeerRow;
import custody.core.zone.Copies;
import custody.core.zone.LaterState;
import custody.core.zone.Rules;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import custody.lineage.Roster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What a zone has committed, in the API's terms. Only this class knows how a zone stores it. */
final class ZoneView {
  private static final ThreadLocal<Rules> RULES = ThreadLocal.withInitial(Rules::new);

  private final ZoneState state;

  ZoneView(ZoneState state) {
    this.state = state;
  }

  /** The position of the newest mark that it has logged of the shard, by whatever way it came. */
  long newestMark(int shard) {
    return IntStream.of(shard, 64 + shard, 128 + shard)
        .mapToLong(slot -> state.sinkMarks().of(slot).getPosition())
        .max()
        .orElseThrow();
  }

  /** The last step of the job that the zone knows the sink to have confirmed. */
  boolean accepts(String kind, int version) {
    var code = Code.newBuilder().setKind(kind).setVersion(version).build();
    return state.workers().code().unaccepted(kind, List.of(code)).isEmpty();
  }

  long lastKnownStep(String job) {
    ZoneJob known = find(job);
    return known.hasHead() ? Math.max(known.lastStep(), known.stay().getStep()) : 0;
  }

  LaterState stateLater(String job) {
    return state.jobs().stateLater(find(job));
  }

  ByteString salt(String job) {
    return find(job).salt();
  }

  List<String> jobsWithSizes() {
    var jobs = new ArrayList<String>();
    state.sizes().forEach((job, _) -> jobs.add(job));
    return jobs;
  }

  boolean holds(String job) {
    return find(job).standing() == Standing.HELD;
  }

  boolean disputes(String job) {
    return find(job).standing() == Standing.DISPUTED;
  }

  boolean hasRetired(String job) {
    return find(job).standing() == Standing.RETIRED;
  }

  /** The last record that the zone wrote as the job's holder. Empty if it never held it. */
  Head head(String job) {
    return find(job).head();
  }

  /** The highest epoch of a Seal on which the zone has given a verdict. */
  long judgedEpoch(String job) {
    return find(job).judgedEpoch();
  }

  int unconfirmedRecords(String job) {
    return find(job).unconfirmed().size();
  }

  boolean hasRoomForRecords(String job) {
    return find(job).hasRoom();
  }

  /** Of the jobs that the zone has not finished with. */
  List<Head> heads() {
    return state.jobs().activeJobs().stream().filter(ZoneJob::hasHead).map(ZoneJob::head).toList();
  }

  int countHeld() {
    return state.jobs().countHeld();
  }

  int countDisputed() {
    return state.jobs().countDisputed();
  }

  int countUnconfirmed() {
    return state.jobs().countUnconfirmed();
  }

  List<Head> unsettledSeals() {
    return state.transfers().all().map(Transfer::seal).toList();
  }

  /** The zones that owe a verdict on one of the drain's Seals. */
  List<String> awaitedBy(String drain) {
    return state
        .transfers()
        .all()
        .filter(it -> it.drain().equals(drain))
        .map(Transfer::peer)
        .toList();
  }

  boolean isUnsettled(String job) {
    return !state.transfers().of(job).isEmpty();
  }

  /** Whether the zone has logged that its Seal of this epoch was admitted. */
  boolean hasHeardAdmit(String job, long epoch) {
    Episode ending = state.ending(job, epoch);
    return ending != null && ending.getOutcome() == RecordType.ADMIT;
  }

  /** What a thief of a replica's data can compute. */
  ByteString tag(Certificate checkpoint) {
    return state.restoration().tag(checkpoint);
  }

  int countUnsettledTo(String zone) {
    return state.transfers().countTo(zone);
  }

  /** Every unfinished drain, and the last few others. */
  List<DrainInfo> drains() {
    return state.drains().recent().stream().map(DrainRow::getInfo).toList();
  }

  List<String> namedAsLeftBy(String drain) {
    return state.drains().describe(drain, "").getLeftJobsList().stream()
        .map(LeftJob::getJob)
        .toList();
  }

  /** The Seals of the moves that the drain has counted. */
  List<CustodyRecord> countedBy(String drain) {
    return LongStream.range(0, state.drains().get(drain).getCounts())
        .boxed()
        .flatMap(number -> state.drains().counted(drain, number).getLeavesList().stream())
        .map(state.archive()::record)
        .toList();
  }

  /** The jobs that the drain was meant to take, and that the zone has not finished with. */
  List<String> remainingOf(String drain) {
    DrainRow started = state.drains().get(drain);
    Predicate<Head> selector = state.routing().selector(started.getInfo().getPlan());
    return state.jobs().activeJobs().stream()
        .filter(job -> job.arrival() < started.getHorizon() && selector.test(job.head()))
        .map(ZoneJob::id)
        .toList();
  }

  /** The held jobs that the stay rule forbids and another zone would take, unless it is paused. */
  List<String> awaitingEviction() {
    DrainInfo eviction = state.drains().evictionFor(state.policy());
    if (eviction == null || eviction.getState() == DrainInfo.State.PAUSED) {
      return List.of();
    }
    return heads().stream()
        .filter(head -> holds(head.getJob()))
        .filter(state.routing().selector(eviction.getPlan()))
        .filter(head ->
            state.otherZones().stream()
                .filter(to -> !state.trust().isWrittenOff(to))
                .anyMatch(to -> state.routing().obstacle(head, to) == null))
        .map(Head::getJob)
        .toList();
  }

  boolean usesFormat4() {
    return state.usesFormat4();
  }

  boolean hasLoggedRestore() {
    return state.restoration().isLogged();
  }

  boolean isRestored() {
    return state.restoration().isRestored();
  }

  ZoneRecovery recovery() {
    return state.restoration().recovery();
  }

  boolean hasLost(String job) {
    return find(job).standing() == Standing.LOST;
  }

  /** Of a stay or as a copy. */
  boolean hasStateOf(String job) {
    return find(job).hasState() || copy(job) != null;
  }

  Set<ByteString> recordHashes() {
    return LongStream.range(0, treeSize())
        .filter(leaf -> record(leaf) != null)
        .mapToObj(state.archive().tree()::leafHash)
        .collect(Collectors.toCollection(HashSet::new));
  }

  boolean isClosed() {
    return state.isClosed();
  }

  boolean hasWorkers() {
    return !state.workers().all().isEmpty();
  }

  Policy policy() {
    return state.policy();
  }

  long countStranded() {
    return state.jobs().countStranded();
  }

  Roster roster() {
    return state.roster();
  }

  /** By the newest note of that zone's that this one has. */
  List<String> standbysOf(String zone) {
    return state.trust().standbysOf(zone);
  }

  /** The standby that has acknowledged the held job's copy, or "". */
  String standbyOf(String job) {
    String standby = holds(job) ? find(job).standby() : "";
    return standby.equals(Copies.FORBIDDEN) ? "" : standby;
  }

  long storedStep(String job) {
    return find(job).stay().getStep();
  }

  /** Its standbys that may have the job, by the rules that it knows, and are not written off. */
  List<String> standbysFor(Head job) {
    return standbysOf(state.name()).stream()
        .filter(standby -> !state.trust().isWrittenOff(standby) && mayCopy(job, standby))
        .toList();
  }

  /** Whether the rules that it knows let it move the job there. */
  boolean mayMove(Head job, String to) {
    Rules rules = RULES.get();
    return rules.allows(policy().getLeave(), job, state.name(), to)
        && rules.objectionToEntry(advertOf(to).getPolicy(), job, state.name(), to) == null;
  }

  /** How many states that were sent ahead wait for an Admit. */
  long countSentAhead() {
    return Streams.stream(state.aheadStates().waiting())
        .flatMap(batch -> batch.getBytesList().stream())
        .filter(bytes -> bytes > 0)
        .count();
  }

  /** Whether its note and the rules that it knows let it send the job's copy there. */
  boolean mayCopy(Head job, String to) {
    return standbysOf(state.name()).contains(to) && mayMove(job, to);
  }

  @Nullable CopyRow copy(String job) {
    return state.copies().find(job);
  }

  List<CopyRow> copies() {
    var copies = new ArrayList<CopyRow>();
    var _ = state.copies().page("", Integer.MAX_VALUE - 1, copies::add);
    return copies;
  }

  Advert advert() {
    return state.advert();
  }

  LastSeen lastSeenOf(String peer) {
    return state.peers().lastSeen(peer);
  }

  long versionOf(String site) {
    return requireNonNull(state.trust().site(site)).getVersion();
  }

  Advert advertOf(String peer) {
    return state.peers().get(peer).getAdvert();
  }

  /** The size of the peer's newest tree that the zone has checked. */
  long witnessedSize(String peer) {
    return state.peers().get(peer).getWitnessed().getSize();
  }

  List<Alarm> alarms() {
    return state.otherZones().stream()
        .map(state.peers()::get)
        .filter(PeerRow::hasAlarm)
        .map(PeerRow::getAlarm)
        .toList();
  }

  long treeSize() {
    return state.archive().tree().size();
  }

  ByteString root(long size) {
    return state.archive().tree().root(size);
  }

  /** The record at a leaf, or null if the leaf is a roster. */
  @Nullable ByteString record(long leaf) {
    return state.archive().leaf(leaf);
  }

  private ZoneJob find(String job) {
    return state.jobs().find(job);
  }
}
