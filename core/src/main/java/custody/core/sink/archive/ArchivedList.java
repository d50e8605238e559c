package custody.core.sink.archive;

import com.google.protobuf.ByteString;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.ArchiveFile;
import java.util.ArrayList;
import java.util.Map;

/** A list, numbered from 1, whose oldest items are in the archive's files. */
public interface ArchivedList {
  /** The number of the last item that is in the archive, or 0. */
  long archived();

  /** The file of an item that is in the archive. */
  ArchiveFile fileOf(long number);

  /** The last item that the replicas no longer have, or 0. */
  default long freed() {
    return archived();
  }

  /** The last item that is read from the same file as this one. */
  default long lastInFileOf(long number) {
    return fileOf(number).getLast();
  }

  /** Finds an item's file in a table whose keys are the files' last numbers. */
  static ArchiveFile fileIn(Store store, char table, long number) {
    return rowIn(store, table, number).getValue();
  }

  static Map.Entry<ByteString, ArchiveFile> rowIn(Store store, char table, long number) {
    var found = new ArrayList<Map.Entry<ByteString, ArchiveFile>>();
    store.scan(
        Key.of(table),
        Key.of(table, number),
        ArchiveFile.parser(),
        (key, file) -> {
          found.add(Map.entry(key, file));
          return false;
        });
    return found.getFirst();
  }

  /** The index of the file's block that has this item. */
  static int blockOf(ArchiveFile file, long number) {
    int block = 0;
    while (file.getBlocks(block).getLast() < number) {
      block++;
    }
    return block;
  }

  /** The number of a block's first item. */
  static long firstOf(ArchiveFile file, int block) {
    return block == 0 ? file.getFirst() : file.getBlocks(block - 1).getLast() + 1;
  }
}
