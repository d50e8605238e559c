package custody.server.health;

import static custody.server.health.Problem.Kind.BACKUP_FAILING;
import static custody.server.health.Problem.Kind.NO_OFFSITE_LOG;
import static custody.server.health.Problem.Kind.OFFSITE_BEHIND;

import custody.api.OffsiteInfo;
import custody.api.SinkInfo;
import java.util.List;

/** What is wrong with a shard's off-site log. */
final class OffsiteProblems {
  /** Many times the usual lag. */
  private static final long LAG_MS = 10_000;

  private OffsiteProblems() {}

  static void check(SinkInfo sink, List<Problem> problems) {
    OffsiteInfo log = sink.getOffsite();
    if (!sink.getHalted().isEmpty()) {
      return;
    }
    if (!sink.getNoOffsiteLog().isEmpty()) {
      problems.add(NO_OFFSITE_LOG.saying("it %s", sink.getNoOffsiteLog()));
    }
    String effect =
        sink.getPayments() <= log.getSequence()
            ? ""
            : ". Its database and readers get no payment after " + log.getSequence();
    if (!log.getProblem().isEmpty()) {
      problems.add(
          OFFSITE_BEHIND.saying("it cannot use its off-site log: %s%s", log.getProblem(), effect));
    } else if (log.getLagMs() > LAG_MS) {
      problems.add(
          OFFSITE_BEHIND.saying(
              "its off-site log is %d s behind%s", log.getLagMs() / 1000, effect));
    } else if (!log.getBackupProblem().isEmpty()) {
      problems.add(
          BACKUP_FAILING.saying(
              "its ledger could not be rebuilt from its off-site log: %s", log.getBackupProblem()));
    } else if (!log.getUpkeepProblem().isEmpty()) {
      problems.add(
          BACKUP_FAILING.saying(
              "its off-site log keeps growing, since %s", log.getUpkeepProblem()));
    } else if (log.getBackupEveryMs() > 0 && log.getBackupAgeMs() > 2 * log.getBackupEveryMs()) {
      problems.add(
          BACKUP_FAILING.saying(
              "its newest backup is %d minutes old, which is over twice the setting backup_every_ms",
              log.getBackupAgeMs() / 60_000));
    }
  }
}
