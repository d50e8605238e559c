package beside;

import java.io.IOException;
import java.nio.file.Path;

/** A system under test. Each experiment starts it afresh, checks it and saves its report. */
interface Contender {
  int ZONES = 3;
  int WARMUP_SECONDS = 20;
  double SKEW = 0.99;

  record Drain(double seconds, double cpuMsPerMove) {}

  record Steady(int offeredPerSecond, double donePerSecond, double p99Ms, double cpuMsPerMove) {
    /** A system cannot keep its p99 by turning moves away. */
    boolean held() {
      return p99Ms < 500 && donePerSecond >= 0.95 * offeredPerSecond;
    }
  }

  String name();

  Drain drain(int jobs, int warmupSeconds, long seed, Path report) throws IOException;

  Steady steady(int jobs, int perSecond, int seconds, long seed, Path report) throws IOException;
}
