package custody.core.zone;

import custody.api.Advert;
import custody.api.Alarm;
import custody.api.Certificate;
import custody.api.ConsistencyReply;
import custody.api.GetConsistencyRequest;
import custody.api.LastSeen;
import custody.core.Checkpoints;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Key;
import custody.core.KnownSites;
import custody.core.Store;
import custody.core.rows.PeerRow;
import custody.lineage.LineageException;
import custody.lineage.Proofs;
import custody.lineage.Roster;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** What the zone has logged about each other zone: its advert, its checkpoint and the traffic. */
public final class KnownPeers {
  private final Store store;
  private final Supplier<Format> ownFormat;
  private final Map<String, PeerRow> rows = new HashMap<>();

  KnownPeers(Store store, Supplier<Format> ownFormat) {
    this.ownFormat = ownFormat;
    this.store = store;
    store.forEach(Key.of(Keys.PEERS), PeerRow.parser(), (key, row) -> rows.put(Key.name(key), row));
  }

  public PeerRow get(String zone) {
    return rows.getOrDefault(zone, PeerRow.getDefaultInstance());
  }

  /** The format that the zone has advertised. It is 4 until it has. */
  public Format format(String zone) {
    return Format.orV4(get(zone).getAdvert().getFormat());
  }

  void learn(Advert advert) {
    String zone = advert.getSite().getName();
    Advert.Builder rest = advert.toBuilder().clearSite().clearRoster();
    // A leader of 0.4.1 logs a note as it came, and its replicas leave it in the row.
    if (ownFormat.get().has(Feature.STANDBYS)) {
      rest.clearStandbyNote();
    }
    put(zone, get(zone).toBuilder().setAdvert(rest));
  }

  /** Whether the zone says that it has been recovered from a restore. */
  public boolean isRecovered(String zone) {
    return get(zone).getAdvert().getRecoveredRosterVersion() != 0;
  }

  /**
   * Z4: forgets the peer's checkpoints from before its recovery, and any alarm about them. Only
   * those of replaced rosters can go, so each recovery needs the peer's root key.
   */
  void acceptRecovery(String zone, KnownSites trust) {
    Roster roster = trust.roster(zone);
    if (roster == null || !isRecovered(zone) || !ownFormat.get().has(Feature.ZONE_RECOVERY)) {
      return;
    }
    PeerRow.Builder row = get(zone).toBuilder();
    long version = Math.min(row.getAdvert().getRecoveredRosterVersion(), roster.version());
    if (row.getWitnessed().getRosterVersion() < version) {
      put(zone, row.clearWitnessed().clearAlarm());
    }
  }

  /** Z2: what this zone shows the peer, so that the peer finds out if it was restored. */
  public LastSeen lastSeen(String zone) {
    PeerRow row = get(zone);
    return LastSeen.newBuilder()
        // Below format 5 the zone kept only the checkpoint that it had witnessed.
        .setCheckpoint(
            Checkpoints.isLarger(row.getWitnessed(), row.getLargest())
                ? row.getWitnessed()
                : row.getLargest())
        .setAdvertVersion(row.getAdvert().getVersion())
        .setAdvertTag(row.getAdvert().getTag())
        .build();
  }

  /** While the sink is away, only the receiver can show a sender the Seals that it has lost. */
  void onSeals(Certificate seals) {
    if (ownFormat.get().has(Feature.ORIGINAL_DISKS)) {
      put(seals.getZone(), having(seals));
    }
  }

  /** Takes the certificate of the verdicts that settled them. */
  void countSettled(Certificate verdicts, int admitted, int returned) {
    PeerRow.Builder row = having(verdicts);
    put(
        verdicts.getZone(),
        row.setAdmitted(row.getAdmitted() + admitted).setReturned(row.getReturned() + returned));
  }

  /** The row of the checkpoint's zone, which keeps it if it is the largest. */
  private PeerRow.Builder having(Certificate checkpoint) {
    PeerRow.Builder row = get(checkpoint.getZone()).toBuilder();
    return Checkpoints.isProof(checkpoint, ownFormat.get())
            && Checkpoints.isLarger(checkpoint, row.getLargest())
        ? row.setLargest(checkpoint)
        : row;
  }

  /**
   * Keeps a peer's newer checkpoint if it extends the kept one, and raises an alarm if not. The
   * peer answered after a barrier, so an honest tree cannot be smaller than the one asked about.
   */
  void witness(ConsistencyReply later, long timeMs) {
    Certificate next = later.getCertificate();
    PeerRow row = get(next.getZone());
    Certificate kept = row.getWitnessed();
    if (endsAlarm(later)) {
      put(next.getZone(), row.toBuilder().clearAlarm());
    }
    if (row.hasAlarm() || later.getOldSize() != kept.getSize()) {
      return;
    }
    try {
      if (row.hasWitnessed()) {
        Proofs.checkConsistency(
            kept.getSize(), kept.getRoot(), next.getSize(), next.getRoot(), later.getProofList());
      }
      put(next.getZone(), having(next).setWitnessed(next));
    } catch (LineageException _) {
      String description =
          "%s's tree of size %d does not extend its tree of size %d"
              .formatted(next.getZone(), next.getSize(), kept.getSize());
      put(
          next.getZone(),
          row.toBuilder()
              .setAlarm(
                  Alarm.newBuilder()
                      .setZone(next.getZone())
                      .setDescription(description)
                      .setEarlier(kept)
                      .setLater(later)
                      .setTimeMs(timeMs)));
    }
  }

  /** What to ask the peer, to check that its tree only grows or to end an alarm. */
  public GetConsistencyRequest question(String zone) {
    PeerRow row = get(zone);
    Alarm alarm = row.getAlarm();
    Certificate older = row.hasAlarm() ? alarm.getLater().getCertificate() : row.getWitnessed();
    return GetConsistencyRequest.newBuilder()
        .setOldSize(older.getSize())
        .setNewSize(alarm.getEarlier().getSize())
        .build();
  }

  /**
   * Whether the answer proves that an alarm's two trees are one history. Only a zone that has the
   * larger tree again can prove that, as when its true disks have been put back.
   */
  public boolean endsAlarm(ConsistencyReply answer) {
    PeerRow row = get(answer.getCertificate().getZone());
    if (!row.hasAlarm() || !ownFormat.get().has(Feature.ORIGINAL_DISKS)) {
      return false;
    }
    Certificate part = row.getAlarm().getLater().getCertificate();
    Certificate whole = row.getAlarm().getEarlier();
    try {
      Proofs.checkConsistency(
          part.getSize(), part.getRoot(), whole.getSize(), whole.getRoot(), answer.getProofList());
      return true;
    } catch (LineageException _) {
      return false;
    }
  }

  private void put(String zone, PeerRow.Builder next) {
    PeerRow row = next.build();
    rows.put(zone, row);
    store.put(Key.of(Keys.PEERS, zone), row);
  }
}
