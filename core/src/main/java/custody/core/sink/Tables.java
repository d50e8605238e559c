package custody.core.sink;

/**
 * The letter that begins the keys of each of the sink's tables, by the class that keeps the table.
 * A letter is never changed or used again, since stored data has it.
 */
final class Tables {
  /** Tables that only 0.2.0 wrote. */
  static final String OF_0_2_0 = "hmps";

  // AbortsOnBackups
  static final char ABORTS_ON_BACKUPS = 'B';
  static final char FINAL_ABORTS = 'O';

  // Absences
  static final char ABSENCES = 'A';
  static final char ABSENCE_NOTES = 'N';

  // Bundles
  static final char BUNDLE_EXTENT = 'E';
  static final char BUNDLES = 'P';
  static final char BUNDLE_FILES = 'D';
  static final char BUNDLE_ROSTERS = 'R';

  // History
  static final char HISTORY_END = 'e';
  static final char HISTORY_HASHES = 'c';

  // Inboxes
  static final char INSTRUCTIONS = 'I';
  static final char INSTRUCTION_KEYS = 'J';
  static final char WOKEN_JOBS = 'W';

  // JobTable
  static final char JOBS = 'j';
  static final char LAST_PAYMENTS = 'l';

  // Ledger
  static final char TRUST = 'f';
  static final char NOTE = 'w';
  static final char TOTALS = 'z';

  // LostZones
  static final char LOST_ZONES = 'v';

  // Outbox
  static final char OUTBOX_STATE = 't';
  static final char OUTBOX = 'u';

  // Payments
  static final char PAYMENT_EXTENT = 'o';
  static final char PAYMENTS = 'q';
  static final char PAYMENT_MILESTONES = 'i';
  static final char PAYMENT_FILES = 'a';

  // RecordHashes
  static final char RECORD_COUNT = 'n';
  static final char RECORD_HASHES = 'r';
  static final char RECORD_MILESTONES = 'k';

  // Recovery
  static final char RECOVERY = 'g';

  // SetBack
  static final char SET_BACK = 'S';

  // StepsInDoubt
  static final char STEPS_IN_DOUBT = 'd';
  static final char UNPROVEN_STEPS = 'G';

  // ZoneCheckpoints
  static final char CHECKPOINTS = 'C';
  static final char ROSTERS_AHEAD = 'K';
  static final char ADVERTS = 'V';

  private Tables() {}
}
