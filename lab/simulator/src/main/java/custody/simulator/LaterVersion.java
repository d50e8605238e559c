package custody.simulator;

import com.google.protobuf.ByteString;
import custody.api.Versions;
import custody.client.worker.Job;
import custody.client.worker.LiveJob;
import custody.client.worker.Step;
import custody.client.worker.StepContext;

/** A later version of a job. Its payments show a step in a wrong version, or a wrong conversion. */
class LaterVersion implements Job {
  final Job first;
  private final int version;

  private LaterVersion(Job first, int version) {
    this.first = first;
    this.version = version;
  }

  static Job of(Job first, int version) {
    if (version == Versions.FIRST) {
      return first;
    }
    return first instanceof LiveJob ? new Live(first, version) : new LaterVersion(first, version);
  }

  /** The state from which version 1 would compute the same step as this version. */
  static ByteString forStep(ByteString state, int version) {
    return PayingJob.addToBalance(state, version - Versions.FIRST);
  }

  static ByteString converted(ByteString state, int from, int to) {
    return PayingJob.addToBalance(state, from == to ? 0 : 1000L * from + 100L * to);
  }

  @Override
  public String kind() {
    return first.kind();
  }

  @Override
  public int version() {
    return version;
  }

  @Override
  public ByteString upgrade(ByteString state, int fromVersion) {
    return converted(state, fromVersion, version);
  }

  @Override
  public Step step(ByteString state, long number) throws Exception {
    return first.step(forStep(state, version), number);
  }

  @Override
  public String query(ByteString state, String question) throws Exception {
    return first.query(state, question);
  }

  private static final class Live extends LaterVersion implements LiveJob {
    Live(Job first, int version) {
      super(first, version);
    }

    @Override
    public Step step(ByteString state, StepContext context) throws Exception {
      return ((LiveJob) first).step(forStep(state, version()), context);
    }
  }
}
