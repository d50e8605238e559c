package custody.core.sink;

import custody.core.Key;
import custody.core.Store;
import custody.core.log.ArchiveFile;
import java.util.ArrayList;

/** A list, numbered from 1, whose oldest items are in the archive's files. */
interface ArchivedList {
  /** The number of the last item that is in the archive, or 0. */
  long archived();

  /** The file of an item that is in the archive. */
  ArchiveFile fileOf(long number);

  /** Finds that file in a table whose keys are the files' last numbers. */
  static ArchiveFile fileIn(Store store, char table, long number) {
    var found = new ArrayList<ArchiveFile>();
    store.scan(
        Key.of(table),
        Key.of(table, number),
        ArchiveFile.parser(),
        (_, file) -> {
          found.add(file);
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
