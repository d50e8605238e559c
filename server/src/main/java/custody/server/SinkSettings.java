package custody.server;

import custody.core.Setting;
import custody.server.archive.ArchiveStore;
import custody.server.offsite.OffsiteLocation;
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
    @Nullable OffsiteLocation offsite,
    boolean forgetsOffsite,
    @Nullable OffsiteLocation archive,
    int backupEveryMs) {
  private static final String NONE = "none";

  /** Throws {@link IllegalArgumentException}, naming the setting, if one is wrong. */
  public static SinkSettings of(Map<String, String> given) {
    boolean forgetsDatabase = NONE.equals(given.get(Setting.LEDGER));
    boolean forgetsOffsite = NONE.equals(given.get(Setting.OFFSITE));
    OffsiteLocation offsite = forgetsOffsite ? null : location(given, Setting.OFFSITE);
    OffsiteLocation archive = location(given, Setting.ARCHIVE);
    return new SinkSettings(
        forgetsDatabase ? null : given.get(Setting.LEDGER),
        forgetsDatabase,
        offsite,
        forgetsOffsite,
        archive == null ? offsite : archive,
        Setting.BACKUP_EVERY_MS.in(Setting.parse(given)));
  }

  @Nullable ArchiveStore archiveOf(String shard) {
    if (archive == null) {
      return null;
    }
    Path directory = archive.directory();
    return directory == null
        ? ArchiveStore.inBucket(archive.folder(shard + "/archive"))
        : ArchiveStore.inDirectory(
            directory, shard, offsite != null && directory.equals(offsite.directory()));
  }

  private static @Nullable OffsiteLocation location(Map<String, String> given, String name) {
    String text = given.get(name);
    if (text == null) {
      return null;
    } else if (OffsiteLocation.isBucket(text)) {
      return OffsiteLocation.parse(text);
    } else if (!Path.of(text).isAbsolute()) {
      throw new IllegalArgumentException(
          "%s is \"%s\"; give a directory's absolute path, or a bucket".formatted(name, text));
    }
    return OffsiteLocation.of(Path.of(text));
  }
}
