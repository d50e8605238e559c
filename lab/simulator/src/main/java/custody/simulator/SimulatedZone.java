package custody.simulator;

import com.google.protobuf.ByteString;
import custody.api.Certificate;
import custody.api.Cosignature;
import custody.api.CustodyRecord;
import custody.api.Envelopes;
import custody.api.Head;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.RecordType;
import custody.client.worker.Fingerprints;
import custody.core.Committed;
import custody.core.MemoryStore;
import custody.core.log.Command;
import custody.core.term.ComparedShards;
import custody.core.zone.Changes;
import custody.core.zone.Cosigning;
import custody.core.zone.Parcels;
import custody.core.zone.Rules;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneState;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import custody.lineage.NoteSigner;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import custody.promises.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** A real zone, with its keys, workers and operator. It shows each record to the checks. */
final class SimulatedZone extends SimulatedSite<ZoneTerm> {
  final Keyring keys;
  final String foundingRoster;
  final Operator operator;
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final Rules rules = new Rules();
  private ZoneState state;
  private long committedSize;
  private boolean canSign = true;
  private long salts;
  private boolean omitsNextSalt;
  private ComparedShards compared = new ComparedShards();
  private boolean isShownNothing;
  private int restores;
  private long newestRosterBeforeRestore;

  int oldestVersion = 1;
  int newestVersion = 1;

  /** Release 0.4.1 gives none. */
  boolean givesAbortCauses = true;

  /** The fingerprint of the paying job that new workers get. */
  Fingerprints build = Fingerprints.NONE;

  private Runnable onUnstoredSeal = () -> {};

  SimulatedZone(World world, String name) {
    super(world, name);
    keys = new Keyring(name, name);
    foundingRoster = keys.roster(1);
    operator = new Operator(world, this);
    state = new ZoneState(name, store());
  }

  ZoneView view() {
    return new ZoneView(state);
  }

  List<SimulatedWorker> workers() {
    return workers.stream().filter(worker -> !worker.isKilled()).toList();
  }

  void addWorker() {
    addWorker(SimulatedWorker.ROOM_BYTES);
  }

  /** Gives its present and future workers one more version of each kind. */
  void deployNextVersion() {
    newestVersion++;
    workers.forEach(worker -> worker.addVersion(newestVersion));
  }

  void addWorker(long roomBytes) {
    workers.add(new SimulatedWorker(world, this, name + "-w" + (workers.size() + 1), roomBytes));
    workers.getLast().start();
  }

  /** What all of its processes have in memory. */
  ComparedShards comparedShards() {
    return compared;
  }

  /** The next leader finds that every replica has restarted. */
  void restartProcesses() {
    compared = new ComparedShards();
  }

  /** Stops every replica, and starts it on an old disk. */
  @Override
  void restore(Backup backup) {
    restartProcesses();
    forgetTermsSince(backup);
    putBack(backup, /* mustNotice= */ true);
  }

  /** As {@link #restore}, but returns how to put the true disks back. */
  Runnable restoreByMistake(Backup backup) {
    if (leader() != null) {
      depose().loop().kill();
    }
    Backup trueDisks = backUp();
    restore(backup);
    ComparedShards onBackup = compared;
    long roster = newestRoster();
    return () -> {
      // A zone to which nobody could show its loss goes on as if it were sound.
      // Keys that were forced on it make its true disks useless.
      boolean isHarmless =
          restores == 1
              && onBackup.equals(compared)
              && compared.bits() == 0
              && roster == newestRoster();
      restore(trueDisks);
      world.restoredZones.onTrueDisks(this, isHarmless);
    };
  }

  /** Puts back a snapshot of running machines, so the zone acts before it compares again. */
  void restoreRunning(Backup backup) {
    putBack(backup, /* mustNotice= */ false);
  }

  /** Until the heal, the sink and the peers show it nothing, as those of 0.3.1 do not. */
  void restoreUnnoticed(Backup backup) {
    isShownNothing = true;
    restoreRunning(backup);
  }

  private void putBack(Backup backup, boolean mustNotice) {
    restores++;
    newestRosterBeforeRestore = newestRoster();
    Set<ByteString> forgotten = view().recordHashes();
    super.restore(backup);
    forgotten.removeAll(view().recordHashes());
    world.restoredZones.onRestored(this, forgotten, mustNotice && !isShownNothing);
    world.sinks.forEach(it -> it.recovery().ifPresent(recovery -> recovery.onRestored(this)));
  }

  @Override
  void expectForks() {
    world.expectRestoredZone();
  }

  void showEverything() {
    isShownNothing = false;
  }

  boolean isShownNothing() {
    return isShownNothing;
  }

  /** The highest version that its root key has signed, which a restore does not take back. */
  long newestRoster() {
    return Math.max(newestRosterBeforeRestore, view().roster().version());
  }

  /** Its next job is created as 0.2.0 did. */
  void omitNextSalt() {
    omitsNextSalt = true;
  }

  /** Each is new, and the same in every run. */
  ByteString nextSalt(int bytes) {
    int length = omitsNextSalt ? 0 : bytes;
    omitsNextSalt = false;
    return Hashes.sha256(ByteString.copyFromUtf8(name + ++salts)).substring(0, length);
  }

  /** Gives the leader a peer's call that a script has made. Its answer is lost. */
  void hearCall(String from, PeerCall call) {
    deliver(term -> term.leader().onPeerCall(from, call, _ -> {}));
  }

  void hearAnswer(String from, PeerAnswer answer) {
    deliver(term -> term.leader().onPeerAnswer(from, answer));
  }

  void onNextUnstoredSeal(Runnable action) {
    onUnstoredSeal = action;
  }

  void setCanSign(boolean can) {
    canSign = can;
  }

