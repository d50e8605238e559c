package custody.lineage;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Compares ways to certify a batch of records from a tree of a million: bytes and time for each.
 */
final class BundleBenchmark {
  private static final int LEAVES = 1_000_000;
  private static final long ROUND_NANOS = 500_000_000;

  private BundleBenchmark() {}

  public static void main(String[] args) {
    var zone = new Zone("z01");
    CustodyRecord.Builder seal = Story.ofNineRecords().draft(1);
    for (int leaf = 1; leaf < LEAVES; leaf++) {
      zone.append(seal.setJob("job-" + leaf).build().toByteString());
    }
    compare(zone, "the newest 1", newest(1, 1));
    compare(zone, "the newest 100", newest(100, 1));
    compare(zone, "the newest 1,000", newest(1000, 1));
    compare(zone, "every 39th, 1,000", newest(1000, 39));
    compare(
        zone,
        "1,000 anywhere",
        new Random(1).longs(1, LEAVES).distinct().limit(1000).sorted().toArray());

    Certificate signed = zone.certificate(0, 1);
    Runnable check =
        () ->
            signed
                .getSignaturesList()
                .forEach(one -> require(zone.roster.accepts(one, LEAVES, signed.getRoot())));
    System.out.printf(
        "a quorum's signatures: %d B, %.1f us to check%n",
        signed.getSerializedSize(), micros(check));
  }

  private static long[] newest(int count, int stride) {
    return LongStream.range(0, count).map(i -> LEAVES - (count - i) * stride).toArray();
  }

  private static void compare(Zone zone, String name, long[] indexes) {
    Bundle bundle = zone.bundle(indexes);
    ByteString root = bundle.getCertificate().getRoot();
    OpenBundle opened = OpenBundle.open(bundle);
    List<List<ByteString>> proofs =
        IntStream.range(0, indexes.length).mapToObj(opened::inclusionProof).toList();
    Runnable singly =
        () -> {
          for (int i = 0; i < indexes.length; i++) {
            ByteString hash = HashedRecord.parse(bundle.getRecords(i)).hash();
            Proofs.checkInclusion(hash, indexes[i], LEAVES, root, proofs.get(i));
          }
        };
    System.out.printf(
        "%s: a proof each %.0f B, %.2f us; one bundle %.1f B, %.2f us%n",
        name,
        proofs.stream().mapToInt(List::size).average().orElseThrow() * Hashes.BYTES,
        micros(singly) / indexes.length,
        (double) bundle.getProof().size() / indexes.length,
        micros(() -> require(!OpenBundle.open(bundle).records().isEmpty())) / indexes.length);
  }

  /** The median of five rounds. */
  private static double micros(Runnable work) {
    var rounds = new double[5];
    for (int round = 0; round < rounds.length; round++) {
      long startNanos = System.nanoTime();
      long runs = 0;
      for (; System.nanoTime() - startNanos < ROUND_NANOS; runs++) {
        work.run();
      }
      rounds[round] = (System.nanoTime() - startNanos) / 1000.0 / runs;
    }
    Arrays.sort(rounds);
    return rounds[2];
  }

  private static void require(boolean checked) {
    if (!checked) {
      throw new AssertionError("genuine evidence was refused");
    }
  }
}
