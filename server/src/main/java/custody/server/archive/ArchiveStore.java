package custody.server.archive;

import com.google.protobuf.ByteString;
import custody.core.log.ArchiveFile;
import custody.core.offsite.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Where one shard's archived files are kept. Reading and writing block. */
public sealed interface ArchiveStore permits ArchiveDirectory, ArchiveBucket {

  /** {@code holdsLog} says whether the off-site log is in the same directory. */
  static ArchiveStore inDirectory(Path root, String shard, boolean holdsLog) {
    return new ArchiveDirectory(root, shard, holdsLog);
  }

  static ArchiveStore inBucket(Storage folder) {
    return new ArchiveBucket(folder);
  }

  /** Whether nothing but its own files tells this place from an empty mount point. */
  default boolean needsLabel() {
    return false;
  }

  /** Makes an empty archive, unless there is one. Only an operator's command may call it. */
  default void create() throws IOException {}

  /** For an operator. */
  String whereIs(ArchiveFile file);

  void write(ArchiveFile file, List<ByteString> blocks) throws IOException;

  /** Reads every block. */
  void check(ArchiveFile file) throws IOException;

  /** Fails unless the block has the hash that the file's description gives. */
  ByteString read(ArchiveFile file, int block) throws IOException;
}