  Optional<Cosignature> cosign(int replica, long size) {
    if (!canSign) {
      return Optional.empty();
    }
    NoteSigner key = keys.signer(view().roster().version(), replica);
    Cosigning cosigning = Cosigning.of(state, size, List.of(key));
    Promise.SIGNED_IS_COMMITTED.require(
        cosigning == null || size <= committedSize,
        "%s signed a tree of size %d with %d leaves committed",
        name,
        size,
        committedSize);
    return Optional.ofNullable(cosigning).map(Cosigning::sign);
  }

  long committedSize() {
    return committedSize;
  }

  void checkCommitted(Certificate certificate) {
    long size = certificate.getSize();
    Promise.SIGNED_IS_COMMITTED.require(
        size <= committedSize && view().root(size).equals(certificate.getRoot()),
        "%s certified a tree of size %d that it has not committed",
        name,
        size);
  }

  @Override
  Consumer<Committed> load(MemoryStore rows) {
    state = new ZoneState(name, rows);
    committedSize = view().treeSize();
    return following(state);
  }

  @Override
  Consumer<Committed> newFollower(MemoryStore rows) {
    return following(new ZoneState(name, rows));
  }

  private static Consumer<Committed> following(ZoneState follower) {
    return entry -> {
      follower.readAhead(entry);
      follower.apply(entry, Changes.IGNORED);
    };
  }

  @Override
  ZoneTerm newTerm(long number) {
    return new ZoneTerm(world, this, state, number);
  }

  @Override
  void heal() {
    super.heal();
    isShownNothing = false;
    if (workers().stream().allMatch(SimulatedWorker::isLeaving)) {
      addWorker();
    }
    workers().forEach(SimulatedWorker::resume);
  }

  @Override
  void beforeApply(Committed entry) {
    for (Command whole : state.pieces().completedBy(entry)) {
      beforeApply(new Committed(Committed.entry(entry.timeMs(), List.of(whole))));
    }
    for (Command command : entry.commands()) {
      world.copies.beforeApply(this, command);
      world.ahead.beforeApply(this, command);
      if (command.hasCreate()) {
        world.books.onCreate(command.getCreate().getSalt(), command.getCreate().getState());
      }
      if (command.getSeal().getCheckpointsList().stream()
          .anyMatch(it -> it.getUnstoredBytes() > 0)) {
        onUnstoredSeal.run();
        onUnstoredSeal = () -> {};
      }
      world.trace.reachIf(command.hasCheckpoint(), Rarity.CHECKPOINT_STORED);
      world.trace.reachIf(
          command.hasCheckpoint()
              && state.transfers().of(command.getCheckpoint().getJob()).stream()
                  .anyMatch(Transfer::isUnstored),
          Rarity.UNSTORED_STATE_STORED_AFTER_ABORT);
      world.trace.reachIf(command.getRetire().getReason().equals("finished"), Rarity.JOB_FINISHED);
      Envelopes envelopes = command.getReceive().getEnvelopes();
      OpenBundle seals = entry.opened(envelopes.getSeals());
      for (int i = 0;
          seals != null && i < Math.min(seals.records().size(), envelopes.getParcelsCount());
          i++) {
        CustodyRecord seal = seals.records().get(i).record();
        Head job = Succession.headAfter(null, seals.records().get(i));
        Promise.RESIDENCY.require(
            !(envelopes.getParcels(i).hasState() || envelopes.getParcels(i).hasAhead())
                || rules.objectionToEntry(view().policy(), job, seal.getZone(), name) == null,
            "%s logged the state of %s, which its policy refuses",
            name,
            seal.getJob());
        long epoch = view().head(seal.getJob()).getEpoch();
        world.trace.reachIf(
            epoch == seal.getEpoch() + 1 && Parcels.isReclaim(envelopes.getParcels(i)),
            Rarity.ADMIT_BEAT_RECLAIM);
        world.trace.reachIf(epoch > seal.getEpoch() + 1, Rarity.ENVELOPE_AFTER_JOB_MOVED_ON);
      }
    }
  }

  @Override
  void showWrites() {
    for (; committedSize < view().treeSize(); committedSize++) {
      ByteString leaf = view().record(committedSize);
      if (leaf != null) {
        onRecord(HashedRecord.parse(leaf));
      }
    }
  }

  private void onRecord(HashedRecord hashed) {
    if (restores > 0 && world.lineages.withHash(hashed.hash()) != null) {
      // Z4: it has signed a lost record again, which was checked when it was first written.
      world.restoredZones.checkMaySign(this, hashed.record());
      return;
    }
    CustodyRecord record = hashed.record();
    world.lineages.onCommitted(hashed);
    world.restoredZones.onCommitted(this, hashed);
    world.trace.reachIf(
        !view().hasRoomForRecords(record.getJob()), Rarity.UNCONFIRMED_LIMIT_REACHED);
    Policy policy = view().policy();
    // The same entry may have gone on to change the policy.
    boolean policyKnown = record.getPolicyVersion() == policy.getVersion();
    Head job = Succession.headAfter(null, hashed);
    if (record.getType() == RecordType.SEAL) {
      world.answers.onSealed(record);
      Promise.RESIDENCY.require(
          !policyKnown || rules.allows(policy.getLeave(), job, name, record.getPeer()),
          "%s sealed %s against its policy",
          name,
          record.getJob());
    } else if (record.getType() == RecordType.ADMIT) {
      world.trace.reachIf(view().isUnsettled(record.getJob()), Rarity.HOME_BEFORE_VERDICT);
      Promise.RESIDENCY.require(
          !policyKnown
              || rules.objectionToEntry(
                      policy, view().head(record.getJob()), record.getPeer(), name)
                  == null,
          "%s admitted %s against its policy",
          name,
          record.getJob());
    }
  }
}
