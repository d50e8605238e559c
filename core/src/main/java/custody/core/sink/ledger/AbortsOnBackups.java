package custody.core.sink.ledger;

import com.google.protobuf.BytesValue;
import com.google.protobuf.UInt64Value;
import custody.api.Bundle;
import custody.api.CustodyRecord;
import custody.core.Key;
import custody.core.Store;

/** Z6: the Aborts in the shard's chains that their zones brought while they ran on a backup. */
record AbortsOnBackups(Store store) {
  /** By job and position: the hash of the Seal. */
  private static final char TABLE = Tables.ABORTS_ON_BACKUPS;

  /** By zone: how many have their Returns. By zone and number, from 0: the Bundle of each. */
  private static final char FINAL = Tables.FINAL_ABORTS;

  /** Only a replica of 0.4.1 reads these rows, but all must have the same. */
  void addFinal(Bundle abort) {
    String zone = abort.getCertificate().getZone();
    long count = countFinal(zone);
    store.put(Key.of(FINAL, zone, count), abort);
    store.put(Key.of(FINAL, zone), UInt64Value.of(count + 1));
  }

  private long countFinal(String zone) {
    UInt64Value count = store.get(Key.of(FINAL, zone), UInt64Value.parser());
    return count == null ? 0 : count.getValue();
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
