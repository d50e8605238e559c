package custody.server.health;

import com.google.errorprone.annotations.FormatMethod;

/** Something that needs an operator, in words that say what to do about it. */
public record Problem(Kind kind, Severity severity, String text) {
  /** The worst first. */
  public enum Severity {
    /** Jobs are not paying, moves cannot finish, or history is in doubt. */
    FAILING,
    /** Jobs pay, but one more fault may stop them, or something is left undone. */
    WARNING
  }

  /** In lower case, these are the labels of a metric, and rows of the runbook. */
  public enum Kind {
    NO_LEADER(Severity.FAILING),
    NO_ANSWER(Severity.FAILING),
    SINK_HALTED(Severity.FAILING),
    SINK_WAITING(Severity.FAILING),
    ZONE_RESTORED(Severity.FAILING),
    JOBS_LOST(Severity.FAILING),
    ALARM(Severity.FAILING),
    JOBS_DISPUTED(Severity.FAILING),
    JOBS_UNLISTED(Severity.FAILING),
    CANNOT_SIGN(Severity.FAILING),
    SINK_UNREACHABLE(Severity.FAILING),
    RECORDS_UNCONFIRMED(Severity.FAILING),
    NO_WORKER(Severity.FAILING),
    WORKER_NOT_PAYING(Severity.FAILING),
    JOBS_FAILED(Severity.FAILING),
    TRANSFER_STUCK(Severity.FAILING),
    ARCHIVE_UNREADABLE(Severity.FAILING),
    NO_OFFSITE_LOG(Severity.FAILING),
    OFFSITE_BEHIND(Severity.FAILING),
    STEPS_IN_DOUBT(Severity.FAILING),
    DELIVERY_BEHIND(Severity.FAILING),
    CLOCKS_DISAGREE(Severity.FAILING),
    CLOCKS_JUMPED(Severity.FAILING),
    REPLICA_DOWN(Severity.WARNING),
    REPLICA_WAITING(Severity.WARNING),
    SIGNER_LOST(Severity.WARNING),
    NO_SPARE(Severity.WARNING),
    CITIES(Severity.WARNING),
    LINK_SILENT(Severity.WARNING),
    MOVES_WAITING(Severity.WARNING),
    ZONE_FULL(Severity.WARNING),
    DISK_LOW(Severity.WARNING),
    CERTIFICATE_EXPIRING(Severity.WARNING),
    DATABASE_BEHIND(Severity.WARNING),
    DELIVERY_DELAYED(Severity.WARNING),
    ANSWERS_KEPT(Severity.WARNING),
    BACKUP_FAILING(Severity.WARNING),
    QUERIES_HANG(Severity.WARNING),
    JOBS_CATCHING_UP(Severity.WARNING),
    JOBS_OUT_OF_PLACE(Severity.WARNING),
    JOBS_UNPROTECTED(Severity.WARNING),
    STANDBY_UNFIT(Severity.WARNING),
    ZONE_ABSENT(Severity.WARNING),
    UPGRADE_NEEDS_STOP(Severity.WARNING),
    CHANGE_UNFINISHED(Severity.WARNING);

    private final Severity severity;

    Kind(Severity severity) {
      this.severity = severity;
    }

    public Severity severity() {
      return severity;
    }

    /** Whether it stops a whole site. Most other problems then follow from it. */
    public boolean comesFirst() {
      return this == NO_LEADER
          || this == SINK_HALTED
          || this == SINK_WAITING
          || this == ZONE_RESTORED;
    }

    @FormatMethod
    Problem saying(String format, Object... arguments) {
      return new Problem(this, severity, format.formatted(arguments));
    }
  }
}
