package custody.core.offsite;

import static custody.core.offsite.LogFiles.FILES_IN_FOLDER;

import com.google.protobuf.ByteString;
import custody.core.log.OffsiteFile;
import custody.core.offsite.BackupFiles.Backup;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Goes round the files that a rebuild would read: a backup, and the log's files after it. Listing
 * finds a lost file soon. Only reading finds a damaged one, and a big log takes days to read.
 *
 * <p>Every method blocks, and only one may run at a time.
 */
public final class LogCheck {
  private static final int FILES_IN_STEP = 32;
  private static final int BYTES_IN_STEP = 8 << 20;

  private interface Look {
    void run() throws IOException;
  }

  private final LogFiles log;
  private final BackupFiles backups;
  private final String shard;
  private final ByteString logId;
  private final Backup backup;
  private final int parts;
  private final long firstFile;

  /** These count down, so that a round ends though the log grows. Parts come before files. */
  private long nextRead;

  private long nextFolder;

  /** The start should differ among leaders, so that elections do not keep it from any file. */
  public LogCheck(Storage storage, String shard, ByteString logId, Backup backup, long start) {
    this.log = new LogFiles(storage);
    this.backups = new BackupFiles(storage);
    this.shard = shard;
    this.logId = logId;
    this.backup = backup;
    parts = backup.manifest().getPartsCount();
    firstFile = backup.manifest().getNextFile();
    nextRead = nextFolder = start;
  }

  /** Checks some more. Returns why the backup is no use, or empty. Throws if the storage fails. */
  public String step(long lastFile) throws IOException {
    return flawIn(
        lastFile,
        () -> {
          listOneFolder(lastFile);
          readSome(lastFile);
        });
  }

  /** The same for a whole round that only lists. */
  public String listAll(long lastFile) throws IOException {
    return flawIn(
        lastFile,
        () -> {
          for (long left = countFolders(lastFile); left > 0; left--) {
            listOneFolder(lastFile);
          }
          if (firstFile <= lastFile) {
            var _ = readFile(firstFile);
          }
        });
  }

  /** The same for reading every part of the backup. */
  String readParts(long lastFile, Trimming.Guard guard) throws IOException {
    return flawIn(
        lastFile,
        () -> {
          for (long part = 1; part <= parts; part++) {
            guard.check();
            var _ = backups.read(backup, part);
          }
        });
  }

  /** The same for reading all that a rebuild would. */
  public String readAll(long lastFile, InOrder.Threads readers) throws IOException {
    return flawIn(
        lastFile,
        () -> {
          backups.parts(backup, readers).readRest();
          new InOrder<>(firstFile, lastFile, readers, this::readFile).readRest();
        });
  }

  private String flawIn(long lastFile, Look look) throws IOException {
    String flaw = lookOnce(lastFile, look);
    // Storage that is unmounted for a moment has no file at all.
    return flaw.isEmpty() ? flaw : lookOnce(lastFile, look);
  }

  private String lookOnce(long lastFile, Look look) throws IOException {
    ByteString ofLog = backup.manifest().getLogId();
    if ((!ofLog.isEmpty() && !ofLog.equals(logId)) || firstFile > lastFile + 1) {
      return "its backup is of another log";
    }
    String flaw = "";
    try {
      look.run();
    } catch (BadFile e) {
      flaw = String.valueOf(e.getMessage());
    }
    log.requireId(shard, logId);
    return flaw;
  }

  /** The backup's own folder counts too. */
  private long countFolders(long lastFile) {
    return 2 + lastFile / FILES_IN_FOLDER - firstFile / FILES_IN_FOLDER;
  }

  private void listOneFolder(long lastFile) throws IOException {
    long firstFolder = firstFile / FILES_IN_FOLDER;
    nextFolder = Math.floorMod(nextFolder, countFolders(lastFile));
    if (nextFolder == 0) {
      backups.requireManifest(backup);
      for (long part : absent(1, parts, backups.listedParts(backup.number()))) {
        var _ = backups.read(backup, part);
      }
    } else {
      long from = (firstFolder + nextFolder - 1) * FILES_IN_FOLDER;
      long through = Math.min(from + FILES_IN_FOLDER - 1, lastFile);
      for (long file : absent(Math.max(from, firstFile), through, log.listedBeside(from))) {
        var _ = readFile(file);
      }
    }
    nextFolder--;
  }

  /** A listing may leave new files out, so the caller reads these to be sure. */
  private static long[] absent(long from, long through, List<Long> listed) {
    Set<Long> present = Set.copyOf(listed);
    return LongStream.rangeClosed(from, through).filter(it -> !present.contains(it)).toArray();
  }

  private void readSome(long lastFile) throws IOException {
    long count = parts + lastFile + 1 - firstFile;
    long bytes = 0;
    for (int i = 0; i < Math.min(count, FILES_IN_STEP) && bytes < BYTES_IN_STEP; i++) {
      nextRead = Math.floorMod(nextRead, count);
      bytes +=
          nextRead < parts
              ? backups.read(backup, nextRead + 1).getSerializedSize()
              : readFile(firstFile + nextRead - parts).getSerializedSize();
      nextRead--;
    }
  }

  private OffsiteFile readFile(long number) throws IOException {
    OffsiteFile file = log.read(number);
    LogFiles.requireOf(logId, file);
    long after = file.getEnd().getPosition() - file.getEntriesCount();
    if (number == firstFile && after > backup.manifest().getPosition()) {
      throw new BadFile(Long.toString(number), "does not follow the backup");
    }
    return file;
  }
}
