package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.CustodyRecord;
import custody.core.Committed;
import custody.core.Refused;
import custody.core.rows.Episode;
import custody.core.rows.Place;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;

/**
 * Z4: puts records that the zone signed on other disks into its tree, so that its present keys
 * certify them. They change no job.
 */
record Adoption(ZoneState zone) {
  /** Returns their leaves, ascending. */
  long[] adopt(Bundle lost) {
    OpenBundle bundle = Committed.tryOpen(lost);
    if (bundle == null || zone.restoration().ownRosterOf(lost.getCertificate()) == null) {
      throw Refused.invalid("this zone has not signed the records");
    }
    return bundle.records().stream().mapToLong(this::adopt).sorted().distinct().toArray();
  }

  private long adopt(HashedRecord lost) {
    CustodyRecord record = lost.record();
    long epoch = Succession.endedEpoch(record.getType(), record.getEpoch());
    ByteString key = Keys.ending(record.getJob(), epoch).concat(lost.hash());
    Episode earlier = zone.store().get(key, Episode.parser());
    if (earlier != null) {
      return earlier.getRecords(0).getIndex();
    }
    zone.onDated(record.getTimeMs());
    long leaf = zone.archive().append(lost.bytes(), lost.hash());
    zone.store()
        .put(
            key,
            Episode.newBuilder()
                .setAdopted(true)
                .addRecords(Place.newBuilder().setIndex(leaf))
                .build());
    return leaf;
  }
}
