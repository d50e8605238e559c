package custody.core.zone;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import custody.api.Certificate;
import custody.api.CertificateOrBuilder;
import custody.api.Head;
import custody.api.LastSeen;
import custody.api.Site;
import custody.api.ZoneRecovery;
import custody.core.Feature;
import custody.core.Key;
import custody.core.Lru;
import custody.core.Refused;
import custody.core.log.AbortsAdopted;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.ZoneRow;
import custody.lineage.LineageException;
import custody.lineage.MerkleTree;
import custody.lineage.RevokedKeys;
import custody.lineage.Roster;
import custody.lineage.Succession;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Z2 and Z4: whether the zone was restored from a backup, what proves that, and what ends it.
 *
 * <p>The zone believes only what it made itself: a checkpoint that its replicas signed, a roster
 * that its root key signed, or the tag of one of its adverts or checkpoints.
 */
public final class Restoration {
  private static final int CHECKPOINT_TAG_BYTES = 16;

  /** So that no advert's tag is also a checkpoint's. */
  private static final byte[] CHECKPOINT = "checkpoint".getBytes(UTF_8);

  public static final String STATE_LOST = "its state was lost when its zone was restored";

  private final ZoneState zone;
  private final ZoneRow.Builder row;
  private final AdvertVersions adverts;

  /** Preparing a key costs several times as much as a tag. */
  private final Lru<ByteString, HashFunction> hmacByKey = new Lru<>(1);

  /** What this process has found as leader. No entry is applied by it. */
  private String unlogged = "";

  Restoration(ZoneState zone, ZoneRow.Builder row) {
    this.zone = zone;
    this.row = row;
    this.adverts = new AdvertVersions(zone.store(), row);
  }

  AdvertVersions adverts() {
    return adverts;
  }

  /** How the zone knows that it was restored, or "". */
  public String finding() {
    return isLogged() ? row.getRestored() : unlogged;
  }

  public boolean isRestored() {
    return !finding().isEmpty();
  }

  /** Whether other zones may still have to bring the sink records that this one forgot. */
  public boolean isRestoredOrSearching() {
    return isRestored() || recovery().getSearching();
  }

  public boolean isLogged() {
    return !row.getRestored().isEmpty();
  }

  /** Why a restored zone does not create, send or judge a job. */
  public String objection() {
    return objection(zone.name());
  }

  public static String objection(String zone) {
    return zone + " was restored from a backup";
  }

  public static String notCompared(String zone) {
    return zone + " has not heard from the sink and its peers since it restarted";
  }

  public Refused refusal() {
    return refusal("it creates and moves no job");
  }

  public Refused refusal(String consequence) {
    return Refused.notNow(
        "%s, so %s; see `custody status %s`".formatted(objection(), consequence, zone.name()));
  }

  /** The leader acts on a finding at once, before it is logged. */
  public void onFound(String finding) {
    unlogged = isLogged() ? "" : finding;
  }

  /** Whether the zone holds an epoch of the job that the sink has ended. */
  public static boolean isFalseCopy(ZoneJob job, Head atSink) {
    return job.standing == Standing.HELD && Succession.endedEpoch(atSink) >= job.epoch;
  }

  /**
   * R17: above 0 from a forced rotation until every site has caught up. It is one more than the
   * version of the roster before.
   */
  public long forcedRoster() {
    return row.getForcedRoster();
  }

  /** Only a leader of 0.4.1 logs this. */
  void note(AbortsAdopted adopted) {
    zone.store().put(Key.of(Keys.ABORTS_ADOPTED, adopted.getShard()), adopted);
  }

  void note(String finding) {
    if (!zone.format().has(Feature.ZONE_RECOVERY)) {
      row.setRestored(finding);
    } else if (!isLogged()) {
      row.setRestored(finding);
      noteWhereItStands();
      if (row.hasRecovery()) {
        zone.readvertise().getRecoveryBuilder().setSearching(false);
      }
    }
    unlogged = "";
  }

  /** Call it also when the zone reaches format 7, since earlier ones do not note this. */
  void noteWhereItStands() {
    if (isLogged()) {
      row.setRestoredRosterVersion(zone.roster().version())
          .setRestoredTreeSize(zone.archive().tree().size());
    }
  }

