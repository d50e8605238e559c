package custody.core.sink.ledger;

/**
 * The letter that begins the keys of each of the sink's tables, by the class that keeps the table.
 * A letter is never changed or used again, since stored data has it.
 */
public final class Tables {
  /** Tables that only 0.2.0 wrote. */
  static final String OF_0_2_0 = "hmps";

  // AbortsOnBackups
  static final char ABORTS_ON_BACKUPS = 'B';
  static final char FINAL_ABORTS = 'O';

  // Absences
  public static final char ABSENCES = 'A';
  public static final char ABSENCE_NOTES = 'N';

  // BankAnswers
  public static final char OPEN_ANSWERS = 'Q';
  public static final char DISMISSED_ANSWERS = 'X';
  public static final char KEPT_ANSWER_COUNT = 'Y';

  // Bundles
  static final char BUNDLE_EXTENT = 'E';
  public static final char BUNDLES = 'P';
  static final char BUNDLE_FILES = 'D';
  static final char BUNDLE_ROSTERS = 'R';

  // DeliveryPlace
  public static final char DELIVERY = 'L';
  public static final char DELAYED_JOBS = 'H';

  // History
  public static final char HISTORY_END = 'e';
  public static final char HISTORY_HASHES = 'c';

  // Inboxes
  public static final char INSTRUCTIONS = 'I';
  public static final char INSTRUCTION_KEYS = 'J';
  public static final char SKIPPED_INSTRUCTIONS = 'M';
  public static final char WOKEN_JOBS = 'W';

  // JobTable
  static final char JOBS = 'j';
  static final char LAST_PAYMENTS = 'l';

  // Ledger
  public static final char TRUST = 'f';
  public static final char NOTE = 'w';
  public static final char TOTALS = 'z';

  // LostZones
  public static final char LOST_ZONES = 'v';

  // Outbox
  public static final char OUTBOX_STATE = 't';
  public static final char OUTBOX = 'u';

  // Payments
  static final char PAYMENT_EXTENT = 'o';
  static final char PAYMENTS = 'q';
  static final char PAYMENT_MILESTONES = 'i';
  static final char PAYMENT_FILES = 'a';

  // RecordHashes
  static final char RECORD_COUNT = 'n';
  static final char RECORD_HASHES = 'r';
  static final char RECORD_MILESTONES = 'k';
  static final char LATE_BUNDLES = 'y';

  // Recovery
  public static final char RECOVERY = 'g';

  // SetBack
  public static final char SET_BACK = 'S';

  // SiteChanges
  public static final char SITE_CHANGES = 'T';

  // StepsInDoubt
  public static final char STEPS_IN_DOUBT = 'd';
  public static final char RELEASED_STEPS = 'F';
  public static final char UNPROVEN_STEPS = 'G';
  public static final char CONFIRMED_EFFECTS = 'U';

  // WaitingBytes
  public static final char WAITING_INBOXES = 'b';

  // ZoneCheckpoints
  public static final char CHECKPOINTS = 'C';
  public static final char ROSTERS_AHEAD = 'K';
  public static final char ADVERTS = 'V';
  public static final char LATEST_DATES = 'x';

  private Tables() {}
}
