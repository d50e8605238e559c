package custody.core.sink.restore;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import com.google.protobuf.UInt64Value;
import custody.api.AdvanceRequest;
import custody.api.AdvertNews;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.core.Checkpoints;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Key;
import custody.core.Store;
import custody.core.sink.ledger.Tables;
import custody.lineage.Roster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Each zone's largest checkpoint and its advert, by which it finds out that it was restored (Z2).
 */
public final class ZoneCheckpoints {
  private static final char TABLE = Tables.CHECKPOINTS;

  /** By zone and version: a roster that certified records before the shard had adopted it. */
  private static final char ROSTERS_AHEAD = Tables.ROSTERS_AHEAD;

  private static final char ADVERTS = Tables.ADVERTS;
  private static final char DATES = Tables.LATEST_DATES;

  private final Store store;
  private final Map<String, Certificate> largest = new HashMap<>();

  /** A snapshot may change its keys before it has seen this one, which may prove its restore. */
  private final Map<String, Certificate> largestUnderEarlierKeys = new HashMap<>();

  /** Nearly every advance brings a larger one, so rows are written once for each batch. */
  private final Set<String> changed = new HashSet<>();

  /** By zone, the latest date of a record. It is written in the same way. */
  private final Map<String, Long> latestMs = new HashMap<>();

  private final Set<String> redated = new HashSet<>();

  public ZoneCheckpoints(Store store) {
    this.store = store;
    store.forEach(
        Key.of(TABLE),
        Certificate.parser(),
        (key, row) ->
            (key.equals(earlierKey(row.getZone())) ? largestUnderEarlierKeys : largest)
                .put(row.getZone(), row));
    store.forEach(
        Key.of(DATES),
        UInt64Value.parser(),
        (key, row) -> latestMs.put(Key.name(key), row.getValue()));
    store.holdBack(() -> {
      redated.forEach(zone -> store.put(Key.of(DATES, zone), UInt64Value.of(latestMsOf(zone))));
      redated.clear();
      changed.forEach(zone -> store.put(Key.of(TABLE, zone), of(zone)));
      changed.clear();
    });
  }

  private static ByteString earlierKey(String zone) {
    return Key.of(TABLE, zone, 1);
  }

  /** The largest under an earlier roster than {@link #of}'s. Empty if the shard has none. */
  public Certificate earlierOf(String zone) {
    return largestUnderEarlierKeys.getOrDefault(zone, Certificate.getDefaultInstance());
  }

  /** Empty if the shard has none. */
  public Certificate of(String zone) {
    return largest.getOrDefault(zone, Certificate.getDefaultInstance());
  }

  /** A restored zone has forgotten its latest records, and its clock may be behind their dates. */
  public long latestMsOf(String zone) {
    return latestMs.getOrDefault(zone, 0L);
  }

  public void onTaken(CustodyRecord record) {
    if (record.getTimeMs() > latestMsOf(record.getZone())) {
      latestMs.put(record.getZone(), record.getTimeMs());
      redated.add(record.getZone());
    }
  }

  /** The roster of that checkpoint, if the shard had not adopted it, or "". */
  public String rosterAhead(String zone) {
    StringValue note =
        store.get(Key.of(ROSTERS_AHEAD, zone, of(zone).getRosterVersion()), StringValue.parser());
    return note == null ? "" : note.getValue();
  }

  /** A zone that has lost this roster could not check the checkpoint. */
  public void keepRosterAhead(Roster roster) {
    store.put(
        Key.of(ROSTERS_AHEAD, roster.zone(), roster.version()), StringValue.of(roster.note()));
  }

  /** Empty if the shard has none. */
  public AdvertNews advertOf(String zone) {
    return Objects.requireNonNullElse(
        store.get(Key.of(ADVERTS, zone), AdvertNews.parser()), AdvertNews.getDefaultInstance());
  }

  /** Only a zone that has seen the kept advert may replace it, since that may prove a restore. */
  public boolean takesAdvertIn(AdvanceRequest request) {
    return request.hasAdvert()
        && request.getAdvert().getReplaces() == advertOf(request.getZone()).getVersion();
  }

  public void keepAdvertIn(AdvanceRequest request) {
    store.put(Key.of(ADVERTS, request.getZone()), request.getAdvert());
  }

  /** The caller has checked its signatures. */
  public void keep(Certificate checkpoint, Format format) {
    String zone = checkpoint.getZone();
    Certificate smaller = checkpoint;
    if (Checkpoints.isLarger(checkpoint, of(zone))) {
      smaller = of(zone);
      largest.put(zone, checkpoint);
      changed.add(zone);
    }
    if (smaller.getRosterVersion() < of(zone).getRosterVersion()
        && Checkpoints.isLarger(smaller, earlierOf(zone))
        && format.has(Feature.EARLIER_CHECKPOINTS)) {
      largestUnderEarlierKeys.put(zone, smaller);
      store.put(earlierKey(zone), smaller);
    }
  }
}
