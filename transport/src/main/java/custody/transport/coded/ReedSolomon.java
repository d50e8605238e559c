package custody.transport.coded;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * A systematic erasure code, from a Cauchy matrix over GF(256). Shards 0 to k-1 are the data, the
 * rest up to 255 are parity, and any k give the data back. Shards are words, so that loops
 * vectorize.
 */
final class ReedSolomon {
  static final int SHARDS = 256;

  private static final int[] EXP = new int[510];
  private static final int[] LOG = new int[256];

  /** Working space, which would otherwise be more garbage than the messages themselves. */
  private static final ThreadLocal<long[][]> SUMS = ThreadLocal.withInitial(() -> new long[32][0]);

  static {
    for (int i = 0, x = 1; i < 255; i++, x = (x << 1) ^ (x >= 128 ? 0x11d : 0)) {
      EXP[i] = x;
      EXP[i + 255] = x;
      LOG[x] = i;
    }
  }

  private ReedSolomon() {}

  /**
   * Shard number {@code index}, of so many data shards. Each is used only until the next is asked
   * for.
   */
  static long[] parity(IntFunction<long[]> data, int shards, int index, int words) {
    var factors = new int[shards];
    Arrays.setAll(factors, i -> factor(index, i, shards));
    return combine(factors, data, words);
  }

  /**
   * Works out the missing data shards, from as many parity shards with these indexes. The data must
   * give zeros for each that is missing.
   */
  static long[][] repair(
      IntFunction<long[]> data, int shards, int[] missing, int[] indexes, long[][] parity) {
    int words = requireNonNull(parity[0]).length;
    var remainders = new long[missing.length][];
    var matrix = new int[missing.length][missing.length];
    for (int row = 0; row < missing.length; row++) {
      remainders[row] = parity(data, shards, indexes[row], words);
      add(remainders[row], parity[row]);
      for (int column = 0; column < missing.length; column++) {
        matrix[row][column] = factor(indexes[row], missing[column], shards);
      }
    }
    invert(matrix);
    var repaired = new long[missing.length][];
    Arrays.setAll(repaired, row -> combine(matrix[row], i -> remainders[i], words));
    return repaired;
  }

  /**
   * Columns are scaled so that the first parity, which is all that a clean link needs, is a sum.
   */
  private static int factor(int index, int column, int shards) {
    return times(inverse(index ^ column), shards ^ column);
  }

  /** Gauss-Jordan, in place. Every minor of a Cauchy matrix is regular, so no pivot is zero. */
  private static void invert(int[][] matrix) {
    for (int i = 0; i < matrix.length; i++) {
      int[] pivot = matrix[i];
      int scale = inverse(pivot[i]);
      pivot[i] = 1;
      Arrays.setAll(pivot, column -> times(pivot[column], scale));
      for (int other = 0; other < matrix.length; other++) {
        if (other != i) {
          int[] row = matrix[other];
          int factor = row[i];
          row[i] = 0;
          for (int column = 0; column < row.length; column++) {
            row[column] ^= times(factor, pivot[column]);
          }
        }
      }
    }
  }

  /**
   * The sum of each shard times its factor. Shards whose factors have a digit in common are first
   * added up. Those sums are then multiplied by Horner's rule, a bit at a time.
   */
  private static long[] combine(int[] factors, IntFunction<long[]> shards, int words) {
    // Longer digits save work for each shard, but make more sums.
    int digitBits = factors.length < 32 ? 1 : 4;
    int values = 1 << digitBits;
    int places = Byte.SIZE / digitBits;
    long[][] sums = SUMS.get();
    for (int i = 0; i < places * values; i++) {
      if (sums[i].length == words) {
        Arrays.fill(sums[i], 0);
      } else if (i % values != 0) {
        sums[i] = new long[words];
      }
    }
    for (int i = 0; i < factors.length; i++) {
      long[] shard = shards.apply(i);
      for (int place = 0, rest = factors[i]; rest != 0; place++, rest >>= digitBits) {
        if ((rest & (values - 1)) != 0) {
          add(sums[place * values + (rest & (values - 1))], shard);
        }
      }
    }
    var total = new long[words];
    for (int first = (places - 1) * values; first >= 0; first -= values) {
      for (int bit = values / 2; bit > 0; bit /= 2) {
        twice(total);
        add(total, sums[first + bit]);
        for (int lower = 1; lower < bit; lower++) {
          add(total, sums[first + bit + lower]);
          add(sums[first + lower], sums[first + bit + lower]);
        }
      }
    }
    return total;
  }

  private static void twice(long[] shard) {
    for (int i = 0; i < shard.length; i++) {
      long carry = (shard[i] >>> 7) & 0x0101010101010101L;
      shard[i] =
          ((shard[i] & 0x7f7f7f7f7f7f7f7fL) << 1)
              ^ carry
              ^ (carry << 2)
              ^ (carry << 3)
              ^ (carry << 4);
    }
  }

  private static void add(long[] sum, long[] shard) {
    for (int i = 0; i < shard.length; i++) {
      sum[i] ^= shard[i];
    }
  }

  private static int times(int a, int b) {
    return a == 0 || b == 0 ? 0 : EXP[LOG[a] + LOG[b]];
  }

  private static int inverse(int a) {
    return EXP[255 - LOG[a]];
  }
}
