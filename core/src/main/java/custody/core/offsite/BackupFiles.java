package custody.core.offsite;

import static custody.core.offsite.NumberedFiles.SUFFIX;
import static custody.core.offsite.NumberedFiles.digits;

import com.google.protobuf.ByteString;
import custody.core.log.BackupManifest;
import custody.core.log.BackupPart;
import custody.lineage.Hashes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An off-site log's numbered backups. Each is a folder of parts, and counts once it has a manifest
 * that lists them. Every method blocks.
 */
public final class BackupFiles {
  static final String BACKUPS = "backups";
  private static final String MANIFEST = "manifest" + SUFFIX;
  private static final int PART_BYTES = 4 << 20;

  /** A backup that is whole. */
  public record Backup(long number, BackupManifest manifest) {
    /** Whether it was taken once its shard had the format that a recovery needs. */
    public boolean allowsRecovery() {
      return !manifest.getMarksKey().isEmpty();
    }
  }

  private final Storage storage;
  private final NumberedFiles files;

  public BackupFiles(Storage storage) {
    this.storage = storage;
    this.files = new NumberedFiles(storage);
  }

  public @Nullable Backup newest() throws IOException {
    for (long number : numbers().reversed()) {
      Backup backup = whole(number);
      if (backup != null) {
        return backup;
      }
    }
    return null;
  }

  /** The finished backups, newest first. */
  public List<Backup> all() throws IOException {
    var whole = new ArrayList<Backup>();
    for (long number : numbers().reversed()) {
      Backup backup = whole(number);
      if (backup != null) {
        whole.add(backup);
      }
    }
    return whole;
  }

  /** Of every backup that has been begun, in order. */
  List<Long> numbers() throws IOException {
    return files.numbersIn(BACKUPS);
  }

  /** A damaged manifest must not keep the other backups from being found, or a new one made. */
  private @Nullable Backup whole(long number) throws IOException {
    try {
      BackupManifest manifest = files.read(manifestOf(number), BackupManifest.parser());
      return manifest.getPartsCount() > 0 ? new Backup(number, manifest) : null;
    } catch (BadFile _) {
      return null;
    }
  }

  /** The newest, unless a leader has found it useless. 0.4.1 says so only by beginning another. */
  public @Nullable Backup inUse() throws IOException {
    Backup newest = newest();
    if (newest == null || isUseless(newest)) {
      return null;
    }
    boolean isLast = numbers().stream().noneMatch(it -> it > newest.number());
    return isLast || newest.allowsRecovery() ? newest : null;
  }

  /** Tells later leaders that a rebuild from this backup would fail. */
  public void markUseless(Backup backup) throws IOException {
    // If the whole folder was lost, another backup may have its number.
    if (backup.equals(whole(backup.number()))) {
      var _ = storage.create(uselessMarkOf(backup.number()), ByteString.EMPTY);
    }
  }

  public boolean isUseless(Backup backup) throws IOException {
    return storage.exists(uselessMarkOf(backup.number()));
  }

  /** Deletes a backup, finished or not. */
  void delete(long number, Trimming.Guard guard) throws IOException {
    var names = new ArrayList<>(List.of(manifestOf(number), uselessMarkOf(number)));
    listedParts(number).forEach(part -> names.add(partOf(number, part)));
    for (String name : names) {
      guard.check();
      storage.delete(name);
    }
  }

  /** The backup's parts, whose rows are in the order of their keys. */
  public InOrder<BackupPart> parts(Backup backup, InOrder.Threads threads) {
    return new InOrder<>(1, backup.manifest().getPartsCount(), threads, it -> read(backup, it));
  }

  /** The value of one row, or null if the backup has none. It reads only a few parts. */
  public @Nullable ByteString find(Backup backup, ByteString key) throws IOException {
    Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
    long first = 1;
    long last = backup.manifest().getPartsCount();
    while (first <= last) {
      long middle = (first + last) / 2;
      List<BackupPart.Row> rows = read(backup, middle).getRowsList();
      if (rows.isEmpty() || order.compare(key, rows.getFirst().getKey()) < 0) {
        last = middle - 1;
      } else if (order.compare(key, rows.getLast().getKey()) > 0) {
        first = middle + 1;
      } else {
        return rows.stream()
            .filter(row -> row.getKey().equals(key))
            .findAny()
            .map(BackupPart.Row::getValue)
            .orElse(null);
      }
    }
    return null;
  }

