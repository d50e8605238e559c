package custody.core.zone;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import custody.api.Certificate;
import custody.api.LastSeen;
import custody.api.ZoneRecovery;
import custody.core.Refused;
import custody.core.rows.ZoneRow;
import custody.lineage.LineageException;
import custody.lineage.MerkleTree;
import custody.lineage.Roster;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * Z2 and Z4: whether the zone was restored from a backup, what proves that, and what ends it.
 *
 * <p>The zone believes only what it made itself: a checkpoint that its replicas signed, a roster
 * that its root key signed, or the tag of one of its adverts.
 */
public final class Restoration {
  public static final String STATE_LOST = "its state was lost when its zone was restored";

  private final ZoneState zone;
  private final ZoneRow.Builder row;

  /** What this process has found as leader. No entry is applied by it. */
  private String unlogged = "";

  Restoration(ZoneState zone, ZoneRow.Builder row) {
    this.zone = zone;
    this.row = row;
  }

  /** How the zone knows that it was restored, or "". */
  public String finding() {
    return isLogged() ? row.getRestored() : unlogged;
  }

  public boolean isRestored() {
    return !finding().isEmpty();
  }

  /** Z5: whether other zones may still have to bring the sink records that this one forgot. */
  public boolean isRestoredOrSearching() {
    return isRestored() || recovery().getSearching();
  }

  public boolean isLogged() {
    return !row.getRestored().isEmpty();
  }

  /** Why a restored zone does not create, send or admit a job. */
  public String objection() {
    return objection(zone.name());
  }

  public static String objection(String zone) {
    return zone + " was restored from a backup";
  }

  public static String notCompared(String zone) {
    return zone + " has not heard from the sink since it restarted";
  }

  public Refused refusal() {
    return Refused.notNow(
        "%s, so it creates, moves and changes no job; see `custody status %s`"
            .formatted(objection(), zone.name()));
  }

  /** The leader acts on a finding at once. A zone that is not finalized can never log it. */
  public void onFound(String finding) {
    unlogged = finding;
  }

  void note(String finding) {
    if (!isLogged()) {
      row.setRestored(finding).setRestoredRosterVersion(zone.roster().version());
      if (row.hasRecovery()) {
        zone.readvertise().getRecoveryBuilder().setSearching(false);
      }
    }
    unlogged = "";
  }

  /** The latest, which is empty if there has been none. */
  public ZoneRecovery recovery() {
    return row.getRecovery();
  }

  /**
   * The last leaf before the latest recovery. A resumed job counts as having arrived here, so a
   * drain that began meanwhile takes it.
   */
  public long recoveryLeaf() {
    return row.getRecoveryLeaf();
  }

  /** Z4. New keys make the sink refuse whatever the zone's true disks might still sign. */
  void beginRecovery(String requestedBy, long timeMs) {
    if (!isLogged() && !row.hasRecovery()) {
      throw Refused.notNow(
          "%1$s has found no sign that it was restored. If it was, run `custody zone recover %1$s --declare-restored`"
              .formatted(zone.name()));
    } else if (isLogged() && !recovery().getSearching()) {
      if (zone.roster().version() <= row.getRestoredRosterVersion()) {
        throw Refused.notNow(
            "%1$s needs new signing keys first. Run `custody keys add-signing` for each replica, and then `custody keys rotate-signing %1$s`"
                .formatted(zone.name()));
      }
      // With a new key, the tags of forgotten adverts prove nothing any more.
      zone.readvertise()
          .clearAdvertTagKey()
          .setRecoveryLeaf(zone.archive().tree().size() - 1)
          .setRecovery(
              ZoneRecovery.newBuilder()
                  .setTimeMs(timeMs)
                  .setRequestedBy(requestedBy)
                  .setRosterVersion(zone.roster().version()));
      zone.standbyPositions().forgetCopies();
    }
    zone.readvertise().getRecoveryBuilder().setSearching(true);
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
  ByteString tag(long advertVersion) {
    if (!tagsAdverts()) {
      return ByteString.EMPTY;
    }
    byte[] key = row.getAdvertTagKey().toByteArray();
    return ByteString.copyFrom(Hashing.hmacSha256(key).hashLong(advertVersion).asBytes());
  }

  /**
   * Names what another site has from this zone and this replica lacks, or returns null. Only a
   * leader that has passed a barrier can conclude from it that the whole zone lacks it.
   *
   * @param earlier a roster of the zone that counts beside its present one
   */
  public @Nullable String lacking(LastSeen seen, @Nullable Roster earlier) {
    if (lacks(seen.getCheckpoint(), earlier)) {
      return "its own checkpoint of size " + seen.getCheckpoint().getSize();
    } else if (zone.trust().isNewer(zone.name(), seen.getRoster())) {
      return "its newest roster of signing keys";
    }
    return lacksAdvert(seen) ? "a change of its own policy, keys or closure" : null;
  }

  private boolean lacks(Certificate checkpoint, @Nullable Roster earlier) {
    MerkleTree tree = zone.archive().tree();
    long size = checkpoint.getSize();
    return size > 0
        && checkpoint.getZone().equals(zone.name())
        && (size > tree.size() || !tree.root(size).equals(checkpoint.getRoot()))
        && (zone.trust().certifies(checkpoint)
            || (earlier != null
                && earlier.version() >= recovery().getRosterVersion()
                && certifies(earlier, checkpoint)));
  }

  private static boolean certifies(Roster roster, Certificate checkpoint) {
    try {
      roster.check(checkpoint);
      return true;
    } catch (LineageException _) {
      return false;
    }
  }

  private boolean lacksAdvert(LastSeen seen) {
    return seen.getAdvertVersion() > row.getAdvertVersion()
        && tagsAdverts()
        && MessageDigest.isEqual(
            tag(seen.getAdvertVersion()).toByteArray(), seen.getAdvertTag().toByteArray());
  }
}
