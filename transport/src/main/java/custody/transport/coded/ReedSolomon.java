package custody.transport.coded;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A systematic erasure code, from a Cauchy matrix over GF(256). Shards 0 to k-1 are the data, the
 * rest up to 255 are parity, and any k give the data back. Shards are words, so that loops
 * vectorize.
 */
final class ReedSolomon {
  static final int SHARDS = 256;

  private static final int[] EXP = new int[510];
  private static final int[] LOG = new int[256];

  static {
    for (int i = 0, x = 1; i < 255; i++, x = (x << 1) ^ (x >= 128 ? 0x11d : 0)) {
      EXP[i] = x;
      EXP[i + 255] = x;
      LOG[x] = i;
    }
  }

  private ReedSolomon() {}

  /**
   * Shard number {@code index}, of so many data shards. An empty one stands for zeros, and each is
   * used only until the next is asked for.
   */
  static long[] parity(IntFunction<long[]> data, int shards, int index, int words) {
    var factors = new int[shards];
    Arrays.setAll(factors, i -> factor(index, i, shards));
    return combine(factors, data, words);
  }

  /** Fills in the empty data shards, from as many parity shards with these indexes. */
  static void repair(long[][] data, int[] indexes, long[][] parity) {
    int[] missing = IntStream.range(0, data.length).filter(i -> data[i].length == 0).toArray();
    int words = requireNonNull(parity[0]).length;
    var remainders = new long[missing.length][];
    var matrix = new int[missing.length][missing.length];
    for (int row = 0; row < missing.length; row++) {
      remainders[row] = parity(i -> data[i], data.length, indexes[row], words);
      add(remainders[row], parity[row]);
      for (int column = 0; column < missing.length; column++) {
        matrix[row][column] = factor(indexes[row], missing[column], data.length);
      }
    }
    invert(matrix);
    for (int row = 0; row < missing.length; row++) {
      data[missing[row]] = combine(matrix[row], i -> remainders[i], words);
    }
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

  /** The sum of each shard times its factor, by Horner's rule over the factors' bits. */
  private static long[] combine(int[] factors, IntFunction<long[]> shards, int words) {
    var byBit = new long[Byte.SIZE][words];
    for (int i = 0; i < factors.length; i++) {
      long[] shard = shards.apply(i);
      for (int bits = factors[i]; bits != 0; bits &= bits - 1) {
        add(byBit[Integer.numberOfTrailingZeros(bits)], shard);
      }
    }
    long[] sum = byBit[Byte.SIZE - 1];
    for (int bit = Byte.SIZE - 2; bit >= 0; bit--) {
      twice(sum);
      add(sum, byBit[bit]);
    }
    return sum;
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