  BackupPart read(Backup backup, long number) throws IOException {
    String name = partOf(backup.number(), number);
    BackupPart part = files.read(name, BackupPart.parser());
    if (!Hashes.sha256(part.toByteString()).equals(backup.manifest().getParts((int) number - 1))) {
      throw new BadFile(name, "is of another backup");
    }
    return part;
  }

  void requireManifest(Backup backup) throws IOException {
    String name = manifestOf(backup.number());
    if (!files.read(name, BackupManifest.parser()).equals(backup.manifest())) {
      throw new BadFile(name, "is of another backup");
    }
  }

  List<Long> listedParts(long number) throws IOException {
    return files.numbersIn(folderOf(number));
  }

  /** Starts the next backup, and abandons the last if that is unfinished. */
  public Writer start() throws IOException {
    return new Writer(abandonUnfinished());
  }

  /** Deletes the parts of the last backup, unless it is whole. Returns the next one's number. */
  public long abandonUnfinished() throws IOException {
    List<Long> numbers = numbers();
    long last = numbers.isEmpty() ? 1 : numbers.getLast();
    if (storage.list(folderOf(last)).isEmpty()) {
      return last;
    }
    try {
      takeManifest(last);
    } catch (IOException _) {
      // These very parts may have left no room for it.
      deleteUnlessWhole(last, listedParts(last));
      takeManifest(last);
    }
    deleteUnlessWhole(last, listedParts(last));
    return last + 1;
  }

  /** The backup's writer may still run, and this keeps it from finishing. */
  private void takeManifest(long number) throws IOException {
    var _ = files.create(manifestOf(number), BackupManifest.getDefaultInstance());
  }

  private void deleteUnlessWhole(long number, List<Long> parts) throws IOException {
    if (isUnfinished(number)) {
      for (long part : parts) {
        storage.delete(partOf(number, part));
      }
    }
  }

  /** Storage may fail to show a manifest that it has, so one failed read is no proof. */
  private boolean isUnfinished(long number) throws IOException {
    try {
      return files.read(manifestOf(number), BackupManifest.parser()).getPartsCount() == 0;
    } catch (BadFile _) {
      List<String> names = storage.list(folderOf(number));
      return !names.isEmpty() && !names.contains(MANIFEST);
    }
  }

  /** Writes one backup. */
  public final class Writer {
    private final long number;
    private final BackupManifest.Builder manifest = BackupManifest.newBuilder();
    private final BackupPart.Builder part = BackupPart.newBuilder();
    private long partBytes;

    private Writer(long number) {
      this.number = number;
    }

    /** For the caller to say where in the log the rows are from. */
    public BackupManifest.Builder manifest() {
      return manifest;
    }

    public void add(ByteString key, ByteString value) throws IOException {
      if (partBytes >= PART_BYTES) {
        writePart();
      }
      part.addRows(BackupPart.Row.newBuilder().setKey(key).setValue(value).build());
      partBytes += key.size() + value.size();
    }

    public Backup finish() throws IOException {
      writePart();
      requireCreated(files.create(manifestOf(number), manifest.build()));
      return new Backup(number, manifest.build());
    }

    /** Frees the room that a failed backup takes, which the log may need. */
    public void discard() throws IOException {
      deleteUnlessWhole(
          number, LongStream.rangeClosed(1, manifest.getPartsCount()).boxed().toList());
    }

    private void writePart() throws IOException {
      BackupPart whole = part.build();
      requireCreated(files.create(partOf(number, manifest.getPartsCount() + 1), whole));
      manifest.addParts(Hashes.sha256(whole.toByteString()));
      manifest.setRowBytes(manifest.getRowBytes() + partBytes);
      part.clear();
      partBytes = 0;
    }

    private void requireCreated(boolean created) throws IOException {
      if (!created) {
        throw new IOException("another leader has taken over backup " + number);
      }
    }
  }

  private static String folderOf(long number) {
    return BACKUPS + "/" + digits(number);
  }

  private static String manifestOf(long number) {
    return folderOf(number) + "/" + MANIFEST;
  }

  private static String uselessMarkOf(long number) {
    return folderOf(number) + "/useless";
  }

  private static String partOf(long number, long part) {
    return folderOf(number) + "/" + digits(part) + SUFFIX;
  }
}