  /** Z4: whether it has replaced its keys since it found out, and so given up its true disks. */
  public boolean hasNewKeys() {
    return isLogged()
        && zone.format().has(Feature.ZONE_RECOVERY)
        && zone.roster().version() > row.getRestoredRosterVersion();
  }

  /**
   * No job waits for a record that the zone signs again (Z4), so the sink may lack one from here
   * on.
   */
  public long firstLeafInDoubt() {
    return isLogged() || recovery().getSearching() ? row.getRestoredTreeSize() : Long.MAX_VALUE;
  }

  /** The latest, which is empty if there has been none. */
  public ZoneRecovery recovery() {
    return row.getRecovery();
  }

  /** The first leaf whose number a restore may have given anew, since the zone had this roster. */
  public long firstReusedLeafSince(long rosterVersion) {
    return row.getReusedLeavesMap().entrySet().stream()
        .filter(recovery -> recovery.getKey() > rosterVersion)
        .mapToLong(Map.Entry::getValue)
        .reduce(firstLeafInDoubt(), Math::min);
  }

  /**
   * The last leaf before the latest recovery. A resumed job counts as having arrived here, so a
   * drain that began meanwhile takes it.
   */
  public long recoveryLeaf() {
    return row.getRecoveryLeaf();
  }

  /** Z4. New keys make the sink refuse whatever the zone's true disks might still sign. */
  void beginRecovery(String requestedBy, boolean trustsRevokedKeys, long timeMs) {
    if (!isLogged() && !row.hasRecovery()) {
      throw Refused.notNow(
          "%1$s has found no sign that it was restored. If it was, run `custody zone recover %1$s --declare-restored`"
              .formatted(zone.name()));
    } else if (isLogged() && !recovery().getSearching()) {
      if (!hasNewKeys()) {
        throw Refused.notNow(
            "%1$s needs new signing keys first. Run `custody keys add-signing` for each replica, and then `custody keys rotate-signing %1$s --accept-risk`"
                .formatted(zone.name()));
      }
      // With a new key, the tags of forgotten adverts and checkpoints prove nothing any more.
      zone.readvertise()
          .clearAdvertTagKey()
          .putReusedLeaves(zone.roster().version(), row.getRestoredTreeSize())
          .setRecoveryLeaf(zone.archive().tree().size() - 1)
          .setRecovery(
              ZoneRecovery.newBuilder()
                  .setTimeMs(timeMs)
                  .setRequestedBy(requestedBy)
                  .setRosterVersion(zone.roster().version()));
      zone.standbyPositions().forgetCopies();
    }
    zone.readvertise()
        .getRecoveryBuilder()
        .setSearching(true)
        .setTrustsRevokedKeys(trustsRevokedKeys);
  }

  /** Z5: what the replicas sign in the zone's claim. There are none unless it is searching. */
  public List<ByteString> challenges() {
    return recovery().getSearching() ? List.copyOf(row.getRecoveryChallengesList()) : List.of();
  }

  void setChallenges(List<ByteString> challenges) {
    row.clearRecoveryChallenges().addAllRecoveryChallenges(challenges);
  }

  void endRestored(long rosterVersion) {
    if (recovery().getSearching() && recovery().getRosterVersion() == rosterVersion) {
      row.clearRestored();
    }
  }

  void endSearch(long rosterVersion) {
    if (!isLogged() && recovery().getRosterVersion() == rosterVersion) {
      zone.readvertise().getRecoveryBuilder().setSearching(false);
    }
  }

  void count(int resumedJobs, int departedJobs) {
    if (row.hasRecovery()) {
      ZoneRecovery.Builder recovery = row.getRecoveryBuilder();
      recovery
          .setResumedJobs(recovery.getResumedJobs() + resumedJobs)
          .setDepartedJobs(recovery.getDepartedJobs() + departedJobs);
    }
  }

  public boolean tagsAdverts() {
    return !row.getAdvertTagKey().isEmpty();
  }

  void startTags(ByteString key) {
    if (!tagsAdverts()) {
      row.setAdvertTagKey(key);
    }
  }

