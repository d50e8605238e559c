package custody.core.offsite;

import static custody.core.offsite.NumberedFiles.SUFFIX;
import static custody.core.offsite.NumberedFiles.digits;

import com.google.protobuf.ByteString;
import custody.core.log.BackupManifest;
import custody.core.log.BackupPart;
import custody.lineage.Hashes;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An off-site log's numbered backups. Each is a folder of parts, and counts once it has a manifest
 * that lists them. Every method blocks.
 */
public final class BackupFiles {
  private static final String BACKUPS = "backups";
  private static final int PART_BYTES = 4 << 20;

  /** A backup that is whole. */
  public record Backup(long number, BackupManifest manifest) {}

  private final Storage storage;
  private final NumberedFiles files;

  public BackupFiles(Storage storage) {
    this.storage = storage;
    this.files = new NumberedFiles(storage);
  }

  public @Nullable Backup newest() throws IOException {
    for (long number : files.numbersIn(BACKUPS).reversed()) {
      BackupManifest manifest = files.find(manifestOf(number), BackupManifest.parser());
      if (manifest != null && manifest.getPartsCount() > 0) {
        return new Backup(number, manifest);
      }
    }
    return null;
  }

  /** Visits the backup's rows in the order of their keys. */
  public void read(Backup backup, BiConsumer<ByteString, ByteString> visitor) throws IOException {
    for (int i = 0; i < backup.manifest().getPartsCount(); i++) {
      String name = partOf(backup.number(), i + 1);
      BackupPart part = files.read(name, BackupPart.parser());
      if (!Hashes.sha256(part.toByteString()).equals(backup.manifest().getParts(i))) {
        throw new IOException("its file " + name + " is of another backup");
      }
      part.getRowsList().forEach(row -> visitor.accept(row.getKey(), row.getValue()));
    }
  }

  /** Starts the next backup, and abandons the last if that is unfinished. */
  public Writer start() throws IOException {
    List<Long> numbers = files.numbersIn(BACKUPS);
    if (numbers.isEmpty()) {
      return new Writer(1);
    }
    abandonIfUnfinished(numbers.getLast());
    return new Writer(numbers.getLast() + 1);
  }

  /** Its writer may still run. Taking the manifest's name keeps that from finishing. */
  private void abandonIfUnfinished(long number) throws IOException {
    var _ = files.create(manifestOf(number), BackupManifest.getDefaultInstance());
    if (files.read(manifestOf(number), BackupManifest.parser()).getPartsCount() == 0) {
      for (long part : files.numbersIn(folderOf(number))) {
        storage.delete(partOf(number, part));
      }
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

    private void writePart() throws IOException {
      BackupPart whole = part.build();
      requireCreated(files.create(partOf(number, manifest.getPartsCount() + 1), whole));
      manifest.addParts(Hashes.sha256(whole.toByteString()));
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
    return folderOf(number) + "/manifest" + SUFFIX;
  }

  private static String partOf(long number, long part) {
    return folderOf(number) + "/" + digits(part) + SUFFIX;
  }
}
