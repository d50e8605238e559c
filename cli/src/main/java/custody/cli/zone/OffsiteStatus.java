package custody.cli.zone;

import custody.api.OffsiteInfo;
import custody.api.SinkInfo;
import custody.cli.Text;

/** A shard's off-site log, in one line of {@code custody status}. */
final class OffsiteStatus {
  private OffsiteStatus() {}

  static String of(SinkInfo sink) {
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
                : "backup of " + Text.time(log.getBackupTimeMs()));
  }
}
