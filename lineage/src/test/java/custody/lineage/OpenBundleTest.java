package custody.lineage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.api.Bundle;
import custody.api.CustodyRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class OpenBundleTest {
  private static final int SIZE = 301;
  private static final Zone ZONE = new Zone("z01");
  private static final CustodyRecord CREATE = Story.ofNineRecords().draft(0).build();
  private static final List<ByteString> LEAVES = new ArrayList<>();

  static {
    LEAVES.add(Hashes.leaf(ByteString.copyFromUtf8(ZONE.roster.note())));
    for (int i = 1; i < SIZE; i++) {
      HashedRecord record = HashedRecord.of(CREATE.toBuilder().setJob("job-" + i).build());
      ZONE.append(record.bytes());
      LEAVES.add(record.hash());
    }
  }

  @Property(tries = 200, seed = "1")
  void aBundleYieldsEachRecordsOrdinaryProof(@ForAll long seed) {
    long[] indexes = someIndexes(new Random(seed));
    OpenBundle bundle = OpenBundle.open(ZONE.bundle(indexes));
    for (int i = 0; i < indexes.length; i++) {
      assertThat(bundle.records().get(i).record().getJob()).isEqualTo("job-" + indexes[i]);
      assertThat(bundle.inclusionProof(i)).isEqualTo(Rfc6962.path((int) indexes[i], LEAVES));
    }
  }

  @Property(tries = 200, seed = "2")
  void aPartOfABundleIsWhatTheZoneWouldHaveSent(@ForAll long seed) {
    var random = new Random(seed);
    long[] indexes = someIndexes(random);
    int[] offsets =
        random.ints(1 + random.nextInt(8), 0, indexes.length).distinct().sorted().toArray();
    assertThat(OpenBundle.open(ZONE.bundle(indexes)).select(offsets))
        .isEqualTo(ZONE.bundle(Arrays.stream(offsets).mapToLong(i -> indexes[i]).toArray()));
  }

  @Property(tries = 3000, seed = "3")
  void damageNeverCertifiesAnotherRecordOrPlace(@ForAll long seed) {
    var random = new Random(seed);
    Bundle bundle = ZONE.bundle(random.longs(3, 1, SIZE).distinct().sorted().toArray());
    List<CertifiedRecord> accepted;
    try {
      Bundle damaged = Bundle.parseFrom(Damage.any(bundle.toByteString(), random));
      accepted = CertifiedRecord.allOf(OpenBundle.open(damaged), ZONE.roster);
    } catch (InvalidProtocolBufferException | LineageException refused) {
      return;
    }
    assertThat(accepted).map(CertifiedRecord::index).isEqualTo(bundle.getIndexesList());
    assertThat(accepted).map(one -> one.hashed().bytes()).isEqualTo(bundle.getRecordsList());
  }

  @Test
  void aRunOfNeighboursNeedsOnlyItsEdges() {
    Bundle run = ZONE.bundle(LongStream.range(64, 256).toArray());
    assertThat(run.getProof().size()).isEqualTo(2 * Hashes.BYTES);
  }

  @Test
  void refusesMalformedBundles() {
    Bundle good = ZONE.bundle(5, 9);
    refuses(good.toBuilder().clearIndexes().clearRecords(), "needs records");
    refuses(good.toBuilder().setIndexes(1, 5), "ascending");
    refuses(good.toBuilder().setIndexes(1, SIZE), "ascending");
    refuses(good.toBuilder().addIndexes(10), "each with an index");
    refuses(good.toBuilder().setIndexes(1, 8), "does not lead");
    refuses(good.toBuilder().setProof(good.getProof().substring(1)), "too short");
    refuses(good.toBuilder().setProof(good.getProof().concat(LEAVES.get(1))), "does not lead");
  }

  @Test
  void aZoneCannotCertifyAnothersRecord() {
    var other = new Zone("z02");
    long index = other.append(CREATE.toByteString());
    refuses(other.bundle(index).toBuilder(), "z02 cannot certify a record of z01");
  }

  private static void refuses(Bundle.Builder bundle, String why) {
    assertThatThrownBy(() -> OpenBundle.open(bundle.build()))
        .isInstanceOf(LineageException.class)
        .hasMessageContaining(why);
  }

  private static long[] someIndexes(Random random) {
    return random.longs(1 + random.nextInt(40), 1, SIZE).distinct().sorted().toArray();
  }
}