  /** Empty until the zone has logged a key. */
  public ByteString tag(long advertVersion) {
    return tagsAdverts()
        ? ByteString.copyFrom(hmac().hashLong(advertVersion).asBytes())
        : ByteString.EMPTY;
  }

  /** Empty until the zone has a key and format 6. */
  public ByteString tag(CertificateOrBuilder checkpoint) {
    if (!tagsAdverts() || !zone.format().has(Feature.ORIGINAL_DISKS)) {
      return ByteString.EMPTY;
    }
    HashCode tag =
        hmac()
            .newHasher()
            .putBytes(CHECKPOINT)
            .putLong(checkpoint.getSize())
            .putBytes(checkpoint.getRoot().toByteArray())
            .hash();
    return ByteString.copyFrom(tag.asBytes(), 0, CHECKPOINT_TAG_BYTES);
  }

  private HashFunction hmac() {
    return hmacByKey.get(row.getAdvertTagKey(), key -> Hashing.hmacSha256(key.toByteArray()));
  }

  private static boolean matches(ByteString ownTag, ByteString shown) {
    return !ownTag.isEmpty() && MessageDigest.isEqual(ownTag.toByteArray(), shown.toByteArray());
  }

  private boolean isTagged(Certificate checkpoint) {
    return matches(tag(checkpoint), checkpoint.getTag());
  }

  /**
   * Names what another site has from this zone and this replica lacks, or returns null. Only a
   * leader that has passed a barrier can conclude from it that the whole zone lacks it.
   */
  public @Nullable String lacking(LastSeen seen) {
    for (Certificate checkpoint : List.of(seen.getCheckpoint(), seen.getEarlierCheckpoint())) {
      if (lacks(checkpoint)) {
        return "its own checkpoint of size " + checkpoint.getSize();
      }
    }
    if (lacksRoster(seen.getRoster())) {
      return "its newest roster of signing keys";
    }
    return lacksAdvert(seen) ? "a change of its own policy, keys or closure" : null;
  }

  private boolean lacks(Certificate checkpoint) {
    MerkleTree tree = zone.archive().tree();
    long size = checkpoint.getSize();
    return size > 0
        && !checkpoint.getByRestoredZone()
        && checkpoint.getZone().equals(zone.name())
        && (size > tree.size() || !tree.root(size).equals(checkpoint.getRoot()))
        && (isTagged(checkpoint) || believes(checkpoint));
  }

  /**
   * Retired keys may be in other hands. But those that were replaced by force are not retired until
   * the zone has compared with every site, so that the new ones hide nothing. A recovery has
   * already made up for all that earlier keys could show.
   */
  private long oldestBelievedRoster() {
    return forcedRoster() > 0
        ? Math.max(forcedRoster() - 1, recovery().getRosterVersion())
        : zone.roster().version();
  }

  private boolean believes(Certificate checkpoint) {
    Roster roster =
        checkpoint.getRosterVersion() < oldestBelievedRoster() ? null : ownRosterOf(checkpoint);
    return roster != null && (roster.note().equals(zone.roster().note()) || !isRevoked(roster));
  }

  private boolean isRevoked(Roster roster) {
    return roster.keys().stream().anyMatch(key -> RevokedKeys.include(site(), key));
  }

  /** Null unless a roster that this zone has had signed the checkpoint. */
  @Nullable Roster ownRosterOf(Certificate checkpoint) {
    String note = zone.rosterOf(checkpoint);
    if (note == null) {
      return null;
    }
    try {
      Roster roster = open(note);
      roster.check(checkpoint);
      return roster;
    } catch (LineageException _) {
      return null;
    }
  }

  private boolean lacksRoster(String note) {
    if (note.isEmpty() || zone.archive().rostersOf(zone.name()).contains(note)) {
      return false;
    }
    try {
      return open(note).version() > oldestBelievedRoster();
    } catch (LineageException _) {
      return false;
    }
  }

  private Roster open(String note) {
    return Roster.open(note, zone.name(), site().getRootKey());
  }

  private Site site() {
    return Objects.requireNonNull(zone.trust().site(zone.name()));
  }

  private boolean lacksAdvert(LastSeen seen) {
    return adverts.lack(seen.getAdvertVersion())
        && matches(tag(seen.getAdvertVersion()), seen.getAdvertTag());
  }
}
