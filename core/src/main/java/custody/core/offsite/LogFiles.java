package custody.core.offsite;

import static custody.core.offsite.NumberedFiles.SUFFIX;
import static custody.core.offsite.NumberedFiles.digits;

import com.google.protobuf.ByteString;
import custody.core.log.OffsiteFile;
import custody.core.log.OffsiteHeader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An off-site log's header and its numbered files of entries. Every method blocks. */
public final class LogFiles {
  private static final int VERSION = 1;
  private static final String HEADER = "header" + SUFFIX;
  private static final String ENTRIES = "entries";

  /** Each deletion of entries first adds an empty file here. They count from 1, and stay. */
  private static final String TRIMS = "trims";

  /** Half an hour of a busy shard, so that finding the last file lists few names. */
  static final long FILES_IN_FOLDER = 10_000;

  /** Another leader may add files faster than this one can follow them. */
  private static final int MOST_FOLLOWED = 100;

  private final Storage storage;
  private final NumberedFiles files;

  /** So many trims are known to have freed no number beyond the last file that this appended. */
  private long harmlessTrims;

  public LogFiles(Storage storage) {
    this.storage = storage;
    this.files = new NumberedFiles(storage);
  }

  /** Makes an empty log for a shard to begin. Returns false if there is a log already. */
  public boolean initialize(String shard, ByteString randomId) throws IOException {
    if (storage.exists(HEADER)) {
      return false;
    }
    if (!files.numbersIn(ENTRIES).isEmpty() || !files.numbersIn(BackupFiles.BACKUPS).isEmpty()) {
      throw new IOException(
          "%s has files of an earlier log. Move that whole folder aside".formatted(storage));
    }
    return createHeader(shard, randomId);
  }

  public boolean hasHeader() throws IOException {
    return storage.exists(HEADER);
  }

  /** Returns false if there is one already. */
  public boolean createHeader(String shard, ByteString id) throws IOException {
    var header = OffsiteHeader.newBuilder().setVersion(VERSION).setShard(shard).setId(id);
    return files.create(HEADER, header.build());
  }

  /** The log's id, if there is a log and it is this shard's. */
  public ByteString id(String shard) throws IOException {
    OffsiteHeader header = files.find(HEADER, OffsiteHeader.parser());
    if (header == null) {
      throw new IOException(
          "no log is there. Mount its storage or, for a new log, run `custody ledger init-offsite`");
    } else if (header.getVersion() != VERSION) {
      throw new IOException("a newer release made it");
    } else if (!header.getShard().equals(shard)) {
      throw new IOException("it is the log of " + header.getShard());
    }
    return header.getId();
  }

  public void requireId(String shard, ByteString id) throws IOException {
    if (!id(shard).equals(id)) {
      throw new IOException("the log has been replaced");
    }
  }

  /** The last file that the storage lists, or null. Only an {@link #append} proves it the last. */
  public @Nullable OffsiteFile last() throws IOException {
    for (long folder : files.numbersIn(ENTRIES).reversed()) {
      List<Long> numbers = files.numbersIn(folderOf(folder));
      if (!numbers.isEmpty()) {
        return read(numbers.getLast());
      }
    }
    return null;
  }

  public OffsiteFile read(long number) throws IOException {
    OffsiteFile file = files.read(nameOf(number), OffsiteFile.parser());
    if (file.getEnd().getFile() != number) {
      throw new BadFile(nameOf(number), "belongs elsewhere");
    }
    return file;
  }

  /** Fails if the file was written for another log. Before format 6, files did not say. */
  public static void requireOf(ByteString logId, OffsiteFile file) throws IOException {
    if (!file.getLogId().isEmpty() && !file.getLogId().equals(logId)) {
      throw new BadFile(nameOf(file.getEnd().getFile()), "is of another log");
    }
  }

  /** Whether this file is there, and the next is not. */
  public boolean endsWith(long number) throws IOException {
    return storage.exists(nameOf(number)) && !storage.exists(nameOf(number + 1));
  }

  /** The last of the files that follow this one, or null if there is none. */
  public @Nullable OffsiteFile lastAfter(long known) throws IOException {
    if (known == 0) {
      // A log that lacks its first file may have been trimmed.
      requireReaches(known);
      return last();
    }
    long last = known;
    while (storage.exists(nameOf(last + 1))) {
      if (++last - known > MOST_FOLLOWED) {
        throw new IOException("it has gone far past file " + known);
      }
    }
    // Trimming goes from the oldest file, so while this one is there it has taken no later one.
    requireReaches(known);
    return last > known ? read(last) : null;
  }

  private void requireReaches(long number) throws IOException {
    String name = number == 0 ? HEADER : nameOf(number);
    if (!storage.exists(name)) {
      throw BadFile.missing(name);
    }
  }

  /** The numbers that the storage lists in the folder of this one. */
  List<Long> listedBeside(long number) throws IOException {
    return files.numbersIn(folderOf(number));
  }

  /**
   * Returns false if the file's number is taken, or may once have been. A writer should keep one
   * instance while it appends file after file, which saves listing the log.
   */
  public boolean append(OffsiteFile file) throws IOException {
    long number = file.getEnd().getFile();
    // The storage may have been emptied or put back since the last file, which would leave a gap.
    requireReaches(number - 1);
    return files.create(nameOf(number), file) && !mayHaveBeenFreed(number);
  }

  /**
   * Trimming frees names, and a writer that was frozen just now must not take one for the end. The
   * file before proves nothing, since another frozen call may have created that again.
   */
  private boolean mayHaveBeenFreed(long number) throws IOException {
    if (!storage.exists(trimOf(harmlessTrims + 1))) {
      return false;
    }
    long trims = countTrims();
    OffsiteFile last = last();
    if (last == null || last.getEnd().getFile() > number) {
      return true;
    }
    harmlessTrims = trims;
    return false;
  }

  private long countTrims() throws IOException {
    List<Long> listed = files.numbersIn(TRIMS);
    return listed.isEmpty() ? 0 : listed.getLast();
  }

  private static String trimOf(long number) {
    return TRIMS + "/" + digits(number);
  }

  /** The first file that the storage lists, or 0. */
  long first() throws IOException {
    for (long folder : files.numbersIn(ENTRIES)) {
      List<Long> numbers = listedBeside(folder);
      if (!numbers.isEmpty()) {
        return numbers.getFirst();
      }
    }
    return 0;
  }

  /** Deletes the files before this one, oldest first. */
  void deleteBefore(long kept, Trimming.Guard guard) throws IOException {
    long trim = countTrims();
    do {
      guard.check();
    } while (!storage.create(trimOf(++trim), ByteString.EMPTY));
    for (long folder : files.numbersIn(ENTRIES)) {
      for (long number : listedBeside(folder)) {
        if (number >= kept) {
          return;
        }
        guard.check();
        storage.delete(nameOf(number));
      }
    }
  }

  private static String folderOf(long number) {
    return ENTRIES + "/" + digits(number - number % FILES_IN_FOLDER);
  }

  private static String nameOf(long number) {
    return folderOf(number) + "/" + digits(number) + SUFFIX;
  }
}
