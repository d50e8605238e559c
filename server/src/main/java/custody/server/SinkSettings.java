package custody.server;

import custody.core.Setting;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a replica of the sink is told of the places outside it. A shard remembers that it has a
 * database or an off-site log, so leaving a setting out does not give one up. Saying "none" does.
 */
public record SinkSettings(
    @Nullable String databaseUrl,
    boolean forgetsDatabase,
    @Nullable Path offsite,
    boolean forgetsOffsite,
    @Nullable Path archive) {
  private static final String NONE = "none";

  /** Throws {@link IllegalArgumentException}, naming the setting, if one is wrong. */
  public static SinkSettings of(Map<String, String> given) {
    boolean forgetsDatabase = NONE.equals(given.get(Setting.LEDGER));
    boolean forgetsOffsite = NONE.equals(given.get(Setting.OFFSITE));
    Path offsite = forgetsOffsite ? null : directory(given, Setting.OFFSITE);
    Path archive = directory(given, Setting.ARCHIVE);
    return new SinkSettings(
        forgetsDatabase ? null : given.get(Setting.LEDGER),
        forgetsDatabase,
        offsite,
        forgetsOffsite,
        archive == null ? offsite : archive);
  }

  private static @Nullable Path directory(Map<String, String> given, String name) {
    String path = given.get(name);
    if (path != null && !Path.of(path).isAbsolute()) {
      throw new IllegalArgumentException(
          "%s is \"%s\"; give a directory's absolute path".formatted(name, path));
    }
    return path == null ? null : Path.of(path);
  }
}
