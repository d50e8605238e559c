package baseline;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws from 0..n-1 with Zipf's skew. The popular values are scattered over the range. */
final class Zipf {
  private static final long SCATTER =
      Integer.MAX_VALUE; // prime, so multiplying by it permutes 0..n-1

  private final double[] cumulative;

  Zipf(int n, double exponent) {
    cumulative = new double[n];
    double sum = 0;
    for (int rank = 0; rank < n; rank++) {
      sum += Math.pow(rank + 1, -exponent);
      cumulative[rank] = sum;
    }
  }

  int next(RandomGenerator random) {
    int n = cumulative.length;
    int found = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[n - 1]));
    int rank = found >= 0 ? found : -found - 1;
    return (int) (rank * SCATTER % n);
  }
}
