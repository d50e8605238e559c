package custody.cli.zone;

import custody.api.OffsiteInfo;
import custody.api.RecoveryInfo;
import custody.api.SinkInfo;
import custody.cli.Text;

/** A shard's off-site log, in one line of {@code custody status}. */
final class OffsiteStatus {
  private OffsiteStatus() {}

  static String of(SinkInfo sink) {
    RecoveryInfo recovery = sink.getRecovery();
    return !sink.hasRecovery() || recovery.getUnderWay()
        ? ofShipping(sink)
        : "%s. Recovered at %s, with %s in doubt"
            .formatted(
                ofShipping(sink),
                Text.time(recovery.getTimeMs()),
                Text.count(recovery.getStepsInDoubt(), "step"));
  }

  private static String ofShipping(SinkInfo sink) {
    OffsiteInfo log = sink.getOffsite();
    if (!sink.hasOffsite()) {
      return "none";
    } else if (!log.getBegun()) {
      return "not begun. It begins once the shard is finalized, serves and can read it";
    }
    return "%s shipped, %d ms behind, %s"
        .formatted(
            Text.count(log.getSequence(), "payment"),
            log.getLagMs(),
            log.getBackupTimeMs() == 0
                ? "no backup found yet"
                : "backup of %s (%s old)"
                    .formatted(
                        Text.time(log.getBackupTimeMs()), Text.duration(log.getBackupAgeMs())));
  }
}
