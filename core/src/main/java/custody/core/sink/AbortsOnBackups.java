package custody.core.sink;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UInt64Value;
import custody.api.Bundle;
import custody.api.CustodyRecord;
import custody.core.Key;
import custody.core.Store;
import custody.lineage.Hashes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Z6: the Aborts in the shard's chains that their zones brought while they ran on a backup. */
record AbortsOnBackups(Store store) {
  /** By job and position: the hash of the Seal. By those and 0: the Bundle, until its Return. */
  private static final char TABLE = Tables.ABORTS_ON_BACKUPS;

  /** By zone: how many have their Returns. By zone and number, from 0: the Bundle of each. */
  private static final char FINAL = Tables.FINAL_ABORTS;

  private static final int PAGE_BYTES = 32 << 10;

  /** The Abort may no longer count when its Return comes, if its keys are revoked meanwhile. */
  void keep(CustodyRecord abort, Bundle alone) {
    store.put(Key.of(TABLE, abort.getJob(), abort.getPosition(), 0), alone);
  }

  /** {@code offered} is the Abort on a backup that came with the Return, if one did and counts. */
  void onReturn(CustodyRecord back, @Nullable Bundle offered) {
    ByteString key = Key.of(TABLE, back.getJob(), back.getPosition() - 1, 0);
    Bundle kept = store.get(key, Bundle.parser());
    if (kept != null) {
      store.delete(key);
    }
    if (offered != null) {
      addFinal(offered);
    } else if (kept != null && Hashes.leaf(kept.getRecords(0)).equals(back.getPrevious())) {
      addFinal(kept);
    }
  }

  private void addFinal(Bundle abort) {
    String zone = abort.getCertificate().getZone();
    long count = countFinal(zone);
    store.put(Key.of(FINAL, zone, count), abort);
    store.put(Key.of(FINAL, zone), UInt64Value.of(count + 1));
  }

  private long countFinal(String zone) {
    UInt64Value count = store.get(Key.of(FINAL, zone), UInt64Value.parser());
    return count == null ? 0 : count.getValue();
  }

  /** Z7: a page of them, for the zone's true disks. */
  List<Bundle> finalAfter(String zone, long adopted) {
    var page = new ArrayList<Bundle>();
    long count = countFinal(zone);
    int bytes = 0;
    for (long next = adopted; next >= 0 && next < count && bytes < PAGE_BYTES; next++) {
      page.add(requireNonNull(store.get(Key.of(FINAL, zone, next), Bundle.parser())));
      bytes += page.getLast().getSerializedSize();
    }
    return page;
  }

  void add(CustodyRecord abort) {
    store.put(
        Key.of(TABLE, abort.getJob(), abort.getPosition()), BytesValue.of(abort.getPrevious()));
  }

  /** Whether one of them answers the same Seal as this record, which the shard has refused. */
  boolean overrule(CustodyRecord refused) {
    BytesValue seal =
        store.get(Key.of(TABLE, refused.getJob(), refused.getPosition()), BytesValue.parser());
    return seal != null && seal.getValue().equals(refused.getPrevious());
  }
}
