package custody.core.sink.time;

import custody.core.sink.SinkLeader;
import java.util.Set;

/** The clocks of the sink's other replicas, as its leader reaches them. */
public interface Clocks {
  /** Clocks agree if they are no further apart than this. */
  long TOLERANCE_MS = 1000;

  /** The numbers of the voting replicas, less the leader. */
  Set<Integer> replicas();

  /** The leader's own number. */
  default int replica() {
    return 0;
  }

  /** A number, not 0, that the leader's process drew when it started. */
  long process();

  /** The same for every process that reads the leader's monotonic clock, or 0 if unknown. */
  default long boot() {
    return 0;
  }

  /** Asks each to read its clock. Answers, which may be lost, go to {@link SinkLeader#onClock}. */
  void ask(long round);
}
