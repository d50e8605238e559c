package custody.api;

/** The sizes past which a request is refused. */
public final class Limits {
  public static final int STATE_BYTES = 4 << 20;

  /** Any one gRPC message. */
  public static final int MESSAGE_BYTES = 16 << 20;

  /** Any one request, or message from a peer. It leaves room in the log entry that will hold it. */
  public static final int REQUEST_BYTES = 12 << 20;

  /** A job id, kind, request id, drain id, or label key or value. */
  public static final int NAME_CHARS = 128;

  public static final int LABELS_CHARS = 2048;
  public static final int REASON_CHARS = 1024;
  public static final int RULE_CHARS = 4096;
  public static final int PAGE_ITEMS = 1000;
  public static final int PAGE_HEADS = 5000;
  public static final int REQUESTS_PER_MESSAGE = 20_000;
  public static final int WRITES_PER_REQUEST = 5000;
  public static final int EFFECTS_PER_STEP = 1000;
  public static final int EFFECT_BYTES_PER_STEP = 64 << 10;

  /**
   * The marks that a zone shows for others: one for each worker or relay, and its own if relayed.
   */
  public static final int HEARSAY_MARKS = 65;

  /** Two sites' dates for one event that differ by more than this are both taken into account. */
  public static final long DATES_AGREE_MS = 60_000;

  /** An instruction's body, a query's question, or its answer. */
  public static final int JOB_MESSAGE_BYTES = 64 << 10;

  /** The instructions of one call, or those that one step takes. */
  public static final int BATCH_INSTRUCTIONS = 1000;

  public static final int BATCH_INSTRUCTION_BYTES = 256 << 10;

  /** What an instruction takes of a step and of an inbox, beside its body. */
  public static final int INSTRUCTION_OVERHEAD_BYTES = 28;

  public static final int INBOX_INSTRUCTIONS = 100_000;
  public static final int INBOX_BYTES = 64 << 20;

  /** A job remembers the keys of this many of its newest instructions. */
  public static final int REMEMBERED_KEYS = 1_000_000;

  /** How many of its workers a zone names to a shard that is being recovered. */
  public static final int UNHEARD_WORKERS = 32;

  /** Heads in one {@code GetTakeoverObstacles}, which each may have long labels. */
  public static final int OBSTACLE_HEADS = 100;

  private Limits() {}

  public static boolean isName(String text) {
    if (text.isEmpty()
        || text.length() > Limits.NAME_CHARS
        || text.strip().length() != text.length()) {
      return false;
    }
    for (int i = 0; i < text.length(); i++) {
      if (Character.isISOControl(text.charAt(i))) {
        return false;
      }
    }
    return true;
  }
}
