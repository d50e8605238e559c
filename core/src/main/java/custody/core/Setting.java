package custody.core;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;

/** What an operator may tune. None of it decides safety (R1). */
public enum Setting {
  /** The most that one replica's key signs. */
  SIGNATURES_PER_SECOND(1_000_000, 1),
  MAX_UNSETTLED_PER_LINK(20_000, 1),
  /** Nothing is sealed towards a zone that has not been heard for this long. */
  SILENT_AFTER_MS(3_000, 1_500),
  /** Longer than links are known to stay dark, since an admission is the better end to a wait. */
  RECLAIM_AFTER_MS(120_000, 1),
  WORKER_TIMEOUT_MS(3_000, 1_000),
  /** A drain that can move nothing for this long ends, and names the rest. */
  DRAIN_PATIENCE_MS(120_000, 1),
  WITNESS_EVERY_MS(30_000, 100),
  /**
   * The sink declares a zone lost only after this long. Longer than links are known to stay dark.
   */
  WRITE_OFF_SILENCE_MS(90_000, 2_000),
  /** A shard backs up at least this often, and sooner if its off-site log has grown much. */
  BACKUP_EVERY_MS(86_400_000, 1_000),
  ELECTION_TIMEOUT_MS(400, 300),
  CACHE_MIB(16, 1),
  /** The sink's cache of jobs, which takes at most a third of the heap, and only as it fills. */
  JOB_CACHE_MIB(1280, 1);

  /** Not a number: the JDBC URL of a database that the sink feeds. */
  public static final String LEDGER = "ledger";

  /** Not a number: a directory for the sink's old payments, which all its replicas share. */
  public static final String ARCHIVE = "archive";

  /** Not a number: a directory or a bucket at another site, for the sink's off-site log. */
  public static final String OFFSITE = "offsite";

  /** Not numbers: where this replica is, and where its site's leader should be. */
  public static final String CITY = "city";

  public static final String LEADER_CITY = "leader_city";

  private static final List<String> TEXTS = List.of(LEDGER, ARCHIVE, OFFSITE, CITY, LEADER_CITY);

  private final int byDefault;
  private final int least;

  Setting(int byDefault, int least) {
    this.byDefault = byDefault;
    this.least = least;
  }

  /**
   * Gives every setting its value.
   *
   * @throws IllegalArgumentException naming a setting that is unknown or out of range
   */
  public static Map<Setting, Integer> parse(Map<String, String> overrides) {
    var values = new EnumMap<Setting, Integer>(Setting.class);
    var unknown = new TreeSet<>(overrides.keySet());
    TEXTS.forEach(unknown::remove);
    for (Setting setting : values()) {
      String text = overrides.get(setting.toString());
      values.put(setting, text == null ? setting.byDefault : setting.parse(text));
      unknown.remove(setting.toString());
    }
    if (!unknown.isEmpty()) {
      throw new IllegalArgumentException(
          "there is no setting %s; use %s or one of %s"
              .formatted(unknown.first(), String.join(", ", TEXTS), values.keySet()));
    }
    return values;
  }

  private int parse(String text) {
    if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) < least) {
      throw new IllegalArgumentException(
          "%s is %s; give a whole number from %d to 999999999".formatted(this, text, least));
    }
    return Integer.parseInt(text);
  }

  public int in(Map<Setting, Integer> values) {
    Integer value = values.get(this);
    return value == null ? byDefault : value;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
